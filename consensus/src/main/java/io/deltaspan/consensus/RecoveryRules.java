package io.deltaspan.consensus;

import static java.util.function.Predicate.not;

import io.deltaspan.consensus.VoterReport.ServerStatus;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.LongStream;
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
 * Raft group and whose ballot is that group's generation. A coordinator seals the voters (phase 1:
 * each stops its server and durably promises the generation), surveys them again, and installs the
 * state of the best log on them (phase 2). The generation is chosen once it elects a leader.
 *
 * <p>Every commit is on a majority of a configuration, but one of those disks may have been rolled
 * back, which no file shows. So a recovery needs logs that intersect every majority twice, or once
 * in a process that has kept running, or a response from every voter. With fewer, but with a
 * majority, an operator must confirm that the absent voters are gone. Nodes whose {@link
 * CatalogVersion}s conflict count as absent to each other. See docs/backup-and-recovery.md,
 * journal/voter-rejoin.md and journal/recovery-confirmation.md.
 */
final class RecoveryRules {
  /** The result of a survey. */
  sealed interface Decision {}

  /** A leader exists, or a recovery is about to start one; it adds this node if it is a voter. */
  record FollowLeader() implements Decision {}

  /** No recovery is safe with these reports. */
  record Refuse(String reason) implements Decision {}

  /**
   * A generation may start from {@code source}, after a delay that depends on the rest.
   *
   * @param members those of the new generation
   * @param absentAddresses the voters that did not respond, or whose latest log is unknown or
   *     unusable
   * @param quorumRunning whether enough Raft servers run to elect a leader without recovery
   * @param needsConfirmation whether one old disk could hide a commit of the absent voters
   */
  record Recover(
      LogSummary source,
      List<Member> members,
      List<String> absentAddresses,
      boolean quorumRunning,
      boolean needsConfirmation)
      implements Decision {
    /** Identifies the outage, since every leader advances the best log. */
    String computeId() {
      String outage =
          List.of(source.history().clusterId(), source.last(), absentAddresses).toString();
      return UUID.nameUUIDFromBytes(outage.getBytes(StandardCharsets.UTF_8)).toString();
    }

    /** Returns whether this needs no confirmation beyond that which {@code proposal} has. */
    boolean isCoveredBy(Recover proposal) {
      return !needsConfirmation
          || (proposal.needsConfirmation && proposal.absentAddresses.containsAll(absentAddresses));
    }

    /** Returns whether {@link #checkSoleVoter} must also allow the only voter of the source. */
    boolean hasSoleVoter() {
      return source.configuration().members().size() == 1;
    }
  }

