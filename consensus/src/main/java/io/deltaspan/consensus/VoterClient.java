package io.deltaspan.consensus;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Futures;
import io.deltaspan.consensus.VoterMethods.Generation;
import io.deltaspan.consensus.VoterMethods.InstallRequest;
import io.deltaspan.consensus.VoterMethods.SealRequest;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The calls to other nodes with which this one surveys them and starts a generation. */
final class VoterClient {
  /** Sends a state to sealed nodes in chunks. A node that misses a chunk gets no further one. */
  private final class StateOutput extends OutputStream {
    private final Generation generation;
    private final ByteWriter chunk = new ByteWriter();
    private List<String> targets;
    private long offset;

    StateOutput(Generation generation, List<String> targets) {
      this.generation = generation;
      this.targets = targets;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int start, int length) throws IOException {
      for (int position = start; position < start + length; ) {
        int count = Math.min(start + length - position, settings.segmentBytes() - chunk.getSize());
        chunk.putBytes(bytes, position, count);
        position += count;
        if (chunk.getSize() == settings.segmentBytes()) {
          sendChunk(false);
        }
      }
    }

    void sendChunk(boolean last) throws IOException {
      InstallRequest request = new InstallRequest(generation, offset, chunk.toByteArray(), last);
      offset += chunk.getSize();
      chunk.clear();
      // The last call also syncs and restores the whole state.
      Duration timeout = settings.getCallTimeout(last ? offset : request.chunk().length);
      targets = listAcceptors(targets, VoterMethods.INSTALL, request, timeout);
      if (targets.isEmpty()) {
        throw new IOException(
            "no node accepted generation " + generation.lineage().computeGeneration());
      }
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(VoterClient.class);

  private final VoterHost host;
  private final RpcEndpoint endpoint;
  private final Seeds seeds;
  private final LogSettings settings;

  VoterClient(VoterHost host, RpcEndpoint endpoint, Seeds seeds, LogSettings settings) {
    this.host = host;
    this.endpoint = endpoint;
    this.seeds = seeds;
    this.settings = settings;
  }

  /** Seals the nodes, and returns the reports of those that are still sealed after that. */
  List<VoterReport> sealNodes(List<String> addresses, SealRequest request) {
    Duration timeout = settings.getCallTimeout(0);
    List<String> acceptors = listAcceptors(addresses, VoterMethods.SEAL, request, timeout);
    return RecoveryRules.selectSealed(
        callNodes(acceptors, VoterMethods.SURVEY, endpoint.getAddress(), timeout).values(),
        request.generation());
  }

  /** Starts {@code generation} on {@code targets} from the local log {@code source}. */
  void installGeneration(
      Generation generation,
      List<String> targets,
      LogSummary source,
      Consumer<ReplicatedState> stateUpdate)
      throws IOException {
    StateOutput output = new StateOutput(generation, targets);
    host.replayLog(source, generation.lineage().computeGeneration(), stateUpdate, output);
    output.sendChunk(true);
  }

  private <Q> List<String> listAcceptors(
      List<String> addresses, RpcMethod<Q, Boolean> method, Q request, Duration timeout) {
    Map<String, Boolean> responses = callNodes(addresses, method, request, timeout);
    return addresses.stream().filter(address -> responses.getOrDefault(address, false)).toList();
  }

  /**
   * Surveys the seeds, then every node that the reports mention, within the local cluster. Returns
   * the reports by the address that was called.
   */
  Map<String, VoterReport> surveyNodes(VoterReport local) {
    Map<String, VoterReport> reports = new TreeMap<>(Map.of(local.address(), local));
    Set<String> surveyed = new HashSet<>(reports.keySet());
    // Other nodes keep the logs of all clusters, which stop a bootstrap or a rebuild.
    boolean isVoter = !local.logs().isEmpty() || local.server() != null;
    while (true) {
      List<String> pending =
          Stream.concat(
                  seeds.addresses().get().stream(), streamMentionedAddresses(reports.values()))
              .filter(surveyed::add)
              .toList();
      if (pending.isEmpty()) {
        return reports;
      }
      callNodes(pending, VoterMethods.SURVEY, local.address(), settings.getLeaderTimeout())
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
            .filter(VoterReport::hasLog)
            .flatMap(report -> report.findCatalogId().stream())
            .toList();
    if (!catalogIds.isEmpty()) {
      reports.removeIf(
          report ->
              report.server() == null
                  && report.findCatalogId().filter(id -> !catalogIds.contains(id)).isPresent());
    }
  }

  /** See {@link RecoveryRules#checkSoleVoter}; {@code responses} are those of the latest survey. */
  Optional<String> checkSoleVoter(VoterReport local, Map<String, VoterReport> responses) {
    Set<String> addresses = new TreeSet<>(seeds.addresses().get());
    addresses.add(local.address());
    return RecoveryRules.checkSoleVoter(
        local, addresses, responses, seeds.faultTolerance().getAsInt());
  }

  /** Returns one report for each node; a seed may be another name of a node. */
  static List<VoterReport> listReports(Map<String, VoterReport> responses) {
    Map<String, VoterReport> reports = new TreeMap<>();
    responses.values().forEach(report -> reports.put(report.address(), report));
    return List.copyOf(reports.values());
  }

  private static Stream<String> streamMentionedAddresses(Collection<VoterReport> reports) {
    return Stream.concat(
        reports.stream()
            .flatMap(
                report ->
                    Stream.concat(
                        report.contactAddresses().stream(), report.listKnownVoters().stream())),
        RecoveryRules.streamAllLogs(reports)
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
            Level level = method.equals(VoterMethods.INSTALL) ? Level.WARN : Level.DEBUG;
            LOG.atLevel(level)
                .log("{} at {} failed: {}", method.name(), address, failure.getMessage());
          }
        });
    return responses;
  }
}
