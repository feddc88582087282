package io.deltaspan.consensus;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.consensus.VoterReport.ServerStatus;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.util.Collection;
import java.util.List;

/**
 * Keeps a node from following a leader whose term is below the one that it remembers. The voters of
 * such a leader are obsolete, unless an operator has discarded the later history: most of its
 * voters then respond without a later log.
 */
public final class LeaderVerifier {
  private final RpcEndpoint endpoint;
  private final KnownClusterState knownState;
  private final LogSettings settings;
  private final VoterStateCollector survey;

  public LeaderVerifier(RpcEndpoint endpoint, KnownClusterState knownState) {
    this(endpoint, knownState, LogSettings.DEFAULT.scaleTimeouts(endpoint::getTimeoutScale));
  }

  LeaderVerifier(RpcEndpoint endpoint, KnownClusterState knownState, LogSettings settings) {
    this.endpoint = endpoint;
    this.knownState = knownState;
    this.settings = settings;
    survey = new VoterStateCollector(endpoint, knownState, settings);
  }

  /** Returns the term of the leader that this node remembers, or 0. */
  public long getKnownTerm() {
    return knownState.knownLeader().get().map(KnownClusterState.KnownLeader::term).orElse(0L);
  }

  /**
   * Returns the lowest term to accept once this node follows the leader at {@code address}. Fails
   * with {@code CONFLICT} if that leader is obsolete, and with {@code UNAVAILABLE} if that is
   * unknown.
   */
  public long verifyLeader(String address) {
    VoterReport leader = fetchReport(address);
    ServerStatus server = leader.server();
    if (server == null || !server.applied().isAfter(LogPosition.ORIGIN)) {
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, address + " has applied no entry");
    }
    long term = server.applied().term();
    long knownTerm = getKnownTerm();
    if (term >= knownTerm) {
      return knownTerm;
    }
    VoterReport local = fetchReport(endpoint.getAddress());
    if (leader.findCatalogId().isPresent() && !hasSameCatalog(local, leader)) {
      // That leader refuses the registration, and names both clusters.
      return knownTerm;
    }
    Collection<VoterReport> reports = surveyCatalog(local);
    if (!mayHaveLaterLog(term, reports)) {
      return term;
    }
    if (isSuperseded(server, local)) {
      var _ =
          endpoint.call(
              address, VoterMethods.REPORT_CONFLICT, local.address(), settings.getCallTimeout(0));
    }
    throw new DeltaspanException(ErrorCode.CONFLICT, describeConflict(server, local));
  }

  /** Fails with {@code DATA_LOST}, which stops the sender, if a rebuild or restore replaced it. */
  void verifyJoin(VoterMethods.JoinRequest request, VoterReport local) {
    if (!precedesRebuildOrRestore(request.term())) {
      return;
    }
    Collection<VoterReport> reports = surveyCatalog(local);
    for (ServerStatus server : RecoveryRules.streamServers(reports).toList()) {
      if (server.history().equals(request.history())
          && isSuperseded(server, local)
          && mayHaveLaterLog(request.term(), reports)) {
        throw new DeltaspanException(
            ErrorCode.DATA_LOST, describeConflict(server, local) + "; see docs/voter-recovery.md");
      }
    }
  }

  /** Returns whether most voters of a leader after {@code term} are absent or have a later log. */
  private static boolean mayHaveLaterLog(long term, Collection<VoterReport> reports) {
    List<String> earlierAddresses =
        reports.stream()
            .filter(report -> !report.logUnreadable())
            .filter(
                report ->
                    RecoveryRules.streamAllLogs(List.of(report))
                        .allMatch(log -> log.last().term() <= term))
            .map(VoterReport::address)
            .toList();
    return reports.stream()
        .anyMatch(
            report ->
                report.knowsLeaderAfter(term) && !report.hasVoterMajorityIn(earlierAddresses));
  }

  /**
   * A rebuild that added no voter, or a history of mostly the same voters, may have been abandoned,
   * so one disk of it must not stop a running cluster.
   */
  private boolean isSuperseded(ServerStatus server, VoterReport local) {
    return server.applied().isAfter(LogPosition.ORIGIN)
        && precedesRebuildOrRestore(server.applied().term())
        && local.listKnownVoters().size() > 1
        && !local.hasVoterMajorityIn(server.appliedConfiguration().listAddresses());
  }

  private boolean precedesRebuildOrRestore(long term) {
    return getKnownTerm() - term >= GenerationHistory.REBUILD_GAP;
  }

  private static String describeConflict(ServerStatus server, VoterReport local) {
    return ("%s remembers a later leader, with the voters %s, than that of the voters %s. Stop the"
            + " obsolete voters; to discard the later history instead, move raft/ and node.json away"
            + " on its nodes and restart them")
        .formatted(
            local.address(),
            local.listKnownVoters(),
            server.appliedConfiguration().listAddresses());
  }

  private List<VoterReport> surveyCatalog(VoterReport local) {
    return survey.surveyNodes(local).values().stream()
        .filter(report -> hasSameCatalog(local, report))
        .toList();
  }

  private static boolean hasSameCatalog(VoterReport local, VoterReport remote) {
    return local.findCatalogId().equals(remote.findCatalogId());
  }

  private VoterReport fetchReport(String address) {
    return Futures.awaitResult(
        endpoint.call(
            address, VoterMethods.SURVEY, endpoint.getAddress(), settings.getCallTimeout(0)));
  }
}
