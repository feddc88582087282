package io.deltaspan.storage;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.transport.PeerUnreachableException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Replicates the parts that one node writes for an artifact, while its workers go on. Thread-safe.
 */
public final class ArtifactWriter {
  private final BlobClient client;
  private final long artifactId;
  private final IntFunction<List<StorageNode>> replicasOfPart;
  private final int windowBytes;
  private final Semaphore window;
  private final List<PartPlacement> placements = Collections.synchronizedList(new ArrayList<>());
  private final CompletableFuture<DeltaspanException> firstFailure = new CompletableFuture<>();

  /** {@code windowBytes} bounds the content that is written but not yet durable. */
  public ArtifactWriter(
      BlobClient client,
      long artifactId,
      IntFunction<List<StorageNode>> replicasOfPart,
      int windowBytes) {
    this.client = client;
    this.artifactId = artifactId;
    this.replicasOfPart = replicasOfPart;
    this.windowBytes = windowBytes;
    this.window = new Semaphore(windowBytes, true);
  }

  /** Starts to write a part; blocks while the window is full. */
  public void writePart(int partIndex, byte[] content) {
    List<StorageNode> nodes = replicasOfPart.apply(partIndex);
    // The minimum charge bounds the number of concurrent writes of small parts.
    int charge = Math.clamp(content.length, windowBytes / 32, windowBytes);
    acquireWindow(charge);
    List<CompletableFuture<byte[]>> copies =
        client.writeCopies(new BlobId(artifactId, partIndex), content, nodes, BlobClient.TIMEOUT);
    int[] nodeIds = nodes.stream().mapToInt(StorageNode::id).toArray();
    placements.add(
        new PartPlacement(partIndex, content.length, Manifest.computeDigest(content), nodeIds));
    CompletableFuture<?>[] outcomes = new CompletableFuture<?>[nodes.size()];
    for (int index = 0; index < outcomes.length; index++) {
      StorageNode node = nodes.get(index);
      outcomes[index] =
          copies.get(index).handle((_, failure) -> failure != null && recordFailure(node, failure));
    }
    var _ = CompletableFuture.allOf(outcomes).thenRun(() -> window.release(charge));
  }

  private boolean recordFailure(StorageNode node, Throwable failure) {
    DeltaspanException cause = DeltaspanException.from(failure);
    // Every node would refuse a part of that size, so another attempt cannot succeed.
    return abort(
        cause.getCode() == ErrorCode.TOO_LARGE
            ? cause
            : new PeerUnreachableException(
                node.address(), "replica write failed: " + cause.getMessage()));
  }

  /** Makes waiting and later calls throw {@code cause}; returns whether it is the first failure. */
  public boolean abort(DeltaspanException cause) {
    return firstFailure.complete(cause);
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
