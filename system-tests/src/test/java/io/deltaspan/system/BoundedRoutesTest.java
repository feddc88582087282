package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.Job;
import io.deltaspan.common.Json;
import io.deltaspan.testing.ExpectedFailure;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** On a small heap, each read of a hard graph finishes or is refused with the amounts. */
@Timeout(400)
class BoundedRoutesTest {
  private static ProcessCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        new ProcessCluster(
            "bounded-routes", "--nodes=2", "--fault-tolerance=0", "--memory-per-node=256m");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static Path writeRows(String header, Stream<String> rows) {
    return cluster.writeFile(rows.collect(Collectors.joining("\n", header + "\n", "\n")));
  }

  private static Path writeIds(Stream<?> ids) {
    return writeRows("vertex", ids.map(String::valueOf));
  }

  /** Each of {@code edges} is a source, a target and a weight, and is one kilometer long. */
  private static Job runSearch(Stream<String> edges, Stream<?> sources) {
    String name =
        cluster.loadFile(
            writeRows("source,target,weight,km", edges.map(edge -> edge + ",1")),
            "--undirected",
            "--attributes=km",
            "--wait-for-index");
    return cluster.runJob("sssp", name, "--sources-file", writeIds(sources));
  }

  private static Stream<String> listChainEdges(int edgeCount, IntFunction<String> idOfVertex) {
    return IntStream.range(0, edgeCount)
        .mapToObj(vertex -> idOfVertex.apply(vertex) + "," + idOfVertex.apply(vertex + 1) + ",1");
  }

  private static CommandResult runFlows(Job job, Path demands) {
    return cluster.run("flows", job.jobId(), "--demand-file", demands, "--output", "-");
  }

  private static Path writeDemands(Stream<String> pairs) {
    return writeRows("source,vertex,demand", pairs.map(pair -> pair + ",1"));
  }

  @Test
  void refusesBulkRoutesThroughZeroWeightHubAndStillFindsItsPath() {
    int hub = 600_000;
    Job job =
        runSearch(
            IntStream.range(0, hub).mapToObj(leaf -> leaf + "," + hub + ",0"),
            IntStream.range(0, 16).mapToObj(source -> hub - 1 - source));
    cluster
        .run(
            "export",
            job.jobId(),
            "--sum=km",
            "--targets-file",
            writeIds(Stream.of(5)),
            "--output=-")
        .requireFailure(3, "zero-weight edges", "MiB");
    assertThat(cluster.run("distance", job.jobId(), hub - 1, 5, "--sum=km").listLines())
        .containsExactly("0,2");
  }

  @Test
  void sumsFlowsInCompleteGraph() {
    int vertexCount = 700;
    int sourceCount = 32;
    Job job =
        runSearch(
            IntStream.range(0, vertexCount)
                .boxed()
                .flatMap(
                    tail -> IntStream.range(0, tail).mapToObj(head -> tail + "," + head + ",1")),
            IntStream.range(vertexCount - sourceCount, vertexCount).boxed());
    Path demands =
        writeDemands(
            IntStream.range((vertexCount - sourceCount) * vertexCount, vertexCount * vertexCount)
                .mapToObj(pair -> pair / vertexCount + "," + pair % vertexCount));
    assertThat(runFlows(job, demands).listLines().stream().skip(1))
        .hasSize(sourceCount * (vertexCount - 1))
        .allMatch(row -> row.endsWith(",1"));
  }

  @Test
  void servesLongRouteAndRefusesLongerOneWithAmounts() {
    Job job = runSearch(listChainEdges(450_000, Integer::toString), Stream.of(0));
    assertThat(cluster.exportLines(job, "--routes", "--targets-file", writeIds(Stream.of(140_000))))
        .hasSize(140_001)
        .endsWith("0,140000,140000,139999,139999,140000,1,140000");
    assertThat(runFlows(job, writeDemands(Stream.of("0,140000"))).listLines()).hasSize(140_001);
    assertThat(cluster.run("distance", job.jobId(), 0, 450_000, "--sum=km").listLines())
        .containsExactly("450000,450000");
    cluster
        .run(
            "export",
            job.jobId(),
            "--routes",
            "--targets-file",
            writeIds(Stream.of(450_000)),
            "--output=-")
        .requireFailure(3, "the 450000 rows of a route", "MiB");
    runFlows(job, writeDemands(Stream.of("0,450000")))
        .requireFailure(3, "a route has more than", "MiB");
  }

