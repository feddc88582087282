package io.deltaspan.consensus;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.common.RecoveryWait;
import io.deltaspan.consensus.KnownClusterState.Adoption;
import io.deltaspan.consensus.RecoveryRules.Decision;
import io.deltaspan.consensus.RecoveryRules.FollowLeader;
import io.deltaspan.consensus.RecoveryRules.Recover;
import io.deltaspan.consensus.RecoveryRules.Refuse;
import io.deltaspan.consensus.ReplicatedLog.RecoveryPlan;
import io.deltaspan.consensus.VoterMethods.Generation;
import io.deltaspan.consensus.VoterMethods.RecoverRequest;
import io.deltaspan.consensus.VoterMethods.SealRequest;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Surveys the voters while this node has no leader, and carries out {@link RecoveryRules}. */
final class RecoveryCoordinator {
  /**
   * The result of one survey.
   *
   * @param responses by the address that was called
   * @param reports those that count in a recovery of the local cluster
   * @param forkedAddresses the nodes of that cluster that have another history
   */
  private record Survey(
      Map<String, VoterReport> responses, List<VoterReport> reports, List<String> forkedAddresses) {
    String describeFork() {
      return forkedAddresses.isEmpty()
          ? ""
          : "; %s respond, but count as absent, since they have another history of this cluster"
              .formatted(forkedAddresses);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(RecoveryCoordinator.class);

  private final VoterHost host;
  private final RpcEndpoint endpoint;
  private final VoterClient client;
  private final LogSettings settings;
  private Duration recoverableTime = Duration.ZERO;
  private long previousRoundNanos = System.nanoTime();
  private long refusedAtNanos = System.nanoTime();
  private String refusalReason = "";
  private boolean isRefusalLogged;
  private boolean failed;

  RecoveryCoordinator(
      VoterHost host, RpcEndpoint endpoint, VoterClient client, LogSettings settings) {
    this.host = host;
    this.endpoint = endpoint;
    this.client = client;
    this.settings = settings;
  }

  /**
   * Runs one survey, and the recovery that it allows. Returns why it allows none, or an empty
   * string. A wait for absent voters is normal while nodes start, and is returned once it lasts.
   */
  String runRound() throws IOException {
    VoterReport local = host.createReport();
    if (local.server() != null && local.server().leaderActive()) {
      failed = false;
      resetDelay("");
    } else if (host.isBootstrapPending()) {
      bootstrapCluster(local, client.surveyNodes(local));
    } else {
      Survey survey = surveyCluster(local);
      host.checkLogs(RecoveryRules.streamServers(survey.reports).toList());
      switch (RecoveryRules.proposeRecovery(survey.reports, local.address())) {
        case FollowLeader _ -> resetDelay("");
        case Refuse refusal -> resetDelay(refusal.reason() + survey.describeFork());
        case Recover recovery when recovery.needsConfirmation() ->
            resetDelay(
                RecoveryWait.describeWait(host.describeNodes(recovery.absentAddresses()))
                    + survey.describeFork());
        case Recover recovery -> recoverAfterDelay(recovery, local, survey);
      }
    }
    return isRefusalLogged || !RecoveryWait.matchesMessage(refusalReason) ? refusalReason : "";
  }

  /** Passes {@link #handleRecover} to the node with the best log. */
  RecoveryPlan requestRecovery(@Nullable String recoveryId) {
    Recover recovery = findWaitingRecovery(surveyCluster(host.createReport()));
    return Futures.awaitResult(
        endpoint.call(
            recovery.source().member().address(),
            VoterMethods.RECOVER,
            new RecoverRequest(recoveryId),
            VoterMethods.OPERATOR_TIMEOUT));
  }

  /** A confirmation is only an argument of this call, so it cannot apply to a later recovery. */
  RecoveryPlan handleRecover(RecoverRequest request) throws IOException {
    Survey survey = surveyCluster(host.createReport());
    Recover recovery = findWaitingRecovery(survey);
    RecoveryPlan plan =
        new RecoveryPlan(recovery.computeId(), host.describeNodes(recovery.absentAddresses()));
    if (request.recoveryId() == null) {
      return plan;
    }
    if (!request.recoveryId().equals(plan.recoveryId())) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "recovery_id %s is outdated: the cluster now waits for the voters %s; check them, and plan the recovery again"
              .formatted(request.recoveryId(), plan.absentVoters()));
    }
    LOG.warn("an operator accepts a recovery without the voters {}", plan.absentVoters());
    if (!recoverCluster(recovery, survey)) {
      throw new IOException("the voters changed during the recovery");
    }
    return plan;
  }

