package io.deltaspan.consensus;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.consensus.ReplicatedLog.Rebuild;
import io.deltaspan.consensus.VoterMethods.Generation;
import io.deltaspan.consensus.VoterMethods.SealRequest;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last resort, on an operator's request: a generation with one voter, from the best log that
 * remains at any address. It is a recovery without the majority, so it may forget commits.
 */
final class LogRebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(LogRebuilder.class);
  private static final Duration TIMEOUT = Duration.ofHours(1);
  private static final Duration SURVEY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration WITNESS_TIMEOUT = Duration.ofSeconds(5);

  private final VoterHost host;
  private final RpcEndpoint endpoint;
  private final VoterClient client;

  LogRebuilder(VoterHost host, RpcEndpoint endpoint, VoterClient client) {
    this.host = host;
    this.endpoint = endpoint;
    this.client = client;
  }

  /** Finds the best log, and asks its node to rebuild from it unless {@code dryRun} is set. */
  Rebuild rebuildLog(boolean dryRun) {
    List<VoterReport> reports =
        checkWrites(
            addWitnessReports(client.surveyNodes(host.createReport())),
            dryRun
                ? VoterReport::sealFailed
                : report -> report.hasLog() || report.promisedGeneration() > 0);
    Rebuild plan = planRebuild(selectWritableNodes(reports), reports);
    if (dryRun) {
      return plan;
    }
    String[] addresses = listAddresses(reports).toArray(String[]::new);
    return Futures.awaitResult(
        endpoint.call(plan.sourceAddress(), VoterMethods.REBUILD, addresses, TIMEOUT));
  }

  synchronized Rebuild handleRebuild(String[] addresses) throws IOException {
    List<VoterReport> reports =
        addWitnessReports(surveyAddresses(List.of(addresses), SURVEY_TIMEOUT));
    List<VoterReport> writable = selectWritableNodes(reports);
    LogSummary best = findBestLog(writable);
    long generation = RecoveryRules.chooseGenerationAfterLoss(reports, System.currentTimeMillis());
    List<String> targets =
        writable.stream()
            .filter(
                report ->
                    report.hasLog()
                        || best.history().findKnownVotersByWitness().containsKey(report.address()))
            .map(VoterReport::address)
            .toList();
    List<VoterReport> sealed =
        client.sealNodes(targets, new SealRequest(best.history().clusterId(), generation, true));
    Rebuild plan = planRebuild(sealed, reports);
    if (sealed.size() < targets.size() || !plan.sourceAddress().equals(endpoint.getAddress())) {
      throw new IOException("the logs changed, or one of " + targets + " failed");
    }
    // Any of these promises orders a later rebuild after this one, whatever its clock shows.
    List<String> others = new ArrayList<>(listAddresses(writable));
    others.removeAll(targets);
    client.sealNodes(others, new SealRequest(best.history().clusterId(), generation, false));
    LogSummary source = findBestLog(sealed);
    LOG.warn("rebuilding generation {} from {}: {}", generation, source.last(), plan);
    Map<String, List<String>> knownVotersByWitness =
        plan.complete()
            ? sealed.stream()
                .collect(Collectors.toMap(VoterReport::address, VoterReport::listKnownVoters))
            : null;
    GenerationHistory history =
        source
            .history()
            .addFork(
                new GenerationHistory.Fork(
                    generation, source.last(), true, knownVotersByWitness, generation));
    client.installGeneration(
        new Generation(history, List.of(Member.createAt(endpoint.getAddress()))),
        List.of(endpoint.getAddress()),
        source,
        plan.complete()
            ? ReplicatedState::recordLosslessRebuild
            : ReplicatedState::recordPossibleLoss);
    return plan;
  }

  /** Returns whether this node refuses to start as the only voter. */
  boolean isSoleVoterRefused() throws IOException {
    VoterReport local = host.createReport();
    return client.checkSoleVoter(local, client.surveyNodes(local)).isPresent();
  }

  private Map<String, VoterReport> surveyAddresses(List<String> addresses, Duration timeout) {
    return client.callNodes(addresses, VoterMethods.SURVEY, endpoint.getAddress(), timeout);
  }

  /**
   * Tests the disks of the {@code selected} nodes, since a seal that fails on some leaves promises
   * on others.
   */
  private List<VoterReport> checkWrites(
      List<VoterReport> reports, Predicate<VoterReport> selected) {
    Map<String, VoterReport> checked =
        client.callNodes(
            listAddresses(reports.stream().filter(selected).toList()),
            VoterMethods.CHECK_WRITE,
            endpoint.getAddress(),
            SURVEY_TIMEOUT);
    return reports.stream().map(report -> checked.getOrDefault(report.address(), report)).toList();
  }

  /**
   * Omits the nodes that cannot be sealed, and throws if the rebuild would lose more without them.
   */
  private List<VoterReport> selectWritableNodes(List<VoterReport> reports) {
    boolean complete = planRebuild(reports, reports).complete();
    List<VoterReport> writable = reports.stream().filter(report -> !report.sealFailed()).toList();
    if (writable.size() == reports.size()) {
      return reports;
    }
    if (writable.stream().anyMatch(VoterReport::hasLog)
        && (complete
            ? planRebuild(writable, reports).complete()
            : findBestLog(writable).last().equals(findBestLog(reports).last()))) {
      return writable;
    }
    throw new DeltaspanException(
        ErrorCode.CONFLICT,
        "a rebuild from the writable logs may lose commits" + describeUnwritableNodes(reports));
  }

  private static String describeUnwritableNodes(List<VoterReport> reports) {
    List<String> addresses =
        listAddresses(reports.stream().filter(VoterReport::sealFailed).toList());
    return addresses.isEmpty()
        ? ""
        : "; %s cannot write to raft/: repair their disks, or stop them to rebuild without their logs"
            .formatted(addresses);
  }

  /**
   * Adds the witnesses of the best log, which may have no log any more. It adds none unless all
   * confirm that log, since a rebuild fails if it cannot seal one.
   */
  private List<VoterReport> addWitnessReports(Map<String, VoterReport> responses) {
    List<VoterReport> reports = VoterClient.listReports(responses);
    LogSummary best = RecoveryRules.findBestLog(RecoveryRules.streamAllLogs(reports)).orElse(null);
    if (best == null || best.configuration().members().size() > 1) {
      return reports;
    }
    List<String> missing = new ArrayList<>(best.history().findKnownVotersByWitness().keySet());
    missing.removeAll(listAddresses(reports));
    Map<String, VoterReport> allResponses = new TreeMap<>(responses);
    allResponses.putAll(surveyAddresses(missing, WITNESS_TIMEOUT));
    List<VoterReport> allReports = VoterClient.listReports(allResponses);
    return isConfirmedByWitnesses(best, allReports) ? allReports : reports;
  }

  /**
   * Returns whether a lossless rebuild started {@code log}, and all nodes that it sealed respond,
   * none of which has seen a later generation or other voters since.
   */
  private static boolean isConfirmedByWitnesses(LogSummary log, List<VoterReport> reports) {
    Map<String, List<String>> knownVotersByWitness = log.history().findKnownVotersByWitness();
    List<VoterReport> confirmations =
        reports.stream()
            .filter(report -> report.promisedGeneration() == log.history().computeGeneration())
            .filter(
                report ->
                    report.listKnownVoters().equals(knownVotersByWitness.get(report.address()))
                        || report.listKnownVoters().equals(log.configuration().listAddresses()))
            .toList();
    return !knownVotersByWitness.isEmpty()
        && listAddresses(confirmations).containsAll(knownVotersByWitness.keySet());
  }

  /** A seal replaces the promises, so {@code reportsBeforeSeal} has those of the witnesses. */
  private Rebuild planRebuild(List<VoterReport> reports, List<VoterReport> reportsBeforeSeal) {
    RecoveryRules.Decision decision =
        RecoveryRules.checkLaterLeaders(RecoveryRules.decideRecovery(reports), reportsBeforeSeal);
    boolean isSoleVoterRefused =
        decision instanceof RecoveryRules.Recover recovery
            && client.isRefusedBySoleVoter(recovery, SURVEY_TIMEOUT);
    if (!isSoleVoterRefused && !(decision instanceof RecoveryRules.Refuse)) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "the catalog needs no rebuild: the cluster has a leader, or enough voters to recover by itself"
              + (decision instanceof RecoveryRules.Recover
                  ? describeUnwritableNodes(reports)
                  : ""));
    }
    if (reports.stream().noneMatch(VoterReport::hasLog)) {
      checkReadable(reportsBeforeSeal);
    }
    LogSummary best = findBestLog(reports);
    List<LogSummary> logs = RecoveryRules.streamAllLogs(reports).toList();
    List<VoterReport> holders = reports.stream().filter(VoterReport::hasLog).toList();
    if (logs.stream().map(log -> log.history().clusterId()).distinct().count() > 1) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "the logs on "
              + listAddresses(holders)
              + " belong to several clusters; stop the nodes of the others");
    }
    VoterReport source =
        holders.stream()
            .filter(report -> report.logs().contains(best) || report.movedLogs().contains(best))
            .findFirst()
            .orElseThrow();
    checkSingleHistory(best, source, holders);
    List<VoterReport> readable =
        reports.stream().filter(report -> !report.logUnreadable()).toList();
    boolean complete =
        (!isSoleVoterRefused || isConfirmedByWitnesses(best, reportsBeforeSeal))
            && includesEveryCommit(
                RecoveryRules.streamAllLogs(readable).toList(), best.configuration())
            && RecoveryRules.listLogsWithLaterCommits(
                    best, RecoveryRules.streamAllLogs(reportsBeforeSeal))
                .isEmpty()
            && RecoveryRules.listLogsWithLaterCommits(best, logs.stream()).isEmpty()
            && RecoveryRules.listReportsWithLaterLeader(best, reportsBeforeSeal).isEmpty()
            && !mayLackRebuild(best, reportsBeforeSeal)
            && RecoveryRules.findConflict(best.history(), logs.stream()).isEmpty();
    if (!complete) {
      checkReadable(reportsBeforeSeal);
      checkReadable(reports);
    }
    return new Rebuild(
        source.address(), listAddresses(holders), complete, best.last().generation());
  }

  /** Logs that become readable after a rebuild without them could form a second cluster. */
  private static void checkReadable(List<VoterReport> reports) {
    List<String> addresses = RecoveryRules.listUnreadableNodes(reports);
    if (!addresses.isEmpty()) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          addresses
              + " cannot read their logs: repair their disks, or stop them to rebuild without their logs");
    }
  }

  /**
   * Former voters may have continued after a rebuild or restore, in a lower generation. Only the
   * operator can choose between their commits and those of the rebuild, if it has one voter or they
   * a majority.
   */
  private static void checkSingleHistory(
      LogSummary best, VoterReport source, List<VoterReport> holders) {
    List<String> addresses = new ArrayList<>();
    List<LogSummary> omittedLogs = new ArrayList<>();
    for (VoterReport holder : holders) {
      LogSummary log = findBestLog(List.of(holder));
      long generation = log.last().generation();
      if ((best.history().hasRebuildAfter(generation) || best.history().hasRestoreAfter(generation))
          && best.history().omitsEntry(log.last())
          && best.history().omitsEntry(log.committed())) {
        addresses.add(holder.address());
        omittedLogs.add(log);
      }
    }
    boolean hasMajority =
        omittedLogs.size() > 1
            && omittedLogs.stream()
                .anyMatch(log -> includesEveryCommit(omittedLogs, log.configuration()));
    if (hasMajority || (!omittedLogs.isEmpty() && best.configuration().members().size() == 1)) {
      String cause =
          best.history().hasRebuildAfter(omittedLogs.getFirst().last().generation())
              ? "rebuild"
              : "restore";
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          ("the logs on %s have commits that an earlier %s on %s lacks. To keep them, stop the nodes"
                  + " of that %s and move their raft/ directories away; to discard them, stop %s and rebuild again")
              .formatted(addresses, cause, source.address(), cause, addresses));
    }
  }

  /**
   * The source of a later rebuild sets its old log aside, so the logs of all voters rule one out.
   */
  private static boolean mayLackRebuild(LogSummary best, List<VoterReport> reports) {
    return !RecoveryRules.listNodesWithLaterRebuild(best, reports).isEmpty()
        && !listIntactMembers(RecoveryRules.streamAllLogs(reports))
            .containsAll(best.configuration().members());
  }

  private static boolean includesEveryCommit(List<LogSummary> logs, Configuration configuration) {
    return configuration.hasQuorum(listIntactMembers(logs.stream()));
  }

  /** A copy does not count at any address, since it may be a backup from before a commit. */
  private static List<Member> listIntactMembers(Stream<LogSummary> logs) {
    return logs.filter(log -> !log.damaged() && !log.copied()).map(LogSummary::member).toList();
  }

  private static LogSummary findBestLog(List<VoterReport> reports) {
    return RecoveryRules.findBestLog(RecoveryRules.streamAllLogs(reports))
        .orElseThrow(
            () ->
                new DeltaspanException(
                    ErrorCode.DATA_LOST,
                    "none of the nodes %s has a readable log; start a former voter with its data directory and one of them in --join"
                        .formatted(listAddresses(reports))));
  }

  private static List<String> listAddresses(List<VoterReport> reports) {
    return reports.stream().map(VoterReport::address).toList();
  }
}
