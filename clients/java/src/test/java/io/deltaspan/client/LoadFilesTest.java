package io.deltaspan.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.deltaspan.api.EncodedUpload;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadFilesTest {
  @TempDir Path directory;

  private final Map<String, byte[]> chunksById = new ConcurrentHashMap<>();
  private final List<LoadRequest> submissions = new CopyOnWriteArrayList<>();
  private final List<StubNode> nodes = new ArrayList<>();
  private final List<String> uploadQueries = new CopyOnWriteArrayList<>();
  private final AtomicLong sentByteCount = new AtomicLong();
  private volatile int lostLoadCount;

  @BeforeEach
  void startNodes() throws IOException {
    for (int index = 0; index < 3; index++) {
      int nodeId = index;
      nodes.add(
          new StubNode(
              exchange -> StubNode.sendJson(exchange, 200, createResponse(nodeId, exchange))));
    }
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(StubNode::close);
  }

  private Object createResponse(int nodeId, HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    return switch (exchange.getRequestURI().getPath()) {
      case "/v1/snapshots" -> List.of();
      case "/v1/cluster" ->
          Map.of(
              "nodes",
              nodes.stream()
                  .map(node -> Map.of("state", "up", "http_address", node.getAddress()))
                  .toList());
      case "/v1/uploads" -> {
        String chunkId = UUID.randomUUID().toString();
        String[] query =
            String.valueOf(exchange.getRequestURI().getQuery()).split("&?decoded_bytes=", -1);
        byte[] text = query.length == 1 ? body : decodeChunk(body, Integer.parseInt(query[1]));
        chunksById.put(chunkId, text);
        uploadQueries.add(query[0]);
        sentByteCount.addAndGet(body.length);
        yield new UploadedChunk(chunkId, List.of(nodeId), text.length);
      }
      case "/v1/jobs/load" -> {
        submissions.add(Json.decode(body, LoadRequest.class));
        yield StubNode.createJob("queued", null);
      }
      default ->
          submissions.size() <= lostLoadCount
              ? StubNode.createJob("failed", ErrorCode.INPUT_LOST)
              : StubNode.createJob("complete", null);
    };
  }

  private static byte[] decodeChunk(byte[] body, int sizeBytes) {
    ByteBuffer text = ByteBuffer.allocate(sizeBytes);
    new EncodedUpload.Decoder((frame, _) -> frame)
        .readFully(
            (offset, length) -> Arrays.copyOfRange(body, offset, offset + length),
            body.length,
            sizeBytes,
            0,
            text);
    return text.array();
  }

  private List<LoadRequest.InputFile> loadFiles(Path path) {
    StubNode.createClient(nodes.getFirst().getAddress())
        .loadFiles(List.of(path), new LoadOptions("graph", true), ProgressListener.NONE);
    return submissions.getLast().files();
  }

  private String joinChunks(LoadRequest.InputFile file) {
    List<String> chunks =
        file.chunks().stream()
            .map(chunk -> new String(chunksById.get(chunk.chunkId()), StandardCharsets.UTF_8))
            .toList();

    return String.join("", chunks);
  }

  /** Returns rows without a final line feed. */
  private static String createRows() {
    return new SplittableRandom(1)
        .longs(100_000, 0, Long.MAX_VALUE)
        .mapToObj(id -> id + ",1,2")
        .collect(Collectors.joining("\n"));
  }

  @Test
  void spreadsChunksOverAllNodes() throws IOException {
    LoadRequest.InputFile file =
        loadFiles(Files.writeString(directory.resolve("edges.csv"), createRows())).getFirst();
    assertThat(joinChunks(file)).isEqualTo(createRows());
    assertThat(file.chunks()).extracting(chunk -> chunk.nodeIds().getFirst()).contains(0, 1, 2);
  }

  /** The first chunk turns from numbers to other text. */
  @Test
  void sendsRowsOfNumbersInUnderHalfOfTheirSize() throws IOException {
    String numbers = createRows();
    String text = "1,2,3\n".repeat(8000) + "abc,def,1\n".repeat(100_000) + numbers;
    assertThat(
            joinChunks(
                loadFiles(Files.writeString(directory.resolve("edges.csv"), text)).getFirst()))
        .isEqualTo(text);
    assertThat(sentByteCount.get() - (1 << 20))
        .isBetween(numbers.length() / 4L, numbers.length() * 2L / 5);
  }

  @Test
  void refusesDirectoryThatGainsAPartDuringTheUpload() throws IOException {
    Files.writeString(directory.resolve("a"), "1,2,3\n");
    Path hidden = Files.writeString(directory.resolve(".b"), "2,3,4\n");
    ProgressListener addPart = (_, _) -> hidden.toFile().renameTo(directory.resolve("b").toFile());
    assertThatThrownBy(
            () ->
                StubNode.createClient(nodes.getFirst().getAddress())
                    .loadFiles(List.of(directory), new LoadOptions("graph", true), addPart))
        .hasMessageContaining("list of files changed during the load");
    assertThat(submissions).isEmpty();
  }

  @Test
  void uploadsAgainAfterInputIsLost() throws IOException {
    lostLoadCount = 12;
    LoadRequest.InputFile file =
        loadFiles(Files.writeString(directory.resolve("edges.csv"), createRows())).getFirst();
    assertThat(submissions).hasSize(13);
    assertThat(uploadQueries).containsOnly("");
    assertThat(file.chunks())
        .doesNotContainAnyElementsOf(submissions.getFirst().files().getFirst().chunks());
    assertThat(joinChunks(file)).isEqualTo(createRows());
  }

  @Test
  void uploadsToNodesThatAreUpAgainRatherThanToAnExcludedOne() throws IOException {
    // Every node fails once, and the excluded node is the first to recover.
    AtomicBoolean hasRecovered = new AtomicBoolean();
    AtomicInteger refusalCount = new AtomicInteger();
    nodes.forEach(StubNode::close);
    nodes.clear();
    nodes.add(
        new StubNode(
            exchange -> {
              if (hasRecovered.get()) {
                StubNode.sendJson(exchange, 200, createResponse(0, exchange));
              } else {
                refusalCount.incrementAndGet();
                StubNode.sendError(exchange, ErrorCode.UNAVAILABLE);
              }
            }));
    try (StubNode excluded =
        new StubNode(
            exchange -> {
              if (refusalCount.get() > 0) {
                hasRecovered.set(true);
                StubNode.sendJson(exchange, 200, createResponse(9, exchange));
              } else {
                StubNode.sendError(exchange, ErrorCode.UNAVAILABLE);
              }
            })) {
      Path file = Files.writeString(directory.resolve("edges.csv"), "1,2,3");
      StubNode.createClient(nodes.getFirst().getAddress(), excluded.getAddress())
          .loadFiles(List.of(file), new LoadOptions("graph", true), ProgressListener.NONE);
    }
    assertThat(submissions.getLast().files().getFirst().chunks())
        .extracting(chunk -> chunk.nodeIds().getFirst())
        .containsExactly(0);
  }

  @Test
  void avoidsDeadNode() throws IOException {
    nodes.getLast().close();
    LoadRequest.InputFile file =
        loadFiles(Files.writeString(directory.resolve("edges.csv"), createRows())).getFirst();
    assertThat(joinChunks(file)).isEqualTo(createRows());
  }

  @Test
  void ordersPartsByNameAndSkipsMarkers() throws IOException {
    Files.createDirectory(directory.resolve("year=1"));
    for (String name : List.of("part-1", "_SUCCESS", "year=1/part-0", "part-0", ".part-0.crc")) {
      Files.writeString(directory.resolve(name), name);
    }
    assertThat(loadFiles(directory))
        .extracting(this::joinChunks)
        .containsExactly("part-0", "part-1", "year=1/part-0");
  }

  @Test
  void refusesDeltaLakeTable() throws IOException {
    Files.createDirectory(directory.resolve("_delta_log"));
    Files.writeString(directory.resolve("part-0"), "1,2,3");
    assertThatThrownBy(() -> loadFiles(directory)).hasMessageContaining("Delta Lake");
    assertThat(submissions).isEmpty();
  }
}
