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
import io.deltaspan.storage.StoredParts;
import java.util.HashMap;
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

  NodeProtocol.Inventory listCopies(String expectedIncarnation) {
    checkIncarnation(expectedIncarnation);
    Map<Long, int[]> partIndexes = new HashMap<>();
    store.listBlobs().stream()
        .collect(Collectors.groupingBy(BlobId::artifactId))
        .forEach(
            (artifactId, blobs) ->
                partIndexes.put(artifactId, blobs.stream().mapToInt(BlobId::partIndex).toArray()));
    return new NodeProtocol.Inventory(partIndexes);
  }

  boolean makeCopy(NodeProtocol.CopyRequest request) {
    advanceEpoch(request.fence());
    blobClient.copyBlob(request.blobId(), request.sources());
    return true;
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
    Long[] artifactIds = store.streamArtifacts(0).map(StoredParts::artifactId).toArray(Long[]::new);
    if (artifactIds.length > 0) {
      List.of(leader.callLeader(LeaderProtocol.FIND_TOMBSTONES, artifactIds))
          .forEach(id -> store.deleteArtifacts(id, id));
    }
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
