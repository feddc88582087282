package io.deltaspan.consensus;

import io.deltaspan.consensus.RecoveryRules.Recover;
import java.time.Duration;
import java.util.List;

/**
 * Decides when this node starts a possible recovery. The voters take turns in the order of their
 * logs, so a voter that starts none delays the others by one turn, and no two compete. One thread
 * uses this class.
 */
final class RecoveryTimer {
  private static final int TIMEOUTS_PER_TURN = 2;

  /** Odd, so that a voter which has failed shares its turn with no other. */
  private static final int TIMEOUTS_AFTER_FAILURE = 5;

  private static final int MAX_DOUBLING_COUNT = 3;

  private final LogSettings settings;
  private final String localAddress;
  private Duration recoverableTime = Duration.ZERO;
  private long previousRoundNanos = System.nanoTime();
  private long nextGeneration;

  /** The recoveries that any node has been seen to start since the last commit. */
  private int attemptCount;

  private boolean hasFailed;

  RecoveryTimer(LogSettings settings, String localAddress) {
    this.settings = settings;
    this.localAddress = localAddress;
  }

  /** Counts one round in which {@code recovery} is possible, and returns whether to start it. */
  boolean advanceTimer(Recover recovery, List<VoterReport> reports) {
    long generation = RecoveryRules.chooseGeneration(reports);
    if (generation > nextGeneration) {
      attemptCount += nextGeneration == 0 ? 0 : 1;
      nextGeneration = generation;
      restartTimer();
    }
    if (reports.stream().anyMatch(VoterReport::coordinating)) {
      restartTimer();
      return false;
    }
    // A pause of this process is no waiting. Where rounds are slow, an election is slow too.
    Duration roundLimit =
        settings
            .getPollInterval()
            .plus(
                recovery.quorumRunning()
                    ? settings.getPollInterval()
                    : settings.getLeaderTimeout());
    long nowNanos = System.nanoTime();
    recoverableTime =
        recoverableTime.plusNanos(Math.min(nowNanos - previousRoundNanos, roundLimit.toNanos()));
    previousRoundNanos = nowNanos;
    return RecoveryRules.listCoordinators(reports).contains(localAddress)
        && recoverableTime.compareTo(computeDelay(recovery, reports)) >= 0;
  }

  Duration computeDelay(Recover recovery, List<VoterReport> reports) {
    int turn = RecoveryRules.listCoordinators(reports).indexOf(localAddress);
    Duration delay =
        settings.getRecoveryDelay(recovery.absentAddresses().size(), recovery.quorumRunning());
    if (recovery.quorumRunning()) {
      // The servers of the previous recovery may only need longer for their election.
      delay = delay.multipliedBy(1L << Math.min(attemptCount, MAX_DOUBLING_COUNT));
    }
    int timeoutCount = turn * TIMEOUTS_PER_TURN + (hasFailed ? TIMEOUTS_AFTER_FAILURE : 0);
    return delay.plus(settings.getLeaderTimeout().multipliedBy(timeoutCount));
  }

  void restartTimer() {
    recoverableTime = Duration.ZERO;
    previousRoundNanos = System.nanoTime();
  }

  void recordAttempt(boolean isInstalled) {
    hasFailed = !isInstalled;
    restartTimer();
  }

  /** Ends the outage. */
  void recordCommit() {
    hasFailed = false;
    attemptCount = 0;
    nextGeneration = 0;
  }
}
