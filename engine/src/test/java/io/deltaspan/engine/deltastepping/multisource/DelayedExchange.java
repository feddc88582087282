package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.runtime.Exchange;
import java.util.SplittableRandom;
import java.util.function.Function;

/** Waits for a random number of polls before each barrier, whatever the host's load. */
final class DelayedExchange implements Exchange {
  private final Exchange delegate;
  private final SplittableRandom random;
  private boolean isIdle;
  long idleWork;

  DelayedExchange(Exchange delegate, long seed) {
    this.delegate = delegate;
    random = new SplittableRandom(seed + delegate.getRank());
  }

  @Override
  public long[] runSuperstep(
      Function<Outbox, long[]> producer, FrameHandler handler, Reducer reducer) {
    return delegate.runSuperstep(producer, handler, reducer);
  }

  @Override
  public long[] runSuperstep(
      Function<Outbox, long[]> producer, FrameHandler handler, Reducer reducer, IdleTask idleTask) {
    return delegate.runSuperstep(
        producer.andThen(
            operand -> {
              isIdle = true;
              idleTask.runWhile(() -> random.nextInt(10) > 0);
              isIdle = false;
              return operand;
            }),
        handler,
        reducer,
        idleTask);
  }

  @Override
  public void recordWork(long work, long repeatedWork) {
    idleWork += isIdle ? work : 0;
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
  public void checkAborted() {
    delegate.checkAborted();
  }

  @Override
  public Counters getCounters() {
    return delegate.getCounters();
  }
}