  /** A recovery that may lack commits skips a random number of generations below this one. */
  static final long MAX_GENERATION_JUMP = 1_000_000;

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
   * it. They hold no log for the majority, but may hold the source: a log that ends after one with
   * every commit has every commit too.
   */
  static Decision decideRecovery(
      Collection<VoterReport> allReports, Collection<VoterReport> unsealed) {
    if (streamServers(allReports).anyMatch(ServerStatus::leaderActive)
        || allReports.stream().anyMatch(VoterReport::replaying)) {
      return new FollowLeader();
    }
    List<VoterReport> reports =
        selectBestHistory(Stream.concat(allReports.stream(), unsealed.stream()).toList());
    LogSummary best = findBestLog(streamLogs(reports)).orElse(null);
    if (best == null) {
      return new Refuse(
          "no node has a readable log that was written at its address" + describeDamage(reports));
    }
    List<String> damaged = listLogsWithLaterCommits(best, streamLogs(reports));
    if (!damaged.isEmpty()) {
      return new Refuse(
          "the logs of %s are damaged, and no other log has the entries that they record as committed"
              .formatted(damaged));
    }
    Configuration configuration = best.configuration();
    List<String> voters = configuration.listAddresses();
    List<String> holders =
        listHolders(
                reports.stream().filter(report -> !unsealed.contains(report)).toList(),
                configuration.streamAllMembers().toList())
            .stream()
            .filter(voters::contains)
            .toList();
    List<Member> members = configuration.selectRecoveredMembers(holders).orElse(null);
    if (members == null) {
      return new Refuse(
          "recovery needs the logs of %d of the voters %s, and found those of %s%s"
              .formatted(voters.size() / 2 + 1, voters, holders, describeDamage(reports)));
    }
    List<String> laterHolders =
        listLogsWithLaterCommits(best, streamLongerUnusableLogs(best, reports));
    if (!laterHolders.isEmpty()) {
      return new Refuse(
          ("the logs of %s are damaged or from other addresses, and record commits that"
                  + " no usable log has; start the other voters, undo the move, or run 'deltaspan cluster rebuild'")
              .formatted(laterHolders));
    }
    List<String> laterFollowers =
        reports.stream()
            .filter(report -> voters.contains(report.address()) && report.hasFollowedBeyond(best))
            .map(VoterReport::address)
            .toList();
    if (!laterFollowers.isEmpty()) {
      return new Refuse(
          "the voters %s have seen commits that no usable log has; start the other voters, or run 'deltaspan cluster rebuild'"
              .formatted(laterFollowers));
    }
    // A commit is recorded only after its acknowledgement, so any further entry may be one.
    List<String> longerAddresses = listLongerUnusableLogs(best, reports);
    List<String> memberAddresses = configuration.streamAllMembers().map(Member::address).toList();
    List<VoterReport> responses =
        reports.stream()
            .filter(report -> !report.logUnreadable())
            .filter(report -> !longerAddresses.contains(report.address()))
            .filter(report -> memberAddresses.contains(report.address()))
            .toList();
    List<VoterReport> formerVoters = listFormerVoters(responses, best);
    List<VoterReport> counted =
        responses.stream().filter(report -> !formerVoters.contains(report)).toList();
    boolean needsConfirmation =
        !excludesHiddenCommit(
                counted, configuration.members(), configuration.previousMembers().isEmpty())
            || !excludesHiddenCommit(counted, configuration.previousMembers(), true);
    Stream<String> possibleVoters =
        Stream.concat(
            memberAddresses.stream(),
            formerVoters.stream().flatMap(report -> report.knownVoters().stream()));
    List<Member> running =
        streamServers(reports)
            .filter(server -> server.history().equals(best.history()))
            .map(ServerStatus::member)
            .toList();
    return new Recover(
        best,
        members,
        listAbsentAddresses(responses, possibleVoters),
        configuration.hasQuorum(running),
        needsConfirmation);
  }

  /** Returns the addresses at which the moved or damaged logs beyond {@code best} were written. */
  static List<String> listLongerUnusableLogs(LogSummary best, Collection<VoterReport> reports) {
    return streamLongerUnusableLogs(best, reports)
        .map(log -> log.member().address())
        .distinct()
        .sorted()
        .toList();
  }

  private static Stream<LogSummary> streamLongerUnusableLogs(
      LogSummary best, Collection<VoterReport> reports) {
    return reports.stream()
        .flatMap(report -> report.movedLogs().stream())
        .filter(log -> log.history().clusterId().equals(best.history().clusterId()))
        .filter(log -> log.endsAfter(best) || log.committed().isAfter(best.last()));
  }

  /** Omits the other nodes that conflict with {@code local}, and then those of a third history. */
  static List<VoterReport> omitForkedNodes(VoterReport local, Collection<VoterReport> reports) {
    List<CatalogVersion> versions = local.listVersions();
    return selectBestHistory(
        reports.stream()
            .filter(
                report ->
                    report.address().equals(local.address())
                        || report.listVersions().stream()
                            .noneMatch(version -> version.conflictsWithAny(versions)))
            .toList());
  }

  /** Members keep their ids in a recovery, so the logs of another history must not be counted. */
  private static List<VoterReport> selectBestHistory(Collection<VoterReport> reports) {
    LogSummary best = findBestLog(streamLogs(reports)).orElse(null);
    return reports.stream()
        .filter(
            report ->
                best == null
                    || report.logs().contains(best)
                    || !best.toVersion().conflictsWithAny(report.listVersions()))
        .toList();
  }

