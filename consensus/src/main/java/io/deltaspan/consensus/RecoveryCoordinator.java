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
   * Why no recovery is possible.
   *
   * @param waitsForVoters whether absent voters or an operator's confirmation would allow one
   */
  record Refusal(String reason, boolean waitsForVoters) {
    static final Refusal NONE = new Refusal("", false);
  }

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

    String describeLongerLogs(Recover recovery) {
      List<String> addresses = RecoveryRules.listLongerUnusableLogs(recovery.source(), reports);
      return addresses.isEmpty()
          ? ""
          : ("; %s count as absent, since their logs are damaged or at other addresses, and had"
                  + " entries that no usable log has; to keep those, undo the move or run 'deltaspan cluster rebuild'")
              .formatted(addresses);
    }
  }

  /** The members on which an attempt installed its generation. */
  private enum InstallResult {
    NONE,
    MINORITY,
    MAJORITY
  }

  private static final Logger LOG = LoggerFactory.getLogger(RecoveryCoordinator.class);

  private final VoterHost host;
  private final RpcEndpoint endpoint;
  private final VoterClient client;
  private final LogSettings settings;
  private final SurveyCalls calls;
  private final RecoveryTimer timer;
  private Refusal refusal = Refusal.NONE;
  private long refusedAtNanos = System.nanoTime();
  private boolean isRefusalLogged;

  /** The voters that call this node, and that its own calls do not reach. */
  private volatile List<String> unreachableVoters = List.of();

  RecoveryCoordinator(
      VoterHost host,
      RpcEndpoint endpoint,
      VoterClient client,
      LogSettings settings,
      VoterContacts contacts) {
    this.host = host;
    this.endpoint = endpoint;
    this.client = client;
    this.settings = settings;
    calls = new SurveyCalls(endpoint, settings, contacts);
    timer = new RecoveryTimer(settings, endpoint.getAddress());
  }

  /**
   * Runs one survey, and the recovery that it allows. Returns why it allows none. A wait for absent
   * voters is normal while nodes start, and is returned once it lasts.
   */
  Refusal runRound() throws IOException {
    VoterReport local = host.createReport();
    if (local.server() != null && local.server().leaderActive()) {
      if (local.server().applied().isAfter(LogPosition.ORIGIN)) {
        timer.recordCommit();
      }
      calls.clearCalls();
      unreachableVoters = List.of();
      postponeRecovery(Refusal.NONE);
    } else if (host.isBootstrapPending()) {
      bootstrapCluster(local, client.surveyNodes(local, settings.getLeaderTimeout()));
    } else {
      Survey survey = createSurvey(local, client.surveyVoters(local, calls));
      unreachableVoters =
          RecoveryRules.streamLogs(List.of(local))
              .flatMap(log -> log.configuration().listAddresses().stream())
              .distinct()
              .filter(calls::isUnreachableCaller)
              .toList();
      host.checkLogs(RecoveryRules.streamServers(survey.reports).toList());
      switch (RecoveryRules.proposeRecovery(survey.reports)) {
        case FollowLeader _ -> postponeRecovery(Refusal.NONE);
        case Recover recovery when !recovery.needsConfirmation() ->
            recoverAfterDelay(recovery, local, survey);
        case Decision _ when survey.reports.stream().anyMatch(VoterReport::coordinating) ->
            postponeRecovery(Refusal.NONE);
        case Decision _ when !unreachableVoters.isEmpty() ->
            postponeRecovery(new Refusal(describeUnreachableVoters(unreachableVoters), false));
        case Refuse refused ->
            postponeRecovery(new Refusal(refused.reason() + survey.describeFork(), false));
        case Recover recovery ->
            postponeRecovery(
                new Refusal(
                    RecoveryWait.describeWait(host.describeNodes(recovery.absentAddresses()))
                        + survey.describeLongerLogs(recovery)
                        + survey.describeFork(),
                    true));
      }
    }
    return isRefusalLogged || !refusal.waitsForVoters() ? refusal : Refusal.NONE;
  }

  /** Throws if this node's surveys miss running voters, so that the client asks another node. */
  void checkConnections() {
    List<String> addresses = unreachableVoters;
    if (!addresses.isEmpty()) {
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, describeUnreachableVoters(addresses));
    }
  }

  private String describeUnreachableVoters(List<String> addresses) {
    return "%s cannot connect to the voters %s, which are running; repair the connection, or stop the faulty node"
        .formatted(endpoint.getAddress(), addresses);
  }

  /** A confirmation is only an argument of this call, so it cannot apply to a later recovery. */
  RecoveryPlan requestRecovery(@Nullable String recoveryId) throws IOException {
    // A voter that responds late is not absent.
    Survey survey = surveyCluster(host.createReport(), settings.getCallTimeout(0));
    Recover recovery = findWaitingRecovery(survey);
    RecoveryPlan plan = new RecoveryPlan(recovery.computeId(), describeAbsentVoters(recovery));
    if (recoveryId == null) {
      return plan;
    }
    if (!recoveryId.equals(plan.recoveryId())) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "recovery_id %s is outdated: the cluster now waits for the voters %s; check them, and plan the recovery again"
              .formatted(recoveryId, plan.absentVoters()));
    }
    LOG.warn("an operator accepts a recovery without the voters {}", plan.absentVoters());
    if (recoverCluster(recovery, survey) == InstallResult.NONE) {
      throw new IOException("the voters changed during the recovery, or cannot write their logs");
    }
    return plan;
  }

  /** Only a node with a log knows the names of the machines. */
  private List<String> describeAbsentVoters(Recover recovery) {
    return List.of(
        Futures.awaitResult(
            endpoint.call(
                recovery.source().member().address(),
                VoterMethods.DESCRIBE_NODES,
                recovery.absentAddresses().toArray(String[]::new),
                VoterMethods.OPERATOR_TIMEOUT)));
  }

  private Recover findWaitingRecovery(Survey survey) {
    Decision decision = RecoveryRules.proposeRecovery(survey.reports);
    if (decision instanceof Recover recovery && recovery.needsConfirmation()) {
      checkConnections();
      List<String> forkedVoters =
          survey.forkedAddresses.stream().filter(recovery.absentAddresses()::contains).toList();
      if (!forkedVoters.isEmpty()) {
        // Nothing in the logs shows which of two confirmations was the later one.
        throw new DeltaspanException(
            ErrorCode.CONFLICT,
            ("the voters %s are not absent, but have another history of this cluster, whose commits"
                    + " this recovery would discard; stop the nodes of the history that you give up,"
                    + " and repeat the command; see docs/backup-and-recovery.md")
                .formatted(forkedVoters));
      }
      return recovery;
    }
    if (decision instanceof Refuse refused) {
      checkConnections();
      // The client then tries the other addresses, whose history may have enough logs.
      throw new DeltaspanException(
          survey.forkedAddresses.isEmpty() ? ErrorCode.CONFLICT : ErrorCode.UNAVAILABLE,
          "a confirmation is not enough: %s%s; see docs/backup-and-recovery.md"
              .formatted(refused.reason(), survey.describeFork()));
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
        surveyCluster(local, settings.getLeaderTimeout()).reports.stream()
            .filter(
                report ->
                    report.server() == null || !report.server().history().equals(target.history()))
            .toList();
    Decision decision = RecoveryRules.proposeRecovery(reports);
    if (decision instanceof FollowLeader
        || (decision instanceof Recover recovery && !recovery.needsConfirmation())) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "the history of " + local.address() + " has a leader, or recovers by itself");
    }
    LOG.warn("an operator abandons this node's history for that of {}", adoption.sourceAddress());
    return host.handleDetach(adoption);
  }

  private Survey surveyCluster(VoterReport local, Duration timeout) {
    return createSurvey(local, client.surveyNodes(local, timeout));
  }

  private static Survey createSurvey(VoterReport local, Map<String, VoterReport> responses) {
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
    Optional<String> reason = checkSoleVoter(proposal, local, survey.responses);
    if (reason.isPresent()) {
      postponeRecovery(new Refusal(reason.get(), false));
      return;
    }
    refusal = Refusal.NONE;
    if (timer.advanceTimer(proposal, survey.reports)) {
      boolean isInstalled = false;
      try {
        isInstalled = recoverCluster(proposal, survey) == InstallResult.MAJORITY;
      } finally {
        timer.recordAttempt(isInstalled);
        calls.clearCalls();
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
    Optional<String> reason =
        unreadable.isEmpty()
            ? client.checkSoleVoter(local, responses)
            : Optional.of(unreadable + " cannot read their logs, and may belong to a cluster");
    postponeRecovery(new Refusal(reason.orElse(""), false));
    if (reason.isEmpty()) {
      host.bootstrapCluster();
    }
  }

  /**
   * Seals the voters and installs a generation, unless their second reports forbid it. An operator
   * has confirmed {@code proposal} if it needs that.
   */
  private InstallResult recoverCluster(Recover proposal, Survey survey) throws IOException {
    host.countCoordinators(1);
    try {
      return sealAndInstall(proposal, survey);
    } finally {
      host.countCoordinators(-1);
    }
  }

  private InstallResult sealAndInstall(Recover proposal, Survey survey) throws IOException {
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
            .filter(
                report ->
                    voters.contains(report.address()) || report.logs().contains(proposal.source()))
            .map(VoterReport::address)
            .toList();
    SealRequest seal = new SealRequest(proposal.source().history().clusterId(), generation);
    List<VoterReport> sealed = client.sealNodes(participants, seal);
    // Any node's moved log can make a voter count as absent.
    List<String> others = new ArrayList<>(participants);
    survey.reports.stream()
        .filter(report -> !report.movedLogs().isEmpty() && !others.contains(report.address()))
        .forEach(report -> others.add(report.address()));
    sealed.forEach(report -> others.remove(report.address()));
    List<VoterReport> unsealed =
        RecoveryRules.selectUnsealed(
            client
                .callNodes(
                    others, VoterMethods.SURVEY, endpoint.getAddress(), settings.getLeaderTimeout())
                .values(),
            generation);
    unsealed.forEach(report -> others.remove(report.address()));
    if (!(RecoveryRules.decideRecovery(sealed, unsealed) instanceof Recover recovery)
        || !recovery.isCoveredBy(proposal)
        // The holder of a longer log may only have responded late.
        || (others.contains(proposal.source().member().address())
            && proposal.source().endsAfter(recovery.source()))) {
      return InstallResult.NONE;
    }
    LogSummary source = findLocalSource(recovery, sealed).orElse(recovery.source());
    List<String> targets =
        sealed.stream()
            .map(VoterReport::address)
            .filter(Configuration.of(recovery.members()).listAddresses()::contains)
            .toList();
    LOG.info("recovering generation {} from {} on {}", generation, source.last(), targets);
    Long firstTerm = mayLackCommits ? RecoveryRules.chooseFirstTerm(survey.reports) : null;
    GenerationHistory history =
        source.history().addFork(generation, source.last(), firstTerm, seal.sealId());
    Generation installed = new Generation(history, recovery.members(), seal.sealId());
    boolean hasQuorum =
        source.member().address().equals(endpoint.getAddress())
            ? client.installGeneration(installed, targets, source, _ -> {})
            : client.relayGeneration(installed, targets, source);
    return hasQuorum ? InstallResult.MAJORITY : InstallResult.MINORITY;
  }

  private Optional<LogSummary> findLocalSource(Recover recovery, List<VoterReport> reports) {
    return RecoveryRules.streamLogs(reports)
        .filter(log -> log.member().address().equals(endpoint.getAddress()))
        .filter(log -> log.last().equals(recovery.source().last()))
        .findFirst();
  }

  /** Refusals are normal while nodes start, so only one that lasts is logged. */
  private void postponeRecovery(Refusal latest) {
    timer.restartTimer();
    if (!latest.equals(refusal)) {
      refusal = latest;
      refusedAtNanos = System.nanoTime();
      isRefusalLogged = false;
    } else if (!latest.reason().isEmpty()
        && !isRefusalLogged
        && System.nanoTime() - refusedAtNanos > settings.absentVoterDelay().toNanos()) {
      LOG.error(
          "{} has no leader: {}; see docs/backup-and-recovery.md",
          endpoint.getAddress(),
          latest.reason());
      isRefusalLogged = true;
    }
  }
}
