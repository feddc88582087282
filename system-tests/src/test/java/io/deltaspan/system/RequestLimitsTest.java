package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.Json;
import java.io.BufferedReader;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Heavy and half-sent requests, on one node of 512 MiB. */
@Timeout(600)
class RequestLimitsTest {
  private static ProcessCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        new ProcessCluster(
            "request-limits", "--nodes=1", "--fault-tolerance=0", "--memory-per-node=512m");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static String joinLines(int count, IntFunction<String> formatLine) {
    return IntStream.range(0, count)
        .mapToObj(formatLine)
        .collect(Collectors.joining("\n", "", "\n"));
  }

  private static <T> List<T> runConcurrently(int count, Callable<T> task) throws Exception {
    try (ExecutorService executor = Executors.newFixedThreadPool(count)) {
      List<T> results = new ArrayList<>();
      for (Future<T> future :
          executor.invokeAll(Stream.generate(() -> task).limit(count).toList())) {
        results.add(future.get());
      }
      return results;
    }
  }

  /** Returns the status of each concurrent request; a refusal must be planned, not a full heap. */
  private static List<Integer> sendConcurrently(int count, String method, String path, byte[] body)
      throws Exception {
    return runConcurrently(
        count,
        () -> {
          HttpResponse<String> response =
              cluster.sendAsRoot(
                  cluster
                      .createRequest(method, path, "")
                      .method(method, HttpRequest.BodyPublishers.ofByteArray(body)),
                  info ->
                      info.statusCode() == 200
                          ? HttpResponse.BodySubscribers.replacing("")
                          : HttpResponse.BodySubscribers.ofString(StandardCharsets.UTF_8));
          assertThat(response.body()).doesNotContain("short of memory", "exceeded its memory");
          return response.statusCode();
        });
  }

