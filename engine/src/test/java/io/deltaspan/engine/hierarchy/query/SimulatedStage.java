package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.Priority;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.hierarchy.IndexedJobs;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.ResponseDelays;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskContext;
import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.TestGraph;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Runs a batch on many nodes in this JVM. Each has an executor of two threads and a cache, and the
 * cells are placed as by a load of a large cluster. Tasks are not stolen.
 */
final class SimulatedStage implements AutoCloseable {
  private static final int THREAD_COUNT = 2;
  private static final int MAX_PARTNERS_PER_COPY = 8;
  private static final AtomicLong STAGE_COUNT = new AtomicLong();

  final List<Node> nodes = new ArrayList<>();
  private final IndexedJobs jobs;
  private final int[][] replicaIdsByCell;
  private final List<MemoryArtifact> caches = new ArrayList<>();
  private long stageId;

  SimulatedStage(IndexedJobs jobs, int nodeCount, long seed) {
    this.jobs = jobs;
    SplittableRandom random = new SplittableRandom(seed);
    int stride = (int) Math.sqrt(nodeCount);
    int partnerCount = Math.min(MAX_PARTNERS_PER_COPY, (nodeCount / stride - 1) / 2);
    replicaIdsByCell = new int[jobs.snapshot().layout().countCells()][];
    for (int cell = 0; cell < replicaIdsByCell.length; cell++) {
      int writerId = cell * nodeCount / replicaIdsByCell.length;
      int second = 1 + random.nextInt(partnerCount);
      int third = 1 + partnerCount + random.nextInt(partnerCount);
      replicaIdsByCell[cell] =
          IntStream.of(0, second, third)
              .map(offset -> (writerId + offset * stride) % nodeCount)
              .toArray();
    }
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      caches.add(new MemoryArtifact().inheritParts(jobs.index()));
    }
  }

  /** Divides a square grid along a Z-order curve, so that consecutive cells are adjacent. */
  static TestSnapshot createGridSnapshot(TestGraph grid, int side, int cellCount) {
    TestSnapshot base = TestSnapshots.createSnapshot(grid, cellCount, TestSnapshots.NO_HUBS, 0);
    Comparator<Long> zOrder =
        Comparator.comparingInt(
            id ->
                Integer.expand((int) (id % side), 0x55555555)
                    | Integer.expand((int) (id / side), 0xaaaaaaaa));
    List<Long> vertexIds = base.addresses().keySet().stream().sorted(zOrder).toList();
    Map<Long, Long> addresses = new HashMap<>();
    for (int index = 0; index < vertexIds.size(); index++) {
      int cell = (int) ((long) index * cellCount / vertexIds.size());
      addresses.put(vertexIds.get(index), VertexAddress.pack(cell, 0));
    }
    return TestSnapshots.deriveSnapshot(
        grid, new TestSnapshot(base.layout(), base.parts(), addresses), List.of(), Set.of());
  }

  /** A healthy node on a network without delays. */
  class Node implements StageNode {
    final int id;
    private final int timeoutScale;
    final TaskExecutor executor = new TaskExecutor(THREAD_COUNT, new MemoryPool(1L << 40, "tasks"));
    private final TaskExecutor.Queue queue = executor.createStageQueue(Priority.NORMAL);
    private final CompletableFuture<TaskSet> taskSet = new CompletableFuture<>();

    Node(int id, int timeoutScale) {
      this.id = id;
      this.timeoutScale = timeoutScale;
    }

    /** Completes when the node receives the stage. */
    CompletableFuture<?> awaitStart() {
      return CompletableFuture.completedFuture(true);
    }

    /** Returns the node that runs the tasks of {@code homeCell}. */
    int findRunnerId(int homeCell) {
      return listReplicaNodeIds(homeCell)[0];
    }

    @Override
    public int getNodeId() {
      return id;
    }

    @Override
    public int getTimeoutScale() {
      return timeoutScale;
    }

    @Override
    public long getStageId() {
      return stageId;
    }

    @Override
    public int[] listNodeIds() {
      return IntStream.range(0, caches.size()).toArray();
    }

    @Override
    public int[] listReplicaNodeIds(int snapshotPart) {
      return replicaIdsByCell[snapshotPart % replicaIdsByCell.length];
    }

    @Override
    public ResponseDelays getResponseDelays() {
      return executor.getResponseDelays();
    }

    @Override
    public CompletableFuture<byte[]> callNode(int nodeId, byte[] request, Duration timeout) {
      return nodes.get(nodeId).taskSet.thenComposeAsync(tasks -> tasks.handleRequest(request));
    }

    @Override
    public <T> CompletableFuture<T> submitWork(long memoryBytes, Supplier<T> function) {
      return submitWork(1, memoryBytes, function);
    }

    @Override
    public <T> CompletableFuture<T> submitWork(
        int urgency, long memoryBytes, Supplier<T> function) {
      return queue.submitUrgentTask(urgency, memoryBytes, function);
    }
  }

  /**
   * Runs one stage on new nodes from {@code nodeFactory}, which keep the caches of earlier ones.
   */
  SourceBatchOutput runBatch(IndexedBatchPlan plan, IntFunction<Node> nodeFactory) {
    close();
    stageId = STAGE_COUNT.incrementAndGet();
    IntStream.range(0, caches.size()).mapToObj(nodeFactory).forEach(nodes::add);
    List<TaskSet> taskSets =
        nodes.stream()
            .<TaskSet>map(
                node ->
                    new IndexedBatchTasks(
                        node, jobs.snapshot().layout(), caches.get(node.id), plan, new long[0]))
            .toList();
    List<TaskSet.Task> tasks = taskSets.getFirst().listTasks();
    int[] runnerIds =
        tasks.stream().mapToInt(task -> nodes.getFirst().findRunnerId(task.homePart())).toArray();
    Queue<byte[]> totals = new ConcurrentLinkedQueue<>();
    List<CompletableFuture<Void>> runs = new ArrayList<>();
    for (Node node : nodes) {
      int[] ownTasks =
          IntStream.range(0, tasks.size()).filter(task -> runnerIds[task] == node.id).toArray();
      runs.add(
          node.awaitStart()
              .thenComposeAsync(_ -> runTasks(node, taskSets.get(node.id), ownTasks, totals)));
    }
    var _ = FutureCache.collectResults(runs).join();
    return SweepTotals.decodeBatch(
        jobs.snapshot().layout(),
        plan,
        List.of(taskSets.getFirst().addTotals(List.copyOf(totals))));
  }

  private static CompletableFuture<Void> runTasks(
      Node node, TaskSet taskSet, int[] ownTasks, Queue<byte[]> totals) {
    TaskContext context =
        new TaskContext() {
          @Override
          public void writePart(int partIndex, byte[] content) {
            totals.add(taskSet.readTotals(partIndex, content));
          }

          @Override
          public void checkCancelled() {}
        };
    taskSet.startStage(ownTasks);
    node.taskSet.complete(taskSet);
    List<CompletableFuture<?>> runs = new ArrayList<>();
    for (int task : ownTasks) {
      Supplier<Boolean> run =
          () -> {
            taskSet.runTask(task, context);
            taskSet.releaseTask(task);
            return true;
          };
      runs.add(taskSet.prepareTask(task).thenCompose(_ -> node.queue.submitTask(0, run)));
    }
    return CompletableFuture.allOf(runs.toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void close() {
    for (Node node : nodes) {
      var _ = node.taskSet.thenAccept(TaskSet::close);
      node.executor.close();
    }
    nodes.clear();
  }
}
