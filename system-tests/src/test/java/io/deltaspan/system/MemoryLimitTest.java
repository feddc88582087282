package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.client.ProgressListener;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A graph within the documented memory loads. One that exceeds the cluster's memory gets a refusal,
 * and ends no node.
 */
@Timeout(300)
class MemoryLimitTest {
  private static final int LEAF_COUNT = 2_000_000;

  /** The cells were sized for 2 GiB, and the heap cannot hold one for each of the four threads. */
  @Test
  void completesDepotRunAfterRestartWithSmallerHeap() {
    try (ProcessCluster cluster =
        new ProcessCluster(
            "smaller-heap",
            "--nodes=1",
            "--fault-tolerance=0",
            "--threads-per-node=4",
            "--memory-per-node=2g")) {
      cluster
          .run("generate", "transport", "--scale=21", "--name=g", "--wait-for-index")
          .requireSuccess();
      Path depots =
          cluster.writeFile(
              new SplittableRandom(1)
                  .ints(32, 0, 1 << 21)
                  .mapToObj(vertex -> vertex + "\n")
                  .collect(Collectors.joining()));
      Job expected = cluster.runJob("sssp", "g", "--sources-file=" + depots);
      Job expectedForest = cluster.runJob("mst", "g");

      cluster.getLauncher().kill();
      cluster.startNodes("--memory-per-node=96m");
      assertThat(cluster.runJob("sssp", "g", "--sources-file=" + depots).summary())
          .isNotNull()
          .isEqualTo(expected.summary());
      cluster.run("mst", "g").requireFailure(5, "the job needs about");

      // The budget is 16 bytes per edge, as little as a load needs.
      cluster.getLauncher().kill();
      cluster.startNodes("--memory-per-node=160m");
      assertThat(cluster.runJob("mst", "g").summary()).isEqualTo(expectedForest.summary());
    }
  }

  /** The heap is 32 bytes for each of the 4.1 million edges. */
  @Test
  void loadsAndIndexesInSmallHeap() {
    try (ProcessCluster cluster =
        new ProcessCluster(
            "small-heap", "--nodes=1", "--fault-tolerance=0", "--memory-per-node=126m")) {
      cluster.run("generate", "transport", "--scale=20", "--name=g").requireSuccess();
      assertThat(
              cluster
                  .getLauncher()
                  .createClient()
                  .awaitIndex("g", ProgressListener.NONE)
                  .indexState())
          .isEqualTo("ready");
    }
  }

  /** The rows fill the spill store, and each worker gathers a coarse graph for the bisection. */
  @Test
  void loadsOnFiveNodesWithSmallHeaps() {
    try (ProcessCluster cluster =
        new ProcessCluster(
            "small-heaps", "--nodes=5", "--threads-per-node=2", "--memory-per-node=128m")) {
      cluster.run("generate", "transport", "--scale=22", "--name=g").requireSuccess();
    }
  }

  /** The two vertices have the mean degree, and their edges exceed any one worker's memory. */
  @Test
  void loadsTwentyMillionCopiesOfOneEdge() {
    try (ProcessCluster cluster = new ProcessCluster("parallel-edges", "--memory-per-node=512m")) {
      Path file = cluster.writeFile("1,2,5\n".repeat(20_000_000));
      Job job = cluster.runJob("sssp", cluster.loadFile(file, "--undirected"), "--source=1");
      assertThat(job.summary().sources()).containsExactly(new Job.SourceSummary("1", 2, "5", "5"));
      assertThat(file.toFile().delete()).isTrue();
    }
  }

  @Test
  void loadsBesideOneSmallNode() {
    try (ProcessCluster cluster = new ProcessCluster("unequal-nodes", "--memory-per-node=1g")) {
      LocalCluster launcher = cluster.getLauncher();
      launcher.getNodes().getLast().kill();
      cluster.startNodes("--memory-per-node=160m");
      cluster.run("generate", "transport", "--scale=22", "--name=g").requireSuccess();
      assertThat(launcher.createClient().getSnapshot("g").vertexCount()).isEqualTo(1 << 22);
    }
  }

  /** Each worker has 25 MiB, and a random graph hardly contracts. */
  @Test
  void completesJobWherePlainSearchFits() {
    try (ProcessCluster cluster =
        new ProcessCluster(
            "many-threads",
            "--nodes=1",
            "--fault-tolerance=0",
            "--memory-per-node=384m",
            "--threads-per-node=12")) {
      SplittableRandom random = new SplittableRandom(1);
      Path edges =
          cluster.writeFile(
              IntStream.range(0, 114_000)
                  .mapToObj(
                      edge ->
                          "%d,%d,%d\n"
                              .formatted(edge / 4, random.nextInt(28_500), 1 + random.nextInt(999)))
                  .collect(Collectors.joining()));
      String name = cluster.loadFile(edges, "--directed", "--wait-for-index");
      assertThat(cluster.runJob("sssp", name, "--source=0").summary())
          .isNotNull()
          .isEqualTo(cluster.runJob("sssp", name, "--source=0", "--no-index").summary());
    }
  }

  @Test
  void refusesStarUntilMemorySuffices() {
    try (ProcessCluster cluster =
        new ProcessCluster(
            "memory-limit", "--nodes=1", "--fault-tolerance=0", "--memory-per-node=96m")) {
      Path star =
          cluster.writeFile(
              IntStream.rangeClosed(1, LEAF_COUNT)
                  .mapToObj(leaf -> "0," + leaf + ",1\n")
                  .collect(Collectors.joining()));
      CommandResult refusal = cluster.run("load", star, "--name=star", "--directed");
      refusal.requireFailure(1, "raise the memory per node");
      assertThat(refusal.error()).containsPattern("needs at least \\d+ .* but .*\\d+");
      cluster.run("snapshot", "show", "star").requireFailure(2, "star");
      assertThat(cluster.runJob("mst", cluster.loadText("0,1,1", "--directed")).state())
          .isEqualTo("complete");

      cluster.getLauncher().kill();
      cluster.startNodes("--memory-per-node=768m");
      Job job = cluster.runJob("sssp", cluster.loadFile(star, "--directed"), "--source=0");
      assertThat(job.summary().sources())
          .containsExactly(
              new Job.SourceSummary("0", LEAF_COUNT + 1, "1", Integer.toString(LEAF_COUNT)));
    }
  }
}
