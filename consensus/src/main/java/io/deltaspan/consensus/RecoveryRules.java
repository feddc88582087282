package io.deltaspan.consensus;

import io.deltaspan.consensus.VoterReport.ServerStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The decisions of voter recovery, as pure functions of survey reports.
 *
 * <p>Raft assumes that a disk never loses a vote or an entry. A disk that was restored from a
 * backup or wiped breaks that, and a process cannot tell from its own disk. So a log is never
 * reopened (the gate): a restarted node takes no part in Raft under its old id. If a leader exists,
 * it replaces that id by a new one with an empty log, an ordinary membership change.
 *
 * <p>Without a leader, the nodes run one round of Paxos whose value is the initial state of a new
 * Raft group and whose ballot is that group's generation. The node with the best log seals the
 * voters (phase 1: each stops its server and durably promises the generation), surveys them again,
 * and installs its own state on them (phase 2). The generation is chosen once it elects a leader.
 *
 * <p>Every commit is on a majority of a configuration. If at most two voters are absent or stale, a
 * survey of five includes a current copy, and the best log contains every commit. Staleness cannot
 * be observed, so each absent voter delays the recovery, and while one is absent, a log that was
 * copied does not count. A log that later proves a forgotten commit stops the cluster. See
 * docs/voter-recovery.md and journal/voter-rejoin.md.
 */
final class RecoveryRules {
  /** The result of a survey. */
  sealed interface Decision {}

  /** A leader exists, or a recovery is about to start one; it adds this node if it is a voter. */
  record FollowLeader() implements Decision {}

  /** No recovery is safe with these reports. */
  record Refuse(String reason) implements Decision {}

  /**
   * The holder of {@code source} may start a generation, after a delay that depends on the rest.
   *
   * @param absentCount the voters that did not respond
   * @param quorumRunning whether enough Raft servers run to elect a leader without recovery
   * @param reliesOnCopies whether the original logs alone are no majority
   */
  record Recover(LogSummary source, int absentCount, boolean quorumRunning, boolean reliesOnCopies)
      implements Decision {
    /** Returns whether {@link #checkSoleVoter} must also allow the only voter of the source. */
    boolean hasSoleVoter() {
      return source.configuration().members().size() == 1;
    }
  }

  private static final long CLOCK_OFFSET_RANGE = 1_000_000;

  /** Orders logs by their last entry; the lowest address wins a tie. */
  private static final Comparator<LogSummary> LOG_ORDER =
      Comparator.comparing(LogSummary::last)
          .thenComparing(log -> log.member().address(), Comparator.reverseOrder());

  private RecoveryRules() {}

  static Decision decideRecovery(Collection<VoterReport> reports) {
    return decideRecovery(reports, List.of());
  }

