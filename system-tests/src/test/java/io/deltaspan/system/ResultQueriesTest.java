package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.Job;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.api.Snapshot;
import io.deltaspan.common.Json;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.SequentialPaths;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Routes, tables, ranges and nearest sources on a graph of several cells, against the oracles. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ResultQueriesTest {
  private static final int SIDE = 300;
  private static final long HUB = 1_000_000;
  private static final long ISLAND = 2_000_000;
  private static final String HEADER = "source,vertex,distance";

  private final ProcessCluster cluster = ProcessCluster.getShared();
  private final TestGraph graph = createGraph();
  private final SequentialDijkstra oracle = new SequentialDijkstra(graph);
  private final List<Long> sources = new ArrayList<>();
  private final List<Long> targets = new ArrayList<>(List.of(HUB, ISLAND, 0L));
  private final Map<Long, long[]> distancesOfSource = new HashMap<>();
  private final Map<String, Job> jobs = new HashMap<>();
  private int cellCount;

  /**
   * A directed grid with many ties, zero-weight cycles and parallel edges, a hub, and an island.
   */
  private static TestGraph createGraph() {
    SplittableRandom random = new SplittableRandom(1);
    LongArrayList triples = LongArrayList.of(ISLAND, ISLAND + 1, 1);
    for (int vertex = 0; vertex < SIDE * SIDE; vertex++) {
      for (int next : new int[] {(vertex + 1) % SIDE == 0 ? vertex : vertex + 1, vertex + SIDE}) {
        for (int copy = random.nextInt(10) == 0 ? 0 : 1; copy < 2 && next < SIDE * SIDE; copy++) {
          long weight = random.nextInt(6);
          triples.addAll(LongArrayList.of(vertex, next, weight, next, vertex, weight * weight));
        }
      }
      if (vertex % 97 == 0) {
        triples.addAll(LongArrayList.of(vertex, HUB, 120 + random.nextInt(3), HUB, vertex, 150));
      }
    }
    return TestGraph.fromTriples(true, triples.toLongArray());
  }

  @BeforeAll
  void runJobs() throws IOException {
    SplittableRandom random = new SplittableRandom(2);
    sources.addAll(List.of(1L, 0L));
    random.longs(2, SIDE * SIDE).distinct().limit(22).forEach(sources::add);
    random.longs(2, SIDE * SIDE).distinct().limit(12).forEach(targets::add);
    sources.forEach(source -> distancesOfSource.put(source, oracle.computeDistances(source)));
    Path file = cluster.writeFile("");
    graph.writeCsv(file);
    String name = cluster.loadFile(file, "--directed", "--wait-for-index");
    Snapshot snapshot = cluster.run("snapshot", "show", name, "--json").decodeJson(Snapshot.class);
    cellCount = snapshot.cellCount();
    assertThat(cellCount).isGreaterThan(4);
    assertThat(snapshot.hubCount()).isEqualTo(1);
    assertThat(snapshot.indexState()).isEqualTo("ready");
    Path sourcesFile = writeIds(sources);
    jobs.put("indexed", cluster.runJob("sssp", name, "--sources-file", sourcesFile));
    jobs.put("plain", cluster.runJob("sssp", name, "--sources-file", sourcesFile, "--no-index"));
    jobs.put(
        "stored",
        cluster.runJob(
            "sssp", name, "--sources-file", sourcesFile, "--targets-file", writeIds(targets)));
  }

  private Path writeIds(List<Long> ids) {
    return cluster.writeFile(ids.stream().map(String::valueOf).collect(Collectors.joining("\n")));
  }

  private long getDistance(long source, long vertex) {
    return distancesOfSource.get(source)[Arrays.binarySearch(oracle.getVertexIds(), vertex)];
  }

  private String formatRow(long source, long vertex, long limit) {
    long distance = getDistance(source, vertex);
    return source + "," + vertex + "," + (distance <= limit ? distance : "");
  }

  private String formatNearestRow(long vertex, long limit) {
    long nearest =
        Collections.min(sources, Comparator.comparingLong(id -> getDistance(id, vertex)));
    String row = formatRow(nearest, vertex, limit);
    return row.endsWith(",") ? "," + vertex + "," : row;
  }

  private void assertExport(String kind, Stream<String> expectedRows, Object... filters) {
    OracleAssertions.assertRows(
        cluster.exportLines(jobs.get(kind), filters), HEADER, expectedRows.toList());
  }

  private Stream<String> streamReachedRows(LongFunction<String> rowOfVertex) {
    return Arrays.stream(oracle.getVertexIds())
        .mapToObj(rowOfVertex)
        .filter(row -> !row.endsWith(","));
  }

  @ParameterizedTest
  @ValueSource(strings = {"indexed", "plain"})
  void printsTheOraclesPaths(String kind) {
    SequentialPaths paths = new SequentialPaths(graph, 0);
    List<Long> vertices = new ArrayList<>(targets);
    vertices.add(SIDE * SIDE - 1L);
    assertThat(paths.listSteps(vertices.getLast())).anyMatch(step -> step.source() == HUB);
    for (long vertex : vertices) {
      CommandResult result = cluster.run("path", jobs.get(kind).jobId(), 0, vertex);
      Stream<String> rows =
          paths.listSteps(vertex).stream()
              .map(
                  step ->
                      "%d,%d,%d,%d,%d"
                          .formatted(
                              step.edgeId(),
                              step.source(),
                              step.target(),
                              step.weight(),
                              step.distance()));
      assertThat(result.listLines())
          .isEqualTo(
              Stream.concat(Stream.of("edge_id,source,target,weight,distance"), rows).toList());
      assertThat(result.error().contains("unreachable")).isEqualTo(vertex == ISLAND);
    }
    cluster.run("path", jobs.get(kind).jobId(), HUB, 0).requireFailure(2, "not a source");
    cluster.run("path", jobs.get(kind).jobId(), 0, 999_999).requireFailure(2, "999999");
  }

  @ParameterizedTest
  @CsvSource({
    "indexed, 100000",
    "indexed, 60",
    "stored, 100000",
    "stored, 60",
    "plain, 60",
    "plain, 0"
  })
  void exportsTablesAndNearestSourcesWithinLimit(String kind, long limit) {
    Path targetsFile = writeIds(targets);
    assertExport(
        kind,
        sources.stream()
            .flatMap(source -> targets.stream().map(target -> formatRow(source, target, limit))),
        "--targets-file",
        targetsFile,
        "--max-distance",
        limit);
    assertExport(
        kind,
        targets.stream().map(target -> formatNearestRow(target, limit)),
        "--nearest",
        "--targets-file",
        targetsFile,
        "--max-distance",
        limit);
    assertExport(
        kind,
        streamReachedRows(vertex -> formatNearestRow(vertex, limit)),
        "--nearest",
        "--max-distance",
        limit);
    long radius = Math.min(limit, 100);
    assertExport(
        kind,
        sources.stream()
            .flatMap(source -> streamReachedRows(vertex -> formatRow(source, vertex, radius))),
        "--max-distance",
        radius);
  }

  @ParameterizedTest
  @ValueSource(strings = {"indexed", "plain"})
  void decodesOnlyTheCellsThatQueryNeeds(String kind) throws Exception {
    Job job = jobs.get(kind);

    assertThat(countDecodings(job, "--source", 0)).isEqualTo(cellCount);
    assertThat(countDecodings(job, "--source", 0, "--max-distance", 5)).isEqualTo(1);
    assertThat(countDecodings(job, "--targets-file", writeIds(List.of(7L))))
        .isEqualTo(sources.size());
    assertThat(countDecodings(job, "--max-distance", 10))
        .isBetween((long) sources.size(), 2L * sources.size());
    assertThat(countDecodings(job, "--nearest", "--targets-file", writeIds(List.of(0L))))
        .isLessThan(sources.size() / 2);
  }

  @Test
  void sweepsOnlyTheCellsOfTargetsThatTheJobDidNotStore() throws Exception {
    Job job = jobs.get("stored");

    assertThat(countDecodings(job, "--targets-file", writeIds(targets))).isZero();
    assertThat(countDecodings(job, "--source", 1, "--targets-file", writeIds(List.of(HUB))))
        .isZero();
    assertThat(countDecodings(job, "--targets-file", writeIds(List.of(HUB, 1L))))
        .isEqualTo(sources.size());
    cluster
        .run("sssp", job.snapshot(), "--source", 0, "--targets-file", writeIds(List.of(999_999L)))
        .requireFailure(2, "unknown target 999999");
  }

  private long countDecodings(Job job, Object... filters) throws Exception {
    long before = sumDecodedColumns();
    cluster.exportLines(job, filters);
    return sumDecodedColumns() - before;
  }

  private long sumDecodedColumns() throws Exception {
    double sum = 0;
    for (String address : cluster.getClientConfig().addresses()) {
      String metrics =
          new String(sendRequest(address, "GET", "/v1/metrics", "").body(), StandardCharsets.UTF_8);
      sum +=
          Double.parseDouble(
              metrics.replaceAll("(?s).*\ndeltaspan_decoded_columns_total (\\S+).*", "$1"));
    }
    return (long) sum;
  }

  private HttpResponse<byte[]> sendRequest(String address, String method, String path, String body)
      throws Exception {
    return cluster.sendAsRoot(
        ProcessCluster.createRequest(address, method, path, body.replace('\'', '"')),
        HttpResponse.BodyHandlers.ofByteArray());
  }

  private HttpResponse<byte[]> postRequest(String action, String body) throws Exception {
    String path = "/v1/jobs/" + jobs.get("indexed").jobId() + "/" + action;
    return sendRequest(cluster.getClientConfig().addresses().getFirst(), "POST", path, body);
  }

  @Test
  void writesTheSameParquetThroughEveryInterface(@TempDir Path directory) throws Exception {
    byte[] streamed = postRequest("export", "{'format': 'parquet', 'max_distance': '150'}").body();
    assertThat(streamed)
        .hasSizeGreaterThan(100_000)
        .startsWith("PAR1".getBytes(StandardCharsets.UTF_8));
    Path file = directory.resolve("distances.parquet");
    for (Job job : jobs.values()) {
      cluster.run("export", job.jobId(), "--max-distance=150", "--output", file).requireSuccess();
      assertThat(file).hasBinaryContent(replaceJobId(streamed, job));
    }
    Object[] command = {
      "export",
      jobs.get("plain").jobId(),
      "--max-distance=150",
      "--server-output=parts.parquet",
      "--json"
    };
    ServerExport export = cluster.run(command).decodeJson(ServerExport.class);
    assertThat(export.partCount()).isEqualTo(cellCount);
    assertThat(
            Arrays.mismatch(
                ProcessCluster.joinParts(export, TableFormat.PARQUET),
                replaceJobId(streamed, jobs.get("plain"))))
        .isEqualTo(-1);
    assertThat(cluster.run(command).decodeJson(ServerExport.class)).isEqualTo(export);
    command[2] = "--max-distance=151";
    cluster.run(command).requireFailure(2, "already exists");
    command[3] = "--server-output=../parts";
    cluster.run(command).requireFailure(2, "name");
  }

  /** Returns the indexed job's Parquet file with the id of {@code job} in its metadata. */
  private byte[] replaceJobId(byte[] file, Job job) {
    String content = new String(file, StandardCharsets.ISO_8859_1);
    String indexedId = jobs.get("indexed").jobId();
    assertThat(content.indexOf(indexedId)).isPositive();
    // Thrift precedes a short string with its length.
    String replaced =
        content.replace(
            (char) indexedId.length() + indexedId, (char) job.jobId().length() + job.jobId());
    ByteBuffer bytes =
        ByteBuffer.wrap(replaced.getBytes(StandardCharsets.ISO_8859_1))
            .order(ByteOrder.LITTLE_ENDIAN);
    int lengthOffset = bytes.capacity() - 2 * Integer.BYTES;
    return bytes
        .putInt(lengthOffset, bytes.getInt(lengthOffset) + bytes.capacity() - file.length)
        .array();
  }

  /** A client of the first release fetches the pieces of a table one by one. */
  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet"})
  void writesTheSameTableFromBatchesAsFromPieces(String format) throws Exception {
    List<String> targetIds =
        new SplittableRandom(3).ints(200, 0, SIDE * SIDE).mapToObj(String::valueOf).toList();
    String request = encodeJson(new ExportRequest(null, targetIds, null, format));
    ExportPlan plan = Json.decode(postRequest("export-plan", request).body(), ExportPlan.class);
    assertThat(plan.cells()).hasSize(cellCount);
    List<byte[]> pieces = new ArrayList<>();
    for (ExportPlan.CellPieces cell : plan.cells()) {
      ExportPiece piece = new ExportPiece(plan.export(), cell.cell(), 0, cell.vertexIndexes());
      pieces.add(postRequest("export-piece", encodeJson(piece)).body());
    }
    byte[] expected = TableFormat.parse(format).joinTables(pieces);

    assertThat(plan.streamPieces()).hasSize(1);
    String batch = encodeJson(plan.streamPieces().findFirst().orElseThrow());
    assertThat(postRequest("export-piece", batch).body()).isEqualTo(expected);
    assertThat(postRequest("export", request).body()).isEqualTo(expected);
  }

  private static String encodeJson(Object value) {
    return new String(Json.encode(value), StandardCharsets.UTF_8);
  }

  @Test
  void refusesLargeServerExport() {
    cluster
        .run("export", jobs.get("indexed").jobId(), "--server-output=large", "--max-size=1m")
        .requireFailure(5, "would take about");
    cluster.run("server-export", "cancel", "large").requireFailure(2, "no unfinished export");
  }

  @Test
  void notesOnlyIdsThatAreExported() {
    String name = cluster.loadText("u,v,w\na,b,1\nb,=far,9\n007,NA,1\n", "--undirected");
    String jobId = cluster.runJob("sssp", name, "--source=a", "--source=007").jobId();
    Path targetsFile = cluster.writeFile("b\n");
    assertThat(readNotes(jobId)).contains("=far", "007", "NA");
    assertThat(readNotes(jobId, "--source=a")).contains("=far").doesNotContain("007", "NA");
    assertThat(readNotes(jobId, "--source=a", "--max-distance=5")).doesNotContain("note");
    assertThat(readNotes(jobId, "--targets-file", targetsFile))
        .contains("007")
        .doesNotContain("NA");
    assertThat(readNotes(jobId, "--targets-file", targetsFile, "--nearest")).doesNotContain("note");
  }

  private String readNotes(String jobId, Object... filters) {
    Stream<Object> command = Stream.of("export", jobId, "--output=-");
    CommandResult result = cluster.run(Stream.concat(command, Stream.of(filters)).toArray());
    result.requireSuccess();
    return result.error().replace(jobId, "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "export        | {'format': 'xlsx'}",
        "export        | {'sources': [null]}",
        "export        | {'sources': []}",
        "export-plan   | {'sources': []}",
        "server-export | {'name': 'no-sources', 'export': {'sources': []}}",
        "export        | {'max_distance': '-1'}",
        "export        | {'edges_only': true}",
        "export-plan   | {'fixed_point': true}",
        "export-piece  | {}",
        "export-piece  | {'export': {}, 'cell': 9999}",
        "export-piece  | {'export': {}, 'index': 9999}",
        "export-piece  | {'export': {}, 'vertex_indexes': [-1]}",
        "export-piece  | {'export': {}, 'batch': []}",
        "export-piece  | {'export': {}, 'batch': [null]}",
        "export-piece  | {'export': {}, 'batch': [{'cell': 0}]}",
        "export-piece  | {'export': {}, 'batch': [{'cell': 9999, 'vertex_indexes': [0]}]}",
        "server-export | {'name': 'no-size', 'max_size_bytes': 0}",
        "server-export | {}"
      })
  void refusesInvalidRequest(String action, String body) throws Exception {
    assertThat(postRequest(action, body).statusCode()).isEqualTo(400);
  }

  @Test
  void returnsTextIdsInEveryOutput(@TempDir Path directory) throws IOException {
    String name =
        cluster.loadText(
            "source,target,weight\nNLRTM,\"Zürich, HB\",0.1\n\"Zürich, HB\",=A1,0.2\n007,7,1\n",
            "--undirected");
    Job job = cluster.runJob("sssp", name, "--source=NLRTM", "--source=007");
    assertThat(cluster.run("path", job.jobId(), "NLRTM", "=A1").listLines().stream().skip(1))
        .containsExactly("0,NLRTM,\"Zürich, HB\",0.1,0.1", "1,\"Zürich, HB\",'=A1,0.2,0.3");
    assertThat(
            cluster
                .run("path", job.jobId(), "NLRTM", "=A1", "--json")
                .decodeJson(ShortestPath.class)
                .edges())
        .extracting(ShortestPath.Edge::target)
        .containsExactly("Zürich, HB", "=A1");
    assertThat(cluster.run("distance", job.jobId(), "NLRTM", "Zürich, HB").listLines())
        .containsExactly("0.1");
    assertThat(cluster.exportLines(job, "--nearest", "--verbatim-ids"))
        .containsExactlyInAnyOrder(
            HEADER,
            "NLRTM,NLRTM,0",
            "NLRTM,\"Zürich, HB\",0.1",
            "NLRTM,=A1,0.3",
            "007,007,0",
            "007,7,1");
    assertThat(cluster.exportLines(job, "--targets-file", cluster.writeFile("7\n")))
        .containsExactly(HEADER, "NLRTM,7,", "007,7,1");

    // A forest's Parquet file is an edge list, so it loads again with the same ids and weights.
    Job forest = cluster.runJob("mst", name);
    Path file = directory.resolve("forest.parquet");
    cluster.run("export", forest.jobId(), "--output", file).requireSuccess();
    assertThat(cluster.exportLines(cluster.runJob("mst", cluster.loadFile(file, "--undirected"))))
        .containsExactly(
            "edge_id,source,target,weight",
            "0,NLRTM,\"Zürich, HB\",0.1",
            "1,\"Zürich, HB\",'=A1,0.2",
            "2,007,7,1");
  }

  @Test
  void writesOnlyHeaderForNoTargets() throws Exception {
    assertThat(postRequest("export", "{'targets': []}").body()).asString().isEqualTo(HEADER + "\n");
  }
}
