package io.deltaspan.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.consensus.RecoveryRules.Recover;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RecoveryTimerTest {
  private static final LogSettings SETTINGS = LogSettings.DEFAULT;

  private final ModelState state = new ModelState();

  @Test
  void votersWithEqualLogsHaveSeparateTurns() {
    List<VoterReport> reports = state.createReports(0b11111);
    Recover recovery = (Recover) RecoveryRules.decideRecovery(reports);
    assertThat(IntStream.range(0, 5).mapToObj(ModelState::getAddress))
        .map(address -> new RecoveryTimer(SETTINGS, address).computeDelay(recovery, reports))
        .doesNotHaveDuplicates()
        .startsWith(SETTINGS.getLeaderTimeout());
  }

  @Test
  void eachRecoveryDoublesTheTimeForAnElectionUntilOneCommits() {
    List<VoterReport> reports = state.createReports(0b11111);
    Recover stopped = (Recover) RecoveryRules.decideRecovery(reports);
    Recover running = new Recover(stopped.source(), stopped.members(), List.of(), true, false);
    RecoveryTimer timer = new RecoveryTimer(SETTINGS, ModelState.getAddress(0));
    Duration firstDelay = timer.computeDelay(running, reports);
    for (int generation = 1; generation <= 3; generation++) {
      ModelState.Disk disk = state.nodes[1].disk();
      state.updateNode(
          1,
          disk.withLogs(disk.logs(), generation),
          ModelState.Role.FOLLOWER,
          0,
          ModelState.Damage.NONE);
      assertThat(timer.advanceTimer(running, state.createReports(0b11111))).isFalse();
      assertThat(timer.computeDelay(running, reports))
          .isEqualTo(firstDelay.multipliedBy(1L << (generation - 1)));
    }
    timer.recordCommit();
    assertThat(timer.computeDelay(running, reports)).isEqualTo(firstDelay);
  }
}