  @Test
  void chargesWordsOfWideDemandsBeforeAllocatingFlows() {
    Job job = runSearch(listChainEdges(380_000, Integer::toString), Stream.of(0));
    IntFunction<CommandResult> runWideFlows =
        target ->
            runFlows(
                job,
                writeRows(
                    "source,vertex,demand",
                    Stream.of("0,1000,333.3333333333333", "0," + target + ",3.3e-251")));
    runWideFlows.apply(380_000).requireFailure(3, "a route has more than", "MiB");
    runWideFlows.apply(200_000).requireFailure(3, "the demands and their flows need more than");
    assertThat(runWideFlows.apply(50_000).listLines()).hasSize(50_001);
  }

  @Test
  @ExpectedFailure("the exit code of the refusal")
  void refusesFlowsThatCanNeverFitWithAnotherCodeThanBusy() {
    Job job = runSearch(listChainEdges(200_000, Integer::toString), Stream.of(0));
    Path demands =
        writeRows(
            "source,vertex,demand", Stream.of("0,1000,333.3333333333333", "0,200000,3.3e-251"));
    CommandResult result = runFlows(job, demands);
    result.requireFailure(result.exitCode(), "the demands and their flows need more than");
    assertThat(result.exitCode()).as("the exit code of the refusal").isEqualTo(5);
  }

  /** By the manual, these take 38 of the 51 MiB. */
  @Test
  @ExpectedFailure("the exit code of the flows")
  void sumsFlowsOfManyDistinctVerticesWithinTheDocumentedMemory() {
    int leafCount = 300_000;
    Job job =
        runSearch(
            IntStream.rangeClosed(1, leafCount).mapToObj(leaf -> "0," + leaf + ",1"), Stream.of(0));
    Path demands = writeDemands(IntStream.rangeClosed(1, leafCount).mapToObj(leaf -> "0," + leaf));
    assertThat(runFlows(job, demands).exitCode()).as("the exit code of the flows").isZero();
  }

  @Test
  void cutsPiecesByTheLongestId() throws IOException, InterruptedException {
    int sourceCount = 8;
    int edgeCount = 12_000;
    IntFunction<String> idOfVertex =
        vertex -> vertex < sourceCount ? "D" + vertex : "x".repeat(1000) + vertex;
    Job job =
        runSearch(
            listChainEdges(edgeCount, idOfVertex),
            IntStream.range(0, sourceCount).mapToObj(idOfVertex));
    HttpResponse<byte[]> response =
        cluster.sendAsRoot(
            cluster.createRequest(
                "POST", "/v1/jobs/" + job.jobId() + "/export-plan", "{\"predecessors\":true}"),
            HttpResponse.BodyHandlers.ofByteArray());
    long pieceCount = Json.decode(response.body(), ExportPlan.class).countPieces();
    Path output = cluster.writeFile("");
    cluster.run("export", job.jobId(), "--predecessors", "--output", output).requireSuccess();
    try (Stream<String> lines = Files.lines(output)) {
      assertThat(lines.count()).isEqualTo(1 + sourceCount * (edgeCount + 1));
    }
    assertThat(Files.size(output) / pieceCount).isLessThan(24 << 20);
    Files.delete(output);
    cluster
        .run("path", job.jobId(), "D0", idOfVertex.apply(edgeCount))
        .requireFailure(3, "the 12000 edges of the path", "MiB");
  }

  @Test
  void refusesMoreThanTwentyMillionRoutes() {

    Job job = runSearch(listChainEdges(4500, Integer::toString), IntStream.range(0, 4500).boxed());
    cluster
        .run("export", job.jobId(), "--routes", "--output=-")
        .requireFailure(2, "at most 20000000 routes");
  }

  @Test
  void finishesConcurrentFlowsThatEachNeedMostOfTheMemory() {
    Job job = runSearch(listChainEdges(1000, Integer::toString), Stream.of(0));
    Path demands =
        writeDemands(IntStream.range(0, 900_000).mapToObj(row -> "0," + (1 + row % 1000)));
    List<CompletableFuture<CommandResult>> requests =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> runFlows(job, demands), Thread::startVirtualThread))
            .limit(4)
            .toList();
    requests.forEach(
        request -> assertThat(request.join().listLines()).hasSize(1001).contains("0,0,1,900000"));
  }
}
