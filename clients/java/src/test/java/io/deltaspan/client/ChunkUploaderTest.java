package io.deltaspan.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkUploaderTest {
  private static final int CHUNK_BYTES = 16 << 20;
  private static final int CHUNK_COUNT = 16;
  private static final int INITIAL_COUNT = 1;

  @TempDir Path directory;
  private Duration retryTimeout = Duration.ofMinutes(1);

  @Test
  @Timeout(120)
  void addsConnectionsOnlyAfterAChunkHasMeasuredTheLink() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    AtomicInteger countAtFirstResponse = new AtomicInteger();
    CountDownLatch laterRequests = new CountDownLatch(4);
    StubNode.Handler handler =
        exchange -> {
          int count = requestCount.incrementAndGet();
          exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
          if (count > INITIAL_COUNT) {
            laterRequests.countDown();
            laterRequests.await();
          }
          countAtFirstResponse.compareAndSet(0, requestCount.get());
          StubNode.sendJson(exchange, 200, new UploadedChunk("id", List.of(1), CHUNK_BYTES));
        };
    uploadFiles(1, CHUNK_COUNT * CHUNK_BYTES, handler);
    assertThat(countAtFirstResponse).hasValueBetween(1, INITIAL_COUNT);
  }

  @Test
  void sendsSmallFilesOverAllConnectionsAtOnce() throws IOException {
    CountDownLatch requests = new CountDownLatch(16);
    AtomicInteger timeoutCount = new AtomicInteger();
    uploadFiles(
        128,
        64 << 10,
        exchange -> {
          exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
          requests.countDown();
          if (timeoutCount.get() == 0 && !requests.await(30, TimeUnit.SECONDS)) {
            timeoutCount.incrementAndGet();
          }
          StubNode.sendJson(exchange, 200, new UploadedChunk("id", List.of(1), 64 << 10));
        });
    assertThat(timeoutCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void failsAsBusyOnlyIfNoNodeHasRoom(int outageRequestCount) throws IOException {
    StubNode.Handler refusal =
        exchange -> {
          exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
          StubNode.sendError(exchange, ErrorCode.BUSY);
        };
    AtomicInteger requestCount = new AtomicInteger();
    try (StubNode fullNode = new StubNode(refusal)) {
      uploadFiles(
          8,
          100,
          exchange -> {
            if (requestCount.incrementAndGet() <= outageRequestCount) {
              StubNode.sendError(exchange, ErrorCode.UNAVAILABLE);
            } else {
              StubNode.sendJson(exchange, 200, new UploadedChunk("id", List.of(1), 100));
            }
          },
          fullNode.getAddress());
      assertThat(requestCount).hasValue(outageRequestCount + 8);
      assertThatThrownBy(() -> uploadFiles(8, 100, refusal, fullNode.getAddress()))
          .isInstanceOfSatisfying(
              DeltaspanException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.BUSY));
    }
  }

  @Test
  void failsAsBusyIfTheOnlyOtherNodeStaysUnavailable() throws IOException {
    retryTimeout = Duration.ofSeconds(1);
    try (StubNode fullNode =
        new StubNode(exchange -> StubNode.sendError(exchange, ErrorCode.BUSY))) {
      StubNode.Handler outage = exchange -> StubNode.sendError(exchange, ErrorCode.UNAVAILABLE);
      assertThatThrownBy(() -> uploadFiles(1, 100, outage, fullNode.getAddress()))
          .isInstanceOfSatisfying(
              DeltaspanException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.BUSY));
    }
  }

  private void uploadFiles(
      int fileCount, int fileBytes, StubNode.Handler handler, String... otherAddresses)
      throws IOException {
    Path path = directory.resolve("edges");
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(fileBytes);
    }
    try (StubNode node = new StubNode(handler);
        InputSource input = InputSource.open(path)) {
      List<String> addresses =
          Stream.concat(Stream.of(otherAddresses), Stream.of(node.getAddress())).toList();
      ChunkUploader uploader =
          new ChunkUploader(
              new FailoverTransport(
                  new ClientConfig(addresses, "token", null), retryTimeout, "user"));
      uploader.uploadFiles(Collections.nCopies(fileCount, input), addresses, ProgressListener.NONE);
      uploader.keepChunks();
    }
  }
}