  /**
   * Decides after the seal. The {@code unsealed} nodes, as on a read-only disk, were surveyed after
   * it. They hold no log for the majority, but show that the copies among those logs are current.
   */
  static Decision decideRecovery(
      Collection<VoterReport> reports, Collection<VoterReport> unsealed) {
    if (streamServers(reports).anyMatch(ServerStatus::leaderActive)
        || reports.stream().anyMatch(VoterReport::replaying)) {
      return new FollowLeader();
    }
    LogSummary best = findBestLog(streamLogs(reports)).orElse(null);
    if (best == null) {
      return new Refuse(
          "no node has a readable log that was written at its address" + describeDamage(reports));
    }
    Optional<String> conflict = findConflict(best.history(), streamLogs(reports));
    if (conflict.isPresent()) {
      return new Refuse(
          "the latest generation is on %s, but %s"
              .formatted(best.member().address(), conflict.get()));
    }
    List<String> damaged = listLogsWithLaterCommits(best, streamLogs(reports));
    if (!damaged.isEmpty()) {
      return new Refuse(
          "the logs of %s are damaged, and no other log has the entries that they record as committed"
              .formatted(damaged));
    }
    Configuration configuration = best.configuration();
    List<String> voters = configuration.listAddresses();
    List<VoterReport> responses =
        reports.stream().filter(report -> voters.contains(report.address())).toList();
    List<String> holders = listHolders(responses, configuration, _ -> true);
    if (2 * holders.size() <= voters.size()) {
      return new Refuse(
          "recovery needs the logs of %d of the voters %s, and found those of %s%s"
              .formatted(voters.size() / 2 + 1, voters, holders, describeDamage(reports)));
    }
    List<String> originalHolders = listHolders(responses, configuration, log -> !log.copied());
    long witnessCount =
        unsealed.stream()
            .filter(report -> voters.contains(report.address()))
            .filter(report -> report.server() == null && !report.replaying())
            .filter(report -> !report.logUnreadable())
            .filter(
                report ->
                    report.logs().stream()
                        .noneMatch(
                            log ->
                                log.last().isAfter(best.last())
                                    || log.committed().isAfter(best.last())))
            .count();
    boolean reliesOnCopies = 2 * originalHolders.size() <= voters.size();
    int readableCount = responses.size() - listUnreadableNodes(responses).size();
    if (readableCount + witnessCount < voters.size() && reliesOnCopies) {
      return new Refuse(
          ("the logs of %s are copies and may lack commits, so recovery needs all of the voters %s,"
                      + " or the original logs of %d")
                  .formatted(
                      holders.stream().filter(holder -> !originalHolders.contains(holder)).toList(),
                      voters,
                      voters.size() / 2 + 1)
              + describeDamage(reports));
    }
    List<String> superseded = listNodesWithLaterRebuild(best, responses);
    if (!superseded.isEmpty() && holders.size() < voters.size()) {
      return new Refuse(
          ("%s took part in a rebuild, whose source may have later commits; start that source,"
                  + " or run 'deltaspan cluster rebuild' again")
              .formatted(superseded));
    }
    List<Member> running =
        streamServers(reports)
            .filter(server -> server.history().equals(best.history()))
            .map(ServerStatus::member)
            .toList();
    return new Recover(
        best, voters.size() - responses.size(), configuration.hasQuorum(running), reliesOnCopies);
  }

  /**
   * Decides before the seal. A node that cannot be sealed cannot start a generation, so if it has
   * the best log, the others recover as if it were absent, unless it records a commit that they
   * lack.
   */
  static Decision proposeRecovery(Collection<VoterReport> reports, String localAddress) {
    Decision decision = checkLaterLeaders(decideRecovery(reports), reports);
    List<VoterReport> unwritable = reports.stream().filter(VoterReport::sealFailed).toList();
    if (!(decision instanceof Recover recovery)
        || streamLogs(unwritable).noneMatch(recovery.source()::equals)) {
      return decision;
    }
    List<VoterReport> writable = reports.stream().filter(report -> !report.sealFailed()).toList();
    if (decideRecovery(writable, unwritable) instanceof Recover fallback
        && listLogsWithLaterCommits(fallback.source(), streamLogs(unwritable)).isEmpty()) {
      return fallback;
    }
    // The holders of the best log retry, since only a seal shows that a disk accepts writes again.
    LogSummary best = recovery.source();
    return streamLogs(reports)
            .anyMatch(
                log ->
                    log.member().address().equals(localAddress) && log.last().equals(best.last()))
        ? decision
        : new Refuse(best.member().address() + " cannot write its log, which the recovery needs");
  }

