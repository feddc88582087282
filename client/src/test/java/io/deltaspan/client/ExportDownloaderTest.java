package io.deltaspan.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportDownloaderTest {
  private static final int CELL_COUNT = 40;
  private static final ExportRequest ALL_ROWS = new ExportRequest(null, null, null, null);

  @TempDir Path directory;

  private final Set<Integer> interruptedCells = ConcurrentHashMap.newKeySet();
  private volatile int lostCell = -1;

  private static byte[] createCell(int cell) {
    SplittableRandom random = new SplittableRandom(cell);
    byte[] content = new byte[cell % 7 == 3 ? 0 : random.nextInt(700_000)];
    random.nextBytes(content);
    return content;
  }

  /** Cuts off the first response of every third cell. */
  private void handleRequest(HttpExchange exchange) throws IOException {
    Integer cell =
        Json.decode(exchange.getRequestBody().readAllBytes(), ExportRequest.class).cell();
    if (cell == null) {
      List<ExportPlan.Piece> pieces =
          IntStream.range(0, CELL_COUNT)
              .mapToObj(index -> new ExportPlan.Piece(index, List.of()))
              .toList();
      StubNode.sendJson(exchange, 200, new ExportPlan(pieces));
    } else if (cell == lostCell) {
      StubNode.sendError(exchange, ErrorCode.DATA_LOST);
    } else {
      byte[] content = createCell(cell);
      exchange.sendResponseHeaders(200, 0);
      if (cell % 3 == 0 && interruptedCells.add(cell)) {
        exchange.getResponseBody().write(content, 0, content.length / 2);
        exchange.getResponseBody().flush();
        throw new IOException("the node fails midway");
      }
      exchange.getResponseBody().write(content);
      exchange.close();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 4 << 20, 1 << 30})
  void writesCellsInOrderDespiteInterruptedResponses(long memoryBytes) throws IOException {
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    IntStream.range(0, CELL_COUNT).forEach(cell -> expected.writeBytes(createCell(cell)));
    ByteArrayOutputStream actual = new ByteArrayOutputStream();
    try (StubNode node = new StubNode(this::handleRequest)) {
      FailoverTransport transport =
          new FailoverTransport(
              new ClientConfig(List.of(node.getAddress()), "token", null),
              Duration.ofMinutes(1),
              "user");
      new ExportDownloader(transport, memoryBytes)
          .download("/v1/jobs/1", ALL_ROWS, actual, directory, ProgressListener.NONE);
    }
    assertThat(Arrays.mismatch(actual.toByteArray(), expected.toByteArray())).isEqualTo(-1);
    assertThat(directory).isEmptyDirectory();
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
