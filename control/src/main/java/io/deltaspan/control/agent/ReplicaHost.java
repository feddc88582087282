package io.deltaspan.control.agent;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.protocol.HealthProtocol;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.NodeProtocol.Epoch;
import io.deltaspan.control.protocol.NodeProtocol.RepairFence;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.BlobStore;
import io.deltaspan.storage.StorageNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * This node's side of repair and garbage collection.
 *
 * <p>A request to delete a surplus copy can be delayed until a later repair has made that copy
 * count again. Copies and deletions therefore carry an epoch, and a deletion that is older than any
 * request seen is refused.
 */
public final class ReplicaHost {
  /**
   * Concurrent copies share round trips and journal commits. The leader limits a request to about
   * 32 MiB, which bounds their memory.
   */
  private static final int MAX_CONCURRENT_COPIES = 16;

  private static final ThreadFactory COPY_THREADS =
      Thread.ofPlatform().daemon().name("copy").factory();

  private final BlobStore store;
  private final BlobClient blobClient;
  private final String incarnation;
  private Epoch latestEpoch = Epoch.ZERO;

  public ReplicaHost(BlobStore store, BlobClient blobClient, String incarnation) {
    this.store = store;
    this.blobClient = blobClient;
    this.incarnation = incarnation;
  }

  NodeProtocol.Heartbeat createHeartbeat(
      NodeProtocol.Fence fence,
      HealthProtocol.Suspicions suspicions,
      Map<Long, JobRecord.Progress> progress,
      Map<Long, Long> blockedMillis,
      long wallMillis) {
    return new NodeProtocol.Heartbeat(
        incarnation,
        store.getSpace().createReport(fence.artifactIds()),
        store.getListingVersion(),
        suspicions,
        progress,
        blockedMillis,
        wallMillis);
  }

  NodeProtocol.Listing listCopies(NodeProtocol.ListRequest request) {
    checkIncarnation(request.incarnation());
    return NodeProtocol.Listing.collectPage(
        store.streamArtifacts(request.firstArtifactId()).iterator());
  }

  BlobId[] makeCopies(NodeProtocol.CopyRequest request) {
    advanceEpoch(request.fence());
    Map<Integer, StorageNode> sources =
        request.sources().stream().collect(Collectors.toMap(StorageNode::id, node -> node));
    List<Future<Boolean>> copies = new ArrayList<>();
    Semaphore slots = new Semaphore(MAX_CONCURRENT_COPIES);
    AtomicBoolean failed = new AtomicBoolean();
    // Closing the executor waits for the copies, so that none outlives the request.
    try (ExecutorService threads = Executors.newCachedThreadPool(COPY_THREADS)) {
      for (NodeProtocol.BlobSources blob : request.blobs()) {
        slots.acquireUninterruptibly();
        if (failed.get()) {
          break;
        }
        List<StorageNode> nodes = Arrays.stream(blob.sourceIds()).mapToObj(sources::get).toList();
        copies.add(
            CompletableFuture.supplyAsync(
                    () -> makeCopy(blob.blobId(), nodes, request.minFreeBytes()), threads)
                .whenComplete(
                    (_, failure) -> {
                      failed.compareAndSet(false, failure != null);
                      slots.release();
                    }));
      }
    }
    return IntStream.range(0, copies.size())
        .filter(index -> !Futures.awaitResult(copies.get(index)))
        .mapToObj(index -> request.blobs().get(index).blobId())
        .toArray(BlobId[]::new);
  }

  /** Returns false if no source has an intact copy. */
  private boolean makeCopy(BlobId id, List<StorageNode> sources, long minFreeBytes) {
    long freeBytes = store.getSpace().getFreeBytes();
    if (!store.containsBlob(id) && freeBytes < minFreeBytes) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "the disk has %d free bytes, and must keep %d".formatted(freeBytes, minFreeBytes));
    }
    try {
      blobClient.copyBlob(id, sources);
      return true;
    } catch (DeltaspanException failure) {
      if (failure.getCode() != ErrorCode.DATA_LOST) {
        throw failure;
      }
      return false;
    }
  }

  synchronized boolean deleteCopies(NodeProtocol.DeleteRequest request) {
    Epoch epoch = request.fence().epoch();
    advanceEpoch(request.fence());
    if (epoch.isBefore(latestEpoch)) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "the deletion at " + epoch + " was superseded by " + latestEpoch);
    }
    request.blobIds().forEach(store::deleteBlob);
    return true;
  }

  /** Deletes the local artifacts for which the leader has a committed tombstone. */
  void collectGarbage(LeaderClient leader) {
    long[][] ranges;
    long fromId = 0;
    do {
      ranges = leader.callLeader(LeaderProtocol.LIST_TOMBSTONES, fromId);
      store.collectArtifacts(ranges);
      fromId = ranges.length == 0 ? fromId : ranges[ranges.length - 1][1] + 1;
    } while (ranges.length == LeaderProtocol.TOMBSTONE_PAGE_SIZE);
  }

  /** Accepts the next deletion whatever its epoch. */
  synchronized void resetEpoch() {
    latestEpoch = Epoch.ZERO;
  }

  private synchronized void advanceEpoch(RepairFence fence) {
    checkIncarnation(fence.incarnation());
    if (latestEpoch.isBefore(fence.epoch())) {
      latestEpoch = fence.epoch();
    }
  }

  private void checkIncarnation(String expected) {
    if (!expected.equals(incarnation)) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "this process is " + incarnation + ", not " + expected);
    }
  }
}
