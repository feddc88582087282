package io.deltaspan.jobs.trace;

import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Measures every superstep of one worker. The samples stay local until a batch is full, and one
 * extra all-reduce then yields each superstep's sum and maximum over the workers. Maxima are thus
 * taken before downsampling, which would hide a hot spot that moves between workers.
 */
public final class TracingExchange implements Exchange {
  private static final int BATCH_SUPERSTEP_COUNT = 256;
  private static final int FIRST_STEP_ROW_LIMIT = 96;
  private static final int MIN_ROW_LIMIT = 6;
  private static final int NANOS_PER_MICRO = 1000;

  private final Exchange delegate;
  private final Runnable pause;
  private final TraceRows rows;
  private final LongArrayList batch = new LongArrayList();
  private Counters previousCounters;
  private long previousEndNanos = System.nanoTime();
  private long producerEndNanos;

  /** The busy time after the producer's end. */
  private long overlappedNanos;

  private long pendingWork;
  private long pendingRepeatedWork;
  private long totalWork;
  private long totalBusyMicros;
  private long reducedBatchCount;

  /**
   * Later steps of a job keep fewer rows, so that a job of many waves stays small.
   *
   * @param pause may suspend the worker at each superstep and abort check, and is given that check
   */
  public TracingExchange(Exchange delegate, int stepIndex, Consumer<Runnable> pause) {
    this.delegate = delegate;
    Runnable abortCheck = delegate::checkAborted;
    this.pause = () -> pause.accept(abortCheck);
    rows = new TraceRows(Math.max(MIN_ROW_LIMIT, FIRST_STEP_ROW_LIMIT / (stepIndex + 1) / 2 * 2));
    previousCounters = delegate.getCounters();
  }

  @Override
  public long[] runSuperstep(
      Function<Outbox, long[]> producer, FrameHandler handler, Reducer reducer) {
    return runSuperstep(producer, handler, reducer, IdleTask.NONE);
  }

  @Override
  public long[] runSuperstep(
      Function<Outbox, long[]> producer, FrameHandler handler, Reducer reducer, IdleTask idleTask) {
    pause.run();
    long[] reduction =
        delegate.runSuperstep(
            outbox -> {
              long[] operand = producer.apply(outbox);
              producerEndNanos = System.nanoTime();
              overlappedNanos = 0;
              return operand;
            },
            (senderRank, records) -> {
              long startNanos = System.nanoTime();
              handler.handleFrame(senderRank, records);
              overlappedNanos += System.nanoTime() - startNanos;
            },
            reducer,
            isWaiting -> {
              // The task's time includes that of the frames which it handles.
              long baseNanos = overlappedNanos - System.nanoTime();
              idleTask.runWhile(isWaiting);
              overlappedNanos = baseNanos + System.nanoTime();
            });
    addSample();
    if (batch.size() == BATCH_SUPERSTEP_COUNT * TraceField.ALL.size()) {
      reduceBatch(new long[0]);
      previousEndNanos = System.nanoTime();
    }
    return reduction;
  }

  @Override
  public void recordWork(long work, long repeatedWork) {
    pendingWork += work;
    pendingRepeatedWork += repeatedWork;
  }

  private void addSample() {
    long endNanos = System.nanoTime();
    long busyMicros = (producerEndNanos - previousEndNanos + overlappedNanos) / NANOS_PER_MICRO;
    long waitMicros = (endNanos - producerEndNanos - overlappedNanos) / NANOS_PER_MICRO;
    Counters counters = delegate.getCounters();
    for (TraceField field : TraceField.ALL) {
      batch.add(
          switch (field) {
            case SUPERSTEP_COUNT -> 1;
            case WORK, BUSIEST_WORK -> pendingWork;
            case REPEATED_WORK -> pendingRepeatedWork;
            case BUSY_MICROS, BUSIEST_MICROS -> busyMicros;
            case WAIT_MICROS -> waitMicros;
            case BYTES_SENT -> counters.bytesSent() - previousCounters.bytesSent();
            case FRAME_COUNT -> counters.frameCount() - previousCounters.frameCount();
            case BUSIEST_BYTES_RECEIVED ->
                counters.bytesReceived() - previousCounters.bytesReceived();
          });
    }
    totalWork += pendingWork;
    totalBusyMicros += busyMicros;
    pendingWork = 0;
    pendingRepeatedWork = 0;
    previousCounters = counters;
    previousEndNanos = endNanos;
  }

  /** Collective: adds the batch to the rows, and returns the maxima of {@code extraValues}. */
  private long[] reduceBatch(long[] extraValues) {
    int columnCount = TraceField.ALL.size();
    int sampleLength = batch.size();
    batch.addElements(sampleLength, extraValues);
    long[] reduced =
        delegate.allReduce(
            batch.toLongArray(),
            (left, right) -> {
              Arrays.setAll(
                  left,
                  index ->
                      index >= sampleLength || TraceField.ALL.get(index % columnCount).isMaximum
                          ? Math.max(left[index], right[index])
                          : left[index] + right[index]);
              return left;
            });
    for (int start = 0; start < sampleLength; start += columnCount) {
      rows.addSuperstep(Arrays.copyOfRange(reduced, start, start + columnCount));
    }
    batch.clear();
    reducedBatchCount++;
    return Arrays.copyOfRange(reduced, sampleLength, reduced.length);
  }

  /** Collective: returns the trace of all supersteps so far. */
  public StageTrace collectTrace() {
    long[] groupValues = new long[2 * StageTrace.countGroups(getWorkerCount())];
    int group = StageTrace.findGroup(getRank(), getWorkerCount());
    groupValues[2 * group] = totalWork;
    groupValues[2 * group + 1] = totalBusyMicros;
    long[] groupMaxima = reduceBatch(groupValues);
    return new StageTrace(getWorkerCount(), rows.getRows(), groupMaxima);
  }

  @Override
  public int getRank() {
    return delegate.getRank();
  }

  @Override
  public int getWorkerCount() {
    return delegate.getWorkerCount();
  }

  @Override
  public void openConnections() {
    delegate.openConnections();
  }

  @Override
  public void avoidRelay(int rank) {
    delegate.avoidRelay(rank);
  }

  @Override
  public void checkAborted() {
    delegate.checkAborted();
    pause.run();
  }

  /** Leaves out the trace's own supersteps. */
  @Override
  public Counters getCounters() {
    Counters counters = delegate.getCounters();
    return new Counters(
        counters.superstepCount() - reducedBatchCount,
        counters.bytesSent(),
        counters.bytesReceived(),
        counters.frameCount());
  }
}