  /**
   * Returns the nodes that may have released their logs after the end of {@code best}, and remember
   * mostly other voters. A release is no failure, so their responses exclude no hidden commit.
   */
  private static List<VoterReport> listFormerVoters(List<VoterReport> responses, LogSummary best) {
    List<String> addresses = responses.stream().map(VoterReport::address).toList();
    return responses.stream()
        .filter(report -> report.logs().isEmpty() && !report.hasVoterMajorityIn(addresses))
        .filter(report -> report.knowsLeaderAfter(best.last().term() - 1))
        .toList();
  }

  /**
   * Returns whether {@code responses} have each commit of {@code members}, despite an old disk.
   *
   * @param isEstablished whether their joint configuration has ended. An earlier recovery may then
   *     have removed one of an even number, so half of them no longer intersects every commit
   */
  static boolean excludesHiddenCommit(
      List<VoterReport> responses, List<Member> members, boolean isEstablished) {
    Predicate<Stream<String>> isQuorum =
        addresses ->
            isEstablished
                ? Configuration.of(members).selectRecoveredMembers(addresses.toList()).isPresent()
                : 2 * addresses.count() >= members.size();
    Stream<String> currentAddresses =
        responses.stream()
            .filter(report -> report.currentMembers().stream().anyMatch(members::contains))
            .map(VoterReport::address);
    List<String> holders = listHolders(responses, members);
    return isQuorum.test(currentAddresses)
        || members.stream()
            .allMatch(old -> isQuorum.test(holders.stream().filter(not(old.address()::equals))))
        || listAbsentAddresses(responses, members.stream().map(Member::address)).isEmpty();
  }

  private static List<String> listAbsentAddresses(
      List<VoterReport> responses, Stream<String> voters) {
    List<String> addresses = responses.stream().map(VoterReport::address).toList();
    return voters.filter(address -> !addresses.contains(address)).distinct().sorted().toList();
  }

  /** Decides before the seal, when nodes that are not voters respond too. */
  static Decision proposeRecovery(Collection<VoterReport> reports) {
    return checkLaterLeaders(decideRecovery(reports), reports);
  }

  /** Returns the nodes with a usable log, best first, which take turns to start a recovery. */
  static List<String> listCoordinators(Collection<VoterReport> reports) {
    return streamLogs(reports)
        .sorted(LOG_ORDER.reversed())
        .map(log -> log.member().address())
        .distinct()
        .toList();
  }

  /**
   * Refuses a recovery from obsolete voters: a node remembers a leader whose term the source lacks.
   * If most of that leader's voters respond, their logs decide.
   */
  private static Decision checkLaterLeaders(Decision decision, Collection<VoterReport> reports) {
    if (decision instanceof Recover recovery) {
      List<String> addresses =
          reports.stream()
              .filter(report -> !report.logUnreadable())
              .map(VoterReport::address)
              .toList();
      for (VoterReport report : listReportsWithLaterLeader(recovery.source(), reports)) {
        if (!report.hasVoterMajorityIn(addresses)) {
          return new Refuse(
              "%s remembers a later leader or commit than the log of %s has, so recovery needs a majority of its voters %s"
                  .formatted(
                      report.address(),
                      recovery.source().member().address(),
                      report.knownVoters()));
        }
      }
    }
    return decision;
  }

  /** Returns the reports that prove a commit after the end of {@code log}. */
  static List<VoterReport> listReportsWithLaterLeader(
      LogSummary log, Collection<VoterReport> reports) {
    return reports.stream()
        .filter(
            report -> report.knowsLeaderAfter(log.last().term()) || report.hasFollowedBeyond(log))
        .toList();
  }

