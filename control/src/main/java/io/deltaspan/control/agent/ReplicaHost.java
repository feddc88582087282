package io.deltaspan.control.agent;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.JobRecord;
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
import java.util.stream.Collectors;

/**
 * This node's side of repair and garbage collection.
 *
 * <p>A request to delete a surplus copy can be delayed until a later repair has made that copy
 * count again. Copies and deletions therefore carry an epoch, and a deletion that is older than any
 * request seen is refused.
 */
public final class ReplicaHost {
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
      long referenceNanos, Map<Long, JobRecord.Progress> progress) {
    return new NodeProtocol.Heartbeat(
        incarnation, store.getFreeBytes(), store.getLossCount(), referenceNanos, progress);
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
    List<BlobId> lostIds = new ArrayList<>();
    for (NodeProtocol.BlobSources blob : request.blobs()) {
      if (!store.containsBlob(blob.blobId()) && store.getFreeBytes() < request.minFreeBytes()) {
        throw new DeltaspanException(
            ErrorCode.INSUFFICIENT_CAPACITY,
            "the disk has %d free bytes, and must keep %d"
                .formatted(store.getFreeBytes(), request.minFreeBytes()));
      }
      try {
        blobClient.copyBlob(
            blob.blobId(), Arrays.stream(blob.sourceIds()).mapToObj(sources::get).toList());
      } catch (DeltaspanException failure) {
        if (failure.getCode() != ErrorCode.DATA_LOST) {
          throw failure;
        }
        lostIds.add(blob.blobId());
      }
    }
    return lostIds.toArray(BlobId[]::new);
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
      for (long[] range : ranges) {
        store.deleteArtifacts(range[0], range[1]);
        fromId = range[1] + 1;
      }
    } while (ranges.length == LeaderProtocol.TOMBSTONE_PAGE_SIZE);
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
