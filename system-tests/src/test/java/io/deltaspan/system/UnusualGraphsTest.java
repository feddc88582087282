package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.Json;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Valid graphs with rare degrees or weights. */
@Timeout(400)
class UnusualGraphsTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();

  /** Returns the rows of a square grid; {@code weightOfRow} maps a row's index to its weight. */
  private static String createGrid(int sideLength, IntFunction<Object> weightOfRow) {
    StringBuilder rows = new StringBuilder("source,target,weight\n");
    int vertexCount = sideLength * sideLength;
    for (int vertex = 0, row = 0; vertex < vertexCount; vertex++) {
      if ((vertex + 1) % sideLength != 0) {
        rows.append(vertex + "," + (vertex + 1) + "," + weightOfRow.apply(row++) + "\n");
      }
      if (vertex + sideLength < vertexCount) {
        rows.append(vertex + "," + (vertex + sideLength) + "," + weightOfRow.apply(row++) + "\n");
      }
    }
    return rows.toString();
  }

  private Snapshot showSnapshot(String name) {
    return cluster.run("snapshot", "show", name, "--json").decodeJson(Snapshot.class);
  }

  /**
   * The root has 127 children, each with a triangle of three leaves. Parallel edges keep the leaves
   * from being contracted, so the root has 381 neighbors once its children are.
   */
  @Test
  void indexesAVertexThatGainsManyShortcuts() {
    StringBuilder rows = new StringBuilder();
    for (int child = 1; child <= 127; child++) {
      rows.append("1000," + child + ",5\n");
      int firstLeaf = 125 + 3 * child;
      for (int corner = 0; corner < 3; corner++) {
        int leaf = firstLeaf + corner;
        rows.append((child + "," + leaf + ",1\n").repeat(3));
        rows.append((leaf + "," + (firstLeaf + (corner + 1) % 3) + ",3\n").repeat(257));
      }
    }
    String name = cluster.loadText(rows.toString(), "--directed");
    DeltaspanClient client = new DeltaspanClient(cluster.getClientConfig());
    Job build = client.awaitJob(showSnapshot(name).indexJobId(), ProgressListener.NONE);
    // The deletion ends the retries of a failed build.
    client.deleteSnapshot(name);
    assertThat(build.state()).as("state of the index: %s", build.error()).isEqualTo("complete");
  }

  @Test
  void boundsRelaxationsBesideSentinelWeights() {
    assertThat(measureRelaxations("1000")).isLessThan(3);
    for (String sentinel : List.of("9223372036854775807", "1e20", "1e30", "1e300")) {
      assertThat(measureRelaxations(sentinel))
          .as("relaxations per arc with %s", sentinel)
          .isLessThan(3);
    }
  }

  /** Every distance in the grid rounds to the sentinel. */
  @Test
  void boundsRelaxationsBehindSentinelWeights() {
    SplittableRandom random = new SplittableRandom(1);
    String grid = createGrid(300, _ -> random.nextInt(1, 1000));
    for (String bridge : List.of("90000,0,1e30\n", "90000,90001,1e300\n90001,0,1e100\n")) {
      String name = cluster.loadText(grid + bridge, "--undirected");
      assertThat(
              cluster
                  .runJob("sssp", name, "--source=90000", "--no-index")
                  .metrics()
                  .relaxationsPerArc())
          .as("relaxations per arc behind %s", bridge)
          .isLessThan(3);
    }
  }

  private double measureRelaxations(String sentinel) {
    SplittableRandom random = new SplittableRandom(1);
    String rows = createGrid(300, row -> row % 40_000 == 999 ? sentinel : random.nextInt(1, 1000));
    return cluster
        .runJob("sssp", cluster.loadText(rows, "--undirected"), "--source=0", "--no-index")
        .metrics()
        .relaxationsPerArc();
  }

  @Test
  void delegatesAnOldVertexThatADerivationMakesAHub() {
    String grid = createGrid(200, _ -> 7);
    String star =
        IntStream.range(1, 200 * 200)
            .mapToObj(leaf -> "0," + leaf + ",900\n")
            .collect(Collectors.joining());
    assertThat(showSnapshot(cluster.loadText(grid + star, "--undirected")).hubCount()).isEqualTo(1);
    String base = cluster.loadText(grid, "--undirected");
    String name = ProcessCluster.createName();
    cluster
        .run("snapshot", "derive", base, "--name", name, "--add-edges", cluster.writeFile(star))
        .requireSuccess();
    assertThat(showSnapshot(name).hubCount()).as("hubs of the derived snapshot").isEqualTo(1);
  }

  @Test
  void keepsPiecesWithVerySmallDoublesWithinTheirPlannedSize() throws Exception {
    String name =
        cluster.loadText(
            createGrid(20, _ -> "1.5e-300") + "0,400,1\n", "--undirected", "--weight-type=float64");
    List<String> paths =
        List.of(
            "/v1/snapshots/" + name,
            "/v1/jobs/" + cluster.runJob("sssp", name, "--source=0").jobId(),
            "/v1/jobs/" + cluster.runJob("mst", name).jobId());

    for (String path : paths) {
      byte[] plan =
          cluster
              .sendAsRoot(
                  cluster.createRequest("POST", path + "/export-plan", "{}"),
                  BodyHandlers.ofByteArray())
              .body();
      String table =
          cluster
              .sendAsRoot(
                  cluster.createRequest("POST", path + "/export", "{}"), BodyHandlers.ofString())
              .body();
      assertThat((long) table.length())
          .as("the single piece of " + path)
          .isGreaterThan(399 * 300)
          .isLessThanOrEqualTo(Json.decode(plan, ExportPlan.class).pieceSizeBytes());
    }
  }

  /** The cluster is its own, since a request that does not return occupies the lookup threads. */
  @Test
  void answersPathInZeroWeightRegionWithHubs() {
    int sideLength = 547;
    int vertexCount = sideLength * sideLength;
    SplittableRandom random = new SplittableRandom(1);
    String hubRows =
        IntStream.range(0, vertexCount / 5)
            .mapToObj(
                row -> row % 40 * (vertexCount / 40) + "," + random.nextInt(vertexCount) + ",0\n")
            .collect(Collectors.joining());
    try (ProcessCluster own =
        new ProcessCluster(
            "zero-region", "--nodes=3", "--fault-tolerance=0", "--memory-per-node=1g")) {
      String name =
          own.loadText(
              createGrid(sideLength, _ -> 0) + hubRows, "--undirected", "--wait-for-index");
      String jobId = own.runJob("sssp", name, "--source=100000").jobId();
      assertThat(own.run("distance", jobId, 100_000, 1).listLines()).containsExactly("0");
      DeltaspanClient client = new DeltaspanClient(own.getClientConfig(), Duration.ofSeconds(1));
      Duration startTime = own.measureProcessorTime();
      CompletableFuture<Void> requests =
          CompletableFuture.runAsync(
              () ->
                  IntStream.of(vertexCount - 2, 1, 200_000)
                      .forEach(target -> client.getPath(jobId, "100000", Integer.toString(target))),
              Thread::startVirtualThread);
      assertThat(requests).as("the path request").succeedsWithin(Duration.ofMinutes(3));
      assertThat(own.measureProcessorTime().minus(startTime))
          .as("processor time of the path requests")
          .isLessThan(Duration.ofSeconds(30));
    }
  }
}
