package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.runtime.Exchange;
import java.util.function.Function;

/** The exchange of a worker that searches a whole graph by itself. */
public final class SingleWorkerExchange implements Exchange {
  private final Runnable abortCheck;

  /** {@code abortCheck} throws if the computation was aborted. */
  public SingleWorkerExchange(Runnable abortCheck) {
    this.abortCheck = abortCheck;
  }

  @Override
  public int getRank() {
    return 0;
  }

  @Override
  public int getWorkerCount() {
    return 1;
  }

  @Override
  public long[] runSuperstep(
      Function<Outbox, long[]> producer, FrameHandler handler, Reducer reducer) {
    ByteWriter frame = new ByteWriter();
    long[] operand = producer.apply(_ -> frame);
    if (frame.getSize() > 0) {
      handler.handleFrame(0, new ByteReader(frame.getArray(), 0, frame.getSize()));
    }
    return operand;
  }

  @Override
  public void checkAborted() {
    abortCheck.run();
  }

  @Override
  public Counters getCounters() {
    return new Counters(0, 0, 0, 0);
  }
}
