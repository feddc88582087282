package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Distance;
import io.deltaspan.api.Job;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.Json;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.SequentialPaths;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Loads and index builds continue from their checkpoints after processes are killed. */
@Timeout(400)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ResumptionTest {
  private ProcessCluster cluster;
  private DeltaspanClient client;
  private TestGraph graph;
  private List<String> depots;

  /** The graph with a letter before each id. */
  private String edgeList;

  @BeforeAll
  void startCluster() throws IOException {
    cluster = new ProcessCluster("resumption");
    client = new DeltaspanClient(cluster.getClientConfig());
    Path edgesFile = cluster.writeFile("");
    Path depotsFile = cluster.writeFile("");
    cluster
        .run(
            "generate",
            "transport",
            "--scale=18",
            "--output",
            edgesFile,
            "--sources-output",
            depotsFile)
        .requireSuccess();
    graph = OracleAssertions.readGeneratedGraph(edgesFile);
    depots = Files.readAllLines(depotsFile).subList(0, 20);
    edgeList = Files.readString(edgesFile).replaceAll("(?m)^(\\d+)\\s+(\\d+)", "v$1 v$2");
  }

  @AfterEach
  void restoreNodes() {
    cluster.startNodes();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void loadsAndIndexesAlthoughTheOnlyCopyOfTheUploadIsLost() throws Exception {
    LocalNode uploadNode = selectFollower();
    Job load = submitLoad(uploadEdges(uploadNode));
    awaitLogLine("committed a checkpoint of " + load.jobId());
    uploadNode.kill();
    waitUntil(
        "the progress shows the restart",
        () -> {
          Job job = client.getJob(load.jobId());
          assertThat(job.state()).isEqualTo("running");
          return Objects.toString(job.progress().restart())
              .startsWith("attempt 2 started because ");
        });
    assertThat(client.awaitCompletion(load, ProgressListener.NONE).metrics().attemptCount())
        .isGreaterThan(1);

    Job index =
        client.listJobs().stream()
            .filter(job -> job.kind().equals("index") && job.snapshot().equals(load.snapshot()))
            .findFirst()
            .orElseThrow();
    awaitLogLine("opened a task stage of " + index.jobId());
    selectFollower().kill();
    assertThat(client.awaitIndex(load.snapshot(), ProgressListener.NONE).indexState())
        .isEqualTo("ready");
    assertDistances(load.snapshot());
  }

  @Test
  void loadsColumnsAndAnswersAlthoughMachinesAreLost() throws Exception {
    LocatedGraph located = new LocatedGraph(3, "v");
    List<Object> arguments = located.writeFiles(cluster);
    Set<String> earlierIds = client.listJobs().stream().map(Job::jobId).collect(Collectors.toSet());
    CompletableFuture<String> load =
        CompletableFuture.supplyAsync(
            () ->
                cluster.loadFile(
                    (Path) arguments.getFirst(), arguments.subList(1, arguments.size()).toArray()));
    Supplier<Optional<String>> loadId =
        () ->
            client.listJobs().stream()
                .filter(job -> job.kind().equals("load"))
                .map(Job::jobId)
                .filter(id -> !earlierIds.contains(id))
                .findFirst();
    waitUntil("the load is submitted", () -> loadId.get().isPresent());
    LocalNode firstNode = selectFollower();
    awaitLogLine("committed a checkpoint of " + loadId.get().orElseThrow());
    firstNode.kill();
    String name = client.awaitIndex(load.get(), ProgressListener.NONE).snapshot();

    selectFollower().kill();
    Path snapped = located.assertSnappedPoints(cluster, name);
    located.assertTerminalForest(
        cluster, cluster.runJob("mst", name, "--terminals-file", snapped), snapped);
    Job inbound = cluster.runJob("sssp", name, "--source=v5", "--direction=inbound");
    List<SequentialPaths.Step> steps =
        new SequentialPaths(located.graph.reverseArcs(), 5).listSteps(80_000);
    Distance distance =
        cluster
            .run("distance", inbound.jobId(), "v5", "v80000", "--sum=km", "--json")
            .decodeJson(Distance.class);
    assertThat(distance.distance()).isEqualTo("" + steps.getLast().distance());
    assertThat(Double.parseDouble(distance.sums().get("km")))
        .isEqualTo(steps.stream().mapToDouble(step -> step.edgeId() % 100 / 4.0).sum());
  }

  @Test
  void deletesTheUploadOfALoadThatIsCancelledInTheQueue() throws Exception {
    LocalNode uploadNode = selectFollower();
    UploadedChunk runningChunk = uploadEdges(uploadNode);
    UploadedChunk queuedChunk = uploadEdges(uploadNode);
    Job running = submitLoad(runningChunk);
    Job queued = submitLoad(queuedChunk);
    assertThat(UploadDurabilityTest.listReplicaNodes(cluster, queuedChunk)).isNotEmpty();
    assertThat(client.cancelJob(queued.jobId()).state()).isEqualTo("cancelled");
    client.cancelJob(running.jobId());
    for (UploadedChunk chunk : List.of(runningChunk, queuedChunk)) {
      waitUntil(
          "the upload is deleted",
          () -> UploadDurabilityTest.listReplicaNodes(cluster, chunk).isEmpty());
    }
  }

  private UploadedChunk uploadEdges(LocalNode uploadNode) throws IOException, InterruptedException {
    byte[] response =
        cluster
            .sendAsRoot(
                ProcessCluster.createRequest(
                    uploadNode.getHttpAddress(), "POST", "/v1/uploads?copies=1", edgeList),
                HttpResponse.BodyHandlers.ofByteArray())
            .body();
    return Json.decode(response, UploadedChunk.class);
  }

  private Job submitLoad(UploadedChunk chunk) {
    LoadRequest.InputFile file = new LoadRequest.InputFile("edges.wel", List.of(chunk));
    return client.submitLoad(
        LoadRequest.create(ProcessCluster.createName())
            .withField("directed", false)
            .withField("files", List.of(file)));
  }

  private LocalNode selectFollower() {
    return client.getClusterStatus().nodes().stream()
        .filter(node -> node.state().equals("up") && !node.leader())
        .map(cluster.getLauncher()::findNode)
        .findFirst()
        .orElseThrow();
  }

  private void awaitLogLine(String text) {
    waitUntil(
        "a log contains " + text,
        () ->
            cluster.getLauncher().getNodes().stream()
                .anyMatch(node -> readLog(node).contains(text)));
  }

  private static String readLog(LocalNode node) {
    try {
      return Files.readString(node.getLogFile());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void assertDistances(String snapshot) {
    List<String> sources = depots.stream().map(depot -> "v" + depot).toList();
    Job job =
        client.awaitCompletion(
            client.submitSssp(new SsspRequest(snapshot, sources, null, false)),
            ProgressListener.NONE);
    assertThat(job.indexed()).isTrue();
    SequentialDijkstra dijkstra = new SequentialDijkstra(graph);
    for (int index = 0; index < depots.size(); index++) {
      long sum =
          LongStream.of(dijkstra.computeDistances(Long.parseLong(depots.get(index))))
              .filter(distance -> distance != WeightFormat.UNREACHABLE)
              .sum();
      assertThat(job.summary().sources().get(index).distanceSum()).isEqualTo(Long.toString(sum));
    }
    assertThat(
            client
                .getPath(job.jobId(), sources.getFirst(), sources.getLast())
                .edges()
                .getLast()
                .target())
        .isEqualTo(sources.getLast());
  }
}
