package io.deltaspan.control;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.Clock;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.ClusterView;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.repair.AuditCopies;
import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.BlobStore;
import io.deltaspan.testing.FakeClock;
import io.deltaspan.testing.MemoryNetwork;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Nodes in one JVM, each on its own machine, with real disks and a real log. */
final class ControlCluster implements AutoCloseable {
  /** A running node. */
  record Node(ControlNode control, RpcEndpoint endpoint, BlobStore store, TaskExecutor executor) {}

  static final long NODE_MEMORY_BYTES = 1000;
  static final Duration TIMEOUT = Duration.ofSeconds(90);
  static final ControlTimings TIMINGS =
      new ControlTimings(
          Duration.ofMillis(50),
          Duration.ofSeconds(3),
          Duration.ofMillis(500),
          Duration.ofSeconds(60),
          Duration.ofSeconds(60),
          Duration.ofSeconds(60),
          Duration.ofMillis(20),
          Duration.ofSeconds(60),
          Duration.ofSeconds(2),
          Clock.SYSTEM);

  final MemoryNetwork network = new MemoryNetwork();

  /**
   * Replaces the clock of the timings on every node. The failure detector takes a jump for a pause.
   */
  final FakeClock clock = FakeClock.createRunning();

  private final Path directory;
  private final int faultTolerance;
  private volatile ControlTimings timings;
  private final Map<Integer, Node> nodes = new ConcurrentSkipListMap<>();
  private final Map<Integer, String> zones = new ConcurrentHashMap<>();
  private final Map<Integer, String> machines = new ConcurrentHashMap<>();
  private final Map<Integer, Duration> clockErrors = new ConcurrentHashMap<>();
  private volatile IntConsumer auditHook = _ -> {};
  private volatile int port = 1;
  private volatile FakeTasks.Hook taskHook = (_, _, _, _) -> {};
  private volatile FakeStageDriver.Hook hook = (_, _, _) -> {};

  ControlCluster(Path directory, int faultTolerance, ControlTimings timings) {
    this.directory = directory;
    this.faultTolerance = faultTolerance;
    this.timings = timings;
    ControlNode.formatCluster(getDirectory(0));
  }

  /** Starts {@code nodeCount} nodes and waits until all are up and writes are accepted. */
  static ControlCluster start(
      Path directory, int nodeCount, int faultTolerance, ControlTimings timings) {
    ControlCluster cluster = new ControlCluster(directory, faultTolerance, timings);
    IntStream.range(0, nodeCount).forEach(cluster::startNode);
    cluster.waitUntilHealthy();
    return cluster;
  }

  static String getAddress(int index) {
    return "node" + index + ":1";
  }

  static int getIndex(String address) {
    return Integer.parseInt(address.replaceAll("node|:1", ""));
  }

  void setHook(FakeStageDriver.Hook newHook) {
    hook = newHook;
  }

  /** {@code newHook} gets the index of each node that is to copy its audit events. It may throw. */
  void setAuditHook(IntConsumer newHook) {
    auditHook = newHook;
  }

  void setTaskHook(FakeTasks.Hook newHook) {
    taskHook = newHook;
  }

  List<Node> listNodes() {
    return List.copyOf(nodes.values());
  }

  /** Sets the zone with which the node starts next. */
  void setZone(int index, String zone) {
    zones.put(index, zone);
  }

  /** Sets by how much the node's wall clock is ahead from its next start. */
  void setClockError(int index, Duration error) {
    clockErrors.put(index, error);
  }

  /** Sets the timings with which nodes start next. */
  void setTimings(ControlTimings newTimings) {
    timings = newTimings;
  }

  void setMachine(int index, String machine) {
    machines.put(index, machine);
  }

  /** Changes the addresses, and the join addresses, with which nodes start next. */
  void setPort(int newPort) {
    port = newPort;
  }

  Path getDirectory(int index) {
    return directory.resolve("node" + index);
  }

  Node getNode(int index) {
    return nodes.get(index);
  }

  /** Returns the control plane of the running node with the highest index. */
  ControlPlane getControlPlane() {
    return getNode(Collections.max(nodes.keySet())).control().getControlPlane();
  }

  int getLeaderIndex() {
    return getIndex(getControlPlane().getClusterView().leaderAddress());
  }

  /** Any voter may win an election, also while the cluster forms. */
  void restartLeadersUntilElected(int voterIndex) {
    for (int leader = getLeaderIndex(); leader != voterIndex; leader = getLeaderIndex()) {
      killNode(leader);
      startNode(leader);
      waitUntilHealthy();
    }
  }

  void startNode(int index) {
    startNode(index, faultTolerance);
  }

  void startNode(int index, int faultToleranceOption) {
    RpcEndpoint endpoint = network.openEndpoint("node" + index + ":" + port);
    BlobStore store = new BlobStore(getDirectory(index).resolve("blobs"));
    BlobClient blobClient = new BlobClient(endpoint, store);
    endpoint.register(
        AuditCopies.REPAIR,
        _ -> {
          auditHook.accept(index);
          return new byte[0];
        });
    ControlNode.Settings settings =
        new ControlNode.Settings(
            getDirectory(index),
            machines.getOrDefault(index, "machine" + index),
            zones.get(index),
            "http",
            null,
            List.of("node0:" + port, "node1:" + port, "node2:" + port),
            1,
            1,
            NODE_MEMORY_BYTES,
            faultToleranceOption);
    StageDriver driver =
        new FakeStageDriver(endpoint.getAddress(), blobClient, () -> hook, () -> taskHook);
    TaskExecutor executor = new TaskExecutor(1, new MemoryPool(NODE_MEMORY_BYTES, "tasks"));
    nodes.put(
        index,
        new Node(
            new ControlNode(
                settings,
                endpoint,
                store,
                blobClient,
                driver,
                executor,
                _ -> {},
                createTimings(index)),
            endpoint,
            store,
            executor));
  }

