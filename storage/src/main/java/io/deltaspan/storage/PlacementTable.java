package io.deltaspan.storage;

import com.fasterxml.jackson.annotation.JsonProperty;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Maps ranges of part indexes, the placement groups, to the nodes that hold them. A snapshot, its
 * indexes and its results share one table, so that their parts of one index are stored together.
 * The arrays are never changed.
 *
 * @param version the number of changes to the replica nodes; appending groups does not count
 * @param partEnds for each group, the index after its last part
 * @param replicaNodeIds for each group, its nodes; the first is preferred for computing
 */
public record PlacementTable(
    long id, long version, int[] partEnds, @JsonProperty("holder_ids") int[][] replicaNodeIds) {
  /** The id of the table of an artifact without parts. */
  public static final long NO_ID = 0;

  public static PlacementTable createEmpty(long id) {
    return new PlacementTable(id, 0, new int[0], new int[0][]);
  }

  public boolean hasSameContent(PlacementTable other) {
    return Arrays.equals(partEnds, other.partEnds)
        && Arrays.deepEquals(replicaNodeIds, other.replicaNodeIds);
  }

  public int countGroups() {
    return partEnds.length;
  }

  public int countParts() {
    return findFirstPart(countGroups());
  }

  public int findFirstPart(int group) {
    return group == 0 ? 0 : partEnds[group - 1];
  }

  /** Returns the group of a part, or {@link #countGroups} for a part beyond the table. */
  public int findGroup(int partIndex) {
    if (partEnds.length == countParts()) {
      return Math.min(partIndex, partEnds.length);
    }
    int index = Arrays.binarySearch(partEnds, partIndex);
    return index >= 0 ? index + 1 : -1 - index;
  }

  /** Returns the replica nodes of a part's group, or none for a part beyond the table. */
  public int[] findReplicaNodeIds(int partIndex) {
    int group = findGroup(partIndex);
    return group < countGroups() ? replicaNodeIds[group] : new int[0];
  }

  /** Returns the replica nodes of a part of an artifact that has the given {@code exceptions}. */
  public int[] findReplicaNodeIds(int partIndex, Map<Integer, int[]> exceptions) {
    int[] exception = exceptions.isEmpty() ? null : exceptions.get(partIndex);
    return exception != null ? exception : findReplicaNodeIds(partIndex);
  }

  /** Returns for each replica node the parts of its groups, in ascending order. */
  public Map<Integer, int[]> listPartsByNode() {
    Int2ObjectMap<IntArrayList> lists = new Int2ObjectOpenHashMap<>();
    for (int group = 0; group < countGroups(); group++) {
      for (int nodeId : replicaNodeIds[group]) {
        IntArrayList parts = lists.computeIfAbsent(nodeId, (int _) -> new IntArrayList());
        // A placement of version 1 can name a node twice.
        int firstPart = Math.max(findFirstPart(group), parts.isEmpty() ? 0 : parts.topInt() + 1);
        for (int part = firstPart; part < partEnds[group]; part++) {
          parts.add(part);
        }
      }
    }
    Map<Integer, int[]> partsByNode = new HashMap<>();
    lists.forEach((nodeId, parts) -> partsByNode.put(nodeId, parts.toIntArray()));
    return partsByNode;
  }

  /** Returns the next version, in which the given groups have the given replica nodes. */
  public PlacementTable replaceReplicaNodes(Map<Integer, int[]> replicaNodeIdsByGroup) {
    int[][] changed = replicaNodeIds.clone();
    replicaNodeIdsByGroup.forEach((group, nodeIds) -> changed[group] = nodeIds);
    return new PlacementTable(id, version + 1, partEnds, changed);
  }

  /**
   * Appends groups until the table has {@code partCount} parts. Up to {@code maxGroupParts}
   * consecutive parts with equal replica nodes form one group.
   */
  public PlacementTable appendGroups(
      int partCount, IntFunction<int[]> replicaNodeIdsOfPart, int maxGroupParts) {
    IntArrayList ends = new IntArrayList(partEnds);
    List<int[]> replicaNodes = new ArrayList<>(Arrays.asList(replicaNodeIds));
    for (int first = countParts(); first < partCount; first = ends.getInt(ends.size() - 1)) {
      int[] nodeIds = replicaNodeIdsOfPart.apply(first);
      int end = first + 1;
      while (end < partCount
          && end - first < maxGroupParts
          && Arrays.equals(nodeIds, replicaNodeIdsOfPart.apply(end))) {
        end++;
      }
      ends.add(end);
      replicaNodes.add(nodeIds);
    }
    return new PlacementTable(id, version, ends.toIntArray(), replicaNodes.toArray(int[][]::new));
  }

  public static boolean containsNode(int[] nodeIds, int nodeId) {
    for (int replicaNodeId : nodeIds) {
      if (replicaNodeId == nodeId) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether both arrays name the same nodes equally often, in any order. */
  public static boolean hasSameNodes(int[] first, int[] second) {
    return Arrays.equals(first, second) || Arrays.equals(sortNodes(first), sortNodes(second));
  }

  public static int[] sortNodes(int[] nodeIds) {
    int[] sorted = nodeIds.clone();
    Arrays.sort(sorted);
    return sorted;
  }
}
