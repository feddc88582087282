package io.deltaspan.consensus;

import io.deltaspan.common.StallDetector;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.ratis.util.Daemon;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a Ratis server that has stopped working without closing. Ratis does not notice that one
 * of its threads has died, for example while a job exhausted the heap, or that the disk hangs. Its
 * leader then keeps sending heartbeats and never commits again.
 */
final class RatisWatchdog {
  private static final Logger LOG = LoggerFactory.getLogger(RatisWatchdog.class);

  private final Member member;
  private final LogSettings settings;
  private final Runnable failureHandler;
  private long previousFlushIndex;
  private long stalledPollCount;
  private long previousCommitCount;
  private long uncommittedPollCount;

  RatisWatchdog(Member member, LogSettings settings, Runnable failureHandler) {
    this.member = member;
    this.settings = settings;
    this.failureHandler = failureHandler;
  }

  /** Returns the group for all threads of the server but the log's writer, which joins none. */
  ThreadGroup createThreadGroup() {
    return new ThreadGroup(member.id()) {
      @Override
      public void uncaughtException(Thread thread, Throwable failure) {
        // Threads that a callback starts inherit the group, but are not part of the server.
        if (thread instanceof Daemon) {
          failureHandler.run();
        }
        super.uncaughtException(thread, failure);
      }
    };
  }

  /**
   * Watches the voter's other file operations until {@code isStopped}. Its thread does no I/O and
   * takes no lock that is held during I/O, so it also works while the whole file system hangs.
   */
  void watchOperations(StallDetector stalls, BooleanSupplier isStopped) {
    while (!isStopped.getAsBoolean()) {
      LockSupport.parkNanos(settings.getPollInterval().toNanos());
      try {
        Duration stall = stalls.measureStall(settings.getPollInterval());
        if (stall.compareTo(settings.getFlushTimeout()) > 0) {
          failureHandler.run();
          LOG.error(
              "{} stops voting: a file operation has hung for {} s", member, stall.toSeconds());
        }
      } catch (OutOfMemoryError _) {
        // A job has exhausted the heap; the next poll continues.
      }
    }
  }

  /**
   * Watches the log's writer; one thread calls this once per poll interval. It counts calls rather
   * than time, so that a pause of this process is not a failure.
   */
  void checkFlushProgress(long flushIndex, long lastIndex) {
    boolean isStalled = flushIndex < lastIndex && flushIndex == previousFlushIndex;
    stalledPollCount = isStalled ? stalledPollCount + 1 : 0;
    previousFlushIndex = flushIndex;
    if (stalledPollCount > settings.getFlushTimeout().dividedBy(settings.getPollInterval())) {
      failureHandler.run();
      LOG.error(
          "{} has not written entry {} within {} s",
          member,
          flushIndex + 1,
          settings.getFlushTimeout().toSeconds());
    }
  }

  /**
   * Like {@link #checkFlushProgress}, for a leader that completes no write, whatever the cause. Its
   * heartbeats would keep the others from electing one that can.
   */
  void checkCommitProgress(boolean isLeaderWaiting, long commitCount) {
    boolean isStalled = isLeaderWaiting && commitCount == previousCommitCount;
    uncommittedPollCount = isStalled ? uncommittedPollCount + 1 : 0;
    previousCommitCount = commitCount;
    if (uncommittedPollCount > settings.getFlushTimeout().dividedBy(settings.getPollInterval())) {
      failureHandler.run();
      LOG.error(
          "{} stops leading: it has committed no write within {} s",
          member,
          settings.getFlushTimeout().toSeconds());
    }
  }
}
