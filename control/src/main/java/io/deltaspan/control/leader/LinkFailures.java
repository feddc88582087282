package io.deltaspan.control.leader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Links between nodes that steps could not use. Which end is at fault is unknown, so a step leaves
 * out a small set of machines that covers all such links. A node that is faulty by itself, being
 * slow for example, is a link to itself.
 */
final class LinkFailures {
  /** {@code reporterId} could not send to or write to {@code peerId}. */
  private record Link(int reporterId, int peerId) {}

  /** The latest report of a link, and how long the link is avoided after it. */
  private record Report(long timeNanos, long durationNanos) {}

  /**
   * A link that fails again is avoided twice as long, up to this multiple of the first duration.
   */
  private static final int MAX_DURATION_FACTOR = 16;

  /** From this many machines, one machine too few costs less than one more failed attempt. */
  private static final int BOTH_ENDS_MACHINE_COUNT = 50;

  private final Supplier<Duration> exclusionDuration;
  private final LinkedHashMap<Link, Report> reports = new LinkedHashMap<>();

  LinkFailures(Supplier<Duration> exclusionDuration) {
    this.exclusionDuration = exclusionDuration;
  }

  synchronized void recordFailure(int reporterId, int peerId, long nowNanos) {
    Link link = new Link(reporterId, peerId);
    Report previous = reports.get(link);
    long firstDurationNanos = exclusionDuration.get().toNanos();
    long durationNanos = firstDurationNanos;
    if (previous != null) {
      boolean expired = nowNanos - previous.timeNanos() > previous.durationNanos();
      durationNanos =
          Math.min(
              previous.durationNanos() * (expired ? 2 : 1),
              MAX_DURATION_FACTOR * firstDurationNanos);
    }
    reports.putFirst(link, new Report(nowNanos, durationNanos));
  }

  /**
   * Returns {@code candidates} without a greedy cover of the failed links, but on at least {@code
   * minimumMachineCount} machines.
   */
  synchronized List<Member> excludeFailedLinks(
      List<Member> candidates, int minimumMachineCount, long nowNanos) {
    reports.values().removeIf(report -> nowNanos - report.timeNanos() > 4 * report.durationNanos());
    Map<Integer, Member> candidatesById =
        candidates.stream().collect(Collectors.toMap(Member::getId, member -> member));
    List<List<String>> machinePairs = new ArrayList<>();
    reports.forEach(
        (link, report) -> {
          Member reporter = candidatesById.get(link.reporterId());
          Member peer = candidatesById.get(link.peerId());
          if (reporter != null && peer != null && isCurrent(report, reporter, peer, nowNanos)) {
            machinePairs.add(List.of(peer.entry().getMachine(), reporter.entry().getMachine()));
          }
        });
    Set<String> excludedMachines = new HashSet<>();
    int spareCount = Member.countMachines(candidates) - minimumMachineCount;
    while (!machinePairs.isEmpty() && excludedMachines.size() < spareCount) {
      List<String> suspects = listSuspectEnds(machinePairs);
      boolean excludesBoth =
          minimumMachineCount + spareCount - excludedMachines.size() >= BOTH_ENDS_MACHINE_COUNT;
      excludedMachines.addAll(excludesBoth ? suspects : suspects.subList(0, 1));
      machinePairs.removeIf(pair -> pair.stream().anyMatch(excludedMachines::contains));
    }
    return candidates.stream()
        .filter(member -> !excludedMachines.contains(member.entry().getMachine()))
        .toList();
  }

  /** A report is void if an end has been down since: that explains the failure. */
  private static boolean isCurrent(Report report, Member reporter, Member peer, long nowNanos) {
    return nowNanos - report.timeNanos() <= report.durationNanos()
        && report.timeNanos() - reporter.liveSinceNanos() > 0
        && report.timeNanos() - peer.liveSinceNanos() > 0;
  }

  /** Returns the end of the newest link that is on more links; on a tie both, the peer first. */
  private static List<String> listSuspectEnds(List<List<String>> machinePairs) {
    String peer = machinePairs.getFirst().getFirst();
    String reporter = machinePairs.getFirst().getLast();
    long peerDegree = machinePairs.stream().filter(pair -> pair.contains(peer)).count();
    long reporterDegree = machinePairs.stream().filter(pair -> pair.contains(reporter)).count();
    return reporterDegree == peerDegree
        ? List.of(peer, reporter)
        : List.of(reporterDegree > peerDegree ? reporter : peer);
  }
}
