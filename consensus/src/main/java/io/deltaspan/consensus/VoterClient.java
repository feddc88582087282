package io.deltaspan.consensus;

import io.deltaspan.common.Futures;
import io.deltaspan.consensus.VoterMethods.Generation;
import io.deltaspan.consensus.VoterMethods.InstallRequest;
import io.deltaspan.consensus.VoterMethods.ReadRequest;
import io.deltaspan.consensus.VoterMethods.SealRequest;
import io.deltaspan.consensus.VoterMethods.StateChunk;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.IOException;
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
  private final class StateOutput extends ChunkOutput {
    private final Generation generation;
    private List<String> targets;

    StateOutput(Generation generation, List<String> targets) {
      super(settings.segmentBytes());
      this.generation = generation;
      this.targets = targets;
    }

    @Override
    void sendChunk(long offset, byte[] bytes, boolean last) throws IOException {
      InstallRequest request = new InstallRequest(generation, offset, bytes, last);
      // The last call also syncs and restores the whole state.
      Duration timeout = settings.getCallTimeout(bytes.length + (last ? offset : 0));
      targets = listAcceptors(targets, VoterMethods.INSTALL, request, timeout);
      // Otherwise this node alone would have the best log, although it may be unable to send it.
      if (targets.stream().allMatch(endpoint.getAddress()::equals) && !hasQuorum()) {
        throw new IOException(
            "no other node accepted generation %d from %s"
                .formatted(generation.history().computeGeneration(), endpoint.getAddress()));
      }
    }

    /** Returns whether the nodes that have accepted every chunk can elect a leader. */
    boolean hasQuorum() {
      List<Member> members = generation.members();
      return Configuration.of(members)
          .hasQuorum(
              members.stream().filter(member -> targets.contains(member.address())).toList());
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
    survey = new VoterStateCollector(endpoint, knownState);
  }

  /** Seals the nodes, and returns the reports of those that are still sealed after that. */
  List<VoterReport> sealNodes(List<String> addresses, SealRequest request) {
    Duration timeout = settings.getCallTimeout(0);
    List<String> acceptors = listAcceptors(addresses, VoterMethods.SEAL, request, timeout);
    return RecoveryRules.selectSealed(
        callNodes(acceptors, VoterMethods.SURVEY, endpoint.getAddress(), timeout).values(),
        request.generation());
  }

  /**
   * Starts {@code generation} on {@code targets} from the local log {@code source}, and returns
   * whether a majority of its members accepted it.
   */
  boolean installGeneration(
      Generation generation,
      List<String> targets,
      LogSummary source,
      Consumer<ReplicatedState> stateUpdate)
      throws IOException {
    StateOutput output = new StateOutput(generation, targets);
    host.replayLog(source, stateUpdate, output);
    output.sendLastChunk();
    return output.hasQuorum();
  }

  /** Like {@link #installGeneration}, from the log {@code source} of another node. */
  boolean relayGeneration(Generation generation, List<String> targets, LogSummary source)
      throws IOException {
    StateOutput output = new StateOutput(generation, targets);
    long offset = 0;
    StateChunk chunk;
    do {
      chunk =
          Futures.awaitResult(
              endpoint.call(
                  source.member().address(),
                  VoterMethods.READ_STATE,
                  new ReadRequest(source, generation.sealId(), offset),
                  settings.getCallTimeout(settings.segmentBytes())));
      output.write(chunk.bytes());
      offset += chunk.bytes().length;
    } while (!chunk.last());
    output.sendLastChunk();
    return output.hasQuorum();
  }

  private <Q> List<String> listAcceptors(
      List<String> addresses, RpcMethod<Q, Boolean> method, Q request, Duration timeout) {
    Map<String, Boolean> responses = callNodes(addresses, method, request, timeout);
    return addresses.stream().filter(address -> responses.getOrDefault(address, false)).toList();
  }

  /** Surveys every node that can be found, and waits for each for at most {@code timeout}. */
  Map<String, VoterReport> surveyNodes(VoterReport local, Duration timeout) {
    return survey.surveyNodes(local, timeout);
  }

  /** Surveys the nodes that can affect a recovery. */
  Map<String, VoterReport> surveyVoters(VoterReport local, SurveyCalls calls) {
    return survey.surveyVoters(local, calls);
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
    return checkSoleVoter(local, surveyNodes(local, settings.getLeaderTimeout())).isPresent();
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
