package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.testing.TestGraph;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;

/** A derived snapshot and its index survive two losses, whatever copies their base had lost. */
@Timeout(400)
class SharedPartCopiesTest {
  private ProcessCluster cluster;
  private TestGraph graph;
  private String base;

  @BeforeEach
  void loadBase(TestInfo test) throws IOException {
    cluster =
        new ProcessCluster(test.getTestMethod().orElseThrow().getName(), "--threads-per-node=1");
    Path file = cluster.writeFile("");
    cluster.run("generate", "transport", "--scale=17", "--output", file).requireSuccess();
    graph = OracleAssertions.readGeneratedGraph(file);
    base = cluster.loadFile(file, "--undirected", "--wait-for-index");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** The last block of a copy is damaged, and no read of the derivation needs it. */
  @Test
  void derivesFromABaseWithDamagedCopies() throws IOException {
    List<LocalNode> replicaNodes = listReplicaNodesOfACell();
    for (File blob : listBlobs(replicaNodes.getFirst())) {
      try (RandomAccessFile file = new RandomAccessFile(blob, "rw")) {
        file.seek(file.length() - 1);
        int lastByte = file.read();
        file.seek(file.length() - 1);
        file.write(~lastByte);
      }
    }
    assertDerivationSurvivesLossOf(replicaNodes.subList(1, 3));
  }

  /** The other nodes cannot restore the base's copies, since directories have the files' names. */
  @Test
  void derivesFromABaseWithALostReplicaNode() {
    List<LocalNode> replicaNodes = listReplicaNodesOfACell();
    LocalNode lost = replicaNodes.getFirst();
    for (File blob : listBlobs(lost)) {
      cluster
          .getLauncher()
          .getNodes()
          .forEach(node -> new File(getBlobDirectory(node), blob.getName() + "/entry").mkdirs());
    }
    destroyBlobs(List.of(lost));
    assertDerivationSurvivesLossOf(replicaNodes.subList(1, 3));
  }

  private void assertDerivationSurvivesLossOf(List<LocalNode> nodes) {
    String name = ProcessCluster.createName();
    graph.edges().weights()[0]++;
    Path update = cluster.writeFile("edge_id,weight\n0," + graph.edges().weights()[0] + "\n");
    cluster
        .run(
            "snapshot",
            "derive",
            base,
            "--name",
            name,
            "--update-weights",
            update,
            "--wait-for-index")
        .requireSuccess();
    destroyBlobs(nodes);
    cluster.startNodes();
    String source = Long.toString(graph.edges().sources()[0]);
    Job search = cluster.runJob("sssp", name, "--sources-file", cluster.writeFile(source));
    assertThat(search.indexed()).isTrue();
    OracleAssertions.assertDistances(cluster, search, graph, List.of(source));
    OracleAssertions.assertForest(cluster, cluster.runJob("mst", name), graph);
  }

  /** A snapshot and its index have the same replica nodes for each cell. */
  private List<LocalNode> listReplicaNodesOfACell() {
    List<LocalNode> nodes = cluster.getLauncher().getNodes();
    String name =
        nodes.stream()
            .flatMap(node -> listBlobs(node).stream())
            .filter(blob -> blob.getName().endsWith("-2.blob"))
            .map(File::getName)
            .max(String::compareTo)
            .orElseThrow();
    return nodes.stream().filter(node -> new File(getBlobDirectory(node), name).exists()).toList();
  }

  private static void destroyBlobs(List<LocalNode> nodes) {
    nodes.forEach(LocalNode::kill);
    nodes.forEach(node -> listBlobs(node).forEach(blob -> assertThat(blob.delete()).isTrue()));
  }

  private static List<File> listBlobs(LocalNode node) {
    return Stream.of(getBlobDirectory(node).listFiles())
        .filter(file -> file.isFile() && file.getName().endsWith(".blob"))
        .toList();
  }

  private static File getBlobDirectory(LocalNode node) {
    return node.getDataDirectory().resolve("blobs").toFile();
  }
}
