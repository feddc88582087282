package io.deltaspan.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SharedThreadsTest {
  @Test
  void holdsNoPlatformThreadBetweenIterations() throws InterruptedException, IOException {
    int loopCount = 100;
    BlockingQueue<Thread> runThreads = new LinkedBlockingQueue<>();
    PeriodicTask task = new PeriodicTask("test", () -> runThreads.add(Thread.currentThread()));
    List<Closeable> loops = new ArrayList<>();
    Set<Thread> threads = new HashSet<>();

    for (int count = 0; count < loopCount; count++) {
      loops.add(SharedThreads.startLoop(task, Duration.ofHours(1)));
      threads.add(runThreads.take());
    }

    assertThat(threads).hasSizeLessThan(loopCount / 2).noneMatch(Thread::isVirtual);
    for (Closeable loop : loops) {
      loop.close();
    }
  }

  @Test
  void repeatsATaskThatFails() throws InterruptedException, IOException {
    CountDownLatch runs = new CountDownLatch(3);
    Runnable iteration =
        () -> {
          runs.countDown();
          throw new OutOfMemoryError();
        };

    try (var _ =
        SharedThreads.startLoop(new PeriodicTask("test", iteration), Duration.ofMillis(1))) {
      assertThat(runs.await(60, TimeUnit.SECONDS)).isTrue();
    }
  }
}