  private static Recover findWaitingRecovery(Survey survey) {
    Decision decision = RecoveryRules.proposeRecovery(survey.reports, "");
    if (decision instanceof Recover recovery && recovery.needsConfirmation()) {
      return recovery;
    }
    if (decision instanceof Refuse refusal) {
      // The client then tries the other addresses, whose history may have enough logs.
      throw new DeltaspanException(
          survey.forkedAddresses.isEmpty() ? ErrorCode.CONFLICT : ErrorCode.UNAVAILABLE,
          "a confirmation is not enough: %s%s; see docs/backup-and-recovery.md"
              .formatted(refusal.reason(), survey.describeFork()));
    }
    throw new DeltaspanException(
        ErrorCode.CONFLICT,
        "the cluster waits for no absent voter: it has a leader, or recovers by itself");
  }

  /** Abandons the node's history, unless that has a leader or gets one without an operator. */
  boolean handleAdopt(Adoption adoption) throws IOException {
    VoterReport local = host.createReport();
    CatalogVersion target = Objects.requireNonNull(adoption.version());
    if (!target.conflictsWithAny(local.listVersions())) {
      return true;
    }
    // A new member of the target history has a leader before it has a commit that conflicts.
    List<VoterReport> reports =
        surveyCluster(local).reports.stream()
            .filter(
                report ->
                    report.server() == null || !report.server().history().equals(target.history()))
            .toList();
    Decision decision = RecoveryRules.proposeRecovery(reports, "");
    if (decision instanceof FollowLeader
        || (decision instanceof Recover recovery && !recovery.needsConfirmation())) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "the history of " + local.address() + " has a leader, or recovers by itself");
    }
    LOG.warn("an operator abandons this node's history for that of {}", adoption.sourceAddress());
    return host.handleDetach(adoption);
  }

  private Survey surveyCluster(VoterReport local) {
    Map<String, VoterReport> responses = client.surveyNodes(local);
    List<VoterReport> reports =
        VoterClient.listReports(responses).stream()
            .filter(report -> RecoveryRules.isSameCluster(local, report))
            .toList();
    List<VoterReport> counted = RecoveryRules.omitForkedNodes(local, reports);
    List<String> forkedAddresses =
        reports.stream()
            .filter(report -> !counted.contains(report))
            .map(VoterReport::address)
            .toList();
    return new Survey(responses, counted, forkedAddresses);
  }

  private void recoverAfterDelay(Recover proposal, VoterReport local, Survey survey)
      throws IOException {
    Optional<String> refusal = checkSoleVoter(proposal, local, survey.responses);
    refusal.ifPresentOrElse(this::resetDelay, this::advanceDelay);
    if (refusal.isEmpty() && isDue(proposal, survey.reports)) {
      recoverAutomatically(proposal, survey);
      return;
    }
    // A node can answer surveys and yet start no recovery, as when it cannot open connections.
    // After a timeout for each, the nodes with longer logs count as absent, and are not sealed.
    List<VoterReport> remaining = RecoveryRules.omitLongerLogs(survey.reports, local.address());
    int stalledCount = survey.reports.size() - remaining.size();
    if (stalledCount > 0
        && recoverableTime.compareTo(settings.getCoordinatorTimeout().multipliedBy(stalledCount))
            > 0
        && RecoveryRules.decideRecovery(remaining) instanceof Recover fallback
        && !fallback.hasSoleVoter()
        && !fallback.needsConfirmation()
        && fallback.source().configuration().equals(proposal.source().configuration())
        && isDue(fallback, remaining)) {
      recoverAutomatically(
          fallback, new Survey(survey.responses, remaining, survey.forkedAddresses));
    }
  }

  private void recoverAutomatically(Recover proposal, Survey survey) throws IOException {
    boolean isInstallAttempted = true;
    try {
      isInstallAttempted = recoverCluster(proposal, survey);
      failed = false;
    } catch (IOException | RuntimeException failure) {
      failed = true;
      throw failure;
    } finally {
      if (isInstallAttempted) {
        resetDelay("");
      }
    }
  }

  /** A member that the sole voter was about to add has the same log, and must wait as well. */
  private Optional<String> checkSoleVoter(
      Recover recovery, VoterReport local, Map<String, VoterReport> responses) throws IOException {
    List<String> voters = recovery.source().configuration().listAddresses();
    if (voters.equals(List.of(local.address()))) {
      return client.checkSoleVoter(local, responses);
    }
    return client.isRefusedBySoleVoter(recovery, settings.getCallTimeout(0))
        ? Optional.of(
            "the only voter %s waits for other nodes, or for 'deltaspan cluster rebuild'"
                .formatted(voters.getFirst()))
        : Optional.empty();
  }

  private void bootstrapCluster(VoterReport local, Map<String, VoterReport> responses)
      throws IOException {
    if (responses.values().stream().anyMatch(VoterReport::hasLog)) {
      LOG.warn("not forming a new cluster: a seed node already belongs to one");
      host.cancelBootstrap();
      return;
    }
    List<String> unreadable = RecoveryRules.listUnreadableNodes(responses.values());
    Optional<String> refusal =
        unreadable.isEmpty()
            ? client.checkSoleVoter(local, responses)
            : Optional.of(unreadable + " cannot read their logs, and may belong to a cluster");
    resetDelay(refusal.orElse(""));
    if (refusal.isEmpty()) {
      host.bootstrapCluster();
    }
  }

  /**
   * Seals the voters and installs a generation, unless their second reports forbid it or another
   * node has the best log then. An operator has confirmed {@code proposal} if it needs that.
   */
  private boolean recoverCluster(Recover proposal, Survey survey) throws IOException {
    boolean mayLackCommits =
        proposal.needsConfirmation()
            || !RecoveryRules.listReportsWithLaterLeader(proposal.source(), survey.reports)
                .isEmpty();
    long generation = RecoveryRules.chooseGeneration(survey.responses.values());
    if (mayLackCommits) {
      // The random part tells apart two histories that start from one backup.
      generation +=
          ThreadLocalRandom.current()
              .nextLong(GenerationHistory.LOST_HISTORY_GAP, RecoveryRules.MAX_GENERATION_JUMP);
    }
    List<String> voters =
        proposal.source().configuration().streamAllMembers().map(Member::address).toList();
    List<String> participants =
        survey.reports.stream()
            .map(VoterReport::address)
            .filter(address -> voters.contains(address) || address.equals(endpoint.getAddress()))
            .toList();
    SealRequest seal = new SealRequest(proposal.source().history().clusterId(), generation);
    List<VoterReport> sealed = client.sealNodes(participants, seal);
    Decision decision = RecoveryRules.decideRecovery(sealed);
    if (decision instanceof Recover recovery && !recovery.isCoveredBy(proposal)) {
      List<String> unsealed = new ArrayList<>(participants);
      sealed.forEach(report -> unsealed.remove(report.address()));
      Map<String, VoterReport> responses =
          client.callNodes(
              unsealed, VoterMethods.SURVEY, endpoint.getAddress(), settings.getLeaderTimeout());
      decision = RecoveryRules.decideRecovery(sealed, responses.values());
    }
    LogSummary source =
        decision instanceof Recover recovery && recovery.isCoveredBy(proposal)
            ? findLocalSource(recovery, sealed).orElse(null)
            : null;
    if (source == null) {
      return false;
    }
    List<String> targets =
        sealed.stream()
            .map(VoterReport::address)
            .filter(source.configuration().listAddresses()::contains)
            .toList();
    LOG.info("recovering generation {} from {} on {}", generation, source.last(), targets);
    Long firstTerm = mayLackCommits ? RecoveryRules.chooseFirstTerm(survey.reports) : null;
    GenerationHistory history =
        source.history().addFork(generation, source.last(), firstTerm, seal.sealId());
    client.installGeneration(
        new Generation(history, source.configuration().members(), seal.sealId()),
        targets,
        source,
        _ -> {});
    return true;
  }

  /**
   * Returns whether no log is better than this node's, and the delay has elapsed. Of several equal
   * logs, the one that the rules prefer starts first.
   */
  private boolean isDue(Recover recovery, List<VoterReport> reports) {
    Duration delay =
        settings.getRecoveryDelay(recovery.absentAddresses().size(), recovery.quorumRunning());
    if (!recovery.source().member().address().equals(endpoint.getAddress())) {
      delay = delay.plus(settings.getLeaderTimeout().multipliedBy(2));
    }
    if (failed) {
      // The others waited while this node replayed its log, and get the next turn.
      delay = delay.plus(settings.getLeaderTimeout().multipliedBy(4));
    }
    return recoverableTime.compareTo(delay) >= 0 && findLocalSource(recovery, reports).isPresent();
  }

  private Optional<LogSummary> findLocalSource(Recover recovery, List<VoterReport> reports) {
    return RecoveryRules.streamLogs(reports)
        .filter(log -> log.member().address().equals(endpoint.getAddress()))
        .filter(log -> log.last().equals(recovery.source().last()))
        .findFirst();
  }

  /** Counts a bounded time per round, so that a pause of this process is not taken for waiting. */
  private void advanceDelay() {
    long now = System.nanoTime();
    long limit = settings.getLeaderTimeout().plus(settings.getPollInterval()).toNanos();
    recoverableTime = recoverableTime.plusNanos(Math.min(now - previousRoundNanos, limit));
    previousRoundNanos = now;
    refusalReason = "";
  }

  /** Refusals are normal while nodes start, so only one that lasts is logged. */
  private void resetDelay(String reason) {
    recoverableTime = Duration.ZERO;
    previousRoundNanos = System.nanoTime();
    if (!reason.equals(refusalReason)) {
      refusalReason = reason;
      refusedAtNanos = previousRoundNanos;
      isRefusalLogged = false;
    } else if (!reason.isEmpty()
        && !isRefusalLogged
        && previousRoundNanos - refusedAtNanos > settings.absentVoterDelay().toNanos()) {
      LOG.error(
          "{} has no leader: {}; see docs/backup-and-recovery.md", endpoint.getAddress(), reason);
      isRefusalLogged = true;
    }
  }
}
