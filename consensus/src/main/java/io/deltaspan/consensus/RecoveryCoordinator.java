package io.deltaspan.consensus;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Futures;
import io.deltaspan.consensus.RecoveryRules.FollowLeader;
import io.deltaspan.consensus.RecoveryRules.Recover;
import io.deltaspan.consensus.RecoveryRules.Refuse;
import io.deltaspan.consensus.VoterMethods.Generation;
import io.deltaspan.consensus.VoterMethods.InstallRequest;
import io.deltaspan.consensus.VoterMethods.SealRequest;
import io.deltaspan.consensus.VoterReport.ServerStatus;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Surveys the voters while this node has no leader, and carries out {@link RecoveryRules}. */
final class RecoveryCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryCoordinator.class);

  /** Refusals are normal while nodes start, so only one that repeats this often is logged. */
  private static final int LOGGED_REFUSAL_COUNT = 20;

  private final VoterHost host;
  private final RpcEndpoint endpoint;
  private final Supplier<List<String>> seedAddresses;
  private final LogSettings settings;
  private Duration recoverableTime = Duration.ZERO;
  private long previousRoundNanos = System.nanoTime();
  private String refusalReason = "";
  private long refusalCount;

  RecoveryCoordinator(
      VoterHost host,
      RpcEndpoint endpoint,
      Supplier<List<String>> seedAddresses,
      LogSettings settings) {
    this.host = host;
    this.endpoint = endpoint;
    this.seedAddresses = seedAddresses;
    this.settings = settings;
  }

  /** Returns why the last survey allowed no recovery, or an empty string. */
  String getRefusalReason() {
    return refusalReason;
  }

  void runRound() throws IOException {
    VoterReport local = host.createReport();
    if (local.server() != null && local.server().leaderActive()) {
      resetDelay("");
      return;
    }
    List<VoterReport> reports = surveyNodes(local);
    if (host.isBootstrapPending()) {
      bootstrapCluster(reports);
      return;
    }
    for (ServerStatus server : RecoveryRules.streamServers(reports).toList()) {
      host.releaseIfRemoved(server);
      if (RecoveryRules.findConflict(server.lineage(), local.logs().stream()).isPresent()) {
        // A former voter gets no other request from the leader.
        callNodes(
            List.of(server.member().address()),
            VoterMethods.REPORT_CONFLICT,
            local.address(),
            settings.getLeaderTimeout());
      }
    }
    switch (RecoveryRules.decideRecovery(reports)) {
      case FollowLeader _ -> resetDelay("");
      case Refuse refusal -> resetDelay(refusal.reason());
      case Recover recovery -> {
        advanceDelay();
        if (findLocalSource(recovery, reports).isPresent()) {
          recoverCluster(recovery, reports);
        }
      }
    }
  }

  private void bootstrapCluster(List<VoterReport> reports) throws IOException {
    if (RecoveryRules.streamLogs(reports).findAny().isPresent()) {
      LOG.warn("not forming a new cluster: a seed node already belongs to one");
      host.cancelBootstrap();
    } else {
      host.bootstrapCluster();
    }
  }

  private void recoverCluster(Recover proposal, List<VoterReport> reports) throws IOException {
    long generation = RecoveryRules.chooseGeneration(reports);
    List<String> voters = proposal.source().configuration().listAddresses();
    List<String> participants =
        reports.stream()
            .map(VoterReport::address)
            .filter(address -> voters.contains(address) || address.equals(endpoint.getAddress()))
            .toList();
    SealRequest seal = new SealRequest(proposal.source().lineage().clusterId(), generation);
    Duration timeout = settings.getCallTimeout(0);
    List<String> acceptors =
        callNodes(participants, VoterMethods.SEAL, seal, timeout).entrySet().stream()
            .filter(Map.Entry::getValue)
            .map(Map.Entry::getKey)
            .toList();
    List<VoterReport> sealed =
        RecoveryRules.selectSealed(
            callNodes(acceptors, VoterMethods.SURVEY, endpoint.getAddress(), timeout).values(),
            generation);
    if (RecoveryRules.decideRecovery(sealed) instanceof Recover recovery) {
      Optional<LogSummary> source = findLocalSource(recovery, sealed);
      if (source.isPresent()) {
        installGeneration(source.get(), generation, sealed);
      }
    }
  }

  private void installGeneration(LogSummary source, long generation, List<VoterReport> sealed)
      throws IOException {
    List<String> targets =
        sealed.stream()
            .map(VoterReport::address)
            .filter(source.configuration().listAddresses()::contains)
            .toList();
    LOG.info("recovering generation {} from {} on {}", generation, source.last(), targets);
    byte[] state = host.replayLog(source, generation);
    Lineage lineage = source.lineage().addFork(generation, source.last());
    InstallRequest request =
        new InstallRequest(new Generation(lineage, source.configuration().members()), state);
    callNodes(targets, VoterMethods.INSTALL, request, settings.getCallTimeout(state.length));
    resetDelay("");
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
    if (recoverableTime.compareTo(delay) < 0) {
      return Optional.empty();
    }
    return RecoveryRules.streamLogs(reports)
        .filter(log -> log.member().address().equals(endpoint.getAddress()))
        .filter(log -> log.last().equals(best.last()))
        .findFirst();
  }

  /** Surveys the seeds, then every node that the reports mention, within the local cluster. */
  private List<VoterReport> surveyNodes(VoterReport local) {
    Map<String, VoterReport> reports = new TreeMap<>(Map.of(local.address(), local));
    Set<String> surveyed = new HashSet<>(reports.keySet());
    while (true) {
      List<String> pending =
          Stream.concat(seedAddresses.get().stream(), streamMentionedAddresses(reports.values()))
              .filter(surveyed::add)
              .toList();
      if (pending.isEmpty()) {
        return List.copyOf(reports.values());
      }
      callNodes(pending, VoterMethods.SURVEY, local.address(), settings.getLeaderTimeout())
          .values()
          .stream()
          .filter(report -> isSameCluster(local, report))
          .forEach(report -> reports.put(report.address(), report));
    }
  }

  private static Stream<String> streamMentionedAddresses(Collection<VoterReport> reports) {
    return Stream.concat(
        reports.stream().flatMap(report -> report.contactAddresses().stream()),
        RecoveryRules.streamLogs(reports)
            .flatMap(log -> log.configuration().streamAllMembers())
            .map(Member::address));
  }

  private static boolean isSameCluster(VoterReport local, VoterReport remote) {
    List<VoterReport> both = List.of(local, remote);
    Stream<Lineage> lineages =
        Stream.concat(
            RecoveryRules.streamLogs(both).map(LogSummary::lineage),
            RecoveryRules.streamServers(both).map(ServerStatus::lineage));
    return lineages.map(Lineage::clusterId).distinct().count() <= 1;
  }

  /** Calls all {@code addresses} in parallel, and returns the responses of those that succeed. */
  private <Q, R> Map<String, R> callNodes(
      List<String> addresses, RpcMethod<Q, R> method, Q request, Duration timeout) {
    Map<String, CompletableFuture<R>> calls = new TreeMap<>();
    addresses.forEach(
        address -> calls.put(address, endpoint.call(address, method, request, timeout)));
    Map<String, R> responses = new TreeMap<>();
    calls.forEach(
        (address, call) -> {
          try {
            responses.put(address, Futures.awaitResult(call));
          } catch (DeltaspanException failure) {
            LOG.debug("{} at {} failed: {}", method.name(), address, failure.getMessage());
          }
        });
    return responses;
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
      LOG.error("{} has no leader: {}", endpoint.getAddress(), reason);
    }
    refusalReason = reason;
    recoverableTime = Duration.ZERO;
    previousRoundNanos = System.nanoTime();
  }
}
