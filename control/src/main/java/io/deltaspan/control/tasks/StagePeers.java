package io.deltaspan.control.tasks;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.TaskProgram;
import io.deltaspan.runtime.PhaseTime;
import io.deltaspan.runtime.ResponseDelays;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A stage's access to its node's executor and to the other nodes, with the counters of both. */
final class StagePeers implements StageNode {
  /** A request to the {@link TaskSet} of a stage. */
  record Request(long artifactId, byte[] content) {
    byte[] encode() {
      ByteWriter output = new ByteWriter(Long.BYTES + content.length).putLong(artifactId);
      return output.putBytes(content, 0, content.length).getArray();
    }

    static Request decode(byte[] bytes) {
      ByteReader input = new ByteReader(bytes);
      return new Request(input.getLong(), input.getBytes(input.getRemaining()));
    }
  }

  static final RpcMethod<Request, byte[]> CALL =
      new RpcMethod<>(
          "tasks.call",
          new RpcMethod.Codec<>(Request::encode, Request::decode),
          RpcMethod.Codec.BYTES);

  static final RpcMethod<Request, byte[]> BULK_CALL = CALL.createBulkVariant();

  private final NodeServices services;
  private final long artifactId;
  private final int selfId;
  private final StageLayout layout;
  private final TaskExecutor.Queue queue;

  /** The stage has such nodes only if it cannot do without them. */
  private final Set<String> initiallyExcluded;

  /** Only the {@link TaskStealer} changes it. */
  final Set<Integer> suspectedIds = ConcurrentHashMap.newKeySet();

  private final LongAdder busyNanos = new LongAdder();
  private final LongAdder bytesSent = new LongAdder();
  private final LongAdder messageCount = new LongAdder();
  private final Map<String, PhaseTime> phases = new ConcurrentHashMap<>();
  private final long createdMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  private final long createdNanos = System.nanoTime();
  private volatile boolean closed;

  StagePeers(
      NodeServices services,
      long artifactId,
      int selfId,
      StageLayout layout,
      TaskExecutor.Queue queue) {
    this.services = services;
    this.artifactId = artifactId;
    this.selfId = selfId;
    this.layout = layout;
    this.queue = queue;
    initiallyExcluded = services.endpoint().getPeerHealth().getExcludedAddresses();
  }

  @Override
  public int getNodeId() {
    return selfId;
  }

  @Override
  public long getStageId() {
    return artifactId;
  }

  @Override
  public int[] listNodeIds() {
    return layout.listNodeIds();
  }

  @Override
  public int countWorkers() {
    return Arrays.stream(layout.listNodeIds()).map(layout::countWorkers).sum();
  }

  @Override
  public int[] sortSlowLast(int[] nodeIds) {
    return layout.sortSlowLast(nodeIds);
  }

  @Override
  public int[] listReplicaNodeIds(int snapshotPart) {
    return layout.sortSlowLast(layout.listReplicaNodeIds(snapshotPart));
  }

  @Override
  public int[] listStableReplicaNodeIds(int snapshotPart) {
    return layout.listStableReplicaNodeIds(snapshotPart);
  }

  @Override
  public int[] listReplicaAndStandbyNodeIds(int snapshotPart, int standbyPart) {
    return layout.sortSlowLast(
        StageNode.insertStandby(
            layout.listReplicaNodeIds(snapshotPart), layout.listReplicaNodeIds(standbyPart)[0]));
  }

  @Override
  public int getTimeoutScale() {
    return services.endpoint().getTimeoutScale();
  }

  @Override
  public CompletableFuture<byte[]> callNode(int nodeId, byte[] request, Duration timeout) {
    return startCall(CALL, nodeId, request, timeout);
  }

  @Override
  public CompletableFuture<byte[]> callNodeInBulk(int nodeId, byte[] request, Duration timeout) {
    return startCall(BULK_CALL, nodeId, request, timeout);
  }

