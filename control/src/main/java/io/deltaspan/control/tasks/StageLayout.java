package io.deltaspan.control.tasks;

import io.deltaspan.common.PartId;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.StorageNode;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Where the tasks of one generation run. Every participant derives the same. Thread-safe. */
final class StageLayout {
  /** With at most this many tasks per worker, a stage ends before a slow node's could move. */
  private static final int MAX_SHORT_STAGE_TASK_COUNT = 4;

  /** A faster node finishes its own parts sooner than a replica that has them beside its own. */
  private static final double MIN_STABLE_SPEED = 0.5;

  private final StageAssignment assignment;
  private final PlacementTable table;
  private final Int2IntMap indexesById = new Int2IntOpenHashMap();
  private final Map<Integer, int[]> replicaNodeIdsByPart = new ConcurrentHashMap<>();

  StageLayout(StageAssignment assignment) {
    this.assignment = assignment;
    table = assignment.findInputTable();
    assignment
        .participants()
        .forEach(each -> indexesById.put(each.node().id(), indexesById.size()));
  }

  int[] listNodeIds() {
    return assignment.participants().stream().mapToInt(each -> each.node().id()).toArray();
  }

  boolean isParticipant(int nodeId) {
    return indexesById.containsKey(nodeId);
  }

  String getAddress(int nodeId) {
    return getParticipant(nodeId).node().address();
  }

  String getMachine(int nodeId) {
    return getParticipant(nodeId).node().machine();
  }

  int countWorkers(int nodeId) {
    return getParticipant(nodeId).threadCount();
  }

  boolean isSlow(int nodeId) {
    return getParticipant(nodeId).isSlow();
  }

  private NodeRecord getParticipant(int nodeId) {
    return assignment.participants().get(indexesById.getOrDefault(nodeId, -1));
  }

  /** Returns the replica nodes of a part's group, with stand-ins for those that take no part. */
  int[] listReplicaNodeIds(int partIndex) {
    int[] replicaNodeIds = table.findReplicaNodeIds(partIndex);
    boolean isComplete = replicaNodeIds.length > 0;
    for (int replicaNodeId : replicaNodeIds) {
      isComplete &= isParticipant(replicaNodeId);
    }
    return isComplete
        ? replicaNodeIds
        : replicaNodeIdsByPart.computeIfAbsent(
            partIndex,
            _ ->
                assignment.selectReplicaNodes(partIndex, 0).stream()
                    .mapToInt(StorageNode::id)
                    .toArray());
  }

  /** Keeps the first replica node unless it is very slow. The others then share its parts. */
  int[] listStableReplicaNodeIds(int partIndex) {
    int[] ids = listReplicaNodeIds(partIndex);
    if (getParticipant(ids[0]).getSpeed() >= MIN_STABLE_SPEED) {
      return ids;
    }
    int otherCount = ids.length - 1;
    return IntStream.range(0, ids.length)
        .map(index -> index == otherCount ? ids[0] : ids[1 + (partIndex + index) % otherCount])
        .toArray();
  }

  /** Returns a copy of {@code nodeIds} in which the slow nodes are last. */
  int[] sortSlowLast(int[] nodeIds) {
    int[] sorted = nodeIds.clone();
    IntArrays.mergeSort(
        sorted,
        (left, right) -> NodeRecord.SLOW_LAST.compare(getParticipant(left), getParticipant(right)));
    return sorted;
  }

  /** Returns the node that runs each of {@code tasks} first. */
  int[] assignOwners(List<TaskSet.Task> tasks) {
    List<NodeRecord> nodes = assignment.participants();
    long[] costs = tasks.stream().mapToLong(TaskSet.Task::cost).toArray();
    int workerCount = nodes.stream().mapToInt(NodeRecord::threadCount).sum();
    boolean isShort = tasks.size() <= MAX_SHORT_STAGE_TASK_COUNT * workerCount;
    int[] indexes =
        NodeAssigner.assignNodes(
            NodeAssigner.sortBySize(costs),
            costs,
            task -> {
              int[] homeIds = listHomeIds(tasks.get(task));
              return Arrays.stream(isShort ? sortSlowLast(homeIds) : homeIds)
                  .map(indexesById::get)
                  .toArray();
            },
            nodes.stream().mapToDouble(node -> node.threadCount() * node.getSpeed()).toArray(),
            true);
    return Arrays.stream(indexes).map(index -> nodes.get(index).node().id()).toArray();
  }

  /** Returns the nodes that may run a task, in the order in which they take it over. */
  int[] listCandidateIds(TaskSet.Task task, int ownerId) {
    return IntStream.concat(IntStream.of(ownerId), Arrays.stream(listHomeIds(task)))
        .distinct()
        .toArray();
  }

  int[] listHomeIds(TaskSet.Task task) {
    return listReplicaNodeIds(
        PartId.getIndex(
            task.homePart() == TaskSet.Task.NO_HOME ? task.outputParts()[0] : task.homePart()));
  }
}
