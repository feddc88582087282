package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.faults.GraphOracle;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A what-if stores its differences from the base's result, and outlives that result's job. */
@Timeout(400)
class WhatIfResultTest {
  private static final Path SHARED = Path.of("target/clusters/what-if-files").toAbsolutePath();

  @Test
  void rereadsAfterDeletionOfBaseLossOfTwoNodesAndRestore() throws IOException {
    TemporaryCluster.deleteRecursively(SHARED);
    try (ProcessCluster cluster =
        new ProcessCluster("what-if-result", "--threads-per-node=1", "--export-dir", SHARED)) {
      Path file = cluster.writeFile("");
      cluster.run("generate", "transport", "--scale=17", "--output", file).requireSuccess();
      TestGraph graph = OracleAssertions.readGeneratedGraph(file);
      String base = cluster.loadFile(file, "--undirected", "--wait-for-index");
      SplittableRandom random = new SplittableRandom(1);
      List<String> sources = drawIds(graph, 70, random);
      Path sourceFile = cluster.writeFile(String.join("\n", sources));
      List<String> targets = drawIds(graph, 50, random);
      Path targetFile = cluster.writeFile(String.join("\n", targets));
      Job baseRun = cluster.runJob("sssp", base, "--sources-file", sourceFile);

      // The change is at a source, so that source's distances change in all cells.
      int row =
          IntStream.range(0, graph.edges().weights().length)
              .filter(each -> sources.get(63).equals("" + graph.edges().sources()[each]))
              .findFirst()
              .orElseThrow();
      graph.edges().weights()[row] = 0;
      Path update = cluster.writeFile("edge_id,weight\n" + graph.edges().edgeIds()[row] + ",0\n");
      cluster
          .run("snapshot", "derive", base, "--name=what-if", "--update-weights", update)
          .requireSuccess();
      Job run =
          cluster.runJob(
              "sssp", "what-if", "--sources-file", sourceFile, "--targets-file", targetFile);
      GraphOracle oracle = new GraphOracle(graph);
      assertThat(run.summary()).isEqualTo(oracle.computeSummary(sources));
      assertThat(run.summary()).isNotEqualTo(baseRun.summary());
      List<String> sample = sources.subList(62, 66);
      List<String> expected = oracle.listExportLines(sample);
      List<String> table = cluster.exportLines(run, "--targets-file", targetFile);
      assertThat(table).hasSize(1 + sources.size() * targets.size());
      Runnable assertReads =
          () -> {
            Path sampleFile = cluster.writeFile(String.join("\n", sample));
            OracleAssertions.assertRows(
                cluster.exportLines(run, "--sources-file", sampleFile),
                expected.getFirst(),
                expected.subList(1, expected.size()));
            assertThat(cluster.exportLines(run, "--targets-file", targetFile)).isEqualTo(table);
          };
      assertReads.run();

      cluster.run("job", "delete", baseRun.jobId()).requireSuccess();
      cluster.run("snapshot", "delete", base).requireSuccess();
      Job fullRun =
          cluster.runJob(
              "sssp", "what-if", "--sources-file", sourceFile, "--targets-file", targetFile);
      assertThat(run.metrics().resultBytes()).isLessThan(fullRun.metrics().resultBytes() * 3 / 4);
      assertThat(cluster.exportLines(fullRun, "--targets-file", targetFile)).isEqualTo(table);
      cluster.run("job", "delete", fullRun.jobId()).requireSuccess();

      List<LocalNode> nodes = cluster.getLauncher().getNodes();
      nodes.forEach(LocalNode::kill);
      nodes.subList(0, 2).forEach(node -> TemporaryCluster.deleteRecursively(getBlobs(node)));
      cluster.startNodes();
      assertReads.run();

      cluster.runJob("backup", "create", "nightly");
      deleteWhatIf(cluster, run);
      cluster.runJob("backup", "restore", "nightly");
      assertReads.run();
      deleteWhatIf(cluster, run);
    }
  }

  @Test
  void completesWithoutAReferenceThatHasLostAPart() throws IOException {
    try (ProcessCluster cluster = new ProcessCluster("lost-reference", "--threads-per-node=1")) {
      Path file = cluster.writeFile("");
      cluster.run("generate", "transport", "--scale=17", "--output", file).requireSuccess();
      TestGraph graph = OracleAssertions.readGeneratedGraph(file);
      String base = cluster.loadFile(file, "--undirected", "--wait-for-index");
      graph.edges().weights()[0] = 0;
      Path update = cluster.writeFile("edge_id,weight\n" + graph.edges().edgeIds()[0] + ",0\n");
      cluster
          .run(
              "snapshot",
              "derive",
              base,
              "--name=new",
              "--update-weights",
              update,
              "--wait-for-index")
          .requireSuccess();
      List<String> sources = drawIds(graph, 70, new SplittableRandom(2));
      Path sourceFile = cluster.writeFile(String.join("\n", sources));
      List<Path> earlierBlobs = listBlobs(cluster);
      var _ = cluster.runJob("sssp", base, "--sources-file", sourceFile);
      cluster.getLauncher().getNodes().forEach(LocalNode::kill);
      List<Path> copies =
          listBlobs(cluster).stream()
              .filter(path -> path.toString().endsWith("-3.blob") && !earlierBlobs.contains(path))
              .toList();
      assertThat(copies).isNotEmpty();
      for (Path copy : copies) {
        Files.delete(copy);
      }
      cluster.startNodes();

      Job run = cluster.runJob("sssp", "new", "--sources-file", sourceFile);

      assertThat(run.summary()).isEqualTo(new GraphOracle(graph).computeSummary(sources));
    }
  }

  private static List<Path> listBlobs(ProcessCluster cluster) {
    return cluster.getLauncher().getNodes().stream()
        .flatMap(node -> ProcessCluster.listFiles(getBlobs(node)).stream())
        .toList();
  }

  /** Only the details of the remaining jobs are kept, each as one part and perhaps a manifest. */
  private static void deleteWhatIf(ProcessCluster cluster, Job run) {
    cluster.run("job", "delete", run.jobId()).requireSuccess();
    cluster.run("snapshot", "delete", "what-if").requireSuccess();
    waitUntil(
        "the reference's blobs are deleted",
        () ->
            listBlobs(cluster).stream()
                .map(path -> path.getFileName().toString())
                .filter(name -> name.endsWith(".blob"))
                .allMatch(name -> name.matches(".*-[01]\\.blob")));
  }

  private static Path getBlobs(LocalNode node) {
    return node.getDataDirectory().resolve("blobs");
  }

  private static List<String> drawIds(TestGraph graph, int count, SplittableRandom random) {
    return Arrays.stream(graph.drawVertexIds(count, random))
        .distinct()
        .mapToObj(Long::toString)
        .toList();
  }
}
