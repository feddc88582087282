package io.deltaspan.consensus;

import io.deltaspan.consensus.RecoveryRules.FollowLeader;
import io.deltaspan.consensus.RecoveryRules.Recover;
import io.deltaspan.consensus.RecoveryRules.Refuse;
import io.deltaspan.consensus.VoterMethods.Generation;
import io.deltaspan.consensus.VoterMethods.SealRequest;
import io.deltaspan.consensus.VoterReport.ServerStatus;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Surveys the voters while this node has no leader, and carries out {@link RecoveryRules}. */
final class RecoveryCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryCoordinator.class);

  /** Refusals are normal while nodes start, so only one that repeats this often is logged. */
  private static final int LOGGED_REFUSAL_COUNT = 20;

  private final VoterHost host;
  private final RpcEndpoint endpoint;
  private final VoterClient client;
  private final LogSettings settings;
  private Duration recoverableTime = Duration.ZERO;
  private long previousRoundNanos = System.nanoTime();
  private String refusalReason = "";
  private long refusalCount;
  private boolean failed;

  RecoveryCoordinator(
      VoterHost host, RpcEndpoint endpoint, VoterClient client, LogSettings settings) {
    this.host = host;
    this.endpoint = endpoint;
    this.client = client;
    this.settings = settings;
  }

  /** Returns why the last survey allowed no recovery, or an empty string. */
  String getRefusalReason() {
    return refusalReason;
  }

  void runRound() throws IOException {
    VoterReport local = host.createReport();
    if (local.server() != null && local.server().leaderActive()) {
      failed = false;
      resetDelay("");
      return;
    }
    Map<String, VoterReport> responses = client.surveyNodes(local);
    if (host.isBootstrapPending()) {
      bootstrapCluster(local, responses);
      return;
    }
    List<VoterReport> reports =
        VoterClient.listReports(responses).stream()
            .filter(report -> RecoveryRules.isSameCluster(local, report))
            .toList();
    for (ServerStatus server : RecoveryRules.streamServers(reports).toList()) {
      host.releaseIfRemoved(server);
      if (RecoveryRules.findConflict(server.history(), local.logs().stream()).isPresent()) {
        // A former voter gets no other request from the leader.
        client.callNodes(
            List.of(server.member().address()),
            VoterMethods.REPORT_CONFLICT,
            local.address(),
            settings.getLeaderTimeout());
      }
    }
    switch (RecoveryRules.proposeRecovery(reports, local.address())) {
      case FollowLeader _ -> resetDelay("");
      case Refuse refusal -> resetDelay(refusal.reason());
      case Recover recovery -> {
        Optional<String> refusal = checkSoleVoter(recovery, local, responses);
        refusal.ifPresentOrElse(this::resetDelay, this::advanceDelay);
        if (refusal.isEmpty() && findLocalSource(recovery, reports).isPresent()) {
          recoverCluster(recovery, reports);
        } else {
          recoverWithoutStalledNodes(recovery, reports);
        }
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

  /**
   * A node can answer surveys and yet start no recovery, as when it cannot open connections. After
   * a timeout for each, the nodes with longer logs count as absent, and are not sealed.
   */
  private void recoverWithoutStalledNodes(Recover proposal, List<VoterReport> reports)
      throws IOException {
    List<VoterReport> remaining = RecoveryRules.omitLongerLogs(reports, endpoint.getAddress());
    int stalledCount = reports.size() - remaining.size();
    if (stalledCount > 0
        && recoverableTime.compareTo(settings.getCoordinatorTimeout().multipliedBy(stalledCount))
            > 0
        && RecoveryRules.decideRecovery(remaining) instanceof Recover fallback
        && !fallback.hasSoleVoter()
        && fallback.source().configuration().equals(proposal.source().configuration())
        && findLocalSource(fallback, remaining).isPresent()) {
      recoverCluster(fallback, remaining);
    }
  }

  private void bootstrapCluster(VoterReport local, Map<String, VoterReport> responses)
      throws IOException {
    if (RecoveryRules.streamAllLogs(responses.values()).findAny().isPresent()) {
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

  private void recoverCluster(Recover proposal, List<VoterReport> reports) throws IOException {
    boolean mayLackCommits =
        proposal.reliesOnCopies()
            || !RecoveryRules.listReportsWithLaterLeader(proposal.source(), reports).isEmpty();
    long generation =
        mayLackCommits
            ? RecoveryRules.chooseGenerationAfterLoss(reports, System.currentTimeMillis())
            : RecoveryRules.chooseGeneration(reports);
    List<String> voters = proposal.source().configuration().listAddresses();
    List<String> participants =
        reports.stream()
            .map(VoterReport::address)
            .filter(address -> voters.contains(address) || address.equals(endpoint.getAddress()))
            .toList();
    List<VoterReport> sealed =
        client.sealNodes(
            participants,
            new SealRequest(proposal.source().history().clusterId(), generation, false));
    RecoveryRules.Decision decision = RecoveryRules.decideRecovery(sealed);
    if (decision instanceof Refuse) {
      List<String> unsealed = new ArrayList<>(participants);
      sealed.forEach(report -> unsealed.remove(report.address()));
      Map<String, VoterReport> responses =
          client.callNodes(
              unsealed, VoterMethods.SURVEY, endpoint.getAddress(), settings.getLeaderTimeout());
      decision = RecoveryRules.decideRecovery(sealed, responses.values());
    }
    if (decision instanceof Recover recovery) {
      Optional<LogSummary> source = findLocalSource(recovery, sealed);
      if (source.isPresent() && recovery.reliesOnCopies() && !mayLackCommits) {
        // An original log could not be sealed, so a lost history may have used this generation.
        recoverCluster(recovery, reports);
      } else if (source.isPresent()) {
        installGeneration(source.get(), generation, sealed, mayLackCommits);
      }
    }
  }

  private void installGeneration(
      LogSummary source, long generation, List<VoterReport> sealed, boolean mayLackCommits)
      throws IOException {
    List<String> targets =
        sealed.stream()
            .map(VoterReport::address)
            .filter(source.configuration().listAddresses()::contains)
            .toList();
    LOG.info("recovering generation {} from {} on {}", generation, source.last(), targets);
    GenerationHistory history =
        source
            .history()
            .addFork(
                new GenerationHistory.Fork(
                    generation, source.last(), false, null, mayLackCommits ? generation : null));
    failed = true;
    try {
      client.installGeneration(
          new Generation(history, source.configuration().members()),
          targets,
          source,
          mayLackCommits ? ReplicatedState::recordRecoveryFromCopies : _ -> {});
      failed = false;
    } finally {
      resetDelay("");
    }
  }

  /**
   * Returns this node's best log if no other is better and the delay has elapsed. Of several equal
   * logs, the one that the rules prefer starts first.
   */
  private Optional<LogSummary> findLocalSource(Recover recovery, List<VoterReport> reports) {
    LogSummary best = recovery.source();
    Duration delay = settings.getRecoveryDelay(recovery);
    if (!best.member().address().equals(endpoint.getAddress())) {
      delay = delay.plus(settings.getLeaderTimeout().multipliedBy(2));
    }
    if (failed) {
      // The others waited while this node replayed its log, and get the next turn.
      delay = delay.plus(settings.getLeaderTimeout().multipliedBy(4));
    }
    if (recoverableTime.compareTo(delay) < 0) {
      return Optional.empty();
    }
    return RecoveryRules.streamLogs(reports)
        .filter(log -> log.member().address().equals(endpoint.getAddress()))
        .filter(log -> log.last().equals(best.last()))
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

  private void resetDelay(String reason) {
    refusalCount = reason.equals(refusalReason) ? refusalCount + 1 : 0;
    if (!reason.isEmpty() && refusalCount == LOGGED_REFUSAL_COUNT) {
      LOG.error("{} has no leader: {}; see docs/voter-recovery.md", endpoint.getAddress(), reason);
    }
    refusalReason = reason;
    recoverableTime = Duration.ZERO;
    previousRoundNanos = System.nanoTime();
  }
}