  /**
   * Refuses a recovery from obsolete voters: a node remembers a leader whose term the source lacks.
   * If most of that leader's voters respond, their logs decide.
   */
  static Decision checkLaterLeaders(Decision decision, Collection<VoterReport> reports) {
    if (decision instanceof Recover recovery) {
      List<String> addresses =
          reports.stream()
              .filter(report -> !report.logUnreadable())
              .map(VoterReport::address)
              .toList();
      for (VoterReport report : listReportsWithLaterLeader(recovery.source(), reports)) {
        if (!report.hasVoterMajorityIn(addresses)) {
          return new Refuse(
              "%s remembers a later leader than the log of %s has, so recovery needs a majority of its voters %s"
                  .formatted(
                      report.address(),
                      recovery.source().member().address(),
                      report.listKnownVoters()));
        }
      }
    }
    return decision;
  }

  /** Returns the reports that prove a commit in a term after the end of {@code log}. */
  static List<VoterReport> listReportsWithLaterLeader(
      LogSummary log, Collection<VoterReport> reports) {
    return reports.stream().filter(report -> report.knowsLeaderAfter(log.last().term())).toList();
  }

  /**
   * Returns the nodes that a rebuild after {@code log} has sealed. Its source commits alone, so no
   * majority of the former voters need have its commits.
   */
  static List<String> listNodesWithLaterRebuild(LogSummary log, Collection<VoterReport> reports) {
    return reports.stream()
        .filter(report -> report.rebuildGeneration() > log.last().generation())
        .map(VoterReport::address)
        .toList();
  }

  /**
   * Returns {@code reports} as if the nodes with a longer log than that of {@code localAddress}
   * were absent. It omits none if a log has a later generation, or records a commit that the local
   * one lacks.
   */
  static List<VoterReport> omitLongerLogs(List<VoterReport> reports, String localAddress) {
    return findBestLog(
            streamLogs(reports).filter(log -> log.member().address().equals(localAddress)))
        .filter(local -> listLogsWithLaterCommits(local, streamAllLogs(reports)).isEmpty())
        .map(LogSummary::last)
        .filter(
            last ->
                streamLogs(reports).noneMatch(log -> log.last().generation() > last.generation()))
        .map(
            last ->
                reports.stream()
                    .filter(
                        report -> report.logs().stream().noneMatch(log -> log.last().isAfter(last)))
                    .toList())
        .orElse(reports);
  }

  /**
   * Returns the addresses of the logs that record a commit after the end of {@code best}. A
   * majority has synced that entry, so what looks like a torn write may be the loss of it.
   */
  static List<String> listLogsWithLaterCommits(LogSummary best, Stream<LogSummary> logs) {
    return logs.filter(log -> log.committed().isAfter(best.last()))
        .map(log -> log.member().address())
        .distinct()
        .toList();
  }

  private static String describeDamage(Collection<VoterReport> reports) {
    List<String> addresses =
        reports.stream()
            .filter(report -> report.movedLogs().stream().anyMatch(LogSummary::damaged))
            .map(VoterReport::address)
            .toList();
    List<String> unreadable = listUnreadableNodes(reports);
    return (addresses.isEmpty() ? "" : "; the logs of " + addresses + " are damaged")
        + (unreadable.isEmpty() ? "" : "; " + unreadable + " cannot read their logs, and retry");
  }

  static List<String> listUnreadableNodes(Collection<VoterReport> reports) {
    return reports.stream().filter(VoterReport::logUnreadable).map(VoterReport::address).toList();
  }

