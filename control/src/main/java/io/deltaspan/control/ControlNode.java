package io.deltaspan.control;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.consensus.RatisLog;
import io.deltaspan.consensus.ReplicatedLog;
import io.deltaspan.control.agent.HealthAgent;
import io.deltaspan.control.agent.LeaderClient;
import io.deltaspan.control.agent.NodeAgent;
import io.deltaspan.control.agent.NodeIdentity;
import io.deltaspan.control.agent.RemoteControlPlane;
import io.deltaspan.control.agent.ReplicaHost;
import io.deltaspan.control.agent.StageHost;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.leader.BackupCatalog;
import io.deltaspan.control.leader.LeaderService;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.protocol.AssignmentCodec;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.TaskGroup;
import io.deltaspan.control.tasks.NodeServices;
import io.deltaspan.control.tasks.TaskHost;
import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.storage.ArtifactWriter;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobStore;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's share of the control plane: an agent that registers the node and serves the leader,
 * its access to the replicated log, and the leader's services while it is elected.
 */
public final class ControlNode implements AutoCloseable {
  /**
   * The settings of one node.
   *
   * @param zone the rack or availability zone
   * @param previousAddress the address from which {@code dataDirectory} has moved
   * @param joinAddresses addresses of any other nodes
   * @param processorCount the processors of the machine, which other nodes may share
   * @param faultTolerance machines that may be lost; used when the cluster is first formed
   */
  public record Settings(
      Path dataDirectory,
      String machine,
      @Nullable String zone,
      String httpAddress,
      @Nullable String previousAddress,
      List<String> joinAddresses,
      int threadCount,
      int processorCount,
      long memoryBytes,
      int faultTolerance) {}

  public static final String LOG_DIRECTORY = "raft";
  public static final String IDENTITY_FILE = "node.json";

  private final TaskGroup tasks = new TaskGroup();
  private final RpcEndpoint endpoint;
  private final StageHost steps;
  private final NodeAgent agent;
  private final LeaderService leaderService;
  private final ReplicatedLog log;
  private final ControlPlane controlPlane;

  ControlNode(
      Settings settings,
      RpcEndpoint endpoint,
      BlobStore store,
      BlobClient blobClient,
      StageDriver driver,
      TaskExecutor executor,
      LongConsumer spaceProvider,
      ControlTimings timings) {
    this.endpoint = endpoint;
    NodeIdentity identity = new NodeIdentity(settings.dataDirectory().resolve(IDENTITY_FILE));
    NodeEntry.Registration registration =
        new NodeEntry.Registration(
            identity.getDiskId(),
            endpoint.getIncarnation(),
            settings.machine(),
            settings.zone(),
            endpoint.getAddress(),
            settings.httpAddress(),
            settings.threadCount(),
            settings.processorCount(),
            settings.memoryBytes(),
            store.getSpace().getTotalBytes(),
            ProcessHandle.current().pid(),
            settings.dataDirectory().toAbsolutePath().toString());
    LeaderClient leader =
        new LeaderClient(
            endpoint,
            identity,
            settings.joinAddresses(),
            settings.faultTolerance(),
            timings,
            tasks);
    controlPlane = new RemoteControlPlane(leader, blobClient);
    AssignmentCodec assignments = new AssignmentCodec(endpoint, timings.callTimeout());
    TaskHost taskHost =
        new TaskHost(
            new NodeServices(
                endpoint,
                store,
                blobClient,
                executor,
                ArtifactWriter.computeWindowBytes(settings.memoryBytes()),
                timings.probeTimeout()),
            registration.incarnation(),
            driver,
            assignments::decodeAssignment);
    steps = new StageHost(driver, assignments::decodeAssignment, taskHost);
    taskHost.registerHandlers(steps::updateFence);
    ReplicaHost blobs = new ReplicaHost(store, blobClient, registration.incarnation());
    endpoint.registerDiskHandler(NodeProtocol.MEASURE_ARTIFACTS, store::measureArtifacts);
    HealthAgent health = new HealthAgent(endpoint, store.getDiskMonitor());
    agent =
        new NodeAgent(
            endpoint,
            identity,
            registration,
            settings.previousAddress(),
            settings.faultTolerance(),
            leader,
            steps,
            blobs,
            health,
            timings);
    leaderService =
        new LeaderService(
            endpoint,
            timings,
            assignments,
            new LeaderService.NodeServices(
                controlPlane, blobClient, health, driver, settings.faultTolerance()));
    log =
        RatisLog.start(
            settings.dataDirectory().resolve(LOG_DIRECTORY),
            endpoint,
            leader.getKnownState(),
            leaderService.getState(),
            leaderService,
            spaceProvider.andThen(_ -> store.getDiskMonitor().runWriteHook()));
    leaderService.start(log);
    agent.start(log, tasks);
  }

