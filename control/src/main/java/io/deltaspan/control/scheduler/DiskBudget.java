package io.deltaspan.control.scheduler;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.ClusterSettings;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.catalog.Placements;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.DiskStatus;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.UserUsage;
import io.deltaspan.control.placement.RepairCapacity;
import io.deltaspan.storage.BlobSpace;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the stored data and the output of unfinished jobs within the {@link RepairCapacity} of the
 * machines that are up. All sizes are those of one copy. Writing or deleting a blob leaves a disk's
 * capacity as it is, so neither a late heartbeat nor a copy in progress is counted twice.
 * Thread-safe.
 */
public final class DiskBudget {
  /** What an unfinished job still needs. It is valid until the job commits another stage. */
  private static final class Demand {
    final int stageCount;

    /** The part of the job's estimate, with its tolerance, that its stages have not used yet. */
    final long admittedBytes;

    final long committedBytes;
    long remainingBytes;

    /** What the job may store beyond its estimate, and what its user's quota counts for that. */
    long grantedExcessBytes;

    /** Whether {@code remainingBytes} did not fit, so that only {@code admittedBytes} are held. */
    boolean refused;

    Demand(int stageCount, long admittedBytes, long committedBytes, long remainingBytes) {
      this.stageCount = stageCount;
      this.committedBytes = committedBytes;
      this.admittedBytes = admittedBytes;
      this.remainingBytes = remainingBytes;
    }
  }

  /** {@code groupBytes} bounds the largest placement group. */
  private record Totals(Placements placements, long dataBytes, long groupBytes) {}

  private static final Logger LOG = LoggerFactory.getLogger(DiskBudget.class);

  /** The share of the capacity that submissions get. The rest is slack for wrong estimates. */
  private static final double ADMITTED_SHARE = 0.9;

  /** The share up to which an accepted job may exceed its estimate. */
  private static final double OVERRUN_SHARE = 0.95;

  /** Output up to this multiple of its estimate counts as admitted. */
  private static final double ESTIMATE_TOLERANCE = 1.05;

  /** What any job may write beyond its estimate, which for a small one ignores fixed costs. */
  private static final long TOLERANCE_BYTES = 256 << 10;

  /** The catalog takes an artifact's parts as equally large, so a group can exceed its estimate. */
  private static final int GROUP_SIZE_FACTOR = 2;

  /** Exceeds the size of any uploaded chunk. */
  private static final long ADVICE_HEADROOM_BYTES = 256L << 20;

  private final Catalog catalog;
  private final Supplier<Collection<Member>> members;
  private final IntToLongFunction foreignBytes;
  private final StageDriver driver;
  private final Map<String, Demand> demandsByJob = new HashMap<>();

  /** Submissions that are admitted and not yet committed. */
  private final IdentityHashMap<JobRequest, Long> bytesBySubmission = new IdentityHashMap<>();

  private @Nullable Totals totals;
  private @Nullable String deletionAdvice;

  /** {@code foreignBytes} returns by node id the size of the blobs of another history. */
  public DiskBudget(
      Catalog catalog,
      Supplier<Collection<Member>> members,
      IntToLongFunction foreignBytes,
      StageDriver driver) {
    this.foreignBytes = foreignBytes;
    this.catalog = catalog;
    this.members = members;
    this.driver = driver;
  }

  public synchronized DiskStatus getStatus() {
    long pendingBytes = sumPendingBytes(null);
    long capacityBytes = computeCapacity(ADMITTED_SHARE, catalog.getSettings().faultTolerance());
    long headroomBytes = capacityBytes - getTotals().dataBytes - pendingBytes;
    return new DiskStatus(
        capacityBytes,
        headroomBytes,
        headroomBytes < ADVICE_HEADROOM_BYTES ? getDeletionAdvice() : null);
  }

  /**
   * Like {@link #getStatus}. While too few machines are up for any job, the submission names that
   * cause, so uploads may take half of the space that is free on a disk.
   */
  public DiskStatus getUploadStatus() {
    Collection<Member> all = members.get();
    if (Admission.findWriteRefusal(catalog.getSettings(), all).isEmpty()) {
      return getStatus();
    }
    long usableBytes =
        all.stream().filter(Member::isUp).mapToLong(Member::getUsableBytes).max().orElse(0);
    return new DiskStatus(usableBytes, usableBytes - catalog.sumLeases().sizeBytes(), null);
  }

