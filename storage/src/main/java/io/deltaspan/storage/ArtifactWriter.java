package io.deltaspan.storage;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.PartId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Replicates the parts that one node writes for an artifact, while its workers go on. Thread-safe.
 */
public final class ArtifactWriter {
  private static final int MIN_WINDOW_BYTES = 1 << 20;
  private static final int MAX_WINDOW_BYTES = 256 << 20;

  private final BlobClient client;
  private final long artifactId;
  private final IntFunction<List<StorageNode>> replicasOfPart;
  private final List<StorageNode> spareNodes;
  private final int windowBytes;
  private final Semaphore window;
  private final List<PartPlacement> placements = Collections.synchronizedList(new ArrayList<>());
  private final Map<Integer, Future<?>> pendingWrites = new ConcurrentHashMap<>();
  private final CompletableFuture<DeltaspanException> firstFailure = new CompletableFuture<>();

  /**
   * Creates a writer.
   *
   * @param artifactId that of layer 0
   * @param replicasOfPart by part index, in any layer
   * @param spareNodes the nodes that may take a copy that is late or fails
   * @param windowBytes bounds the content that is written but not yet durable
   */
  public ArtifactWriter(
      BlobClient client,
      long artifactId,
      IntFunction<List<StorageNode>> replicasOfPart,
      List<StorageNode> spareNodes,
      int windowBytes) {
    this.spareNodes = spareNodes;
    this.client = client;
    this.artifactId = artifactId;
    this.replicasOfPart = replicasOfPart;
    this.windowBytes = windowBytes;
    this.window = new Semaphore(windowBytes, true);
  }

  /** Returns the window of one stage on a node with a budget of {@code memoryBytes}. */
  public static int computeWindowBytes(long memoryBytes) {
    return Math.clamp(memoryBytes / 32, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
  }

  /** Starts to write a part; blocks while the window is full. */
  public void writePart(int partId, byte[] content) {
    var _ = startWrite(partId, content);
  }

  /** Like {@link #writePart}; the result names the nodes on which the part became durable. */
  public CompletableFuture<PartPlacement> startWrite(int partId, byte[] content) {
    return startWrite(partId, content, replicasOfPart.apply(PartId.getIndex(partId)), new int[0]);
  }

  /** Writes a part to those of {@code nodes} that are not among its {@code holderIds}. */
  public CompletableFuture<PartPlacement> startWrite(
      int partId, byte[] content, List<StorageNode> nodes, int[] holderIds) {
    // The minimum charge bounds the number of concurrent writes of small parts.
    int charge = Math.clamp(content.length, windowBytes / 32, windowBytes);
    acquireWindow(charge);
    CompletableFuture<PartPlacement> write =
        client.writeReplicas(
            BlobId.forPart(artifactId, partId),
            content,
            nodes,
            holderIds,
            spareNodes,
            BlobClient.TIMEOUT);
    pendingWrites.put(partId, write);
    return write.handle(
        (blob, failure) -> {
          pendingWrites.remove(partId);
          if (failure != null) {
            abort(DeltaspanException.from(failure));
            window.release(charge);
            // The other writes were only cancelled because of it.
            throw firstFailure.join();
          }
          PartPlacement placement =
              new PartPlacement(partId, blob.sizeBytes(), blob.digest(), blob.nodeIds());
          placements.add(placement);
          window.release(charge);
          return placement;
        });
  }

  /** Makes waiting and later calls throw {@code cause}; returns whether it is the first failure. */
  public boolean abort(DeltaspanException cause) {
    boolean isFirst = firstFailure.complete(cause);
    if (isFirst) {
      pendingWrites.values().forEach(write -> write.cancel(false));
    }
    return isFirst;
  }

  /** Waits until every part is durable on all its nodes. Call it after the last write. */
  public List<PartPlacement> awaitDurable() {
    acquireWindow(windowBytes);
    return List.copyOf(placements);
  }

  private void acquireWindow(int byteCount) {
    try {
      boolean acquired = false;
      while (!acquired && !firstFailure.isDone()) {
        acquired = window.tryAcquire(byteCount, 50, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    }
    if (firstFailure.isDone()) {
      throw firstFailure.join();
    }
  }
}
