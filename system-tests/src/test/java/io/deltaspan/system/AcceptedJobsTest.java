package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A job that is accepted fits, and a job that can never fit is told so. */
@Timeout(400)
class AcceptedJobsTest {
  private static TestCluster startNode(String name, String heap, String model, int scale) {
    TestCluster cluster =
        new TestCluster(
            name,
            "--nodes=1",
            "--fault-tolerance=0",
            "--threads-per-node=1",
            "--memory-per-node=" + heap);
    cluster
        .run("generate", model, "--scale", scale, "--name=g", "--wait-for-index")
        .requireSuccess();
    return cluster;
  }

  /** Returns the accepted search from the first {@code sourceCount} vertices, once it has ended. */
  private static Job runSearch(TestCluster cluster, int sourceCount) {
    List<String> sources = IntStream.range(0, sourceCount).mapToObj(Integer::toString).toList();
    DeltaspanClient client = new DeltaspanClient(cluster.getClientConfig());
    return client.awaitJob(
        client.submitSssp(new SsspRequest("g", sources, null, false)).jobId(),
        ProgressListener.NONE);
  }

  @Test
  void completesAfterASmallNodeHasJoined() {
    try (TestCluster cluster = startNode("small-node", "96m", "random", 16)) {
      assertThat(runSearch(cluster, 1).error()).isNull();
      cluster.startNodes("--nodes=2", "--threads-per-node=48");
      assertThat(runSearch(cluster, 1).error()).as("error beside the small node").isNull();
    }
  }

  /** Processor time, unlike elapsed time, does not depend on the load of the host. */
  @Test
  @ExpectedFailure("processor time in the small heap")
  void keepsItsSpeedNearTheLeastMemory() {
    try (TestCluster cluster = startNode("small-heap-speed", "512m", "float", 18)) {
      Duration ampleTime = measureSearch(cluster, Duration.ofDays(1));
      assertThat(ampleTime).isLessThan(Duration.ofDays(1));
      cluster.getLauncher().kill();
      cluster.startNodes("--memory-per-node=96m");
      Duration limit = ampleTime.multipliedBy(3);
      assertThat(measureSearch(cluster, limit))
          .as("processor time in the small heap")
          .isLessThan(limit);
    }
  }

  /**
   * Returns the node's processor time until a search is complete, or at least {@code limit} if it
   * is not.
   */
  private static Duration measureSearch(TestCluster cluster, Duration limit) {
    ProcessHandle node =
        ProcessHandle.of(cluster.getStatus().nodes().getFirst().pid()).orElseThrow();
    Duration start = node.info().totalCpuDuration().orElseThrow();
    Supplier<Duration> usedTime = () -> node.info().totalCpuDuration().orElseThrow().minus(start);
    CompletableFuture<Job> search =
        CompletableFuture.supplyAsync(() -> runSearch(cluster, 1024), Thread::startVirtualThread);
    TestCluster.waitUntil(
        "the search has ended", () -> search.isDone() || usedTime.get().compareTo(limit) > 0);
    return search.isDone() && search.join().error() != null ? limit : usedTime.get();
  }

  /** The manual tells a script to run a command again later if it exits with 3. */
  @Test
  @ExpectedFailure("exit code of a permanent refusal")
  void refusesAGraphThatCanNeverFitWithAnotherCodeThanBusy() {
    CommandResult refusal =
        TestCluster.getShared().run("generate", "transport", "--scale=30", "--name=too-large");
    assertThat(refusal.error()).contains("the job needs about");
    assertThat(refusal.exitCode()).as("exit code of a permanent refusal").isNotIn(0, 3);
  }
}
