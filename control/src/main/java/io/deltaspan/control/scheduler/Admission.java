package io.deltaspan.control.scheduler;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.ClusterSettings;
import io.deltaspan.control.catalog.Placements;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.model.JobRequest;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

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
          "jobs and garbage collection are suspended, because the catalog was rebuilt from too few voters and may lack recent commits; check it, then run 'deltaspan cluster resume'");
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
   *
   * @param pendingDiskBytes what one copy of the further output of all unfinished jobs takes
   */
  public static void checkCapacity(
      JobRequest request,
      ClusterSettings settings,
      Collection<Member> members,
      long pendingDiskBytes) {
    Optional<String> refusal = findWriteRefusal(settings, members);
    if (refusal.isPresent()) {
      throw new DeltaspanException(
          settings.suspended() ? ErrorCode.CONFLICT : ErrorCode.UNAVAILABLE, refusal.get());
    }
    List<Member> active = members.stream().filter(member -> member.entry().isActive()).toList();
    List<Member> up = active.stream().filter(Member::live).toList();
    checkMemory(ErrorCode.INSUFFICIENT_CAPACITY, request, active, settings, TOO_LARGE_ADVICE);
    long copyBytes = request.diskBytes() + request.getFollowUpDiskBytes();
    int replicaCount = settings.countReplicas();
    // A registration of 0.1.0 has no disk size.
    if (active.stream().allMatch(member -> member.entry().registration().diskBytes() > 0)) {
      checkLimit(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "disk",
          copyBytes * replicaCount,
          active.stream()
              .mapToLong(member -> Math.min(copyBytes, member.entry().registration().diskBytes()))
              .sum(),
          TOO_LARGE_ADVICE);
    }
    checkMemory(
        ErrorCode.BUSY,
        request,
        up,
        settings,
        "on the nodes that are up; retry when the others have returned");
    long diskBytes = copyBytes * replicaCount;
    checkLimit(
        up.size() == active.size() ? ErrorCode.INSUFFICIENT_CAPACITY : ErrorCode.BUSY,
        "disk",
        diskBytes,
        sumPlaceableBytes(up, copyBytes),
        "free on the nodes that are up; retry after deleting jobs or snapshots, or adding nodes");
    long reservedBytes = pendingDiskBytes * settings.countReplicas();
    checkLimit(
        ErrorCode.BUSY,
        "disk",
        diskBytes,
        Math.max(0, sumPlaceableBytes(up, copyBytes + pendingDiskBytes) - reservedBytes),
        "free beyond what unfinished jobs reserve; retry when they have finished");
    int writableCount =
        Member.countMachines(up.stream().filter(member -> member.getUsableBytes() > 0).toList());
    if (request.kind().needsDisk() && writableCount < settings.countReplicas()) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "%d machines have free disk, and %d copies need as many; retry after deleting jobs or snapshots"
              .formatted(writableCount, settings.countReplicas()));
    }
  }

  /**
   * Refuses to drain a node that is up if the voters would then need machines that have been down
   * for the replacement delay, or since this leader's election. The catalog checks the rest, but
   * does not know which nodes are down.
   */
  public static void checkDrain(int nodeId, ClusterSettings settings, Collection<Member> members) {
    List<Member> others =
        members.stream()
            .filter(member -> member.getId() != nodeId && member.entry().isActive())
            .toList();
    int machineCount =
        Member.countMachines(
            others.stream()
                .filter(member -> member.live() || (member.wasLive() && !member.overdue()))
                .toList());
    if (members.stream().anyMatch(member -> member.getId() == nodeId && member.isUp())
        && machineCount < Math.min(settings.countVoters(), Member.countMachines(others))) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "draining node %d would leave %d machines that are up, and fault tolerance %d needs %d; restart the machines that are down, or add a machine first"
              .formatted(nodeId, machineCount, settings.faultTolerance(), settings.countVoters()));
    }
  }

  /**
   * Refuses to drain a node that is up if its copies, with those of earlier drains, exceed the free
   * disk of the nodes that can take them. Parts count as equally large.
   */
  public static void checkDrainSpace(
      int nodeId, ClusterSettings settings, Placements placements, Map<Integer, Member> members) {
    Member drained = members.get(nodeId);
    if (drained == null || !drained.isUp()) {
      return;
    }
    long movedBytes = 0;
    Map<String, Long> heldBytesByMachine = new HashMap<>();
    for (Placements.Table table : placements.tables().values()) {
      long[] groupBytes = table.estimateGroupBytes();
      for (int group = 0; group < groupBytes.length; group++) {
        int[] holderIds = table.getGroups().holderIds()[group];
        List<String> keptMachines =
            Arrays.stream(holderIds)
                .filter(id -> id != nodeId)
                .mapToObj(members::get)
                .filter(member -> member != null && member.entry().isActive())
                .map(member -> member.entry().getMachine())
                .toList();
        long bytes = groupBytes[group] * (holderIds.length - keptMachines.size());
        movedBytes += bytes;
        keptMachines.forEach(machine -> heldBytesByMachine.merge(machine, bytes, Long::sum));
      }
    }
    Map<String, Long> freeBytesByMachine =
        members.values().stream()
            .filter(member -> member.isUp() && member.getId() != nodeId)
            .collect(
                Collectors.toMap(
                    member -> member.entry().getMachine(), Member::getUsableBytes, Long::sum));
    long placeableBytes = 0;
    for (Map.Entry<String, Long> machine : freeBytesByMachine.entrySet()) {
      placeableBytes +=
          Math.min(
              machine.getValue(),
              movedBytes - heldBytesByMachine.getOrDefault(machine.getKey(), 0L));
    }
    // The catalog refuses a drain that leaves too few machines, and names that cause.
    if (placeableBytes < movedBytes && freeBytesByMachine.size() >= settings.countVoters()) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "draining node %d would move about %s, and the other machines have room for %s of it; delete jobs or snapshots, or add a machine first"
              .formatted(nodeId, formatMebibytes(movedBytes), formatMebibytes(placeableBytes)));
    }
  }

  public static String formatMebibytes(long bytes) {
    return String.format(Locale.ROOT, "%,d MiB", Math.ceilDiv(bytes, 1L << 20));
  }

  /** Compares the measured size of one copy of a job's further output with the free disk. */
  static Optional<DeltaspanException> findDiskShortage(
      long remainingBytes, ClusterSettings settings, Collection<Member> members) {
    long neededBytes = remainingBytes * settings.countReplicas();
    long freeBytes =
        sumPlaceableBytes(members.stream().filter(Member::isUp).toList(), remainingBytes);
    return neededBytes <= freeBytes
        ? Optional.empty()
        : Optional.of(
            new DeltaspanException(
                ErrorCode.INSUFFICIENT_CAPACITY,
                "at the size of its first results, the job needs about %s more disk, and %s is free; use fewer sources, delete jobs or snapshots, or add nodes"
                    .formatted(formatMebibytes(neededBytes), formatMebibytes(freeBytes))));
  }

  /** A node stores at most one copy, so its free space beyond {@code copyBytes} is of no use. */
  private static long sumPlaceableBytes(List<Member> members, long copyBytes) {
    return members.stream().mapToLong(member -> Math.min(copyBytes, member.getUsableBytes())).sum();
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
