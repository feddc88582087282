package io.deltaspan.server;

import static io.deltaspan.testing.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.Job;
import io.deltaspan.api.JobSubmission;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.SnapshotQuery;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.Priority;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.jobs.JobType;
import io.deltaspan.jobs.ResourceEstimate;
import io.deltaspan.jobs.Submission;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.query.rows.ExportPlanner;
import io.deltaspan.query.rows.RowSource;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs job types that no main source knows, on whole nodes and through the HTTP API. */
@Timeout(120)
class JobTypeRegistrationTest {
  record CountRequest(String snapshot, @Nullable Priority priority, @Nullable Long snapshotId)
      implements SnapshotQuery {
    @Override
    public CountRequest withSnapshotId(@Nullable Long id) {
      return new CountRequest(snapshot, priority, id);
    }
  }

  /** Adds up the edges of each worker's cells. */
  private static class CountJob implements JobType<CountRequest> {
    @Override
    public JobKind getKind() {
      return JobKind.of("count", JobKind.Output.RESULT, false);
    }

    @Override
    public Endpoint<CountRequest> getEndpoint() {
      return new Endpoint<>("count", "Counts the edges.", CountRequest.class, BodyLimit.SMALL);
    }

    @Override
    public JobRequest prepareJob(Submission submission, CountRequest request) {
      return submission.createRequest(
          submission.services().getSnapshot(request), new ResourceEstimate(0, 0, 0), Map.of());
    }

    @Override
    public StageProgram createProgram(StageContext context) {
      AssignedSnapshot snapshot = context.assignSnapshot();
      return worker -> {
        int rank = worker.getExchange().getRank();
        long ownCount =
            IntStream.range(0, snapshot.layout().countCells())
                .filter(cell -> snapshot.rankOfCell()[cell] == rank)
                .mapToLong(cell -> snapshot.layout().cellEdgeCounts()[cell])
                .sum();
        worker.writePart(rank, Json.encode(ownCount));
        return new StageProgram.Outcome(
            Reductions.sumValue(worker.getExchange(), ownCount), WorkCounters.ZERO, true);
      };
    }

    @Override
    public RowSource openRows(ExportPlanner planner, String jobId, Duration timeout) {
      return new CellNumbers();
    }

    @Override
    public Job.Summary describeResult(JobRecord job) {
      Long edgeCount = StageOutput.decodeDetails(job, Long.class).getFirst();
      return new Job.Summary(null, edgeCount, null, null, null, null);
    }
  }

  /** One row for each of two cells. */
  private static class CellNumbers implements RowSource {
    @Override
    public ExportPlan planExport(ExportRequest request) {
      List<ExportPlan.CellPieces> cells =
          IntStream.range(0, 2)
              .mapToObj(cell -> new ExportPlan.CellPieces(cell, 1, null, List.of(), null))
              .toList();
      return new ExportPlan(request, cells, 1024, List.of());
    }

    @Override
    public long estimateSplitBytes(ExportPiece split) {
      return 1024;
    }

    @Override
    public byte[] fetchSplit(ExportPiece split) {
      return ("cell\n" + split.cell() + "\n").getBytes(UTF_8);
    }

    @Override
    public Function<ExportPiece, Future<List<byte[]>>> openReader(ExportRequest export) {
      return split -> CompletableFuture.completedFuture(List.of(fetchSplit(split)));
    }
  }

  /** Needs most of the node's memory, and its export takes a quarter of that and never ends. */
  private static final class LargeCountJob extends CountJob {
    private static final long MIN_BUDGET_BYTES = 110 << 20;
    private static final long PIECE_SIZE_BYTES = 32 << 20;

    @Override
    public boolean canHalveStage(JobRecord job, int halvingCount) {
      return false;
    }

    @Override
    public StageProgram createProgram(StageContext context) {
      StageProgram program = super.createProgram(context);
      return worker -> {
        if (worker.getMemoryBudgetBytes() < MIN_BUDGET_BYTES) {
          throw new DeltaspanException(ErrorCode.INSUFFICIENT_CAPACITY, "the budget is too small");
        }
        return program.runWorker(worker);
      };
    }

    @Override
    public RowSource openRows(ExportPlanner planner, String jobId, Duration timeout) {
      return new CellNumbers() {
        @Override
        public ExportPlan planExport(ExportRequest request) {
          ExportPlan.CellPieces cell = new ExportPlan.CellPieces(0, 1 << 20, null, List.of(), null);
          return new ExportPlan(request, List.of(cell), PIECE_SIZE_BYTES, List.of());
        }

        @Override
        public byte[] fetchSplit(ExportPiece split) {
          return ("cell\n" + "0\n".repeat(1 << 19)).getBytes(UTF_8);
        }
      };
    }
  }

  @TempDir Path directory;
  private final ClusterCredentials credentials = ClusterCredentials.generate();
  private final HttpClient client = HttpClient.newHttpClient();
  private final List<String> addresses = new ArrayList<>();
  private final List<NodeServer> nodes = new ArrayList<>();

  @AfterEach
  void stopNodes() {
    nodes.forEach(NodeServer::close);
    nodes.clear();
  }

