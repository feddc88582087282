package io.deltaspan.transport;

/**
 * Parameters of an exchange group, equal on all its members.
 *
 * @param frameBytes size from which a buffer is sent
 * @param windowBytes unconsumed bytes from one worker to another at which the sender waits
 * @param rootCount number of barrier trees, whose roots exchange their contributions directly
 * @param fanOut children per node of a barrier tree
 */
record ExchangeTuning(int frameBytes, int windowBytes, int rootCount, int fanOut) {
  /** Bounds the frames in flight from one worker, and to one worker, in one superstep. */
  private static final int WORKER_BUDGET_BYTES = 8 << 20;

  private static final int MIN_FRAME_BYTES = 512;
  private static final int MAX_FRAME_BYTES = 64 << 10;
  private static final int MAX_WINDOW_BYTES = 1 << 20;

  /** Divides a fixed budget among the peers, so that memory is independent of their number. */
  static ExchangeTuning forWorkerCount(int workerCount) {
    int windowBytes =
        Math.clamp(WORKER_BUDGET_BYTES / workerCount, 2 * MIN_FRAME_BYTES, MAX_WINDOW_BYTES);
    int frameBytes = Math.min(Integer.highestOneBit(windowBytes / 2), MAX_FRAME_BYTES);
    return new ExchangeTuning(frameBytes, windowBytes, 1, 32);
  }
}
