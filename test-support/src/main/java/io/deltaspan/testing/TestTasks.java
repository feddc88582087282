package io.deltaspan.testing;

import io.deltaspan.runtime.ResponseDelays;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskContext;
import io.deltaspan.runtime.TaskSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs a task stage in this JVM, and checks the contract of {@link TaskSet}. */
public final class TestTasks {
  private static final int REPLICA_COUNT = 3;
  private static final int GROUP_PARTS = 2;
  private static final int DUPLICATE_PERIOD = 4;

  private static final AtomicLong STAGE_COUNT = new AtomicLong();

  private TestTasks() {}

  /** One of {@code taskSets}. It has no threads: work runs in the common pool. */
  private record LocalNode(
      long stageId, int nodeId, int nodeCount, List<TaskSet> taskSets, ResponseDelays delays)
      implements StageNode {
    @Override
    public ResponseDelays getResponseDelays() {
      return delays;
    }

    @Override
    public int getNodeId() {
      return nodeId;
    }

    @Override
    public long getStageId() {
      return stageId;
    }

    @Override
    public int[] listNodeIds() {
      return IntStream.range(0, nodeCount).toArray();
    }

    @Override
    public int[] listReplicaNodeIds(int snapshotPart) {
      return IntStream.range(0, Math.min(REPLICA_COUNT, nodeCount))
          .map(copy -> (snapshotPart / GROUP_PARTS + copy) % nodeCount)
          .toArray();
    }

    @Override
    public CompletableFuture<byte[]> callNode(int calleeId, byte[] request, Duration timeout) {
      return CompletableFuture.completedFuture(request)
          .thenComposeAsync(taskSets.get(calleeId)::handleRequest);
    }

    @Override
    public <T> CompletableFuture<T> submitWork(long memoryBytes, Supplier<T> function) {
      return CompletableFuture.supplyAsync(function);
    }
  }

  /**
   * Writes the stage's parts to {@code output} and returns its totals. The tasks run in an order
   * that depends on {@code seed}, mostly on their preferred node, and some run on a second one too.
   */
  public static byte[] runTasks(
      int nodeCount, long seed, MemoryArtifact output, Function<StageNode, TaskSet> factory) {
    List<TaskSet> nodes = new ArrayList<>();
    long stageId = STAGE_COUNT.incrementAndGet();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      nodes.add(
          factory.apply(new LocalNode(stageId, nodeId, nodeCount, nodes, new ResponseDelays())));
    }
    try {
      return runTasks(nodes, new Random(seed), output);
    } finally {
      nodes.forEach(TaskSet::close);
    }
  }

  private static byte[] runTasks(List<TaskSet> nodes, Random random, MemoryArtifact output) {
    List<TaskSet.Task> tasks = nodes.getFirst().listTasks();
    List<Integer> order = new ArrayList<>(IntStream.range(0, tasks.size()).boxed().toList());
    Collections.shuffle(order, random);
    int[] owners =
        tasks.stream()
            .mapToInt(task -> Math.max(0, task.homePart()) / GROUP_PARTS % nodes.size())
            .toArray();
    List<List<byte[]>> totalsByNode = new ArrayList<>();
    for (int node = 0; node < nodes.size(); node++) {
      int owner = node;
      nodes
          .get(node)
          .startStage(
              IntStream.range(0, owners.length).filter(task -> owners[task] == owner).toArray());
      totalsByNode.add(new ArrayList<>());
    }
    for (int taskIndex : order) {
      int node = owners[taskIndex];
      TaskSet other = nodes.get(random.nextInt(nodes.size()));
      TaskSet.Task task = tasks.get(taskIndex);
      Map<Integer, byte[]> parts = runTask(nodes.get(node), taskIndex, task);
      if (random.nextInt(DUPLICATE_PERIOD) == 0) {
        runTask(other, taskIndex, task)
            .forEach(
                (part, content) -> {
                  if (!Arrays.equals(content, parts.get(part))) {
                    throw new AssertionError(
                        "two runs of task %d differ in part %d".formatted(taskIndex, part));
                  }
                });
      }
      parts.forEach(
          (part, content) -> {
            output.writePart(part, content);
            totalsByNode.get(node).add(other.readTotals(part, content));
          });
    }
    return nodes
        .getFirst()
        .addTotals(
            totalsByNode.stream()
                .filter(totals -> !totals.isEmpty())
                .map(nodes.getLast()::addTotals)
                .toList());
  }

  private static Map<Integer, byte[]> runTask(TaskSet taskSet, int taskIndex, TaskSet.Task task) {
    Map<Integer, byte[]> parts = new ConcurrentSkipListMap<>();
    taskSet.prepareTask(taskIndex).join();
    taskSet.runTask(
        taskIndex,
        new TaskContext() {
          @Override
          public void writePart(int partIndex, byte[] content) {
            if (parts.put(partIndex, content) != null) {
              throw new AssertionError("part " + partIndex + " was written twice");
            }
          }

          @Override
          public void checkCancelled() {}
        });
    taskSet.releaseTask(taskIndex);
    List<Integer> expectedParts = Arrays.stream(task.outputParts()).sorted().boxed().toList();
    if (expectedParts.isEmpty() || !expectedParts.equals(List.copyOf(parts.keySet()))) {
      throw new AssertionError(
          "task %d wrote parts %s; expected %s"
              .formatted(taskIndex, parts.keySet(), expectedParts));
    }
    return parts;
  }
}