  @Test
  void schedulesListsReplaysAndDeletesAJobOfANewType() throws IOException {
    int firstPort = TestNodes.findPortPair(25_900);
    addresses.add("127.0.0.1:" + firstPort);
    addresses.add("127.0.0.1:" + TestNodes.findPortPair(firstPort + 2));
    NodeServer.formatCluster(directory.resolve("node0"));
    startNodes(new CountJob());
    runJob("generate", new GenerateRequest("roads", "transport", 12, 1));
    Snapshot snapshot = fetchJson("GET /v1/snapshots/roads", Snapshot.class);
    String deleteSnapshot = "DELETE /v1/snapshots/roads?snapshot_id=" + snapshot.snapshotId();

    Job job = runJob("count", new CountRequest("roads", null, null));

    assertThat(job.kind()).isEqualTo("count");
    assertThat(job.summary().edgeCount()).isPositive().isEqualTo(snapshot.edgeCount());
    assertThat(job.metrics().resultBytes()).isPositive();
    assertThat(sendRequest("GET /v1/openapi.json", Map.of()).body()).contains("submitCount");
    String post = "POST /v1/jobs/" + job.jobId();
    assertThat(sendRequest(post + "/export", Map.of()).body()).isEqualTo("cell\n0\n1\n");
    ServerExport export =
        decodeBody(
            sendRequest(post + "/server-export?wait_millis=60000", Map.of("name", "cells")),
            ServerExport.class);
    assertThat(Path.of(export.directory(), "part-0000001.csv")).hasContent("cell\n1\n");

    stopNodes();
    startNodes(new CountJob());

    assertThat(fetchJson("GET /v1/jobs?kind=count", Job[].class))
        .extracting(Job::jobId)
        .containsExactly(job.jobId());
    assertThat(fetchJson("GET /v1/jobs/" + job.jobId(), Job.class).summary())
        .isEqualTo(job.summary());
    assertThat(sendRequest(deleteSnapshot, Map.of()).body()).contains("pinned", job.jobId());
    assertThat(sendRequest("DELETE /v1/jobs/" + job.jobId(), Map.of()).statusCode()).isEqualTo(204);
    assertThat(fetchJson("GET /v1/jobs?kind=count", Job[].class)).isEmpty();
    assertThat(sendRequest(deleteSnapshot, Map.of()).statusCode()).isEqualTo(204);
  }

  @Test
  void completesAJobWhoseMemoryAStalledDownloadHolds() throws Exception {
    addresses.add("127.0.0.1:" + TestNodes.findPortPair(25_900));
    NodeServer.formatCluster(directory.resolve("node0"));
    startNodes(new LargeCountJob());
    runJob("generate", new GenerateRequest("roads", "transport", 12, 1));
    CountRequest request = new CountRequest("roads", null, null);
    String exportRequest = "POST /v1/jobs/" + runJob("count", request).jobId() + "/export";

    try (InputStream download =
        client
            .send(createRequest(exportRequest, Map.of()), HttpResponse.BodyHandlers.ofInputStream())
            .body()) {
      assertThat(download.readNBytes(5)).asString(UTF_8).isEqualTo("cell\n");
      Job job = runJob("count", request);
      assertThat(job.metrics().attemptCount()).as("the attempts").isGreaterThanOrEqualTo(10);
      assertThatIOException().isThrownBy(() -> download.skipNBytes(1 << 30));
    }
  }

  private void startNodes(JobType<?> type) {
    for (String address : addresses) {
      NodeConfig config =
          TestNodes.createConfig(
              directory,
              credentials,
              "node" + nodes.size(),
              address,
              address,
              addresses.getFirst(),
              0);
      nodes.add(NodeServer.start(config, List.of(type)));
    }
    waitUntil(
        "all nodes are up",
        () -> {
          HttpResponse<String> response = sendRequest("GET /v1/cluster", Map.of());
          return response.statusCode() == 200
              && decodeBody(response, ClusterStatus.class).nodes().stream()
                      .filter(node -> node.state().equals("up"))
                      .count()
                  == addresses.size();
        });
  }

  private Job runJob(String name, JobSubmission request) {
    Job queued = decodeBody(sendRequest("POST /v1/jobs/" + name, request), Job.class);
    Job job = fetchJson("GET /v1/jobs/" + queued.jobId() + "?wait_millis=60000", Job.class);
    assertThat(job.state()).as("%s", job).isEqualTo("complete");
    return job;
  }

  private <T> T fetchJson(String request, Class<T> type) {
    return decodeBody(sendRequest(request, Map.of()), type);
  }

  private static <T> T decodeBody(HttpResponse<String> response, Class<T> type) {
    assertThat(response.statusCode()).as(response.body()).isLessThan(300);
    return Json.decode(response.body().getBytes(UTF_8), type);
  }

  private HttpResponse<String> sendRequest(String request, Object body) {
    return client
        .sendAsync(createRequest(request, body), HttpResponse.BodyHandlers.ofString())
        .join();
  }

  /**
   * Addresses {@code request}, a method and a path, to the last node. Of two, it is not the leader.
   */
  private HttpRequest createRequest(String request, Object body) {
    String[] parts = request.split(" ", 2);
    URI uri = URI.create("http://" + NodeServer.toHttpAddress(addresses.getLast()) + parts[1]);
    HttpRequest.BodyPublisher publisher =
        parts[0].equals("POST")
            ? HttpRequest.BodyPublishers.ofByteArray(Json.encode(body))
            : HttpRequest.BodyPublishers.noBody();
    return HttpRequest.newBuilder(uri)
        .method(parts[0], publisher)
        .header("Authorization", "Bearer " + credentials.clientToken())
        .build();
  }
}
