package io.deltaspan.control.catalog;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.Upload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The owners of uploads. An upload's artifact id has a lease until a submission commits the
 * artifact, which then belongs to the unfinished jobs that name it. A lease that is released or
 * expires becomes a tombstone, like an aborted stage.
 */
final class UploadTable {
  /** {@code startMillis} is a time of the retention clock. */
  record Lease(long startMillis, int sizeBytes) {}

  /** The serialized table. */
  record Image(long nowMillis, Map<Long, Lease> leases, Map<String, List<Long>> idsByJob) {}

  /** Six hours for the chunk, and the time for which a leader holds an unused id. */
  private static final Duration LEASE_DURATION = Duration.ofHours(6).plusMinutes(10);

  /** Bounds the heap of the leases to about 5 MB. */
  private static final int MAX_LEASE_COUNT = 50_000;

  private final ArtifactTable artifacts;
  private final Map<Long, Lease> leases = new TreeMap<>();
  private final Map<String, List<Long>> idsByJob = new TreeMap<>();
  private long nowMillis;

  UploadTable(ArtifactTable artifacts) {
    this.artifacts = artifacts;
  }

  /** Returns the new artifact ids, which are fewer than requested at {@link #MAX_LEASE_COUNT}. */
  long[] updateLeases(Command.UpdateLeases update, long term, long retentionMillis) {
    nowMillis = retentionMillis;
    update.sizesById().forEach((id, size) -> leases.replace(id, new Lease(nowMillis, size)));
    update.releasedIds().forEach(this::endLease);
    leases.entrySet().stream()
        .filter(lease -> nowMillis - lease.getValue().startMillis() > LEASE_DURATION.toMillis())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::endLease);
    long[] ids = new long[Math.min(update.newIdCount(), MAX_LEASE_COUNT - leases.size())];
    for (int index = 0; index < ids.length; index++) {
      ids[index] = artifacts.allocateId(term, nowMillis);
      leases.put(ids[index], new Lease(nowMillis, 0));
    }
    return ids;
  }

  private void endLease(long artifactId) {
    if (leases.remove(artifactId) != null) {
      artifacts.addTombstone(artifactId);
    }
  }

  /**
   * Fails unless each of {@code uploads} is an artifact, or has a lease and enough replica nodes.
   */
  void checkUploads(List<Command.JobUpload> uploads, NodeTable nodes) {
    for (Command.JobUpload upload : uploads) {
      if (!artifacts.isReadable(upload.artifactId())) {
        if (!hasLease(upload.artifactId())) {
          throw new DeltaspanException(
              ErrorCode.INPUT_LOST, "an uploaded chunk has been deleted; upload the file again");
        }
        nodes.checkPlacement("upload " + upload.artifactId(), upload.replicaNodeIds(), new int[0]);
      }
    }
  }

  /** Makes the job an owner of {@code uploads}, which {@link #checkUploads} has accepted. */
  void addJob(String jobId, List<Command.JobUpload> uploads) {
    for (Command.JobUpload upload : uploads) {
      if (leases.remove(upload.artifactId()) == null) {
        artifacts.retain(upload.artifactId());
      } else {
        artifacts.addArtifact(upload.artifactId(), describeArtifact(upload));
      }
    }
    idsByJob.put(jobId, uploads.stream().map(Command.JobUpload::artifactId).toList());
  }

  /** The artifact has its own placement table of one group. */
  private static ArtifactCommit describeArtifact(Command.JobUpload upload) {
    int partCount = Upload.countParts(upload.sizeBytes());
    Map<Integer, int[]> replicaNodeIds =
        IntStream.range(0, partCount)
            .boxed()
            .collect(Collectors.toMap(part -> part, _ -> upload.replicaNodeIds()));
    return new ArtifactCommit(
        upload.artifactId(),
        0,
        partCount,
        false,
        upload.sizeBytes(),
        replicaNodeIds,
        partCount,
        null);
  }

  void releaseEndedJobs(Predicate<String> isUnfinished) {
    for (String jobId : idsByJob.keySet().stream().filter(isUnfinished.negate()).toList()) {
      idsByJob.getOrDefault(jobId, List.of()).forEach(artifacts::release);
      idsByJob.remove(jobId);
    }
  }

  boolean hasLease(long artifactId) {
    return leases.containsKey(artifactId);
  }

  Catalog.LeaseTotals sumLeases() {
    return new Catalog.LeaseTotals(
        leases.size(), leases.values().stream().mapToLong(Lease::sizeBytes).sum(), nowMillis);
  }

  /** Returns null if nothing was ever uploaded. */
  @Nullable Image saveImage() {
    return nowMillis == 0 && leases.isEmpty() && idsByJob.isEmpty()
        ? null
        : new Image(nowMillis, new TreeMap<>(leases), new TreeMap<>(idsByJob));
  }

  void restoreImage(@Nullable Image image) {
    if (image != null) {
      nowMillis = image.nowMillis();
      leases.putAll(image.leases());
      idsByJob.putAll(image.idsByJob());
    }
  }
}