  private CompletableFuture<byte[]> startCall(
      RpcMethod<Request, byte[]> method, int nodeId, byte[] request, Duration timeout) {
    // Such a node may answer promptly, and still wait for inputs that it cannot reach.
    if (isNewlyExcluded(nodeId)) {
      return CompletableFuture.failedFuture(describeExclusion(nodeId));
    }
    CompletableFuture<byte[]> response =
        services
            .endpoint()
            .call(layout.getAddress(nodeId), method, new Request(artifactId, request), timeout);
    if (nodeId != selfId) {
      var _ =
          response.thenAccept(
              content -> {
                bytesSent.add((long) request.length + content.length);
                messageCount.increment();
              });
    }
    return response;
  }

  @Override
  public <T> CompletableFuture<T> submitWork(long memoryBytes, Supplier<T> function) {
    return submitWork(1, memoryBytes, function);
  }

  @Override
  public <T> CompletableFuture<T> submitWork(int urgency, long memoryBytes, Supplier<T> function) {
    return queue.submitUrgentTask(
        urgency,
        computeReservation(memoryBytes),
        () -> {
          if (closed) {
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, "the stage has ended");
          }
          return callTimed(function);
        });
  }

  @Override
  public void submitIdleWork(long memoryBytes, BooleanSupplier step) {
    services.executor().getIdleExecutor().submitWork(memoryBytes, step);
  }

  @Override
  public ResponseDelays getResponseDelays() {
    return services.executor().getResponseDelays();
  }

  @Override
  public boolean isSuspected(int nodeId) {
    return suspectedIds.contains(nodeId);
  }

  @Override
  public void recordPhase(String name, long startNanos) {
    long startMicros = createdMicros + (startNanos - createdNanos) / 1000;
    long endMicros = createdMicros + (System.nanoTime() - createdNanos) / 1000;
    phases.merge(
        name,
        new PhaseTime(name, 1, endMicros - startMicros, startMicros, endMicros),
        PhaseTime::merge);
  }

  /** Fails the work that has not started, whose results would take the next attempt's memory. */
  void close() {
    closed = true;
  }

  <T> CompletableFuture<T> submitTask(long memoryBytes, Supplier<T> function) {
    return queue.submitTask(computeReservation(memoryBytes), () -> callTimed(function));
  }

  /** If the node has fewer workers than threads, only that many tasks hold memory at a time. */
  private long computeReservation(long memoryBytes) {
    int workerCount = layout.countWorkers(selfId);
    return memoryBytes == 0 || workerCount >= countThreads()
        ? memoryBytes
        : Math.max(memoryBytes, services.executor().getMemory().getLimitBytes() / workerCount);
  }

  /** Fails with {@code UNAVAILABLE} if the leader has excluded this node since the stage began. */
  void checkNotExcluded() {
    if (isNewlyExcluded(selfId)) {
      throw describeExclusion(selfId);
    }
  }

  boolean isNewlyExcluded(int nodeId) {
    String address = layout.getAddress(nodeId);
    return services.endpoint().getPeerHealth().getExcludedAddresses().contains(address)
        && !initiallyExcluded.contains(address);
  }

  private static DeltaspanException describeExclusion(int nodeId) {
    return new DeltaspanException(ErrorCode.UNAVAILABLE, "node " + nodeId + " was excluded");
  }

  @Override
  public void yieldThread() {
    services.executor().yieldThread();
  }

  int countThreads() {
    return services.executor().countThreads();
  }

  TaskProgram.NodeCounters getCounters(long work, long relaxationCount) {
    return new TaskProgram.NodeCounters(
        layout.getMachine(selfId),
        countThreads(),
        work,
        relaxationCount,
        busyNanos.sum(),
        bytesSent.sum(),
        messageCount.sum(),
        List.copyOf(phases.values()));
  }

  private <T> T callTimed(Supplier<T> function) {
    long startNanos = System.nanoTime();
    try {
      return function.get();
    } finally {
      busyNanos.add(System.nanoTime() - startNanos);
    }
  }
}
