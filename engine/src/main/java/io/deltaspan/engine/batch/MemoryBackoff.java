package io.deltaspan.engine.batch;

/**
 * Narrows the batches of a job that has exhausted a heap although its estimates fit.
 *
 * @param sourceCount of the whole job, so that a batch does not narrow as fewer sources remain
 * @param halvingCount the attempts that have run out of memory with the whole budget
 */
public record MemoryBackoff(int sourceCount, int halvingCount) {
  public static final MemoryBackoff NONE = new MemoryBackoff(BatchSizer.MAX_WIDTH, 0);

  /** Returns the most sources of a batch whose estimates allow {@code width}; at least 1. */
  public int limitWidth(int width) {
    return Math.max(1, Math.min(width, sourceCount) >> halvingCount);
  }

  /** Returns whether a batch may still have more than one source. */
  public boolean canHalveWidth() {
    return limitWidth(BatchSizer.MAX_WIDTH) > 1;
  }
}
