package io.deltaspan.consensus;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.consensus.GenerationHistory.Fork;
import io.deltaspan.consensus.KnownClusterState.Adoption;
import io.deltaspan.consensus.ReplicatedLog.Rebuild;
import io.deltaspan.consensus.VoterMethods.Generation;
import io.deltaspan.consensus.VoterMethods.SealRequest;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last resort, on an operator's request: detaches the responding nodes from their cluster, and
 * starts a new cluster from the best log among them. The other nodes are foreign to that cluster,
 * so the two histories need no order.
 */
final class LogRebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(LogRebuilder.class);
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

  private final VoterHost host;
  private final RpcEndpoint endpoint;
  private final VoterClient client;
  private final RecoveryCoordinator coordinator;
  private final LogSettings settings;

  LogRebuilder(
      VoterHost host,
      RpcEndpoint endpoint,
      VoterClient client,
      RecoveryCoordinator coordinator,
      LogSettings settings) {
    this.coordinator = coordinator;
    this.settings = settings;
    this.host = host;
    this.endpoint = endpoint;
    this.client = client;
  }

  /** Finds the best log, and asks its node to rebuild from it unless {@code dryRun} is set. */
  Rebuild rebuildLog(boolean dryRun) {
    // A voter that responds late must not be left out, since a rebuild would lose its commits.
    List<VoterReport> reports =
        VoterClient.listReports(
            client.surveyNodes(host.createReport(), settings.getCallTimeout(0)));
    Rebuild plan = planRebuild(reports);
    String[] addresses = listAddresses(reports.stream()).toArray(String[]::new);
    return dryRun
        ? plan
        : Futures.awaitResult(
            endpoint.call(
                plan.sourceAddress(),
                VoterMethods.REBUILD,
                addresses,
                VoterMethods.OPERATOR_TIMEOUT));
  }

  synchronized Rebuild handleRebuild(String[] addresses) throws IOException {
    String localAddress = endpoint.getAddress();
    Collection<VoterReport> reports =
        client
            .callNodes(List.of(addresses), VoterMethods.SURVEY, localAddress, CALL_TIMEOUT)
            .values();
    Rebuild plan = planRebuild(reports);
    if (!plan.sourceAddress().equals(localAddress)) {
      throw new IOException("the best log is now on " + plan.sourceAddress());
    }
    Adoption rebuilt = new Adoption(UUID.randomUUID().toString(), localAddress, null);
    // No other node leaves its cluster unless the source can write.
    host.handleDetach(rebuilt);
    List<String> others =
        listAddresses(reports.stream().filter(report -> !report.address().equals(localAddress)));
    client.callNodes(others, VoterMethods.DETACH, rebuilt, CALL_TIMEOUT);

    LogSummary source = findBestLog(List.of(host.createReport()));
    LOG.warn("rebuilding a new cluster from {}: {}", source.last(), plan);
    long generation =
        Math.max(RecoveryRules.chooseGeneration(reports), source.last().generation() + 1);
    Fork fork =
        new Fork(generation, source.last(), true, RecoveryRules.chooseFirstTerm(reports), null);
    GenerationHistory history = new GenerationHistory(rebuilt.clusterId(), List.of(fork));
    // The seal makes this node accept the installation, and no other.
    SealRequest seal = new SealRequest(history.clusterId(), generation);
    if (!host.handleSeal(seal)) {
      throw new IOException("another rebuild or recovery has sealed " + localAddress);
    }
    client.installGeneration(
        new Generation(history, List.of(Member.createAt(localAddress)), seal.sealId()),
        List.of(localAddress),
        source,
        state -> state.recordRebuild(rebuilt.clusterId()));
    return plan;
  }

  private Rebuild planRebuild(Collection<VoterReport> reports) {
    switch (RecoveryRules.proposeRecovery(reports)) {
      case RecoveryRules.Refuse _ -> {}
      case RecoveryRules.FollowLeader _ ->
          throw createConflict("the catalog needs no rebuild: the cluster has a leader");
      case RecoveryRules.Recover recovery -> {
        // A confirmation would discard the last entries of a moved log, which a rebuild keeps.
        boolean keepsMoreEntries =
            recovery.needsConfirmation()
                && reports.stream()
                    .flatMap(report -> report.movedLogs().stream())
                    .anyMatch(log -> log.last().isAfter(recovery.source().last()));
        if (!keepsMoreEntries && !client.isRefusedBySoleVoter(recovery, CALL_TIMEOUT)) {
          throw createConflict(
              "the catalog needs no rebuild: the cluster has enough logs to recover "
                  + (recovery.needsConfirmation()
                      ? "with 'deltaspan cluster recover'"
                      : "by itself"));
        }
      }
    }
    coordinator.checkConnections();
    List<String> unreadable = RecoveryRules.listUnreadableNodes(reports);
    if (!unreadable.isEmpty()) {
      throw createConflict(
          unreadable
              + " cannot read their logs: repair their disks, or stop them to rebuild without their logs");
    }
    LogSummary best = findBestLog(reports);
    List<String> holders = listAddresses(reports.stream().filter(VoterReport::hasLog));
    // Logs that an earlier rebuild has detached may remain beside those of its cluster.
    Stream<LogSummary> logs =
        RecoveryRules.streamAttachedLogs(reports).findAny().isPresent()
            ? RecoveryRules.streamAttachedLogs(reports)
            : RecoveryRules.streamAllLogs(reports);
    if (logs.anyMatch(log -> !log.history().clusterId().equals(best.history().clusterId()))) {
      throw createConflict(
          "the logs on " + holders + " belong to several clusters; stop the nodes of the others");
    }
    Stream<VoterReport> sources =
        reports.stream().filter(report -> report.streamAllLogs().anyMatch(best::equals));
    return new Rebuild(listAddresses(sources).getFirst(), holders, best.last().generation());
  }

  private static LogSummary findBestLog(Collection<VoterReport> reports) {
    return RecoveryRules.findBestLog(RecoveryRules.streamAllLogs(reports))
        .orElseThrow(
            () ->
                new DeltaspanException(
                    ErrorCode.DATA_LOST,
                    "none of the nodes %s has a readable log; start a former voter with its data directory and one of them in --join"
                        .formatted(listAddresses(reports.stream()))));
  }

  private static DeltaspanException createConflict(String message) {
    return new DeltaspanException(ErrorCode.CONFLICT, message);
  }

  private static List<String> listAddresses(Stream<VoterReport> reports) {
    return reports.map(VoterReport::address).toList();
  }
}
