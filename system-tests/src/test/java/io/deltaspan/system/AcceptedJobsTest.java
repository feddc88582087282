package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.deltaspan.api.Job;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.testing.ExpectedFailure;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A job that is accepted fits, and a job that can never fit is told so. */
@Timeout(400)
class AcceptedJobsTest {
  /** With one thread, the JVM of a smaller node may grow beyond its heap. */
  private static final int LEAST_STRICT_HEAP_MEBIBYTES = 129;

  private static final Pattern MEMORY_REFUSAL = Pattern.compile("needs about (\\d+) MiB of memory");

  private static ProcessCluster startNode(String name, String heap, String model, int scale) {
    ProcessCluster cluster =
        new ProcessCluster(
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
  private static Job runSearch(ProcessCluster cluster, int sourceCount) {
    List<String> sources = IntStream.range(0, sourceCount).mapToObj(Integer::toString).toList();
    DeltaspanClient client = new DeltaspanClient(cluster.getClientConfig());
    return client.awaitJob(
        client.submitSssp(new SsspRequest("g", sources, null, false)).jobId(),
        ProgressListener.NONE);
  }

  @Test
  void completesAfterASmallNodeHasJoined() {
    try (ProcessCluster cluster = startNode("small-node", "96m", "random", 16)) {
      assertThat(runSearch(cluster, 1).error()).isNull();
      cluster.startNodes("--nodes=2", "--threads-per-node=48");
      assertThat(runSearch(cluster, 1).error()).as("error beside the small node").isNull();
    }
  }

  /** The cells were sized for a larger heap. */
  @Test
  void refusesOrCompletesAReindexInASmallerHeap() {
    try (ProcessCluster cluster = startNode("least-index-memory", "2g", "float", 20)) {
      runInLeastHeap(cluster, "snapshot", "reindex", "g").requireSuccess();
    }
  }

  /** The contraction of a raster records several arcs per edge, and leaves large cores. */
  @Test
  void completesTheReindexOfARasterInASmallHeap() {
    try (ProcessCluster cluster = startNode("least-raster-memory", "2g", "raster", 20)) {
      cluster.getLauncher().kill();
      cluster.startNodes("--memory-per-node=152m", "--threads-per-node=2");
      CommandResult reindex = cluster.run("snapshot", "reindex", "g");
      reindex.requireSuccess();
      assertThat(reindex.error()).doesNotContain("exceeded its memory");
    }
  }

  /** The estimate for one cell's contraction is the whole budget. */
  @Test
  void completesTheReindexOfARasterInTheLeastHeap() {
    try (ProcessCluster cluster = startNode("least-raster-heap", "2g", "raster", 19)) {
      cluster.getLauncher().kill();
      cluster.startNodes("--memory-per-node=64m", "--threads-per-node=2");
      Matcher refusal = MEMORY_REFUSAL.matcher(cluster.run("snapshot", "reindex", "g").error());
      assertThat(refusal.find()).isTrue();
      restartNode(cluster, computeHeapMebibytes(refusal));
      File logFile = cluster.getLauncher().getNodes().getFirst().getLogFile().toFile();
      DeltaspanClient client = new DeltaspanClient(cluster.getClientConfig());
      Job build = client.submitReindex("g", null);
      CompletableFuture<Job> completion =
          CompletableFuture.supplyAsync(
              () -> client.awaitCompletion(build, ProgressListener.NONE),
              Thread::startVirtualThread);

      // The node may exit, and the client would then retry until its timeout.
      Pattern exhaustion =
          Pattern.compile("OutOfMemoryError|exceeded its memory|heap was exhausted");
      waitUntil(
          "the build has ended or exhausted the heap",
          () -> completion.isDone() || exhaustion.matcher(contentOf(logFile)).find());

      assertThat(contentOf(logFile)).as("log of the node").doesNotContainPattern(exhaustion);
      assertThat(completion).isCompleted();
    }
  }

  /** Each cell has a ghost for most of its edges. */
  @Test
  void completesASearchAndItsVerificationInTheLeastHeap() {
    try (ProcessCluster cluster =
        new ProcessCluster(
            "least-search-memory", "--nodes=1", "--fault-tolerance=0", "--threads-per-node=8")) {
      cluster
          .run("generate", "random", "--scale=20", "--name=g", "--wait-for-index")
          .requireSuccess();
      String jobId = runSearch(cluster, 1).jobId();
      runInLeastHeap(cluster, "sssp", "g", "--source=0").requireSuccess();
      runInLeastHeap(cluster, "verify", jobId).requireSuccess();
    }
  }

  /** Runs {@code command} in the heap that its refusal asks for, if it is refused. */
  private static CommandResult runInLeastHeap(ProcessCluster cluster, Object... command) {
    restartNode(cluster, LEAST_STRICT_HEAP_MEBIBYTES);
    CommandResult result = cluster.run(command);
    Matcher refusal = MEMORY_REFUSAL.matcher(result.error());
    if (!refusal.find()) {
      return result;
    }
    restartNode(cluster, computeHeapMebibytes(refusal));
    return cluster.run(command);
  }

  private static int computeHeapMebibytes(Matcher refusal) {
    return Math.ceilDiv(Integer.parseInt(refusal.group(1)) * 5, 4) + 1;
  }

  private static void restartNode(ProcessCluster cluster, int heapMebibytes) {
    cluster.getLauncher().kill();
    cluster.startNodes("--memory-per-node=" + heapMebibytes + "m");
  }

  /** The search compares its size with the budget, and the JVM of this node has room to spare. */
  @Test
  void refusesOrCompletesASearchOnLargeIntegerWeights() {
    try (ProcessCluster cluster =
        new ProcessCluster(
            "large-weights", "--nodes=1", "--fault-tolerance=0", "--threads-per-node=8")) {
      String name =
          cluster.loadText(
              IntStream.range(0, 80_000)
                  .mapToObj(vertex -> "%d,%d,5000000000\n".formatted(vertex, vertex + 1).repeat(32))
                  .collect(Collectors.joining()),
              "--undirected",
              "--wait-for-index");
      cluster.getLauncher().kill();
      cluster.startNodes("--memory-per-node=64m", "--threads-per-node=1");
      CommandResult search = cluster.run("sssp", name, "--source=0", "--no-index");
      assertThat(search.exitCode()).as("the accepted search: " + search.error()).isIn(0, 5);
    }
  }

  /** The estimate is 32 MiB, and express links make the result 85 MiB. */
  @Test
  @ExpectedFailure("the first search")
  void refusesOrCompletesAFirstSearchWithAnUnusuallyLargeResult() throws Exception {
    TmpfsDisks.requireNamespaces();
    ProcessCluster cluster = startNode("large-result", "512m", "express", 14);
    Path sources =
        cluster.writeFile(
            IntStream.range(0, 1 << 14)
                .mapToObj(vertex -> vertex + "\n")
                .collect(Collectors.joining()));
    try (TmpfsDisks disks = new TmpfsDisks(cluster.getLauncher(), "size=140m");
        cluster) {
      disks.startNodes();
      CommandResult search = cluster.run("sssp", "g", "--sources-file=" + sources);
      assertThat(search.exitCode()).as("the first search: " + search.error()).isIn(0, 3, 5);
    }
  }
}
