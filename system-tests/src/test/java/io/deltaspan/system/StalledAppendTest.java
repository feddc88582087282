package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.api.MstRequest;
import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.server.NodeServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Two voters are cut off from the leader and one follower. The fifth voter reaches all, so both
 * sides need it for a majority. Its append thread stalls between the term check and the write.
 */
@Timeout(300)
class StalledAppendTest {
  /** Several times the interval at which a node reads its link faults. */
  private static final Duration LINK_FAULT_DELAY = Duration.ofMillis(400);

  private final Path directory = Path.of("target", "clusters", "stalled-append").toAbsolutePath();

  @Test
  void followerGrantsNoVoteBetweenTheTermCheckAndTheWriteOfAnAppend() throws Exception {
    TemporaryCluster.deleteRecursively(directory);
    try (ProcessCluster cluster = new ProcessCluster(directory)) {
      LocalCluster launcher = startDebuggableNodes();
      String snapshot =
          cluster.loadText("source,target,weight\n1,2,5\n", "--undirected", "--wait-for-index");
      LocalNode leader =
          launcher.findNode(
              cluster.getStatus().nodes().stream()
                  .filter(ClusterStatus.Node::leader)
                  .findAny()
                  .orElseThrow());
      List<LocalNode> followers =
          launcher.getNodes().stream().filter(node -> !node.equals(leader)).toList();
      List<LocalNode> leaderSide = List.of(leader, followers.get(0));
      List<LocalNode> candidates = followers.subList(2, 4);
      DeltaspanClient client =
          new DeltaspanClient(
              new ClientConfig(
                  List.of(leader.getHttpAddress()), cluster.getClientConfig().token(), null));

      CompletableFuture<Job> submission;
      try (NodeDebugger leaderDebugger = new NodeDebugger(leader);
          NodeDebugger shared = new NodeDebugger(followers.get(1));
          NodeDebugger candidate = new NodeDebugger(candidates.getFirst())) {
        // The shared voter refuses a candidate that has missed a background commit.
        waitUntil(
            "the details of the load and the index build are committed",
            () -> readUnmovedJobCount(leaderDebugger) == 0);
        waitUntil(
            "the logs are equal",
            () ->
                Stream.of(shared, candidate, leaderDebugger)
                        .map(StalledAppendTest::readFlushIndex)
                        .distinct()
                        .count()
                    == 1);
        long term = readTerm(shared);
        blockLinks(leaderSide, candidates);
        blockLinks(candidates, leaderSide);
        Thread.sleep(LINK_FAULT_DELAY);
        shared.setBreakpoint(
            "org.apache.ratis.server.raftlog.RaftLogBase",
            "append",
            "(Ljava/util/List;)Ljava/util/List;");
        submission =
            CompletableFuture.supplyAsync(() -> client.submitMst(new MstRequest(snapshot)));
        shared.awaitBreakpoint();
        assertThat(readFlushIndex(candidate))
            .as("the candidate's last index")
            .isEqualTo(readFlushIndex(shared));

        waitUntil(
            "an election is won or repeated",
            () -> readTerm(shared) > term || readTerm(candidate) > term + 1);
        assertThat(readTerm(shared)).as("the term during the append").isEqualTo(term);
      }
      Job job = submission.get();
      blockLinks(launcher.getNodes(), List.of());

      assertThat(cluster.runJob("job", "wait", job.jobId()).state()).isEqualTo("complete");
    }
  }

  private LocalCluster startDebuggableNodes() {
    LocalCluster launcher =
        LocalCluster.configure(
            directory, new ClusterOptions().setHeapBytes(256 << 20).setThreadCount(1));
    for (LocalNode node : launcher.getNodes()) {
      launcher
          .setExtraJavaOptions(
              List.of(
                  NodeDebugger.AGENT_OPTION,
                  "-XX:TieredStopAtLevel=1",
                  "-D" + NodeServer.LINK_FAULTS_PROPERTY + "=" + getLinkFile(node)))
          .startNode(node);
    }
    return launcher.start();
  }

  private static long readTerm(NodeDebugger debugger) {
    return debugger.readMaximum("org.apache.ratis.server.impl.ServerState", "currentTerm", "value");
  }

  private static long readFlushIndex(NodeDebugger debugger) {
    return debugger.readMaximum(
        "org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogWorker",
        "flushIndex",
        "index",
        "value");
  }

  private static long readUnmovedJobCount(NodeDebugger debugger) {
    return debugger.readMaximum("io.deltaspan.control.catalog.JobIndex", "unmovedJobs", "size");
  }

  private void blockLinks(List<LocalNode> sources, List<LocalNode> targets) throws IOException {
    for (LocalNode source : sources) {
      Path temporaryFile =
          Files.write(
              directory.resolve("links.tmp"), targets.stream().map(LocalNode::getAddress).toList());
      Files.move(temporaryFile, getLinkFile(source), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private Path getLinkFile(LocalNode node) {
    return directory.resolve("links-" + node.getIndex() + ".txt");
  }
}
