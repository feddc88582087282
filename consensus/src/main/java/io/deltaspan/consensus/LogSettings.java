package io.deltaspan.consensus;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;

/**
 * The timeouts and thresholds of the log.
 *
 * @param electionTimeout the minimum Raft election timeout; the others are multiples of it
 * @param absentVoterDelay how long a recovery waits for each voter that does not respond
 * @param snapshotEntryCount a snapshot is taken after this many entries
 * @param segmentBytes the size of a log file; also that of a message of a snapshot
 * @param timeoutScale lengthens the timeouts while the log runs, which Ratis itself cannot
 * @param spaceProvider receives the size of each write before it starts, and may free disk space
 */
record LogSettings(
    Duration electionTimeout,
    Duration absentVoterDelay,
    int snapshotEntryCount,
    int segmentBytes,
    IntSupplier timeoutScale,
    LongConsumer spaceProvider) {
  static final LogSettings DEFAULT =
      new LogSettings(Duration.ofMillis(900), Duration.ofSeconds(5), 8192, 1 << 20);

  static final int MAX_COMMAND_BYTES = 16 << 20;

  LogSettings(
      Duration electionTimeout,
      Duration absentVoterDelay,
      int snapshotEntryCount,
      int segmentBytes) {
    this(electionTimeout, absentVoterDelay, snapshotEntryCount, segmentBytes, () -> 1, _ -> {});
  }

  /** Applies the current value of {@code scale} to Ratis, and follows its later increases. */
  LogSettings scaleTimeouts(IntSupplier scale) {
    int factor = scale.getAsInt();
    return new LogSettings(
        electionTimeout.multipliedBy(factor),
        absentVoterDelay.multipliedBy(factor),
        snapshotEntryCount,
        segmentBytes,
        () -> Math.ceilDiv(scale.getAsInt(), factor),
        spaceProvider);
  }

  LogSettings withSpaceProvider(LongConsumer provider) {
    return new LogSettings(
        electionTimeout,
        absentVoterDelay,
        snapshotEntryCount,
        segmentBytes,
        timeoutScale,
        provider);
  }

  /** Returns how much longer than Ratis's election timeout a peer may be silent; often zero. */
  Duration getGracePeriod() {
    return electionTimeout.multipliedBy(timeoutScale.getAsInt() - 1L);
  }

  /** Returns the size of the entries after which a snapshot is taken, however few they are. */
  long getSnapshotLogBytes() {
    return 32L * segmentBytes;
  }

  /** Returns the zeros that Ratis writes ahead in a segment, unless the disk is nearly full. */
  int getPaddingBytes() {
    return segmentBytes / 4;
  }

  /** Returns the interval of surveys, liveness probes and the leader's maintenance. */
  Duration getPollInterval() {
    return electionTimeout.dividedBy(6);
  }

  /** Returns the time without contact after which a leader counts as absent. */
  Duration getLeaderTimeout() {
    return electionTimeout.multipliedBy(2L * timeoutScale.getAsInt());
  }

  /** Returns how long the log may write nothing although entries wait; generous for busy disks. */
  Duration getFlushTimeout() {
    return getLeaderTimeout().multipliedBy(25);
  }

  /** Returns the timeout of a call that may start or stop a server, or write {@code byteCount}. */
  Duration getCallTimeout(long byteCount) {
    return Duration.ofSeconds(10L * timeoutScale.getAsInt() + (byteCount >> 20));
  }

  /** Returns how long surveys must continuously allow a recovery before it starts. */
  Duration getRecoveryDelay(int absentCount, boolean quorumRunning) {
    // Any configuration may be obsolete; nodes that know a later leader need time to make contact.
    Duration delay = getLeaderTimeout();
    // Running servers normally elect a leader. Ratis cannot if it needs a new member's first vote.
    Duration electionDelay = quorumRunning ? getLeaderTimeout().multipliedBy(5) : Duration.ZERO;
    return Collections.max(
        List.of(delay, electionDelay, absentVoterDelay.multipliedBy(absentCount)));
  }
}