  /**
   * Says why a node may not start as the only voter. Its disk may have been rolled back to the
   * bootstrap, which only other nodes can tell; a cluster that is still forming needs them anyway.
   *
   * @param seeds the node itself and its seeds
   * @param responses the reports of those that responded, by the address that was called
   */
  static Optional<String> checkSoleVoter(
      VoterReport local,
      Set<String> seeds,
      Map<String, VoterReport> responses,
      int faultTolerance) {
    int neededCount = Math.min(2 * faultTolerance, seeds.size() / 2) + 1;
    if (responses.size() < neededCount) {
      return Optional.of(
          "the first voter waits until %d of the nodes %s or others respond, and only %s do"
              .formatted(neededCount, seeds, responses.keySet()));
    }
    Optional<LogSummary> rebuiltLog =
        findBestLog(local.logs().stream()).filter(log -> log.history().hasRebuildAfter(0));
    boolean isRebuilt = rebuiltLog.filter(log -> !log.copied()).isPresent();
    // If most of those voters respond, their logs decide.
    List<String> readable =
        responses.entrySet().stream()
            .filter(response -> !response.getValue().logUnreadable())
            .map(Map.Entry::getKey)
            .toList();
    Optional<String> objection =
        responses.values().stream()
            .filter(report -> !report.address().equals(local.address()))
            .filter(report -> !report.listKnownVoters().isEmpty())
            // Voters that include this node predate its rebuild, or its log would have them too.
            .filter(report -> !(isRebuilt && report.listKnownVoters().contains(local.address())))
            .filter(report -> local.logs().isEmpty() || !report.hasVoterMajorityIn(readable))
            .findFirst()
            .map(
                report ->
                    "%s belongs to a cluster with the voters %s, so this node forms no other"
                        .formatted(report.address(), report.listKnownVoters()));
    if (objection.isEmpty() && faultTolerance > 0 && rebuiltLog.isPresent()) {
      // A later rebuild needs none of the nodes that respond, so they cannot rule it out.
      return Optional.of(
          ("%s was rebuilt with fault tolerance %d and stopped before it had added a voter; start"
                  + " the nodes of any later rebuild, or run 'deltaspan cluster rebuild' again")
              .formatted(local.address(), faultTolerance));
    }
    return objection;
  }

  /** Returns a generation above every promise and every log in {@code reports}. */
  static long chooseGeneration(Collection<VoterReport> reports) {
    return 1 + reports.stream().mapToLong(RecoveryRules::findHighestGeneration).max().orElse(0);
  }

  /**
   * Returns the generation, and first term, of a history that may replace a lost one. Only the
   * clock orders it after one that no report knows. Behind the known numbers, the clock still
   * varies the gap, so that two histories from one backup differ.
   */
  static long chooseGenerationAfterLoss(Collection<VoterReport> reports, long nowMillis) {
    long known = chooseGeneration(reports);
    for (LogSummary log : streamAllLogs(reports).toList()) {
      known = Math.max(known, Math.max(log.last().generation(), log.last().term()));
    }
    for (VoterReport report : reports) {
      known = Math.max(known, report.knownLeader() == null ? 0 : report.knownLeader().term());
    }
    long offset = nowMillis < known ? Math.floorMod(nowMillis, CLOCK_OFFSET_RANGE) : 0;
    return Math.max(known + GenerationHistory.REBUILD_GAP + offset, nowMillis);
  }

  /** Each generation is promised once, so two coordinators cannot both obtain a majority. */
  static boolean acceptsSeal(VoterReport local, long generation) {
    return generation > findHighestGeneration(local);
  }

  /**
   * Returns the reports of the nodes that have stayed sealed for {@code generation}. A sealed node
   * may still restart or join a leader. Because this survey starts after the last seal, there was
   * an instant at which all returned nodes were sealed, with exactly the logs that they report.
   */
  static List<VoterReport> selectSealed(Collection<VoterReport> reports, long generation) {
    return reports.stream().filter(report -> isSealed(report, generation)).toList();
  }

  /** A node installs a generation only while it is sealed for that generation. */
  static boolean isSealed(VoterReport report, long generation) {
    return report.sealedGeneration() == generation;
  }

