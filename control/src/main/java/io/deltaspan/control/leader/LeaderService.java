package io.deltaspan.control.leader;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.consensus.ReplicatedLog;
import io.deltaspan.consensus.ReplicatedState;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.ControlTimings;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.agent.HealthAgent;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.membership.NodeRegistrar;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.TokenRecord;
import io.deltaspan.control.model.UserUsage;
import io.deltaspan.control.protocol.AssignmentCodec;
import io.deltaspan.control.protocol.ClusterRequest;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.control.protocol.PlacementPayload;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.protocol.TaskGroup;
import io.deltaspan.control.scheduler.UsageCounter;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.control.term.TermClock;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@link LeaderProtocol} while this node leads, and refuses it otherwise. */
public final class LeaderService implements ReplicatedLog.LeadershipListener, AutoCloseable {
  /** The parts of this node that a leader uses. */
  public record NodeServices(
      ControlPlane control,
      BlobClient blobs,
      HealthAgent health,
      StageDriver driver,
      int faultToleranceOption) {}

  private static final Logger LOG = LoggerFactory.getLogger(LeaderService.class);

  private final RpcEndpoint endpoint;
  private final ControlTimings timings;
  private final AssignmentCodec assignments;
  private final NodeServices node;
  private final Signal changes = new Signal();
  private final Catalog catalog = new Catalog(changes::notifyChange);
  private volatile @Nullable Leader leader;
  private @Nullable ReplicatedLog log;
  private @Nullable Long term;
  private boolean closed;

  public LeaderService(
      RpcEndpoint endpoint,
      ControlTimings timings,
      AssignmentCodec assignments,
      NodeServices node) {
    this.node = node;
    this.assignments = assignments;
    this.endpoint = endpoint;
    this.timings = timings;
  }

  public ReplicatedState getState() {
    return catalog;
  }

  /** Fails with {@code UNAVAILABLE} unless this node leads. */
  public BackupCatalog getBackupCatalog() {
    return getLeader().getBackupCatalog();
  }

  /** Starts to serve; {@code startedLog} may have reported leadership already. */
  public synchronized void start(ReplicatedLog startedLog) {
    log = startedLog;
    endpoint.register(
        LeaderProtocol.REGISTER_NODE,
        request -> {
          Leader current = getLeader();
          return LeaderProtocol.RegistrationReply.capture(
              () -> {
                current.getForks().checkRegistration(request);
                return new NodeRegistrar(current.getContext())
                    .registerNode(
                        withOwnFaultTolerance(request.command()), request.previousAddress());
              });
        });
    endpoint.register(
        LeaderProtocol.REPORT_FORK, report -> getLeader().getForks().recordReport(report));
    endpoint.register(
        LeaderProtocol.CONFIRM_VERSION,
        _ -> {
          getLeader().getContext().confirmLeadership();
          return startedLog.getLeaderVersion();
        });
    registerCall(LeaderProtocol.RESERVE_SPEC, spec -> getLeader().reserveSpec(spec));
    registerCall(LeaderProtocol.SUBMIT_JOB, timed -> getLeader().submitJob(timed));
    registerCall(
        LeaderProtocol.COMMIT_COMMAND,
        timed -> getLeader().commitCommand(timed.command(), timed.deadlineMillis()));
    registerCall(LeaderProtocol.GET_JOB, query -> getLeader().awaitJob(query));

    registerCall(
        LeaderProtocol.GET_CLUSTER_VIEW,
        confirmsNodes -> getLeader().getClusterView(confirmsNodes));
    registerCall(LeaderProtocol.OPEN_UPLOAD, nodeId -> getLeader().openUpload(nodeId));
    registerCall(LeaderProtocol.ADMIT_UPLOAD, size -> getLeader().admitUpload(size));
    registerCall(LeaderProtocol.RELEASE_UPLOAD, id -> getLeader().releaseUpload(id));
    registerCall(LeaderProtocol.LIST_NODES, _ -> getLeader().listNodes());
    registerRead(LeaderProtocol.GET_TIME, _ -> getLeader().getContext().clock().readTimes());
    registerRead(LeaderProtocol.HAS_OUTCOME, catalog::hasOutcome);
    registerRead(LeaderProtocol.GET_SNAPSHOT, catalog::getSnapshot);
    registerRead(LeaderProtocol.LIST_JOBS, filter -> getLeader().getJobReader().listJobs(filter));
    registerRead(LeaderProtocol.GET_TOTALS, _ -> getLeader().getJobReader().getTotals());
    registerRead(
        LeaderProtocol.FIND_SUBMISSION,
        key ->
            catalog.findSubmission(key.user(), key.idempotencyKey(), key.requestDigest()).stream()
                .toArray(JobStatus[]::new));
    registerRead(
        LeaderProtocol.LIST_SNAPSHOTS,
        afterName ->
            catalog
                .listSnapshots(afterName, LeaderProtocol.SNAPSHOT_PAGE_SIZE)
                .toArray(SnapshotRecord[]::new));
    registerRead(LeaderProtocol.GET_ARTIFACTS, this::encodeArtifacts);
    registerRead(
        LeaderProtocol.LIST_USAGE,
        _ -> UsageCounter.countUsage(catalog).values().toArray(UserUsage[]::new));
    registerRead(LeaderProtocol.LIST_TOKENS, _ -> catalog.listTokens().toArray(TokenRecord[]::new));
    registerRead(
        LeaderProtocol.FIND_TOKEN,
        hash ->
            catalog.listTokens().stream()
                .filter(token -> token.hash().equals(hash))
                .toArray(TokenRecord[]::new));
    // A tombstone is permanent, so even a deposed leader's answer is true.
    registerCall(
        LeaderProtocol.LIST_TOMBSTONES,
        fromId ->
            getLeader()
                .readCatalog(
                    () ->
                        catalog.getSettings().suspendsCollection()
                            ? new long[0][]
                            : catalog.listTombstones(fromId, LeaderProtocol.TOMBSTONE_PAGE_SIZE)));
    updateLeader();
  }

