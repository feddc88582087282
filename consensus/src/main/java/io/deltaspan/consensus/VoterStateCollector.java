package io.deltaspan.consensus;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Futures;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Finds the other nodes of a cluster, and collects their reports. */
final class VoterStateCollector {
  private static final Logger LOG = LoggerFactory.getLogger(VoterStateCollector.class);

  private final RpcEndpoint endpoint;
  private final KnownClusterState knownState;

  VoterStateCollector(RpcEndpoint endpoint, KnownClusterState knownState) {
    this.endpoint = endpoint;
    this.knownState = knownState;
  }

  Map<String, VoterReport> surveyNodes(VoterReport local, Duration timeout) {
    return collectReports(
        local,
        true,
        addresses ->
            callNodes(addresses, VoterMethods.SURVEY.allowAliases(), local.address(), timeout));
  }

  Map<String, VoterReport> surveyVoters(VoterReport local, SurveyCalls calls) {
    return collectReports(local, false, calls::fetchReports);
  }

  /**
   * Surveys the seeds, then the nodes that the reports mention, within the local cluster. Returns
   * the reports by the address that was called.
   */
  private Map<String, VoterReport> collectReports(
      VoterReport local,
      boolean includesAllNodes,
      Function<List<String>, Map<String, VoterReport>> reportFetcher) {
    Map<String, VoterReport> reports = new TreeMap<>(Map.of(local.address(), local));
    Set<String> surveyed = new HashSet<>(reports.keySet());
    // Other nodes keep the logs of all clusters, which stop a bootstrap or a rebuild.
    boolean isVoter = !local.logs().isEmpty() || local.server() != null;
    while (true) {
      List<String> pending =
          Stream.of(
                  knownState.seedAddresses().get().stream(),
                  streamMentionedAddresses(reports.values()),
                  streamSearchingNodes(reports.values(), includesAllNodes))
              .flatMap(addresses -> addresses)
              .filter(surveyed::add)
              .toList();
      if (pending.isEmpty()) {
        return reports;
      }
      reportFetcher
          .apply(pending)
          .forEach(
              (address, report) -> {
                if (!isVoter || RecoveryRules.isSameCluster(local, report)) {
                  reports.put(address, report);
                }
              });
      removeForeignWorkers(reports.values());
    }
  }

  /** Removes the nodes without a log that belong to another catalog than those with one. */
  private static void removeForeignWorkers(Collection<VoterReport> reports) {
    List<String> catalogIds =
        reports.stream()
            .filter(report -> !report.logs().isEmpty() || !report.movedLogs().isEmpty())
            .flatMap(report -> report.findCatalogId().stream())
            .toList();
    if (!catalogIds.isEmpty()) {
      reports.removeIf(
          report ->
              report.server() == null
                  && !report.hasLog()
                  && report.findCatalogId().filter(id -> !catalogIds.contains(id)).isPresent());
    }
  }

  /**
   * A node without a log affects a recovery only if it knows more than the best log, or if that has
   * a sole voter. Calling the others would cost a new connection each.
   */
  private static Stream<String> streamSearchingNodes(
      Collection<VoterReport> reports, boolean includesAllNodes) {
    LogSummary best = RecoveryRules.findBestLog(RecoveryRules.streamLogs(reports)).orElse(null);
    return reports.stream()
        .flatMap(report -> report.searchingNodes().stream())
        .filter(
            contact ->
                includesAllNodes
                    || best == null
                    || best.configuration().members().size() == 1
                    || contact.leaderTerm() > best.last().term()
                    || contact.committed().isAfter(best.last()))
        .map(ReplicatedLog.Contact::address);
  }

  /** Omits the voters of detached logs, which may be those of a live cluster beside its copy. */
  private static Stream<String> streamMentionedAddresses(Collection<VoterReport> reports) {
    return Stream.concat(
        reports.stream()
            .flatMap(
                report ->
                    Stream.concat(
                        report.contactAddresses().stream(), report.knownVoters().stream())),
        RecoveryRules.streamAttachedLogs(reports)
            .flatMap(log -> log.configuration().streamAllMembers())
            .map(Member::address));
  }

  /** Calls all {@code addresses} in parallel, and returns the responses of those that succeed. */
  <Q, R> Map<String, R> callNodes(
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
            Level level =
                method.equals(VoterMethods.INSTALL) || method.equals(VoterMethods.DETACH)
                    ? Level.WARN
                    : Level.DEBUG;
            LOG.atLevel(level)
                .log("{} at {} failed: {}", method.name(), address, failure.getMessage());
          }
        });
    return responses;
  }
}
