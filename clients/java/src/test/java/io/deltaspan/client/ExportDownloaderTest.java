package io.deltaspan.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportDownloaderTest {
  private static final int CELL_COUNT = 20;
  private static final String HEADER = "source,vertex,distance\n";
  private static final ExportRequest ALL_ROWS = new ExportRequest(null, null, null, null);

  @TempDir Path directory;
  private final Set<Integer> failedPieces = ConcurrentHashMap.newKeySet();
  private final AtomicInteger requestedCount = new AtomicInteger();
  private volatile int lostCell = -1;

  private static String createRows(int pieceNumber) {
    return (pieceNumber + ",1,2\n").repeat(pieceNumber % 7 == 3 ? 0 : 2000 * pieceNumber);
  }

  /** Each cell has two pieces. The first response of some is cut off, and of one is BUSY. */
  private void handleRequest(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    if (exchange.getRequestURI().getPath().endsWith("-plan")) {
      List<ExportPlan.CellPieces> cells =
          IntStream.range(0, CELL_COUNT)
              .mapToObj(cell -> new ExportPlan.CellPieces(cell, 2, null, List.of(), null))
              .toList();
      StubNode.sendJson(exchange, 200, new ExportPlan(ALL_ROWS, cells, 1 << 20, List.of()));
      return;
    }
    ExportPiece piece = Json.decode(body, ExportPiece.class);
    int number = 2 * piece.cell() + piece.index();
    requestedCount.accumulateAndGet(number + 1, Math::max);
    if (piece.cell() == lostCell) {
      StubNode.sendError(exchange, ErrorCode.DATA_LOST);
    } else if (number == 4 && failedPieces.add(number)) {
      StubNode.sendError(exchange, ErrorCode.BUSY);
    } else {
      byte[] content = (HEADER + createRows(number)).getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(200, content.length);
      if (number % 5 == 0 && failedPieces.add(number)) {
        exchange.getResponseBody().write(content, 0, content.length / 2);
        exchange.getResponseBody().flush();
        throw new IOException("the node fails midway");
      }
      exchange.getResponseBody().write(content);
      exchange.close();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 1024})
  void joinsPiecesInOrderWithinMemoryDespiteFailures(int memoryMebibytes) throws IOException {
    String expected =
        IntStream.range(0, 2 * CELL_COUNT)
            .mapToObj(ExportDownloaderTest::createRows)
            .collect(Collectors.joining("", HEADER, ""));
    ByteArrayOutputStream actual = new ByteArrayOutputStream();
    AtomicInteger writtenCount = new AtomicInteger();
    ProgressListener windowCheck =
        (_, _) ->
            assertThat(requestedCount.get() - writtenCount.getAndIncrement())
                .isLessThanOrEqualTo(Math.max(1, memoryMebibytes));
    try (StubNode node = new StubNode(this::handleRequest)) {
      FailoverTransport transport =
          new FailoverTransport(
              new ClientConfig(List.of(node.getAddress()), "token", null),
              Duration.ofMinutes(1),
              "user");
      new ExportDownloader(transport, "/v1/jobs/1", (long) memoryMebibytes << 20)
          .download(ALL_ROWS, actual, windowCheck);
    }
    assertThat(Arrays.mismatch(actual.toByteArray(), expected.getBytes(StandardCharsets.UTF_8)))
        .isEqualTo(-1);
  }

  @Test
  void keepsPreviousFileAfterFailure() throws IOException {
    lostCell = CELL_COUNT - 1;
    Path file = Files.writeString(directory.resolve("distances.csv"), "previous");
    try (StubNode node = new StubNode(this::handleRequest)) {
      DeltaspanClient client = StubNode.createClient(node.getAddress());
      assertThatThrownBy(() -> client.exportResult("1", ALL_ROWS, file, ProgressListener.NONE))
          .isInstanceOf(DeltaspanException.class);
    }
    assertThat(file).hasContent("previous");
    assertThat(directory.toFile().list()).containsExactly("distances.csv");
  }
}
