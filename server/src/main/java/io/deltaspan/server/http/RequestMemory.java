package io.deltaspan.server.http;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.MemoryPool;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Bounds the heap that JSON bodies take, in two pools. A body's bytes count as they arrive, so a
 * client that stops sending holds only what it has sent. The whole body is then measured, and waits
 * for the memory of its parsed form and its handler.
 */
final class RequestMemory {
  /** A body below this size never waits; the limit on concurrent requests bounds such bodies. */
  private static final int UNCOUNTED_BYTES = 32 << 10;

  private static final Duration PARSE_QUEUE_TIMEOUT = Duration.ofSeconds(2);

  private final MemoryPool receivedBytes;
  private final MemoryPool parsedBytes;
  private final long maxParsedBytes;

  RequestMemory(long budgetBytes) {
    receivedBytes =
        new MemoryPool(Math.max(budgetBytes / 16, BodyLimit.TARGETS.maxBytes), "request bodies");
    parsedBytes = new MemoryPool(budgetBytes / 4, "lists of ids and files");
    maxParsedBytes = budgetBytes / 2;
  }

  /** Receives and parses the body of {@code request}, and returns the response of its handler. */
  Object handleJson(Route route, Class<?> bodyType, ApiRequest request) throws IOException {
    MemoryPool.Reservation parsed =
        request.holdReservation(parsedBytes.reserveBytes(0, Duration.ZERO));
    Object response =
        route.handler().handleRequest(request, parseBody(request.getBody(), bodyType, parsed));
    // What a response keeps of the body, such as the targets' indexes, is smaller than the body.
    long sizeBytes = request.getBody().getReadBytes();
    parsed.resize(sizeBytes < UNCOUNTED_BYTES ? 0 : sizeBytes, Duration.ZERO);
    return response;
  }

  private Object parseBody(InputStream input, Class<?> type, MemoryPool.Reservation parsed)
      throws IOException {
    try (MemoryPool.Reservation received = receivedBytes.reserveBytes(0, Duration.ZERO)) {
      List<byte[]> blocks = new ArrayList<>();
      blocks.add(input.readNBytes(UNCOUNTED_BYTES));
      while (blocks.getLast().length == UNCOUNTED_BYTES) {
        growOrRelease(received, (long) blocks.size() * UNCOUNTED_BYTES);
        blocks.add(input.readNBytes(UNCOUNTED_BYTES));
      }
      if (blocks.size() > 1) {
        parsed.resize(checkParsedSize(blocks), PARSE_QUEUE_TIMEOUT);
      } else if (blocks.getFirst().length == 0) {
        blocks.add(new byte[] {'{', '}'});
      }
      return JsonBodies.parseObject(joinBlocks(blocks), type);
    }
  }

  /** A refused body frees its memory before the next one asks, so the last one is never refused. */
  private synchronized void growOrRelease(MemoryPool.Reservation received, long sizeBytes) {
    try {
      received.resize(sizeBytes, Duration.ZERO);
    } catch (DeltaspanException refusal) {
      received.close();
      throw refusal;
    }
  }

  private long checkParsedSize(List<byte[]> blocks) throws IOException {
    long sizeBytes = JsonBodies.estimateParsedBytes(joinBlocks(blocks));
    if (sizeBytes > maxParsedBytes) {
      throw new DeltaspanException(
          ErrorCode.TOO_LARGE,
          "the request's lists need %d MiB of memory, and this node's limit is %d MiB; send fewer targets, sources or files at once, or raise the memory per node"
              .formatted(Math.ceilDiv(sizeBytes, 1 << 20), maxParsedBytes >> 20));
    }
    return sizeBytes;
  }

  private static InputStream joinBlocks(List<byte[]> blocks) {
    return new SequenceInputStream(
        Collections.enumeration(blocks.stream().map(ByteArrayInputStream::new).toList()));
  }
}
