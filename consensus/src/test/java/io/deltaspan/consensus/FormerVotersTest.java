package io.deltaspan.consensus;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All five former voters start while the current ones are down. */
final class FormerVotersTest extends FormedClusterTest {
  @Test
  void recoveryOfFiveIntactVotersWaitsForTheContactsOfWorkers() {
    cluster.close();
    // No voter can reach another, so the reports remain those of a restart.
    RaftCluster.getAddresses(0, 1, 2, 3, 4).forEach(cluster.network::failCallsFrom);
    cluster.startNodes(0, 1, 2, 3, 4);
    var recovery =
        (RecoveryRules.Recover)
            RecoveryRules.decideRecovery(
                IntStream.range(0, 5).mapToObj(cluster::surveyNode).toList());
    Duration contactInterval = Duration.ofSeconds(1);
    assertThat(
            LogSettings.DEFAULT.getRecoveryDelay(
                recovery.absentAddresses().size(), recovery.quorumRunning()))
        .isGreaterThan(contactInterval);
  }

  @Test
  void formNoSecondClusterWithAnOldDisk() throws IOException {
    cluster.awaitEqualStates(0, 1, 2, 3, 4);
    Path backup = cluster.backUpDisk(2);
    cluster.killNodes(0, 1);
    cluster.startNodes(7, 8, 9);
    cluster.setSeeds(5, 6, 7);
    cluster.changeVoters(5, 6, 7, 8, 9);
    cluster.commitCommands(1);
    for (int index : new int[] {3, 4}) {
      cluster.rememberLeader(index);
      waitUntil("the log is released", () -> cluster.surveyNode(index).logs().isEmpty());
    }
    cluster.close();

    cluster.restoreDisk(2, backup);
    cluster.startNodes(0, 1, 2, 3, 4);
    cluster.assertRefusal(0, "remembers a later leader");
    cluster.startNodes(5, 6, 7, 8, 9);
    cluster.assertNoCommandLost();
  }
}