  private byte[] encodeArtifacts(LeaderProtocol.ArtifactQuery query) {
    List<ArtifactRecord> artifacts = catalog.getArtifacts(query.artifactIds());
    return new PlacementPayload(
            Json.encode(PlacementPayload.detachTables(artifacts)),
            PlacementPayload.collectTables(artifacts))
        .encode(query.knownDigests());
  }

  /** The node that forms a cluster decides its fault tolerance, whichever node registers first. */
  private Command.RegisterNode withOwnFaultTolerance(Command.RegisterNode command) {
    return new Command.RegisterNode(
        command.registration(), command.clusterId(), node.faultToleranceOption());
  }

  @Override
  public synchronized void startLeading(long newTerm) {
    term = newTerm;
    updateLeader();
  }

  @Override
  public synchronized void stopLeading() {
    term = null;
    updateLeader();
  }

  @Override
  public synchronized void close() {
    closed = true;
    updateLeader();
  }

  private void updateLeader() {
    Leader previous = leader;
    if (previous != null) {
      LOG.info("stopped leading term {}", previous.getContext().term());
      previous.close();
      leader = null;
    }
    if (term != null && log != null && !closed) {
      LOG.info("leading term {}", term);
      Leader next =
          new Leader(
              new LeaderContext(
                  term,
                  catalog.drawIdRanges(term),
                  catalog,
                  log,
                  endpoint,
                  assignments,
                  timings,
                  new TermClock(timings, catalog.getRetentionMillis()),
                  changes,
                  new TaskGroup()),
              node);
      next.start();
      leader = next;
    }
  }

  private <Q, R> void registerCall(RpcMethod<Q, R> method, Function<Q, R> handler) {
    endpoint.register(
        ClusterRequest.wrapMethod(method),
        wrapped -> {
          String generationId =
              getLeader().getContext().log().getLeaderVersion().history().computeGenerationId();
          if (!wrapped.generationId().isEmpty() && !wrapped.generationId().equals(generationId)) {
            throw new DeltaspanException(
                ErrorCode.UNAVAILABLE,
                "%s leads generation %s of a catalog, and this node follows generation %s"
                    .formatted(endpoint.getAddress(), generationId, wrapped.generationId()));
          }
          return handler.apply(wrapped.request());
        });
  }

  private <Q, R> void registerRead(RpcMethod<Q, R> method, Function<Q, R> read) {
    registerCall(
        method,
        request -> {
          Leader current = getLeader();
          current.getContext().confirmLeadership();
          return current.readCatalog(() -> read.apply(request));
        });
  }

  private Leader getLeader() {
    Leader current = leader;
    if (current == null) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, endpoint.getAddress() + " is not the leader");
    }
    return current;
  }
}
