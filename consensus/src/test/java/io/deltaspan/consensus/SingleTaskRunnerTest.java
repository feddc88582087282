package io.deltaspan.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class SingleTaskRunnerTest {
  private static final class UnstartableThread extends Thread {
    @Override
    public void start() {
      throw new OutOfMemoryError("unable to create native thread");
    }
  }

  @Test
  void startsOneTaskAfterAThreadFailedToStart() {
    AtomicInteger threadCount = new AtomicInteger();
    SingleTaskRunner runner =
        new SingleTaskRunner(
            task ->
                threadCount.incrementAndGet() == 1
                    ? new UnstartableThread()
                    : Thread.ofVirtual().unstarted(task));
    Semaphore permits = new Semaphore(0);
    Runnable task = permits::acquireUninterruptibly;
    assertThatThrownBy(() -> runner.startIfIdle(task)).isInstanceOf(OutOfMemoryError.class);
    runner.startIfIdle(task);
    runner.startIfIdle(task);
    permits.release(2);
    assertThat(threadCount).hasValue(2);
  }
}
