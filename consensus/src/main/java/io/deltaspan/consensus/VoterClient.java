package io.deltaspan.consensus;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Futures;
import io.deltaspan.consensus.VoterMethods.Generation;
import io.deltaspan.consensus.VoterMethods.InstallRequest;
import io.deltaspan.consensus.VoterMethods.SealRequest;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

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
            "no node accepted generation " + generation.history().computeGeneration());
      }
    }
  }

  private final VoterHost host;
  private final RpcEndpoint endpoint;
  private final KnownClusterState knownState;
  private final LogSettings settings;
  private final VoterStateCollector survey;

  VoterClient(
      VoterHost host, RpcEndpoint endpoint, KnownClusterState knownState, LogSettings settings) {
    this.host = host;
    this.endpoint = endpoint;
    this.knownState = knownState;
    this.settings = settings;
    survey = new VoterStateCollector(endpoint, knownState, settings);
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
    host.replayLog(source, generation.history().computeGeneration(), stateUpdate, output);
    output.sendChunk(true);
  }

  private <Q> List<String> listAcceptors(
      List<String> addresses, RpcMethod<Q, Boolean> method, Q request, Duration timeout) {
    Map<String, Boolean> responses = callNodes(addresses, method, request, timeout);
    return addresses.stream().filter(address -> responses.getOrDefault(address, false)).toList();
  }

  Map<String, VoterReport> surveyNodes(VoterReport local) {
    return survey.surveyNodes(local);
  }

  /** See {@link RecoveryRules#checkSoleVoter}; {@code responses} are those of the latest survey. */
  Optional<String> checkSoleVoter(VoterReport local, Map<String, VoterReport> responses)
      throws IOException {
    Set<String> addresses = new TreeSet<>(knownState.seedAddresses().get());
    addresses.add(local.address());
    return RecoveryRules.checkSoleVoter(local, addresses, responses, host.loadFaultTolerance());
  }

  /** Returns whether this node refuses to start as the only voter. */
  boolean isSoleVoterRefused() throws IOException {
    VoterReport local = host.createReport();
    return checkSoleVoter(local, surveyNodes(local)).isPresent();
  }

  /**
   * Asks the sole voter of {@code recovery}, if it has one, since only that node knows its seeds.
   */
  boolean isRefusedBySoleVoter(RecoveryRules.Recover recovery, Duration timeout) {
    return recovery.hasSoleVoter()
        && Futures.awaitResult(
            endpoint.call(
                recovery.source().configuration().listAddresses().getFirst(),
                VoterMethods.CHECK_SOLE_VOTER,
                endpoint.getAddress(),
                timeout));
  }

  /** Returns one report for each node; a seed may be another name of a node. */
  static List<VoterReport> listReports(Map<String, VoterReport> responses) {
    Map<String, VoterReport> reports = new TreeMap<>();
    responses.values().forEach(report -> reports.put(report.address(), report));
    return List.copyOf(reports.values());
  }

  <Q, R> Map<String, R> callNodes(
      List<String> addresses, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return survey.callNodes(addresses, method, request, timeout);
  }
}
