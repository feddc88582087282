package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Change;
import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.LoadOptions;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Derives snapshots through the CLI, and compares their results with those of the changed edge
 * list.
 */
@Timeout(300)
class DerivedSnapshotTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();

  /** An edge list that changes like its snapshot. No vertex loses its last edge. */
  static final class ChangedGraph {
    private final SortedMap<Long, long[]> rows = new TreeMap<>();
    private final boolean directed;
    private final SplittableRandom random;
    private long nextVertexId;

    ChangedGraph(TestGraph graph, long seed) {
      EdgeBatch edges = graph.edges();
      for (int row = 0; row < edges.getEdgeCount(); row++) {
        rows.put(
            edges.edgeIds()[row],
            new long[] {edges.sources()[row], edges.targets()[row], edges.weights()[row]});
      }
      directed = graph.directed();
      random = new SplittableRandom(seed);
      nextVertexId = Arrays.stream(graph.listVertexIds()).max().orElseThrow() + 1;
    }

    TestGraph toGraph() {
      IntFunction<long[]> column =
          index -> rows.values().stream().mapToLong(row -> row[index]).toArray();
      long[] ids = rows.keySet().stream().mapToLong(Long::longValue).toArray();
      return new TestGraph(
          new EdgeBatch(column.apply(0), column.apply(1), column.apply(2), ids),
          directed,
          WeightFormat.INTEGER);
    }

    /**
     * Changes about {@code count} edges in each way, adds 200 at each of {@code centerIds}, and
     * returns the name of the derived snapshot.
     */
    String deriveSnapshot(ProcessCluster cluster, String base, int count, long... centerIds) {
      List<Long> ids = new ArrayList<>(rows.keySet());
      long nextEdgeId = rows.lastKey() + 1;
      Collections.shuffle(ids, random);
      StringBuilder updates = new StringBuilder("edge_id,weight\n");
      StringBuilder removals = new StringBuilder();
      StringBuilder additions = new StringBuilder("source,target,weight\n");
      for (int index = 0; index < count; index++) {
        long[] updated = rows.get(ids.get(2 * index));
        updated[2] = random.nextLong(3 * updated[2] + 1);
        updates.append(ids.get(2 * index)).append(',').append(updated[2]).append('\n');
        long[] removed = rows.remove(ids.get(2 * index + 1));
        removals.append(ids.get(2 * index + 1)).append('\n');
        for (long[] added :
            new long[][] {
              {removed[0], removed[0], 1},
              {removed[1], nextVertexId, 7},
              {nextVertexId++, updated[0], random.nextLong(5000)}
            }) {
          additions.append(addRow(nextEdgeId++, added));
        }
      }
      for (long centerId : centerIds) {
        for (long leafId : toGraph().drawVertexIds(200, random)) {
          additions.append(addRow(nextEdgeId++, centerId, leafId, random.nextLong(5000)));
        }
      }
      String name = ProcessCluster.createName();
      cluster
          .run(
              "snapshot",
              "derive",
              base,
              "--name",
              name,
              "--wait-for-index",
              "--update-weights",
              cluster.writeFile(updates.toString()),
              "--remove-edges",
              cluster.writeFile(removals.toString()),
              "--add-edges",
              cluster.writeFile(additions.toString()))
          .requireSuccess();
      return name;
    }

    private String addRow(long edgeId, long... row) {
      rows.put(edgeId, row);
      return "%d,%d,%d\n".formatted(row[0], row[1], row[2]);
    }

    void assertResults(ProcessCluster cluster, String name) {
      TestGraph graph = toGraph();
      OracleAssertions.assertRows(
          cluster.run("snapshot", "export", name, "--output", "-").requireSuccess().listLines(),
          "edge_id,source,target,weight",
          rows.entrySet().stream()
              .map(
                  row ->
                      "%d,%d,%d,%d"
                          .formatted(
                              row.getKey(),
                              row.getValue()[0],
                              row.getValue()[1],
                              row.getValue()[2]))
              .toList());
      List<String> sources =
          LongStream.concat(
                  Arrays.stream(graph.drawVertexIds(2, random)), LongStream.of(nextVertexId - 1))
              .distinct()
              .mapToObj(Long::toString)
              .toList();
      Path sourcesFile = cluster.writeFile(String.join("\n", sources));
      Job indexed = cluster.runJob("sssp", name, "--sources-file", sourcesFile);
      OracleAssertions.assertDistances(cluster, indexed, graph, sources);
      assertThat(
              cluster.runJob("sssp", name, "--sources-file", sourcesFile, "--no-index").summary())
          .isEqualTo(indexed.summary());
      Job forest = cluster.runJob("mst", name);
      OracleAssertions.assertForest(cluster, forest, graph);
      for (Job job : List.of(indexed, forest)) {
        assertThat(cluster.runJob("verify", job.jobId()).summary().valid()).isTrue();
      }
    }
  }

  @Test
  void givesTheResultsOfTheChangedEdgeListAfterItsBasesAreDeleted() throws IOException {
    TestGraph graph = generateRoads();
    ChangedGraph changed = new ChangedGraph(graph, 1);
    String base = cluster.loadGraph(graph);
    String first = changed.deriveSnapshot(cluster, base, 300);
    String second = changed.deriveSnapshot(cluster, first, 1);
    Snapshot unchanged = showSnapshot(changed.deriveSnapshot(cluster, second, 0));
    assertThat(unchanged)
        .extracting(Snapshot::base, Snapshot::sizeBytes)
        .containsExactly(second, 0L);
    assertThat(unchanged.indexSizeBytes()).isLessThan(showSnapshot(first).indexSizeBytes() / 10);
    for (String name : List.of(first, base, second)) {
      cluster.run("snapshot", "delete", name).requireSuccess();
    }
    changed.assertResults(cluster, unchanged.snapshot());
  }

  @Test
  void givesTheResultsOfTheChangedEdgeListAfterOldVerticesBecomeHubs() throws IOException {
    TestGraph graph = generateRoads();
    ChangedGraph changed = new ChangedGraph(graph, 2);
    String name = cluster.loadGraph(graph);
    long hubCount = showSnapshot(name).hubCount();
    // The ends of one edge exceed the degree threshold in the second step, and a third vertex in
    // the last.
    long[] centerIds = {graph.edges().sources()[9000], graph.edges().targets()[9000]};
    name = changed.deriveSnapshot(cluster, name, 10, centerIds);
    name = changed.deriveSnapshot(cluster, name, 10, centerIds);
    long lastId = graph.edges().sources()[20_000];
    name = changed.deriveSnapshot(cluster, name, 10, lastId, lastId);
    assertThat((long) showSnapshot(name).hubCount()).isEqualTo(hubCount + 3);
    changed.assertResults(cluster, name);
    long[] targetIds = {centerIds[1], lastId, graph.edges().targets()[0]};
    assertThat(listRoutes(name, centerIds[0], targetIds))
        .isEqualTo(listRoutes(cluster.loadGraph(changed.toGraph()), centerIds[0], targetIds));
  }

  /** Only one cell stores a self-loop. */
  @Test
  void changesOneCellOnOneWorker() throws IOException {
    TestGraph graph = generateRoads();
    graph.edges().targets()[0] = graph.edges().sources()[0];
    String base = cluster.loadGraph(graph);
    Snapshot snapshot = showSnapshot(base);
    Path update = cluster.writeFile("edge_id,weight\n" + graph.edges().edgeIds()[0] + ",1234567\n");
    String name = ProcessCluster.createName();
    Job job =
        new DeltaspanClient(cluster.getClientConfig())
            .deriveSnapshot(
                base,
                Map.of(Change.UPDATE_WEIGHTS, List.of(update)),
                new LoadOptions(name, null),
                ProgressListener.NONE);
    assertThat(job.metrics().bytesSent()).as("bytes between workers").isZero();
    assertThat(showSnapshot(name).sizeBytes())
        .isBetween(1L, snapshot.sizeBytes() / snapshot.cellCount() / 2);
  }

  private List<String> listRoutes(String name, long sourceId, long[] targetIds) {
    String jobId = cluster.runJob("sssp", name, "--source=" + sourceId).jobId();
    return Arrays.stream(targetIds)
        .mapToObj(
            targetId -> cluster.run("path", jobId, sourceId, targetId).requireSuccess().output())
        .toList();
  }

  private static TestGraph generateRoads() {
    GraphGenerator generator = GraphGenerator.create("transport", 15, 3);
    return TestGraph.concatenateBatches(
        IntStream.range(0, generator.getBlockCount()).mapToObj(generator::generateBlock).toList());
  }

  @Test
  void leavesNothingBehindAfterABadRow() {
    String base = cluster.loadText("1,2,3\n2,3,4\n", "--undirected");
    String name = ProcessCluster.createName();
    Path unknown = cluster.writeFile("1\n5\n");
    cluster
        .run("snapshot", "derive", base, "--name", name, "--remove-edges", unknown)
        .requireFailure(2, unknown + ", line 2", "edge_id 5");
    cluster.run("snapshot", "show", name).requireFailure(2, "does not exist");
    Object[] command = {
      "snapshot",
      "derive",
      base,
      "--name",
      name,
      "--if-absent",
      "--remove-edges",
      cluster.writeFile("1\n")
    };
    cluster.run(command).requireSuccess();
    cluster.run(command).requireSuccess();
    assertThat(showSnapshot(name))
        .extracting(Snapshot::vertexCount, Snapshot::edgeCount)
        .containsExactly(3L, 1L);
    command[command.length - 1] = cluster.writeFile("edge_id\n0\n");
    cluster.run(command).requireFailure(2, "other content");
  }

  /** The estimates for the sparse file are 113 MiB for the snapshot and 63 MiB for its index. */
  @Test
  void refusesAddedEdgesWhoseIndexExceedsTheDisk() throws Exception {
    TmpfsDisks.requireNamespaces();
    ProcessCluster own =
        new ProcessCluster(
            "derived-disk",
            "--nodes=1",
            "--fault-tolerance=0",
            "--threads-per-node=1",
            "--memory-per-node=256m");
    String base = own.loadText("1,2,3\n", "--undirected");
    Path additions = own.getImportDirectory().resolve("added.csv");
    try (RandomAccessFile file = new RandomAccessFile(additions.toFile(), "rw")) {
      file.setLength(300 << 20);
    }
    try (TmpfsDisks disks = new TmpfsDisks(own.getLauncher(), "size=170m");
        own) {
      disks.startNodes();
      own.run("snapshot", "derive", base, "--name=large", "--server-side", "--add-edges", additions)
          .requireFailure(5, "of disk");
    }
  }

  /** The base does not survive both losses, unless it happens to be repaired between them. */
  @Test
  void survivesALossAlthoughItsBaseLackedCopies() {
    try (ProcessCluster own =
        new ProcessCluster(
            "derived", "--nodes=5", "--fault-tolerance=1", "--memory-per-node=256m")) {
      own.run("generate", "transport", "--scale=18", "--name=base").requireSuccess();
      Set<String> workerMachines =
          own.getStatus().nodes().stream()
              .filter(node -> !node.voter())
              .map(ClusterStatus.Node::machine)
              .collect(Collectors.toSet());
      List<LocalNode> workers =
          own.getLauncher().getNodes().stream()
              .filter(node -> workerMachines.contains(node.getMachine()))
              .toList();
      assertThat(workers).hasSize(2);
      workers.getFirst().kill();
      Snapshot derived =
          own.run(
                  "snapshot",
                  "derive",
                  "base",
                  "--name=derived",
                  "--json",
                  "--remove-edges",
                  own.writeFile("edge_id\n0\n"))
              .decodeJson(Snapshot.class);
      workers.getLast().kill();
      assertThat(
              own.run("snapshot", "export", "derived", "--output=-")
                  .requireSuccess()
                  .output()
                  .lines()
                  .count())
          .isEqualTo(1 + derived.edgeCount());
    }
  }

  private Snapshot showSnapshot(String name) {
    return cluster.run("snapshot", "show", name, "--json").decodeJson(Snapshot.class);
  }
}
