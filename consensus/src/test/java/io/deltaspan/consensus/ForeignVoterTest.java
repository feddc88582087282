package io.deltaspan.consensus;

import static io.deltaspan.consensus.TestCluster.getAddresses;
import static io.deltaspan.consensus.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ForeignVoterTest extends FormedClusterTest {
  private static final int[] VOTERS = {0, 1, 2, 3, 4};

  @Test
  @ExpectedFailure("the recovered leader")
  void movedVoterOfAnotherClusterDoesNotBlockARecovery(@TempDir Path otherRoot) throws IOException {
    TestCluster other = new TestCluster(otherRoot);
    try (other) {
      other.formCluster(5);
    }
    IntStream.of(VOTERS).forEach(cluster::rememberLeader);
    cluster.killNodes(VOTERS);
    Files.move(other.getDirectory(0), cluster.getDirectory(10));
    cluster.knownVoters.put(10, getAddresses(20));
    cluster.knownLeaders.put(10, new Seeds.KnownLeader("other", 1_000_000));
    cluster.setSeeds(10);
    cluster.startNodes(10);
    waitUntil("the foreign node reports its log", () -> cluster.surveyNode(10).hasLog());
    cluster.startNodes(VOTERS);
    waitUntil(
        "the voters recover or refuse",
        () ->
            cluster.findLeader().isPresent()
                || cluster
                    .getNode(0)
                    .log()
                    .getRefusalReason()
                    .contains("remembers a later leader"));
    assertThat(cluster.findLeader()).as("the recovered leader").isPresent();
  }
}
