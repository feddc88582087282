package io.deltaspan.runtime;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;

/**
 * One worker's view of a bulk-synchronous computation. A worker is one thread, and only that thread
 * calls this. All workers make the same sequence of collective calls. When the computation is
 * aborted, every call throws a {@code DeltaspanException}.
 */
public interface Exchange {
  /** Queues records for other workers during one superstep. */
  interface Outbox {
    /**
     * Returns the buffer to which the caller appends one whole record, of any size, for {@code
     * destinationRank} (which may be its own). The buffer is valid until the next call. Under back
     * pressure this call runs the superstep's {@link FrameHandler}.
     */
    ByteWriter beginRecord(int destinationRank);

    /**
     * Runs the superstep's {@link FrameHandler} on the frames that have arrived. A producer that
     * computes for long between its frames calls this, since senders wait once a window is full.
     */
    default void pollFrames() {}
  }

  /** Consumes frames of whole records. It must not send, and must not retain {@code records}. */
  @FunctionalInterface
  interface FrameHandler {
    /** Frames of one sender arrive in order; senders interleave arbitrarily. */
    void handleFrame(int senderRank, ByteReader records);
  }

  /** An associative, commutative function that merges two encoded values. */
  @FunctionalInterface
  interface Reducer {
    /** May overwrite and return {@code accumulator}. The lengths may differ. */
    long[] merge(long[] accumulator, long[] operand);

    Reducer SUM = forEachElement(Long::sum);
    Reducer MIN = forEachElement(Math::min);
    Reducer MAX = forEachElement(Math::max);

    /** Takes the maximum of the first {@code maxCount} elements, and the sum of the others. */
    static Reducer createMaxAndSum(int maxCount) {
      return (accumulator, operand) -> {
        for (int index = 0; index < accumulator.length; index++) {
          accumulator[index] =
              index < maxCount
                  ? Math.max(accumulator[index], operand[index])
                  : accumulator[index] + operand[index];
        }
        return accumulator;
      };
    }

    static Reducer forEachElement(LongBinaryOperator operator) {
      return (accumulator, operand) -> {
        Arrays.setAll(
            accumulator, index -> operator.applyAsLong(accumulator[index], operand[index]));
        return accumulator;
      };
    }
  }

  /** Local work that fills a worker's wait for the others. It must not send. */
  @FunctionalInterface
  interface IdleTask {
    IdleTask NONE = _ -> {};

    /**
     * Works until nothing is left or {@code isWaiting}, which runs the superstep's {@link
     * FrameHandler}, returns false. It is called again after further frames.
     */
    void runWhile(BooleanSupplier isWaiting);
  }

  /** This worker's totals. Records that a worker sends to itself are not counted. */
  record Counters(long superstepCount, long bytesSent, long bytesReceived, long frameCount) {}

  int getRank();

  int getWorkerCount();

  /**
   * Runs one superstep, a sparse all-to-all with an all-reduce on its barrier. {@code producer}
   * sends records and returns this worker's operand, which the exchange then owns. Returns a
   * private copy of the reduction, after {@code handler} has seen every record sent to this worker.
   */
  long[] runSuperstep(Function<Outbox, long[]> producer, FrameHandler handler, Reducer reducer);

  /** Also runs {@code idleTask}, any number of times, between {@code producer} and the barrier. */
  default long[] runSuperstep(
      Function<Outbox, long[]> producer, FrameHandler handler, Reducer reducer, IdleTask idleTask) {
    return runSuperstep(producer, handler, reducer);
  }

  /** Runs one superstep without a reduction. */
  default void exchangeRecords(Consumer<Outbox> producer, FrameHandler handler) {
    runSuperstep(
        outbox -> {
          producer.accept(outbox);
          return new long[0];
        },
        handler,
        Reducer.SUM);
  }

  /** Runs one superstep without records. */
  default long[] allReduce(long[] operand, Reducer reducer) {
    return runSuperstep(_ -> operand.clone(), (_, _) -> {}, reducer);
  }

  /**
   * Adds to this worker's work in the running superstep, or else in the next one, for the job's
   * trace. {@code repeatedWork} is the part of {@code work} that an earlier relaxation had done.
   */
  default void recordWork(long work, long repeatedWork) {}

  /**
   * Starts to open the connections that a dense superstep needs, and returns at once. It precedes a
   * long local phase, which then hides their setup. It is not collective.
   */
  default void openConnections() {}

  /** Makes this node route its later frames around the node of {@code rank}, where it can. */
  default void avoidRelay(int rank) {}

  /** Throws if the computation was aborted. Long local phases call this now and then. */
  void checkAborted();

  Counters getCounters();
}
