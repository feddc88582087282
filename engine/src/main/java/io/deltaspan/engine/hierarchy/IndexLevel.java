package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.CellGroups;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One level of groups in an index.
 *
 * @param firstPart the index of the first group's part
 * @param groupArcCounts the arcs of each group before its contraction; empty in version 1
 * @param remainingArcCount the arcs of the graph that the level's contraction leaves
 * @param remainingVertexCount its vertices; an upper bound in version 1
 * @param remainingBytes the memory of that graph
 */
public record IndexLevel(
    CellGroups groups,
    int firstPart,
    long[] groupArcCounts,
    long remainingVertexCount,
    long remainingArcCount,
    long remainingBytes) {
  /** Returns the level whose {@code groups} have {@code sizes}. */
  public static IndexLevel fromSizes(CellGroups groups, List<PartSize> sizes) {
    return new IndexLevel(
        groups,
        sizes.getFirst().partIndex(),
        sizes.stream().mapToLong(PartSize::inputArcCount).toArray(),
        sizes.stream().mapToLong(PartSize::vertexCount).sum(),
        sizes.stream().mapToLong(PartSize::arcCount).sum(),
        sizes.stream().mapToLong(PartSize::memoryBytes).sum());
  }

  public long countInputArcs() {
    return Arrays.stream(groupArcCounts).sum();
  }

  public int getEndPart() {
    return firstPart + groups.countGroups();
  }

  /** Returns the worker of each group, for a collective stage. */
  public int[] assignGroups(int workerCount) {
    return GroupAssigner.assignGroups(groups.countGroups(), groupArcCounts, workerCount);
  }

  public GroupIndex loadGroup(PartSource indexParts, int group) {
    return GroupIndex.load(indexParts, firstPart + group);
  }

  /** Collective: returns the cores of this worker's groups of the first level, in their order. */
  public List<SearchGraph> loadRemainingGraphs(
      Exchange exchange, PartSource indexParts, int[] rankOfGroup) {
    List<BoundaryAddresses.StoredGraph> graphs = new ArrayList<>();
    for (int group = 0; group < rankOfGroup.length; group++) {
      if (rankOfGroup[group] == exchange.getRank()) {
        exchange.checkAborted();
        graphs.add(GroupIndex.loadRemainingGraph(indexParts, firstPart + group));
      }
    }
    return BoundaryAddresses.resolveGhosts(exchange, groups, rankOfGroup, graphs);
  }

  void write(ByteWriter output) {
    output.putPackedInts(groups.firstMembers()).putInt(firstPart);
    output.putLong(remainingArcCount).putLong(remainingBytes);
    output.putLong(remainingVertexCount).putPackedLongs(groupArcCounts);
  }

  static IndexLevel read(ByteReader input, int version) {
    CellGroups groups = new CellGroups(input.getPackedInts());
    int firstPart = input.getInt();
    long arcCount = input.getLong();
    long bytes = input.getLong();
    // A vertex takes 4 bytes, and an arc at least 8.
    long vertexCount = version == 1 ? (bytes - 8 * arcCount) / 4 : input.getLong();
    long[] groupArcCounts = version == 1 ? new long[0] : input.getPackedLongs();
    return new IndexLevel(groups, firstPart, groupArcCounts, vertexCount, arcCount, bytes);
  }
}