  /** Holds the space for {@code request} until {@link #releaseBytes}, or fails as {@code BUSY}. */
  public synchronized void reserveBytes(JobRequest request) {
    if (!request.kind().needsDisk()) {
      if (request.kind().accessesFiles()) {
        // Its tasks store their totals as small blobs, which need no headroom.
        StagePlanner.requireWritable(
            members.get().stream().filter(Member::isUp).toList(),
            catalog.getSettings().countReplicas());
      }
      return;
    }
    releaseBytes(request);
    long neededBytes = UsageCounter.countReservedBytes(request);
    Optional<DeltaspanException> excess = findQuotaExcess(request.user(), neededBytes);
    if (excess.isPresent()) {
      throw excess.get();
    }
    DiskStatus status = getStatus();
    if (neededBytes >= status.headroomBytes()) {
      boolean fitsLater = neededBytes < status.capacityBytes() - getTotals().dataBytes;
      throw new DeltaspanException(
          ErrorCode.BUSY,
          "the job needs about %s of disk per copy, and %s remain beside the room for repair (capacity %s, stored %s); %s%s"
              .formatted(
                  Admission.formatMebibytes(neededBytes),
                  Admission.formatMebibytes(Math.max(0, status.headroomBytes()) >> 20 << 20),
                  Admission.formatMebibytes(status.capacityBytes()),
                  Admission.formatMebibytes(getTotals().dataBytes),
                  fitsLater ? "retry when unfinished jobs have finished; " : "",
                  getDeletionAdvice()));
    }
    bytesBySubmission.put(request, neededBytes);
  }

  /** Returns the refusal if {@code user} may not store {@code neededBytes} more. */
  private Optional<DeltaspanException> findQuotaExcess(String user, long neededBytes) {
    Long quotaBytes = catalog.findQuotaBytes(user).orElse(null);
    if (quotaBytes == null) {
      return Optional.empty();
    }
    UserUsage usage = UsageCounter.countUsage(catalog).get(user);
    long usedBytes =
        (usage == null ? 0 : usage.storedBytes() + usage.reservedBytes())
            + bytesBySubmission.keySet().stream()
                .filter(request -> request.user().equals(user))
                .mapToLong(UsageCounter::countReservedBytes)
                .sum();
    for (JobEntry entry : catalog.listUnfinishedJobs()) {
      usedBytes +=
          entry.status().user().equals(user) ? getDemand(entry.job()).grantedExcessBytes : 0;
    }
    if (usedBytes + neededBytes <= quotaBytes) {
      return Optional.empty();
    }
    return Optional.of(
        new DeltaspanException(
            ErrorCode.INSUFFICIENT_CAPACITY,
            "the job needs about %s of disk per copy, and %s has used %s of a quota of %s, unfinished jobs included; delete results or snapshots, for example with 'deltaspan prune'"
                .formatted(
                    Admission.formatMebibytes(neededBytes),
                    user,
                    Admission.formatMebibytes(usedBytes),
                    Admission.formatMebibytes(quotaBytes))));
  }

  public synchronized void releaseBytes(JobRequest request) {
    bytesBySubmission.remove(request);
  }

  /** Returns why the rest of {@code job}, at its projected size, may not be written now. */
  synchronized Optional<DeltaspanException> findShortage(JobRecord job) {
    return findShortage(job, getDemand(job).remainingBytes);
  }

  /**
   * Returns why {@code job} may not store {@code neededBytes} more. Within its estimate it only
   * yields to the repair of copies that are already lost, since its admission has provided for that
   * loss. Beyond it, the job must leave the room for repair and what other jobs hold, and stay
   * within its user's quota.
   */
  synchronized Optional<DeltaspanException> findShortage(JobRecord job, long neededBytes) {
    Demand demand = getDemand(job);
    demand.remainingBytes = Math.max(demand.remainingBytes, neededBytes);
    if (!job.request().kind().needsDisk()) {
      return Optional.empty();
    }
    long availableBytes = computeCapacity(1, 0) - getTotals().dataBytes;
    boolean isOverrun = neededBytes > demand.admittedBytes;
    if (isOverrun) {
      long heldBytes = sumPendingBytes(job.jobId()) + getTotals().dataBytes;
      long capacityBytes = computeCapacity(OVERRUN_SHARE, catalog.getSettings().faultTolerance());
      availableBytes =
          Math.min(availableBytes, Math.max(demand.admittedBytes, capacityBytes - heldBytes));
    }
    demand.refused = neededBytes > availableBytes;
    long excessBytes = demand.committedBytes + neededBytes - job.request().diskBytes();
    if (isOverrun && !demand.refused && excessBytes > demand.grantedExcessBytes) {
      Optional<DeltaspanException> excess =
          findQuotaExcess(job.request().user(), excessBytes - demand.grantedExcessBytes);
      if (excess.isPresent()) {
        demand.refused = true;
        return excess;
      }
      demand.grantedExcessBytes = excessBytes;
    }
    return !demand.refused
        ? Optional.empty()
        : Optional.of(
            new DeltaspanException(
                ErrorCode.INSUFFICIENT_CAPACITY,
                "%sthe job needs about %s more disk per copy, and %s remain beside the room for repair; %s"
                    .formatted(
                        isOverrun ? "at the size of its first results, " : "",
                        Admission.formatMebibytes(neededBytes),
                        Admission.formatMebibytes(Math.max(0, availableBytes) >> 20 << 20),
                        getDeletionAdvice())));
  }

