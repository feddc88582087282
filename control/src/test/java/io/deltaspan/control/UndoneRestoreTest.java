package io.deltaspan.control;

import static io.deltaspan.control.ControlCluster.TIMINGS;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.agent.NodeIdentity;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 is the only voter, and node 1 a worker. */
class UndoneRestoreTest {
  @Test
  void workerThatWasCutOffAcceptsTheLeaderOfTheOriginalLogOnceItIsResumed(@TempDir Path directory)
      throws IOException {
    try (ControlCluster cluster = ControlCluster.start(directory, 1, 0, TIMINGS)) {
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
      assertThat(requestDeletion(cluster)).isTrue();

      cluster.killNode(0);
      Files.move(data, directory.resolve("restored"));
      Files.move(original, data);
      cluster.network.cutLink(ControlCluster.getAddress(0), ControlCluster.getAddress(1));
      cluster.network.cutLink(ControlCluster.getAddress(1), ControlCluster.getAddress(0));
      cluster.startNode(0);
      waitUntil("the original log has a leader", () -> readTerm(cluster, 0) > originalTerm);
      cluster.network.healLinks();
      VoterLossTest.resumeAfterFork(cluster);
      waitUntil("the worker follows the leader without a restart", () -> followsLeader(cluster));

      assertThat(requestDeletion(cluster)).as("a deletion in the lower term").isTrue();
      cluster.waitUntilHealthy();
      Set<Integer> ranks = ConcurrentHashMap.newKeySet();
      cluster.setHook((_, rank, _) -> ranks.add(rank));
      cluster.loadSnapshot("original");
      assertThat(ranks).as("the ranks that ran a step").containsExactlyInAnyOrder(0, 1);
    }
  }

  /** Sends the worker an empty deletion in the term that it has stored. */
  private static boolean requestDeletion(ControlCluster cluster) {
    RpcEndpoint worker = cluster.getNode(1).endpoint();
    NodeProtocol.RepairFence fence =
        new NodeProtocol.RepairFence(
            worker.getIncarnation(), new NodeProtocol.Epoch(readTerm(cluster, 1), Long.MAX_VALUE));
    return worker
        .call(
            worker.getAddress(),
            NodeProtocol.DELETE_COPIES,
            new NodeProtocol.DeleteRequest(fence, List.of()),
            ControlCluster.TIMEOUT)
        .join();
  }

  private static boolean followsLeader(ControlCluster cluster) {
    return readTerm(cluster, 1) > 0 && readTerm(cluster, 1) == readTerm(cluster, 0);
  }

  private static long readTerm(ControlCluster cluster, int index) {
    return new NodeIdentity(cluster.getDirectory(index).resolve("node.json"))
        .findKnownLeader()
        .map(leader -> leader.term())
        .orElse(0L);
  }
}
