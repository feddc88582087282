package io.deltaspan.client;

import io.deltaspan.api.EncodedUpload;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.tables.ContentDigest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Cuts input files into chunks, and spreads them evenly over the nodes. Until {@link #keepChunks},
 * an exit of the JVM releases them.
 */
final class ChunkUploader {
  /** Chunks are multiples of it, so that no block of the content digest lies in two. */
  private static final int MIN_CHUNK_BYTES = ContentDigest.BLOCK_BYTES;

  private static final int MAX_CHUNK_BYTES = 16 << 20;

  private static final int CHUNKS_PER_NODE = 8;
  private static final int CONNECTION_COUNT = 16;

  /** Concurrent chunks share the link, and each has a time limit. So the first ones measure it. */
  private static final int INITIAL_WINDOW_BYTES = 1 << 20;

  /** More connections on a slow link overflow its queue, and starve each other and the probes. */
  private static final int MIN_CONNECTION_BYTES_PER_SECOND = 128 << 10;

  private static final Duration TARGET_CHUNK_TIME = Duration.ofMinutes(1);
  private static final int READ_BYTES = 8 * EncodedUpload.BLOCK_BYTES;
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

  private final FailoverTransport transport;
  private final Queue<UploadedChunk> storedChunks = new ConcurrentLinkedQueue<>();
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().factory());
  private final AtomicBoolean hasEnded = new AtomicBoolean();
  private final Thread exitHook = new Thread(this::releaseAtExit);

  ChunkUploader(FailoverTransport transport) {
    this.transport = transport;
  }

  List<LoadRequest.InputFile> uploadFiles(
      List<InputSource> inputs, List<String> nodeAddresses, ProgressListener listener) {
    // Otherwise earlier failures could divert every chunk to a node that the load leaves out.
    transport.forgetFailures(nodeAddresses);
    long totalBytes = inputs.stream().mapToLong(InputSource::getSizeBytes).sum();
    long chunkCount = (long) CHUNKS_PER_NODE * Math.max(1, nodeAddresses.size());
    int chunkBytes =
        Math.clamp(
            Math.ceilDiv(totalBytes, chunkCount) & -MIN_CHUNK_BYTES,
            MIN_CHUNK_BYTES,
            MAX_CHUNK_BYTES);
    int connectionBytes = estimateConnectionBytes(inputs, chunkBytes);
    int initialCount = Math.clamp(INITIAL_WINDOW_BYTES / connectionBytes, 1, CONNECTION_COUNT);
    long minBytesPerSecond =
        Math.max(MIN_CONNECTION_BYTES_PER_SECOND, connectionBytes / TARGET_CHUNK_TIME.toSeconds());
    raiseConnectionCount(initialCount);
    updateExitHook(() -> Runtime.getRuntime().addShutdownHook(exitHook));
    try {
      List<List<Future<UploadedChunk>>> uploadsByFile = new ArrayList<>();
      int chunkIndex = 0;
      for (InputSource input : inputs) {
        List<Future<UploadedChunk>> uploads = new ArrayList<>();
        for (long start = 0; start < input.getSizeBytes(); ) {
          long first = start;
          long end = Math.min(input.getSizeBytes(), start + chunkBytes);
          int rotation = chunkIndex++;
          uploads.add(
              executor.submit(
                  () -> {
                    requireRunning();
                    long startNanos = System.nanoTime();
                    UploadedChunk chunk =
                        transport.send(
                            createUploadCall(input, first, end), nodeAddresses, rotation);
                    storedChunks.add(chunk);
                    double bytesPerNano =
                        (double) initialCount
                            * chunk.sizeBytes()
                            / (System.nanoTime() - startNanos);
                    raiseConnectionCount((int) (1e9 * bytesPerNano / minBytesPerSecond));
                    return chunk;
                  }));
          start = end;
        }
        uploadsByFile.add(uploads);
      }
      List<LoadRequest.InputFile> files = new ArrayList<>();
      long uploadedBytes = 0;
      for (int fileIndex = 0; fileIndex < inputs.size(); fileIndex++) {
        List<UploadedChunk> chunks = new ArrayList<>();
        for (Future<UploadedChunk> upload : uploadsByFile.get(fileIndex)) {
          chunks.add(Futures.awaitResult(upload));
          uploadedBytes += chunks.getLast().sizeBytes();
          listener.reportProgress("upload", (double) uploadedBytes / totalBytes);
        }
        InputSource input = inputs.get(fileIndex);
        files.add(
            new LoadRequest.InputFile(input.getName(), chunks, input.isPiped() ? true : null));
      }
      requireRunning();
      return files;
    } catch (DeltaspanException failure) {
      hasEnded.set(true);
      if (failure.getCode() != ErrorCode.UNAVAILABLE) {
        // Awaits the ids of the running uploads, which releaseChunks needs.
        executor.close();
      }
      throw failure;
    } finally {
      executor.shutdownNow();
    }
  }

  /** Bounds the mean size of the largest chunks, of which none is larger than its file. */
  private static int estimateConnectionBytes(List<InputSource> inputs, int chunkBytes) {
    long largestBytes =
        inputs.stream()
            .mapToLong(InputSource::getSizeBytes)
            .sorted()
            .skip(Math.max(0, inputs.size() - CONNECTION_COUNT))
            .sum();
    return Math.clamp(largestBytes / CONNECTION_COUNT, 1, chunkBytes);
  }

  private synchronized void raiseConnectionCount(int count) {
    executor.setMaximumPoolSize(Math.clamp(count, executor.getCorePoolSize(), CONNECTION_COUNT));
    executor.setCorePoolSize(executor.getMaximumPoolSize());
  }

  private void requireRunning() {
    if (hasEnded.get()) {
      throw new DeltaspanException(ErrorCode.CANCELLED, "the upload was interrupted");
    }
  }

  /** Frees the chunks of a load that has ended with {@code failure}. Others expire after hours. */
  void releaseChunks(DeltaspanException failure) {
    // After UNAVAILABLE, the submission may still be accepted.
    if (failure.getCode() != ErrorCode.UNAVAILABLE) {
      sendReleases();
    }
  }

  /** Leaves the chunks to their job, or to the expiry. */
  void keepChunks() {
    updateExitHook(() -> Runtime.getRuntime().removeShutdownHook(exitHook));
  }

  private static void updateExitHook(Runnable update) {
    try {
      update.run();
    } catch (IllegalStateException _) {
      // The JVM is already exiting.
    }
  }

  private void releaseAtExit() {
    hasEnded.set(true);
    executor.shutdown();
    try {
      var _ = executor.awaitTermination(EXIT_TIMEOUT.toMillis() / 2, TimeUnit.MILLISECONDS);
      var _ = Thread.ofPlatform().daemon().start(this::sendReleases).join(EXIT_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void sendReleases() {
    try {
      for (UploadedChunk chunk : storedChunks) {
        transport.send(HttpCall.createEmpty("DELETE", "/v1/uploads/" + chunk.chunkId()));
      }
    } catch (DeltaspanException _) {
      // The remaining chunks expire.
    }
  }

  private static HttpCall<UploadedChunk> createUploadCall(InputSource input, long start, long end) {
    ByteWriter encoded = encodeRange(input, start, end);
    HttpCall.Body body =
        new HttpCall.Body(
            "application/octet-stream",
            encoded == null ? end - start : encoded.getSize(),
            true,
            encoded == null
                ? output -> input.copyRange(start, end, output)
                : output -> output.write(encoded.getArray(), 0, encoded.getSize()));
    return new HttpCall<>(
        "POST",
        encoded == null ? "/v1/uploads" : "/v1/uploads?decoded_bytes=" + (end - start),
        body,
        null,
        HttpCall.DATA_TIMEOUT,
        HttpCall.ResponseReader.decodeJson(UploadedChunk.class));
  }

  /** Returns null unless the range has rows of numbers; the node compresses other text. */
  private static @Nullable ByteWriter encodeRange(InputSource input, long start, long end) {
    if (end - start < 2 * EncodedUpload.BLOCK_BYTES) {
      return null;
    }
    EncodedUpload.Encoder encoder = new EncodedUpload.Encoder(block -> block);
    ByteWriter output = new ByteWriter();
    byte[] buffer = new byte[(int) Math.min(end - start, READ_BYTES)];
    for (long offset = start; offset < end; ) {
      // The first block is a sample, which spares other files a second reading.
      int length =
          (int) Math.min(end - offset, offset == start ? EncodedUpload.BLOCK_BYTES : buffer.length);
      input.readFully(offset, ByteBuffer.wrap(buffer, 0, length));
      encoder.encodeBlocks(buffer, length, output);
      offset += length;
      if (4L * output.getSize() > 3 * (offset - start)) {
        return null;
      }
    }
    encoder.finishChunk(output);
    return output;
  }
}