  /** Returns false if the catalog ids or the logs of two nodes belong to different clusters. */
  static boolean isSameCluster(VoterReport local, VoterReport remote) {
    List<VoterReport> both = List.of(local, remote);
    boolean areRegistered = both.stream().allMatch(report -> report.findCatalogId().isPresent());
    boolean isSameCatalog = areRegistered && local.findCatalogId().equals(remote.findCatalogId());
    // A node that has received another cluster's log must learn of its removal from that cluster.
    boolean hasLeader = remote.server() != null && remote.server().leaderActive();
    if (areRegistered && !isSameCatalog && !hasLeader) {
      return false;
    }
    // After the loss of node.json, a node may register beside an unusable log of another cluster.
    Stream<LogSummary> logs = isSameCatalog ? streamLogs(both) : streamAllLogs(both);
    Stream<GenerationHistory> histories =
        Stream.concat(
            logs.map(LogSummary::history), streamServers(both).map(ServerStatus::history));
    return histories.map(GenerationHistory::clusterId).distinct().count() <= 1;
  }

  /** Returns whether a committed configuration, no older than any local entry, omits the node. */
  static boolean isRemoved(VoterReport local, ServerStatus remote) {
    return remote.applied().isAfter(LogPosition.ORIGIN)
        && remote
            .appliedConfiguration()
            .streamAllMembers()
            .noneMatch(member -> member.address().equals(local.address()))
        && local.logs().stream().noneMatch(log -> log.last().isAfter(remote.applied()))
        && local.logs().stream().noneMatch(log -> mayBeStaged(log, remote))
        && findConflict(remote.history(), local.logs().stream()).isEmpty();
  }

  /**
   * A new member catches up to the term and the configuration that precede its addition. The leader
   * may already count its vote, until another term or configuration has committed.
   */
  static boolean mayBeStaged(LogSummary log, ServerStatus remote) {
    return log.last().generation() == remote.applied().generation()
        && log.last().term() == remote.applied().term()
        && Set.copyOf(log.configuration().members())
            .equals(Set.copyOf(remote.appliedConfiguration().members()))
        && log.configuration().previousMembers().isEmpty();
  }

  /**
   * Describes a committed entry of {@code logs} that {@code history} has forgotten. An operator who
   * rebuilds the log accepts the loss of earlier entries.
   */
  static Optional<String> findConflict(GenerationHistory history, Stream<LogSummary> logs) {
    return logs.filter(log -> history.omitsEntry(log.committed()))
        .filter(log -> !history.hasRebuildAfter(log.committed().generation()))
        .findFirst()
        .map(
            log ->
                ("node %s has the committed entry %s, which generation %d lacks: too many"
                        + " voters were absent or stale in a recovery; see docs/voter-recovery.md")
                    .formatted(
                        log.member().address(), log.committed(), history.computeGeneration()));
  }

  static Optional<LogSummary> findBestLog(Stream<LogSummary> logs) {
    return logs.max(LOG_ORDER);
  }

  static Stream<LogSummary> streamLogs(Collection<VoterReport> reports) {
    return reports.stream().flatMap(report -> report.logs().stream());
  }

  /** Includes the damaged logs and those from other addresses, which only a rebuild uses. */
  static Stream<LogSummary> streamAllLogs(Collection<VoterReport> reports) {
    return Stream.concat(
        streamLogs(reports), reports.stream().flatMap(report -> report.movedLogs().stream()));
  }

  static Stream<ServerStatus> streamServers(Collection<VoterReport> reports) {
    return reports.stream().map(VoterReport::server).filter(Objects::nonNull);
  }

  /** Returns the nodes with a log of a member of {@code configuration} that passes the filter. */
  private static List<String> listHolders(
      List<VoterReport> reports, Configuration configuration, Predicate<LogSummary> logFilter) {
    List<Member> members = configuration.streamAllMembers().toList();
    return reports.stream()
        .filter(report -> !report.logUnreadable())
        .filter(
            report ->
                report.logs().stream()
                    .filter(logFilter)
                    .anyMatch(log -> members.contains(log.member())))
        .map(VoterReport::address)
        .toList();
  }

  private static long findHighestGeneration(VoterReport report) {
    return report.logs().stream()
        .mapToLong(log -> log.last().generation())
        .reduce(report.promisedGeneration(), Math::max);
  }
}
