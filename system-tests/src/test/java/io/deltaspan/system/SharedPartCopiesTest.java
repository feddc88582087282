package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.testing.TestGraph;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /**
   * The last block of each copy on one node is damaged, and no read of the derivation needs it. The
   * scrubber must find all of them, so that both snapshots survive two further losses.
   */
  @Test
  void scrubsTheDamagedCopiesOfABaseForBothSnapshots() throws IOException {
    List<LocalNode> replicaNodes = listReplicaNodesOfACell();
    Map<String, byte[]> intactFiles = new HashMap<>();
    for (File blob : listBlobs(replicaNodes.getFirst())) {
      byte[] content = Files.readAllBytes(blob.toPath());
      intactFiles.put(blob.getName(), content);
      try (RandomAccessFile file = new RandomAccessFile(blob, "rw")) {
        file.seek(content.length - 1);
        file.write(~content[content.length - 1]);
      }
    }
    assertThat(intactFiles).as("damaged copies").isNotEmpty();
    String name = deriveSnapshot();
    intactFiles.forEach(
        (fileName, content) ->
            waitUntil(fileName + " is repaired or deleted", () -> isRepaired(fileName, content)));
    waitUntil("all copies are listed", () -> cluster.getStatus().underReplicatedCount() == 0);
    loseNodes(replicaNodes.subList(1, 3));
    assertResults(name);
    graph.edges().weights()[0]--;
    assertResults(base);
    // Results alone could come from the caches of the nodes that were not restarted.
    waitUntil("all copies are restored", () -> cluster.getStatus().underReplicatedCount() == 0);
  }

  private boolean isRepaired(String fileName, byte[] content) {
    int intactCount = 0;
    int fileCount = 0;
    for (LocalNode node : cluster.getLauncher().getNodes()) {
      try {
        byte[] stored = Files.readAllBytes(new File(getBlobDirectory(node), fileName).toPath());
        fileCount++;
        intactCount += Arrays.equals(stored, content) ? 1 : 0;
      } catch (NoSuchFileException _) {
        // The node has no copy.
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    return fileCount == 0 || intactCount >= 3;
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
    String name = deriveSnapshot();
    loseNodes(replicaNodes.subList(1, 3));
    assertResults(name);
  }

  private String deriveSnapshot() {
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
    return name;
  }

  private void loseNodes(List<LocalNode> nodes) {
    destroyBlobs(nodes);
    cluster.startNodes();
  }

  private void assertResults(String name) {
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
