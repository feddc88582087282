package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.Job;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.testing.TestGraph;
import java.io.File;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** The uploads of an accepted load outlast what its cluster tolerates, while the load is queued. */
@Timeout(400)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UploadDurabilityTest {
  private static final TestGraph GRAPH =
      TestGraph.fromTriples(false, 0, 1, 4, 1, 2, 2, 2, 3, 7, 3, 0, 20, 0, 2, 5);
  private static final String REFUSED_MARKER = "refused upload";
  private static final int BLOCKING_JOB_COUNT = 40;

  private final List<String> blockingJobIds = new ArrayList<>();
  private ProcessCluster cluster;
  private DeltaspanClient client;
  private Path slowFile;

  @BeforeAll
  void startCluster() throws IOException {
    cluster = new ProcessCluster("upload-durability", "--nodes=6", "--threads-per-node=1");
    client = new DeltaspanClient(cluster.getClientConfig());
    slowFile = writeSlowFile();
  }

  /** Its 96 MiB of empty lines take seconds to parse, and its load reserves little disk. */
  private Path writeSlowFile() throws IOException {
    Path file = cluster.getImportDirectory().resolve("slow.csv.gz");
    Files.write(
        file, InputFormatsTest.compressText("source,target,weight\n" + "0,1,1\n".repeat(1000)));
    byte[] emptyLines = InputFormatsTest.compressText("\n".repeat(16 << 20));
    for (int count = 0; count < 6; count++) {
      Files.write(file, emptyLines, StandardOpenOption.APPEND);
    }
    return file;
  }

  @AfterEach
  void restoreCluster() {
    cluster.startNodes();
    unblockQueue();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void survivesTheLossOfItsReplicaNodesTwoAtATime() throws Exception {
    UploadedChunk chunk = uploadOneCopy();
    Job load = submitQueuedLoad(chunk);
    List<LocalNode> replicaNodes = listReplicaNodes(chunk);
    assertThat(replicaNodes).hasSizeGreaterThanOrEqualTo(3);

    for (LocalNode node : replicaNodes.subList(0, 2)) {
      node.kill();
      Files.delete(getFile(node, chunk).toPath());
    }
    waitUntil("the chunk has three copies", () -> listReplicaNodes(chunk).size() >= 3);
    cluster.startNodes();
    replicaNodes.get(2).kill();
    assertCompletes(load);
  }

  @Test
  void keepsItsChunksAcrossAStopWhateverTheirDates() throws Exception {
    UploadedChunk unnamed = uploadOneCopy();
    UploadedChunk chunk = uploadOneCopy();
    Job load = submitQueuedLoad(chunk);
    assertThat(client.getJob(load.jobId()).state()).isEqualTo("queued");
    cluster.getLauncher().kill();
    long pastMillis = System.currentTimeMillis() - Duration.ofHours(7).toMillis();
    for (UploadedChunk each : List.of(unnamed, chunk)) {
      listReplicaNodes(each)
          .forEach(node -> assertThat(getFile(node, each).setLastModified(pastMillis)).isTrue());
    }
    cluster.startNodes();
    // A new leader need not keep the order of the queue.
    assertSucceeds(load);
    assertCompletes(submitQueuedLoad(unnamed));
  }

  @Test
  void repairsDamagedCopiesThatNoLoadHasRead() throws Exception {
    UploadedChunk chunk = uploadOneCopy();
    Job load = submitQueuedLoad(chunk);
    List<LocalNode> replicaNodes = listReplicaNodes(chunk);
    byte[] intact = Files.readAllBytes(getFile(replicaNodes.getFirst(), chunk).toPath());
    byte[] damaged = intact.clone();
    damaged[damaged.length - 1] ^= 1;
    for (LocalNode node : replicaNodes.subList(0, 2)) {
      Files.write(getFile(node, chunk).toPath(), damaged);
    }
    waitUntil(
        "the chunk has three intact copies",
        () ->
            listReplicaNodes(chunk).stream()
                    .filter(node -> hasContent(getFile(node, chunk), intact))
                    .count()
                >= 3);
    replicaNodes.get(2).kill();
    assertCompletes(load);
  }

  private static boolean hasContent(File file, byte[] expected) {
    try {
      return Arrays.equals(Files.readAllBytes(file.toPath()), expected);
    } catch (IOException _) {
      return false;
    }
  }

  @Test
  void waitsAndThenFailsIfNoNodeHasAChunk() throws Exception {
    UploadedChunk chunk = uploadOneCopy();
    Job load = submitQueuedLoad(chunk);
    cluster.getLauncher().kill();
    for (LocalNode node : listReplicaNodes(chunk)) {
      Files.delete(getFile(node, chunk).toPath());
    }
    cluster.startNodes();
    unblockQueue();
    assertThatThrownBy(() -> client.awaitCompletion(load, ProgressListener.NONE))
        .hasMessageContainingAll("no live node has the uploaded chunk", "waited 10 s")
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.INPUT_LOST));
  }

  @Test
  void keepsAChunkUntilItsLastJobHasEnded() throws Exception {
    UploadedChunk chunk = uploadOneCopy();
    Job cancelled = submitQueuedLoad(chunk);
    Job load = submitLoad(chunk);
    client.cancelJob(cancelled.jobId());
    assertCompletes(load);
    waitUntil("the chunk is deleted", () -> listReplicaNodes(chunk).isEmpty());
    assertThatThrownBy(() -> submitLoad(chunk))
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.INPUT_LOST));
  }

  @Test
  void releasesOnlyTheChunksThatNoJobNames() throws Exception {
    UploadedChunk chunk = uploadOneCopy();
    Job load = submitQueuedLoad(chunk);
    HttpRequest.Builder release =
        cluster.createRequest("DELETE", "/v1/uploads/" + chunk.chunkId(), "");
    assertThat(cluster.sendAsRoot(release, HttpResponse.BodyHandlers.ofString()).statusCode())
        .isEqualTo(204);

    // Random characters are stored as they are, so every chunk shows the marker.
    StringBuilder text = new StringBuilder();
    SplittableRandom random = new SplittableRandom(1);
    for (int block = 0; block < 1000; block++) {
      text.append(REFUSED_MARKER);
      random.ints(3000, 1, 127).forEach(text::appendCodePoint);
    }
    UploadedChunk sample = uploadOneCopy(text.substring(0, 100_000));
    assertThat(countBlobsOfRefusedLoad()).isPositive();
    cluster.sendAsRoot(
        cluster.createRequest("DELETE", "/v1/uploads/" + sample.chunkId(), ""),
        HttpResponse.BodyHandlers.ofString());

    Path file = cluster.writeFile(text.toString());
    CommandResult refusal =
        cluster.run("load", file, "--name=refused", "--directed", "--expected-edge-count=-1");
    assertThat(refusal.error()).contains("must not be negative");
    waitUntil("its chunks are deleted", () -> countBlobsOfRefusedLoad() == 0);
    assertThat(listReplicaNodes(chunk)).hasSizeGreaterThanOrEqualTo(3);
    assertCompletes(load);
  }

  @Test
  void refusesAnUnreadableChunkAsLostButKeepsIt() throws Exception {
    UploadedChunk chunk = uploadOneCopy();
    Path file = getFile(listReplicaNodes(chunk).getFirst(), chunk).toPath();
    Path original = Files.move(file, file.resolveSibling("original.bak"));
    // Not even root can read a directory.
    Path entry = Files.createDirectories(file.resolve("nonempty"));
    assertThatThrownBy(() -> submitLoad(chunk))
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.INPUT_LOST));

    Files.delete(entry);
    Files.delete(file);
    Files.move(original, file);
    assertCompletes(submitQueuedLoad(chunk));
  }

  @Test
  void refusesAnUnreadableChunkAsLostWhileCopiesFailForAnotherReason() throws Exception {
    UploadedChunk chunk = uploadOneCopy();
    LocalNode replicaNode = listReplicaNodes(chunk).getFirst();
    makeUnreadable(replicaNode, chunk);
    // A directory in the place of the blob's file fails its write.
    List<Path> directories =
        cluster.getLauncher().getNodes().stream()
            .filter(node -> node.getIndex() != replicaNode.getIndex())
            .map(node -> getFile(node, chunk).toPath())
            .toList();
    for (Path directory : directories) {
      Files.createDirectories(directory.resolve("nonempty"));
    }
    try {
      assertThatThrownBy(() -> submitLoad(chunk))
          .isInstanceOfSatisfying(
              DeltaspanException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.INPUT_LOST));
    } finally {
      for (Path directory : directories) {
        Files.delete(directory.resolve("nonempty"));
        Files.delete(directory);
      }
    }
  }

  @Test
  void replacesTheUnreadableCopiesOfAQueuedLoad() throws Exception {
    UploadedChunk chunk = uploadOneCopy();
    Job load = submitQueuedLoad(chunk);
    List<LocalNode> replicaNodes = listReplicaNodes(chunk);
    for (LocalNode node : replicaNodes.subList(0, 2)) {
      makeUnreadable(node, chunk);
    }
    waitUntil(
        "the chunk has three readable copies",
        () ->
            listReplicaNodes(chunk).stream().filter(node -> getFile(node, chunk).isFile()).count()
                >= 3);
    replicaNodes.get(2).kill();
    assertCompletes(load);
  }

  /** Last, since the node does not return. */
  @Test
  @Order(Integer.MAX_VALUE)
  void leavesThreeCopiesAfterADrain() throws Exception {
    UploadedChunk chunk = uploadOneCopy();
    Job load = submitQueuedLoad(chunk);
    int nodeId = chunk.nodeIds().getFirst();
    client.drainNode(nodeId);
    waitUntil("the node is drained", () -> getState(nodeId).equals("drained"));
    LocalNode drained = cluster.getLauncher().getNodes().getFirst();
    drained.kill();
    assertThat(
            listReplicaNodes(chunk).stream().filter(node -> node.getIndex() != drained.getIndex()))
        .hasSizeGreaterThanOrEqualTo(3);
    assertCompletes(load);
  }

  private String getState(int nodeId) {
    return client.getClusterStatus().nodes().stream()
        .filter(node -> node.id() == nodeId)
        .findFirst()
        .orElseThrow()
        .state();
  }

  private static void makeUnreadable(LocalNode node, UploadedChunk chunk) throws IOException {
    // The node must never list the chunk as missing.
    Path file = getFile(node, chunk).toPath();
    // Not even root can read a directory.
    Path directory = Files.createDirectory(file.resolveSibling(chunk.chunkId() + ".bak"));
    Path link = Files.createSymbolicLink(file.resolveSibling("link.bak"), directory);
    Files.move(link, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Uploads to the first node. */
  private UploadedChunk uploadOneCopy() throws IOException, InterruptedException {
    Path file = cluster.writeFile("");
    GRAPH.writeCsv(file);
    return uploadOneCopy(Files.readString(file));
  }

  private UploadedChunk uploadOneCopy(String content) throws IOException, InterruptedException {
    waitUntil(
        "all nodes are up",
        () ->
            client.getClusterStatus().nodes().stream().allMatch(node -> node.state().equals("up")));
    String address = cluster.getLauncher().getNodes().getFirst().getHttpAddress();
    HttpResponse<byte[]> response;
    do {
      response =
          cluster.sendAsRoot(
              ProcessCluster.createRequest(address, "POST", "/v1/uploads?copies=1", content),
              HttpResponse.BodyHandlers.ofByteArray());
    } while (response.statusCode() == 503);
    return Json.decode(response.body(), UploadedChunk.class);
  }

  /** Earlier loads keep the load queued until {@link #unblockQueue}. */
  private Job submitQueuedLoad(UploadedChunk chunk) {
    for (int index = 0; index < BLOCKING_JOB_COUNT; index++) {
      Map<String, Object> request =
          Map.of(
              "name",
              ProcessCluster.createName(),
              "directed",
              true,
              "files",
              List.of(Map.of("name", slowFile.toString())));
      blockingJobIds.add(client.submitJob("load", request, UUID.randomUUID().toString()).jobId());
    }
    return submitLoad(chunk);
  }

  private Job submitLoad(UploadedChunk chunk) {
    return client.submitLoad(
        LoadRequest.create(ProcessCluster.createName())
            .withField("directed", false)
            .withField("files", List.of(new LoadRequest.InputFile("edges.csv", List.of(chunk)))));
  }

  private void unblockQueue() {
    blockingJobIds.reversed().forEach(client::cancelJob);
    blockingJobIds.clear();
  }

  private void assertCompletes(Job load) {
    assertThat(client.getJob(load.jobId()).state()).isEqualTo("queued");
    assertSucceeds(load);
  }

  private void assertSucceeds(Job load) {
    unblockQueue();
    client.awaitCompletion(load, ProgressListener.NONE);
    Job search = cluster.runJob("sssp", load.snapshot(), "--sources-file", cluster.writeFile("0"));
    OracleAssertions.assertDistances(cluster, search, GRAPH, List.of("0"));
  }

  private List<LocalNode> listReplicaNodes(UploadedChunk chunk) {
    return listReplicaNodes(cluster, chunk);
  }

  /** Returns the nodes that have the file of the first part of {@code chunk}. */
  static List<LocalNode> listReplicaNodes(ProcessCluster cluster, UploadedChunk chunk) {
    return cluster.getLauncher().getNodes().stream()
        .filter(node -> getFile(node, chunk).exists())
        .toList();
  }

  private long countBlobsOfRefusedLoad() {
    return cluster.getLauncher().getNodes().stream()
        .flatMap(node -> Stream.of(node.getDataDirectory().resolve("blobs").toFile().listFiles()))
        .filter(UploadDurabilityTest::hasRefusedRows)
        .count();
  }

  private static boolean hasRefusedRows(File file) {
    try {
      return Files.readString(file.toPath(), StandardCharsets.ISO_8859_1).contains(REFUSED_MARKER);
    } catch (IOException _) {
      return false;
    }
  }

  private static File getFile(LocalNode node, UploadedChunk chunk) {
    long artifactId = Long.parseLong(chunk.chunkId(), 0, 14, 16);
    return node.getDataDirectory().resolve("blobs").resolve(artifactId + "-0.blob").toFile();
  }
}
