package io.deltaspan.consensus;

import static io.deltaspan.consensus.TestCluster.getAddresses;
import static io.deltaspan.consensus.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** All five former voters start while the current ones are down. */
final class FormerVotersTest extends FormedClusterTest {
  @Test
  @ExpectedFailure("a second leader")
  void formNoSecondClusterWithARecognizedCopy() throws IOException {
    cluster.awaitEqualStates(0, 1, 2, 3, 4);
    Path backup = cluster.backUpDisk(2);
    cluster.killNodes(0, 1);
    cluster.startNodes(7, 8, 9);
    cluster.setSeeds(5, 6, 7);
    cluster.changeVoters(5, 6, 7, 8, 9);
    cluster.commitCommands(1);
    for (int index : new int[] {3, 4}) {
      cluster.knownVoters.put(index, getAddresses(5, 6, 7, 8, 9));
      waitUntil("the log is released", () -> cluster.surveyNode(index).logs().isEmpty());
    }
    cluster.close();

    cluster.restoreDisk(2, backup);
    cluster.startNodes(0, 1, 2, 3, 4);
    assertThat(cluster.electsLeader()).as("a second leader").isFalse();
  }
}
