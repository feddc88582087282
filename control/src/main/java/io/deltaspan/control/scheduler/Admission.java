package io.deltaspan.control.scheduler;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.ClusterSettings;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.model.JobRequest;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Decides whether the cluster has the machines, memory and disk for a submission. */
public final class Admission {
  private static final long MIN_CATALOG_LIMIT_BYTES = 16 << 20;

  private static final String TOO_LARGE_ADVICE =
      "in the cluster; %s, and a retry succeeds only with more nodes or larger ones"
          .formatted(DeltaspanException.JOB_TOO_LARGE_MESSAGE);

  private Admission() {}

  /** Any node may become a voter, so the catalog gets 40% of the smallest memory budget. */
  public static long computeCatalogLimit(Collection<Member> members) {
    return Math.max(MIN_CATALOG_LIMIT_BYTES, findMinMemoryBytes(members) / 5 * 2);
  }

  public static long findMinMemoryBytes(Collection<Member> members) {
    return members.stream()
        .filter(member -> member.entry().isActive())
        .mapToLong(member -> member.entry().registration().memoryBytes())
        .min()
        .orElse(0);
  }

  /** Fails if the catalog has no room for another job. */
  public static void checkCatalogSize(Catalog.Size size, Collection<Member> members) {
    long limitBytes = computeCatalogLimit(members);
    if (size.getTotalBytes() >= limitBytes) {
      boolean permanent = size.entryBytes() >= limitBytes;
      throw new DeltaspanException(
          permanent ? ErrorCode.INSUFFICIENT_CAPACITY : ErrorCode.BUSY,
          "the catalog is full: its %d jobs and its snapshots take about %s, and the node with the least memory allows %s; %s"
              .formatted(
                  size.jobCount(),
                  formatMebibytes(size.getTotalBytes()),
                  formatMebibytes(limitBytes),
                  permanent
                      ? "delete jobs, for example with 'deltaspan prune', or give the nodes more memory"
                      : "retry when unfinished jobs have finished, or after deleting jobs"));
    }
  }

  /** Returns why every submission is refused now, if it is. */
  public static Optional<String> findWriteRefusal(
      ClusterSettings settings, Collection<Member> members) {
    if (settings.suspended()) {
      return Optional.of(
          "jobs and garbage collection are suspended, because the catalog was rebuilt and may lack recent commits; check it, then run 'deltaspan cluster resume'");
    }
    int registeredCount = Member.countMachines(members);
    int liveCount = Member.countMachines(members.stream().filter(Member::isUp).toList());
    if (!settings.formed() && registeredCount < settings.countVoters()) {
      return Optional.of(
          "%d of the %d machines that fault tolerance %d needs have registered; start more machines, or form a cluster with a lower fault tolerance"
              .formatted(registeredCount, settings.countVoters(), settings.faultTolerance()));
    }
    if (!settings.formed()) {
      return Optional.of("the cluster is still adding its voters; retry in a few seconds");
    }
    if (liveCount < settings.countReplicas()) {
      return Optional.of(
          "%d machines are up, and %d copies need as many; retry when machines have returned"
              .formatted(liveCount, settings.countReplicas()));
    }
    return Optional.empty();
  }

  /**
   * Fails with {@code BUSY} if capacity can return by itself, else {@code INSUFFICIENT_CAPACITY}.
   * The free disk is left to {@link DiskBudget}.
   */
  public static void checkCapacity(
      JobRequest request, ClusterSettings settings, Collection<Member> members) {
    Optional<String> refusal = findWriteRefusal(settings, members);
    if (refusal.isPresent()) {
      throw new DeltaspanException(
          settings.suspended() ? ErrorCode.CONFLICT : ErrorCode.UNAVAILABLE, refusal.get());
    }
    List<Member> active = members.stream().filter(member -> member.entry().isActive()).toList();
    List<Member> up = active.stream().filter(Member::live).toList();
    checkMemory(ErrorCode.INSUFFICIENT_CAPACITY, request, active, settings, TOO_LARGE_ADVICE);
    // A registration of 0.1.0 has no disk size.
    if (active.stream().allMatch(member -> member.entry().registration().diskBytes() > 0)) {
      checkLimit(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "disk per copy",
          request.diskBytes() + request.getFollowUpDiskBytes(),
          DiskBudget.computeEmptyCapacity(active, settings),
          TOO_LARGE_ADVICE);
    }
    checkMemory(
        ErrorCode.BUSY,
        request,
        up,
        settings,
        "on the nodes that are up; retry when the others have returned");
  }

  /**
   * Refuses to drain a node that is up if the voters would then need machines that have been down
   * for the replacement delay, or since this leader's election. The catalog checks the rest, but
   * does not know which nodes are down.
   */
  public static void checkDrain(
      List<Integer> nodeIds, ClusterSettings settings, Collection<Member> members) {
    List<Member> others =
        members.stream()
            .filter(member -> !nodeIds.contains(member.getId()) && member.entry().isActive())
            .toList();
    int machineCount =
        Member.countMachines(
            others.stream()
                .filter(member -> member.live() || (member.wasLive() && !member.overdue()))
                .toList());
    if (members.stream().anyMatch(member -> nodeIds.contains(member.getId()) && member.isUp())
        && machineCount < Math.min(settings.countVoters(), Member.countMachines(others))) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "draining %s would leave %d machines that are up, and fault tolerance %d needs %d; restart the machines that are down, or add a machine first"
              .formatted(
                  NodeEntry.describeIds(nodeIds),
                  machineCount,
                  settings.faultTolerance(),
                  settings.countVoters()));
    }
  }

  public static String formatMebibytes(long bytes) {
    return String.format(Locale.ROOT, "%,d MiB", Math.ceilDiv(bytes, 1L << 20));
  }

  private static void checkMemory(
      ErrorCode code,
      JobRequest request,
      List<Member> members,
      ClusterSettings settings,
      String advice) {
    WorkerAllocation.findShortage(request, members, settings.countReplicas())
        .ifPresent(
            shortage ->
                checkLimit(
                    code, "memory", shortage.neededBytes(), shortage.availableBytes(), advice));
  }

  private static void checkLimit(
      ErrorCode code, String resource, long neededBytes, long availableBytes, String advice) {
    if (neededBytes > availableBytes) {
      throw new DeltaspanException(
          code,
          "the job needs about %s of %s, and there is %s %s"
              .formatted(
                  formatMebibytes(neededBytes), resource, formatMebibytes(availableBytes), advice));
    }
  }
}