  private ControlTimings createTimings(int index) {
    return new ControlTimings(
        timings.probeInterval(),
        timings.probeTimeout(),
        timings.replacementDelay(),
        timings.callTimeout(),
        timings.blockedTimeout(),
        timings.stallTimeout(),
        timings.maxRetryDelay(),
        timings.exclusionDuration(),
        timings.inventoryInterval(),
        clock.withWallError(clockErrors.getOrDefault(index, Duration.ZERO)));
  }

  /** Waits until {@code condition} holds, and meanwhile advances the clock in {@code step}s. */
  void advanceUntil(String description, Duration step, BooleanSupplier condition) {
    waitUntil(
        description,
        () -> {
          if (condition.getAsBoolean()) {
            return true;
          }
          clock.advanceBy(step);
          // More frequent jumps would shorten the failure detector's timeout by over a half.
          LockSupport.parkNanos(Duration.ofMillis(250).toNanos());
          return false;
        });
  }

  /**
   * Waits for {@code delay} times the timeout scale. A busy host raises the scale, and with it the
   * delay from which a response is late.
   */
  void parkScaled(Duration delay) {
    int scale =
        nodes.values().stream().mapToInt(node -> node.endpoint().getTimeoutScale()).max().orElse(1);
    LockSupport.parkNanos(scale * delay.toNanos());
  }

  void killNode(int index) {
    Node node = nodes.remove(index);
    node.endpoint().close();
    node.control().close();
    node.executor().close();
    waitUntil("its writes have ended", () -> !node.store().getDiskMonitor().hasPendingWrite());
  }

  /** Replaces the directory of a stopped node with an empty one. */
  void wipeNode(int index) throws IOException {
    Files.move(getDirectory(index), directory.resolve("wiped-" + UUID.randomUUID()));
  }

  void isolateNode(int index) {
    for (int other : nodes.keySet()) {
      network.cutLink(getAddress(index), getAddress(other));
      network.cutLink(getAddress(other), getAddress(index));
    }
  }

  /** Waits until exactly the running nodes serve, writes are accepted and all copies exist. */
  void waitUntilHealthy() {
    waitUntil(
        "the cluster is healthy",
        () -> {
          ClusterView view = getControlPlane().getClusterView();
          return view.writeRefusal() == null
              && view.health().underReplicatedCount() == 0
              && view.health().uncountedNodeCount() == 0
              && view.voterAddresses().size() == 2 * faultTolerance + 1
              && view.nodes().stream().filter(node -> node.state() != NodeRecord.State.DOWN).count()
                  == nodes.size();
        });
  }

  /**
   * Waits until the running nodes hold exactly the copies that the catalog lists for the artifacts,
   * and for the details of each complete job.
   */
  void waitUntilDisksMatch(List<Long> artifactIds) {
    waitUntilHealthy();
    waitUntil(
        "the disks match the catalog",
        () -> {
          List<ArtifactRecord> artifacts = findStoredArtifacts();
          long detailsCount = getControlPlane().getTotals().jobCounts().get(JobState.COMPLETE);
          if (artifacts.size() != artifactIds.size() + detailsCount
              || !artifacts.stream()
                  .map(ArtifactRecord::artifactId)
                  .toList()
                  .containsAll(artifactIds)) {
            return false;
          }
          Set<List<Object>> expected = new HashSet<>();
          for (ArtifactRecord artifact : artifacts) {
            for (int part = 0;
                part < artifact.partCount() + (artifact.getLayer(0).hasManifest() ? 1 : 0);
                part++) {
              for (int nodeId : artifact.findReplicaNodeIds(part)) {
                expected.add(List.of(nodeId, new BlobId(artifact.artifactId(), part)));
              }
            }
          }
          Set<List<Object>> actual = new HashSet<>();
          nodes
              .values()
              .forEach(
                  node ->
                      node.store()
                          .listBlobs()
                          .forEach(
                              blobId -> actual.add(List.of(node.control().getNodeId(), blobId))));
          return actual.equals(expected)
              && actual.size()
                  == (artifactIds.size() * (FakeStageDriver.PART_COUNT + 1L) + detailsCount)
                      * (faultTolerance + 1);
        });
  }

  /** Returns the artifacts that have a blob on a running node, or none if one is uncommitted. */
  private List<ArtifactRecord> findStoredArtifacts() {
    try {
      return getControlPlane()
          .getArtifacts(
              nodes.values().stream()
                  .flatMap(node -> node.store().listBlobs().stream())
                  .map(BlobId::artifactId)
                  .distinct()
                  .toList());
    } catch (DeltaspanException failure) {
      assertThat(failure.getCode()).isEqualTo(ErrorCode.NOT_FOUND);
      return List.of();
    }
  }

  JobRecord awaitJob(JobRecord job) {
    return getControlPlane().awaitJob(job.jobId(), TIMEOUT);
  }

  JobRecord runJob(JobRequest request) {
    return awaitJob(getControlPlane().submitJob(request));
  }

  SnapshotRecord loadSnapshot(String name) {
    assertThat(runJob(TestRequests.createLoad(name, null)).state()).isEqualTo(JobState.COMPLETE);
    return getControlPlane().getSnapshot(name);
  }

  static List<Long> listArtifactIds(SnapshotRecord snapshot, JobRecord... jobs) {
    return Stream.concat(
            Stream.of(snapshot.load()), Arrays.stream(jobs).flatMap(job -> job.steps().stream()))
        .map(CommittedStage::artifactId)
        .toList();
  }

  @Override
  public void close() {
    List.copyOf(nodes.keySet()).forEach(this::killNode);
  }
}