  /** Makes the next start in {@code dataDirectory} the first node of a new cluster. */
  public static void formatCluster(Path dataDirectory) {
    RatisLog.formatCluster(dataDirectory.resolve(LOG_DIRECTORY));
  }

  /** Takes the stopped node of {@code dataDirectory} out of its cluster, and keeps its data. */
  public static void detachNode(Path dataDirectory) {
    RatisLog.detachLogs(dataDirectory.resolve(LOG_DIRECTORY));
    new NodeIdentity(dataDirectory.resolve(IDENTITY_FILE)).resetCluster(null);
  }

  /**
   * Starts the node without blocking.
   *
   * @param spaceProvider receives the size of each write to the log before it starts
   */
  public static ControlNode start(
      Settings settings,
      RpcEndpoint endpoint,
      BlobStore store,
      BlobClient blobClient,
      StageDriver driver,
      TaskExecutor executor,
      LongConsumer spaceProvider) {
    return new ControlNode(
        settings,
        endpoint,
        store,
        blobClient,
        driver,
        executor,
        spaceProvider,
        ControlTimings.DEFAULT);
  }

  public ControlPlane getControlPlane() {
    return controlPlane;
  }

  /** Fails with {@code UNAVAILABLE} unless this node leads. */
  public BackupCatalog getBackupCatalog() {
    return leaderService.getBackupCatalog();
  }

  /** See {@link ReplicatedLog#recoverLog}. */
  public ReplicatedLog.RecoveryPlan recoverCluster(@Nullable String recoveryId) {
    return log.recoverLog(recoveryId);
  }

  /**
   * The last resort when too few voters remain to elect a leader; see docs/backup-and-recovery.md.
   */
  public ReplicatedLog.Rebuild rebuildCatalog(boolean dryRun) {
    return log.rebuildLog(dryRun);
  }

  /** Returns this node's id; fails with {@code UNAVAILABLE} until the node is registered. */
  public int getNodeId() {
    return agent.getNodeId();
  }

  /** Fails with {@code UNAVAILABLE} unless the node is registered and a leader probes it. */
  public void checkReady() {
    agent.checkReady();
  }

  public ClusterAffiliation getAffiliation() {
    return agent.getAffiliation();
  }

  /** Returns whether the leader last announced a fault of this node. Makes no call. */
  public boolean isExcluded() {
    return endpoint.getPeerHealth().getExcludedAddresses().contains(endpoint.getAddress());
  }

  /** Runs {@code listener} once the leader reports that another disk has this node's address. */
  public void addReplacementListener(Runnable listener) {
    agent.addReplacementListener(listener);
  }

  /** Gives {@code listener} the leader's refusal of this node's data directory as a copy. */
  public void addCopyListener(Consumer<DeltaspanException> listener) {
    agent.addCopyListener(listener);
  }

  /** Returns the nodes as of the leader's last probe; a remote call only if they have changed. */
  public List<NodeRecord> getKnownNodes() {
    return agent.getKnownNodes();
  }

  @Override
  public void close() {
    tasks.close();
    leaderService.close();
    steps.abortStages();
    log.close();
  }
}
