package io.deltaspan.consensus;

import static io.deltaspan.consensus.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** All five former voters start while the current ones are down. */
final class FormerVotersTest extends FormedClusterTest {
  @Test
  void formNoSecondClusterWithARecognizedCopy() throws IOException {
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
