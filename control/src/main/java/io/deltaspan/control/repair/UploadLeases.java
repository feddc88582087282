package io.deltaspan.control.repair;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.model.DiskStatus;
import io.deltaspan.control.model.Upload;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.ReplicaSelector;
import io.deltaspan.storage.StorageNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * Gives uploads their artifact ids, and admits their bytes. Ids are leased in advance, and sizes
 * and releases are committed in the background, so that a chunk waits for no log entry. What a
 * leader has not committed when it fails is left to expire. Thread-safe.
 */
public final class UploadLeases {
  private static final int IDS_PER_BATCH = 256;

  /** The machines beyond the replica nodes that may take a late or failed copy. */
  private static final int SPARE_COUNT = 6;

  /** While leases exist, the log records the retention clock at least this often. */
  private static final Duration EXPIRY_INTERVAL = Duration.ofMinutes(10);

  private final LeaderContext context;
  private final Queue<Long> unusedIds = new ConcurrentLinkedQueue<>();
  private final Map<Long, Integer> uncommittedSizes = new ConcurrentHashMap<>();
  private final Set<Long> releasedIds = ConcurrentHashMap.newKeySet();

  /** Held during a commit, which must not delay {@link #admitUpload}. */
  private final Object commitLock = new Object();

  /** When the oldest of {@link #unusedIds} was leased, or the term began. */
  private long batchMillis;

  public UploadLeases(LeaderContext context) {
    this.context = context;
    batchMillis = context.clock().getRetentionMillis();
  }

  public void start() {
    context
        .tasks()
        .startLoop("leases", new Signal(), context.timings().probeInterval(), this::commitChanges);
  }

  /** Places an upload on {@code workers}; see {@link ControlPlane#openUpload}. */
  public Upload.Grant openUpload(int nodeId, List<Member> workers) {
    if (workers.stream()
        .noneMatch(worker -> nodeId == Upload.ANY_NODE_ID || worker.getId() == nodeId)) {
      return new Upload.Grant(0, List.of(), List.of());
    }
    long artifactId = takeId();
    int replicaCount = context.catalog().getSettings().countReplicas();
    List<StorageNode> nodes =
        ReplicaSelector.selectNodes(
            workers.stream().map(worker -> worker.entry().toStorageNode()).toList(),
            new int[] {nodeId},
            artifactId,
            Math.min(replicaCount + SPARE_COUNT, Member.countMachines(workers)));
    int replicaNodeCount = Math.min(replicaCount, nodes.size());
    return new Upload.Grant(
        artifactId,
        nodes.subList(0, replicaNodeCount),
        nodes.subList(replicaNodeCount, nodes.size()));
  }

  /** Counts a written upload as stored data, or fails with {@code BUSY}. */
  public synchronized void admitUpload(long artifactId, int sizeBytes, Supplier<DiskStatus> disk) {
    uncommittedSizes.remove(artifactId);
    long uncommittedBytes = uncommittedSizes.values().stream().mapToLong(size -> size).sum();
    DiskStatus status = disk.get();
    if (uncommittedBytes + sizeBytes > status.headroomBytes()) {
      throw new DeltaspanException(
          ErrorCode.BUSY,
          "an upload of %d bytes does not fit on the disks beside the room for repair; %s"
              .formatted(
                  sizeBytes, Objects.requireNonNullElse(status.deletionAdvice(), "retry later")));
    }
    uncommittedSizes.put(artifactId, sizeBytes);
  }

  /** Has no effect on an upload that a job owns. */
  public void releaseUpload(long artifactId) {
    if (context.catalog().hasLease(artifactId)) {
      releasedIds.add(artifactId);
    }
  }

  private long takeId() {
    Long id = unusedIds.poll();
    if (id != null) {
      return id;
    }
    synchronized (commitLock) {
      while ((id = unusedIds.poll()) == null) {
        batchMillis = context.clock().getRetentionMillis();
        if (commitUpdate(IDS_PER_BATCH) == 0) {
          throw new DeltaspanException(
              ErrorCode.BUSY, "too many uploaded chunks belong to no job; submit or delete them");
        }
      }
      return id;
    }
  }

  private void commitChanges() {
    synchronized (commitLock) {
      long nowMillis = context.clock().getRetentionMillis();
      boolean isExpiryDue = nowMillis - batchMillis > EXPIRY_INTERVAL.toMillis();
      if (isExpiryDue) {
        // A chunk whose size is not committed has only the rest of the lease of its id.
        for (Long id; (id = unusedIds.poll()) != null; ) {
          releasedIds.add(id);
        }
      }
      Catalog.LeaseTotals totals = context.catalog().sumLeases();
      if (!uncommittedSizes.isEmpty()
          || !releasedIds.isEmpty()
          || (isExpiryDue && totals.leaseCount() > 0)) {
        var _ = commitUpdate(0);
      }
      batchMillis = isExpiryDue ? nowMillis : batchMillis;
    }
  }

  /** Returns the number of new ids. */
  private int commitUpdate(int newIdCount) {
    Command.UpdateLeases update =
        new Command.UpdateLeases(
            newIdCount, Map.copyOf(uncommittedSizes), List.copyOf(releasedIds));
    Long[] newIds = Json.fromTree(context.commitCommand(update), Long[].class);
    update.sizesById().forEach(uncommittedSizes::remove);
    update.releasedIds().forEach(releasedIds::remove);
    unusedIds.addAll(List.of(newIds));
    return newIds.length;
  }
}