  /** Like {@link #findShortage}, for what the nodes have stored of an open stage's artifact. */
  synchronized Optional<DeltaspanException> findOverrun(JobRecord job, long... layerIds) {
    long writtenBytes =
        members.get().stream()
                .filter(Member::isUp)
                .map(member -> member.disk().writtenBytesByArtifact())
                .flatMapToLong(
                    bytes -> Arrays.stream(layerIds).map(id -> bytes.getOrDefault(id, 0L)))
                .sum()
            / catalog.getSettings().countReplicas();
    Demand demand = getDemand(job);
    if (writtenBytes <= demand.remainingBytes) {
      return Optional.empty();
    }
    Optional<DeltaspanException> shortage = findShortage(job, writtenBytes);
    if (shortage.isPresent()) {
      // The stage's size is unknown, and doubling bounds the attempts that find it.
      demand.remainingBytes *= 2;
    }
    return shortage;
  }

  synchronized boolean exceedsEstimate(JobRecord job) {
    Demand demand = getDemand(job);
    return demand.remainingBytes > demand.admittedBytes;
  }

  /** Refuses to drain a node that is up if the others cannot take all copies. */
  public synchronized void checkDrain(List<Integer> nodeIds) {
    ClusterSettings settings = catalog.getSettings();
    List<Member> up = members.get().stream().filter(Member::isUp).toList();
    List<Member> others = up.stream().filter(member -> !nodeIds.contains(member.getId())).toList();
    long capacityBytes = computeCapacity(others, 0);
    // The catalog refuses a drain that leaves too few machines, and names that cause.
    if (others.size() < up.size()
        && capacityBytes < getTotals().dataBytes
        && Member.countMachines(others) >= settings.countVoters()) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "%s cannot be drained: the data takes %s per copy, and the other machines have room for %s; %s"
              .formatted(
                  NodeEntry.describeIds(nodeIds),
                  Admission.formatMebibytes(getTotals().dataBytes),
                  Admission.formatMebibytes(capacityBytes),
                  getDeletionAdvice()));
    }
  }

  /** Returns the capacity for submissions that {@code members} would have with empty disks. */
  static long computeEmptyCapacity(List<Member> members, ClusterSettings settings) {
    List<RepairCapacity.Disk> disks =
        members.stream()
            .map(
                member ->
                    member.describeDisk(
                        0,
                        Math.max(
                            0,
                            member.entry().registration().diskBytes() - BlobSpace.RESERVED_BYTES)))
            .toList();
    return (long)
        (ADMITTED_SHARE
            * RepairCapacity.computeBytes(
                disks, settings.countReplicas(), settings.faultTolerance(), 0));
  }

  private long computeCapacity(double share, int lossCount) {
    return (long) (share * computeCapacity(members.get(), lossCount));
  }

  /**
   * Full disks count as lost where that allows more, which is in a cluster that then has too few
   * machines to repair a further loss. It would otherwise stop, but run with those machines down.
   */
  private long computeCapacity(Collection<Member> candidates, int lossCount) {
    List<RepairCapacity.Disk> disks =
        candidates.stream()
            .filter(Member::isUp)
            .map(member -> member.describeDisk(countOwnBytes(member), member.getUsableBytes()))
            .toList();
    List<RepairCapacity.Disk> writable =
        disks.stream().filter(disk -> disk.usableBytes() > 0).toList();
    int replicaCount = catalog.getSettings().countReplicas();
    long groupBytes = getTotals().groupBytes;
    long writableBytes = RepairCapacity.computeBytes(writable, replicaCount, lossCount, groupBytes);
    return writableBytes == 0 || writable.size() == disks.size()
        ? writableBytes
        : Math.max(
            writableBytes, RepairCapacity.computeBytes(disks, replicaCount, lossCount, groupBytes));
  }

  /**
   * Returns what leases, submissions and unfinished jobs hold, without the output of {@code
   * exceptJobId}. Call it before {@link #getTotals}, so that a stage that commits meanwhile is not
   * missed.
   */
  private long sumPendingBytes(@Nullable String exceptJobId) {
    long pendingBytes =
        catalog.sumLeases().sizeBytes()
            + bytesBySubmission.values().stream().mapToLong(Long::longValue).sum();
    List<JobRecord> jobs = catalog.listUnfinishedJobs().stream().map(JobEntry::job).toList();
    demandsByJob.keySet().retainAll(jobs.stream().map(JobRecord::jobId).toList());
    for (JobRecord job : jobs) {
      Demand demand = getDemand(job);
      pendingBytes += job.request().getFollowUpDiskBytes();
      if (!job.jobId().equals(exceptJobId)) {
        pendingBytes +=
            demand.refused
                ? Math.min(demand.admittedBytes, demand.remainingBytes)
                : demand.remainingBytes;
      }
    }
    return pendingBytes;
  }

  private Demand getDemand(JobRecord job) {
    Demand demand = demandsByJob.get(job.jobId());
    if (demand == null || demand.stageCount < job.steps().size()) {
      JobRequest request = job.request();
      long committedBytes =
          DeletionAdvice.sumBytes(
              catalog, job.steps().stream().mapToLong(CommittedStage::artifactId));

      long remainingBytes = request.diskBytes();
      try {

        remainingBytes = driver.estimateRemainingBytes(job);
      } catch (RuntimeException failure) {
        // One job's unreadable outputs must not stop the scheduling and admission of the others.
        LOG.warn("cannot estimate the remaining output of {}", job.jobId(), failure);
      }
      long admittedBytes =
          (long) (ESTIMATE_TOLERANCE * request.diskBytes()) + TOLERANCE_BYTES - committedBytes;
      demand =
          new Demand(
              job.steps().size(), Math.max(0, admittedBytes), committedBytes, remainingBytes);
      demand.grantedExcessBytes = Math.max(0, committedBytes - request.diskBytes());
      demandsByJob.put(job.jobId(), demand);
    }
    return demand;
  }

  @SuppressWarnings("ReferenceEquality")
  private Totals getTotals() {
    Placements placements = catalog.getPlacements();
    if (totals == null || totals.placements != placements) {
      long groupBytes =
          placements.tables().values().stream()
              .flatMapToLong(table -> Arrays.stream(table.estimateGroupBytes()))
              .max()
              .orElse(0);
      totals = new Totals(placements, placements.sumDiskBytes(), GROUP_SIZE_FACTOR * groupBytes);
      deletionAdvice = null;
    }
    return catalog.getSettings().suspendsCollection()
        ? new Totals(placements, Math.max(totals.dataBytes, sumRetainedBytes()), totals.groupBytes)
        : totals;
  }

  /** The blobs of another history are never deleted, so their space is no capacity. */
  private long countOwnBytes(Member member) {
    return Math.max(0, member.disk().storedBytes() - foreignBytes.applyAsLong(member.getId()));
  }

  /** Returns what the disks store per copy outside open stages, including deleted artifacts. */
  private long sumRetainedBytes() {
    long retainedBytes = 0;
    for (Member member : members.get()) {
      if (member.isUp()) {
        retainedBytes += countOwnBytes(member);
        for (long writtenBytes : member.disk().writtenBytesByArtifact().values()) {
          retainedBytes -= writtenBytes;
        }
      }
    }
    return retainedBytes / catalog.getSettings().countReplicas();
  }

  /** The remedies that delete nothing come first. */
  private String getDeletionAdvice() {
    if (deletionAdvice == null) {
      deletionAdvice = DeletionAdvice.createAdvice(catalog);
    }
    long downCount =
        members.get().stream().filter(each -> each.entry().isActive() && !each.live()).count();
    return (downCount == 0
            ? ""
            : "retry when the nodes that are down (%d) have returned; ".formatted(downCount))
        + (catalog.getSettings().suspendsCollection()
            ? "deleted data keeps its space until 'deltaspan cluster resume'; "
            : "")
        + deletionAdvice;
  }
}
