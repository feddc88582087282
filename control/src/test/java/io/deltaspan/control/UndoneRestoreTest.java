package io.deltaspan.control;

import static io.deltaspan.control.TestCluster.TIMINGS;
import static io.deltaspan.control.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.agent.NodeIdentity;
import io.deltaspan.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 is the only voter, and node 1 a worker. */
class UndoneRestoreTest {
  private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(5);

  @Test
  @ExpectedFailure("the worker follows the leader without a restart")
  void workerThatWasCutOffAcceptsTheLeaderOfTheOriginalLog(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 1, 0, TIMINGS)) {
      Path data = cluster.getDirectory(0);
      Path original = directory.resolve("original");
      cluster.startNode(1);
      waitUntil("the worker follows the first leader", () -> followsLeader(cluster));
      long originalTerm = readTerm(cluster, 0);
      cluster.killNode(0);
      Files.move(data, original);
      try (var files = Files.walk(original)) {
        for (Path file : files.toList()) {
          Files.copy(file, data.resolve(original.relativize(file)));
        }
      }
      cluster.startNode(0);
      cluster.loadSnapshot("restored");
      waitUntil(
          "the worker follows the restored leader", () -> readTerm(cluster, 1) > originalTerm);

      cluster.killNode(0);
      Files.move(data, directory.resolve("restored"));
      Files.move(original, data);
      cluster.network.cutLink(TestCluster.getAddress(0), TestCluster.getAddress(1));
      cluster.network.cutLink(TestCluster.getAddress(1), TestCluster.getAddress(0));
      cluster.startNode(0);
      waitUntil("the original log has a leader", () -> readTerm(cluster, 0) > originalTerm);
      cluster.network.healLinks();
      long deadlineNanos = System.nanoTime() + REJOIN_TIMEOUT.toNanos();
      waitUntil(
          "the worker follows, or the timeout expires",
          () -> followsLeader(cluster) || System.nanoTime() - deadlineNanos > 0);
      assertThat(followsLeader(cluster))
          .as("the worker follows the leader without a restart")
          .isTrue();
    }
  }

  private static boolean followsLeader(TestCluster cluster) {
    return readTerm(cluster, 1) > 0 && readTerm(cluster, 1) == readTerm(cluster, 0);
  }

  private static long readTerm(TestCluster cluster, int index) {
    return new NodeIdentity(cluster.getDirectory(index).resolve("node.json"))
        .findKnownLeader()
        .map(leader -> leader.term())
        .orElse(0L);
  }
}