  /**
   * Returns the addresses of the logs that record a commit after the end of {@code best}. A
   * majority has synced that entry, so what looks like a torn write may be the loss of it.
   */
  private static List<String> listLogsWithLaterCommits(LogSummary best, Stream<LogSummary> logs) {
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
    List<String> movedAddresses =
        reports.stream()
            .filter(
                report ->
                    report.logs().isEmpty()
                        && report.hasLog()
                        && !addresses.contains(report.address()))
            .map(VoterReport::address)
            .toList();
    return (movedAddresses.isEmpty()
            ? ""
            : "; the logs of "
                + movedAddresses
                + " are detached or from other addresses, and need 'deltaspan cluster rebuild'")
        + (addresses.isEmpty() ? "" : "; the logs of " + addresses + " are damaged")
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
    // If most of those voters respond, their logs decide.
    List<String> readable =
        responses.entrySet().stream()
            .filter(response -> !response.getValue().logUnreadable())
            .map(Map.Entry::getKey)
            .toList();
    return responses.values().stream()
        .filter(report -> !report.address().equals(local.address()))
        .filter(report -> !report.knownVoters().isEmpty())
        .filter(report -> local.logs().isEmpty() || !report.hasVoterMajorityIn(readable))
        .findFirst()
        .map(
            report ->
                "%s belongs to a cluster with the voters %s, so this node forms no other"
                    .formatted(report.address(), report.knownVoters()));
  }

  /** Returns a generation above every promise and every log in {@code reports}. */
  static long chooseGeneration(Collection<VoterReport> reports) {
    return 1 + reports.stream().mapToLong(RecoveryRules::findHighestGeneration).max().orElse(0);
  }

  /** Returns a term above those that a lost history is known or likely to have used. */
  static long chooseFirstTerm(Collection<VoterReport> reports) {
    LongStream knownTerms =
        reports.stream()
            .map(VoterReport::knownLeader)
            .filter(Objects::nonNull)
            .mapToLong(KnownClusterState.KnownLeader::term);
    LongStream logTerms = streamAllLogs(reports).mapToLong(log -> log.last().term());
    return LongStream.concat(knownTerms, logTerms).max().orElse(0)
        + GenerationHistory.LOST_HISTORY_GAP;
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

  /** Returns the nodes that missed the seal, and whose stopped logs precede {@code generation}. */
  static List<VoterReport> selectUnsealed(Collection<VoterReport> reports, long generation) {
    return reports.stream()
        .filter(report -> report.server() == null && !report.replaying())
        .filter(
            report -> report.logs().stream().allMatch(log -> log.last().generation() < generation))
        .toList();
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
    Stream<LogSummary> logs = isSameCatalog ? streamLogs(both) : streamAttachedLogs(both);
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
        && local.logs().stream().noneMatch(log -> mayBeStaged(log, remote));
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

  static Optional<LogSummary> findBestLog(Stream<LogSummary> logs) {
    return logs.max(LOG_ORDER);
  }

  static Stream<LogSummary> streamLogs(Collection<VoterReport> reports) {
    return reports.stream().flatMap(report -> report.logs().stream());
  }

  /** Includes the damaged logs and those from other addresses, which only a rebuild uses. */
  static Stream<LogSummary> streamAttachedLogs(Collection<VoterReport> reports) {
    return Stream.concat(
        streamLogs(reports), reports.stream().flatMap(report -> report.movedLogs().stream()));
  }

  static Stream<LogSummary> streamAllLogs(Collection<VoterReport> reports) {
    return reports.stream().flatMap(VoterReport::streamAllLogs);
  }

  static Stream<ServerStatus> streamServers(Collection<VoterReport> reports) {
    return reports.stream().map(VoterReport::server).filter(Objects::nonNull);
  }

  /** Returns the nodes with a usable log of one of {@code members}. */
  private static List<String> listHolders(Collection<VoterReport> reports, List<Member> members) {
    return reports.stream()
        .filter(report -> !report.logUnreadable())
        .filter(report -> report.logs().stream().anyMatch(log -> members.contains(log.member())))
        .map(VoterReport::address)
        .toList();
  }

  private static long findHighestGeneration(VoterReport report) {
    return report.logs().stream()
        .mapToLong(log -> log.last().generation())
        .reduce(report.promisedGeneration(), Math::max);
  }
}
