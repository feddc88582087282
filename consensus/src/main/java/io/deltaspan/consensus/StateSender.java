package io.deltaspan.consensus;

import io.deltaspan.common.Futures;
import io.deltaspan.consensus.VoterMethods.ReadRequest;
import io.deltaspan.consensus.VoterMethods.StateChunk;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Serves the state of a stopped log to the coordinator of a recovery. It writes no file and opens
 * no connection, so a node that can do neither still contributes its entries.
 */
final class StateSender {
  /**
   * One replay, which produces the next chunk after the previous one has been requested. The chunks
   * start small and grow while they are requested promptly, so that none times out on a slow link.
   */
  private final class Transfer extends ChunkOutput {
    private volatile CompletableFuture<StateChunk> nextChunk = new CompletableFuture<>();
    private volatile CompletableFuture<Boolean> consumed = new CompletableFuture<>();
    private long nextOffset;

    Transfer() {
      super(getMinChunkBytes());
    }

    @Override
    void sendChunk(long chunkOffset, byte[] bytes, boolean last) throws IOException {
      // A state may write again while it closes its stream after a failure.
      checkRequested(consumed.getNow(true), chunkOffset);
      long startNanos = System.nanoTime();
      CompletableFuture<Boolean> request = new CompletableFuture<>();
      consumed = request;
      nextChunk.complete(new StateChunk(bytes, last));
      // The coordinator first installs the previous chunk.
      long timeoutSeconds = 2 * settings.getCallTimeout(settings.segmentBytes()).toSeconds();
      checkRequested(
          request.completeOnTimeout(false, timeoutSeconds, TimeUnit.SECONDS).join(), chunkOffset);
      boolean isPrompt = System.nanoTime() - startNanos < settings.electionTimeout().toNanos();
      setChunkBytes(
          Math.clamp(
              isPrompt ? 2L * bytes.length : bytes.length / 2,
              getMinChunkBytes(),
              settings.segmentBytes()));
    }

    private static void checkRequested(boolean isRequested, long chunkOffset) throws IOException {
      if (!isRequested) {
        throw new IOException("the chunk at offset " + chunkOffset + " was not requested");
      }
    }

    synchronized StateChunk takeChunk(long offset) throws IOException {
      if (offset != nextOffset) {
        throw new IOException("offset is %d, expected %d".formatted(offset, nextOffset));
      }
      long waitNanos = settings.getLeaderTimeout().toNanos();
      StateChunk chunk =
          Futures.awaitResult(
              nextChunk.copy().completeOnTimeout(null, waitNanos, TimeUnit.NANOSECONDS));
      if (chunk == null) {
        host.checkReplayDeadline();
        return new StateChunk(new byte[0], false);
      }
      nextOffset += chunk.bytes().length;
      nextChunk = new CompletableFuture<>();
      consumed.complete(true);
      return chunk;
    }

    void sendState(ReadRequest request) {
      try {
        host.replayLog(request.source(), _ -> {}, this);
        sendLastChunk();
      } catch (IOException | RuntimeException | OutOfMemoryError failure) {
        nextChunk.completeExceptionally(failure);
      } finally {
        transfersBySealId.remove(request.sealId());
      }
    }
  }

  private final VoterHost host;
  private final LogSettings settings;
  private final Map<String, Transfer> transfersBySealId = new ConcurrentHashMap<>();

  StateSender(VoterHost host, LogSettings settings) {
    this.host = host;
    this.settings = settings;
  }

  /** Returns an empty chunk that is not the last while the replay has produced no further one. */
  StateChunk handleRead(ReadRequest request) throws IOException {
    Transfer transfer = transfersBySealId.get(request.sealId());
    return (transfer == null ? startTransfer(request) : transfer).takeChunk(request.offset());
  }

  private int getMinChunkBytes() {
    return Math.ceilDiv(settings.segmentBytes(), 128);
  }

  private Transfer startTransfer(ReadRequest request) throws IOException {
    if (request.offset() != 0) {
      throw new IOException("the transfer for seal " + request.sealId() + " has ended");
    }
    Transfer transfer = new Transfer();
    transfersBySealId.put(request.sealId(), transfer);
    Thread.ofPlatform().name("voter-replay").daemon().start(() -> transfer.sendState(request));
    return transfer;
  }
}