  @Test
  void servesNewConnectionsBesideHalfSentRequests() throws Exception {
    URI address = URI.create("//" + cluster.getClientConfig().addresses().getFirst());
    String head = "POST /v1/jobs/sssp HTTP/1.1\r\nContent-Length: 16000000\r\n";
    String token = "Authorization: Bearer " + cluster.getClientConfig().token() + "\r\n";
    List<Socket> sockets = new ArrayList<>();
    try {
      for (String request : List.of(head, head + "\r\n{", head + token + "\r\n{")) {
        for (int count = 0; count < 2100; count++) {
          sockets.add(new Socket(address.getHost(), address.getPort()));
          sockets.getLast().getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        }
        assertThat(cluster.runJob("mst", cluster.loadText("0,1,2\n", "--directed")).state())
            .isEqualTo("complete");
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void refusesLargeBodiesWithoutExhaustingTheHeap() throws Exception {
    for (String element : List.of("\"1\",", "1,", "\"1234567890123456789\",")) {
      String body =
          "{\"snapshot\": \"missing\", \"sources\": ["
              + element.repeat(16_000_000 / element.length())
              + "1]}";
      assertThat(
              sendConcurrently(40, "POST", "/v1/jobs/sssp", body.getBytes(StandardCharsets.UTF_8)))
          .isSubsetOf(404, 413, 429)
          .containsAnyOf(404, 413);
    }
  }

  @Test
  void servesOrRefusesTablesOfAMillionTargets() throws Exception {
    int targetCount = 1_000_000;
    String tree = joinLines(targetCount, vertex -> vertex / 2 + "," + (vertex + 1) + ",1");
    Job job = cluster.runJob("sssp", cluster.loadText(tree, "--directed"), "--source=0");
    List<String> targets = IntStream.range(0, targetCount).mapToObj(Integer::toString).toList();
    byte[] body = Json.encode(new ExportRequest(null, targets, null, null));
    assertThat(sendConcurrently(40, "POST", "/v1/jobs/" + job.jobId() + "/export", body))
        .isSubsetOf(200, 429)
        .contains(200);

    Path file = cluster.writeFile(joinLines(targetCount, Integer::toString));
    List<String> rows = cluster.exportLines(job, "--targets-file", file);
    assertThat(rows.stream().skip(1).map(row -> row.split(",", -1)))
        .hasSize(targetCount)
        .allMatch(
            row ->
                Integer.parseInt(row[2])
                    == 31 - Integer.numberOfLeadingZeros(Integer.parseInt(row[1]) + 1));
    cluster
        .run(
            "export",
            job.jobId(),
            "--output=-",
            "--targets-file",
            cluster.writeFile(joinLines(1_900_000, Integer::toString)))
        .requireFailure(2, "too many targets");
  }

  @Test
  void servesManyReadersOfAJobWithLargeDetails() throws Exception {
    IntFunction<String> formatId = vertex -> "x".repeat(1000) + vertex;
    String edges =
        "source,target,weight\n" + joinLines(4000, vertex -> formatId.apply(vertex) + ",hub,1");
    Path sources = cluster.writeFile(joinLines(4000, formatId));
    Job job =
        cluster.runJob("sssp", cluster.loadText(edges, "--directed"), "--sources-file", sources);
    assertThat(sendConcurrently(200, "GET", "/v1/jobs/" + job.jobId(), new byte[0]))
        .containsOnly(200);
  }

  /** On a path of unit edges, so that each row's distance follows from its ids. */
  private static Job searchPath(
      ProcessCluster cluster, int vertexCount, int idBytes, int depotCount) {
    IntFunction<String> formatId =
        vertex ->
            vertex < depotCount ? "D" + vertex : "x".repeat(idBytes - 7) + "%07d".formatted(vertex);
    String name =
        cluster.loadText(
            "source,target,weight\n"
                + joinLines(
                    vertexCount - 1,
                    vertex -> formatId.apply(vertex) + "," + formatId.apply(vertex + 1) + ",1"),
            "--undirected");
    return cluster.runJob(
        "sssp", name, "--sources-file", cluster.writeFile(joinLines(depotCount, formatId)));
  }

  private static int parseId(String id) {
    return Integer.parseInt(id.substring(Math.max(1, id.length() - 7)));
  }

  /** Checks that the rows have distinct ids, which differ by the distance or weight. */
  private static void checkExport(
      ProcessCluster cluster, Job job, long expectedRowCount, boolean isNearest) throws Exception {
    Pipe pipe = Pipe.open();
    FutureTask<Boolean> download =
        new FutureTask<>(
            () -> {
              try (OutputStream output = Channels.newOutputStream(pipe.sink())) {
                ExportRequest request = new ExportRequest(null, null, null, isNearest, null, null);
                cluster
                    .getLauncher()
                    .createClient()
                    .exportResult(job.jobId(), request, output, ProgressListener.NONE);
              }
              return true;
            });
    Thread.ofPlatform().start(download);
    try (BufferedReader reader =
        new BufferedReader(Channels.newReader(pipe.source(), StandardCharsets.UTF_8))) {
      long[] pairs =
          reader
              .lines()
              .skip(1)
              .map(line -> List.of(line.split(",", -1)).reversed())
              .filter(
                  row ->
                      Math.abs(parseId(row.get(2)) - parseId(row.get(1)))
                          == Integer.parseInt(row.get(0)))
              .mapToLong(row -> (long) parseId(row.get(2)) << 32 | parseId(row.get(1)))
              .sorted()
              .toArray();
      download.get();
      assertThat(pairs.length).isEqualTo(expectedRowCount);
      assertThat(IntStream.range(1, pairs.length).filter(index -> pairs[index] == pairs[index - 1]))
          .isEmpty();
    }
  }

  @Test
  void exportsLongIdsFromShortDepots() throws Exception {
    checkExport(cluster, searchPath(cluster, 22_500, 200, 150), 150 * 22_500, false);
  }

  /** Only a larger node loads so many long ids into one cell. It then restarts with 512 MiB. */
  @Test
  void cutsTheRowsOfOneSourceAndOfAForest() throws Exception {
    int vertexCount = 27_000;
    try (ProcessCluster resized =
        new ProcessCluster(
            "large-cell",
            "--nodes=1",
            "--fault-tolerance=0",
            "--threads-per-node=1",
            "--memory-per-node=3g")) {
      Job job = searchPath(resized, vertexCount, 1000, 2);
      resized.getLauncher().getNodes().forEach(LocalNode::kill);
      resized.startNodes("--memory-per-node=512m");
      assertThat(resized.getStatus().nodes().getFirst().memoryBytes())
          .isLessThanOrEqualTo(512 << 20);
      String plan =
          resized
              .sendAsRoot(
                  resized.createRequest(
                      "POST",
                      "/v1/jobs/" + job.jobId() + "/export-plan",
                      "{\"sources\": [\"D0\"]}"),
                  HttpResponse.BodyHandlers.ofString())
              .body();
      assertThat(Json.MAPPER.readValue(plan, ExportPlan.class).cells())
          .anyMatch(cell -> cell.pieceCount() > 1);
      checkExport(resized, job, 2L * vertexCount, false);
      checkExport(resized, job, vertexCount, true);
      checkExport(resized, resized.runJob("mst", job.snapshot()), vertexCount - 1, false);
    }
  }
}
