package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Merges the cores of one group's cells into a single {@link CoreCell}, whose cell index is the
 * group's. An edge between two members becomes an ordinary edge, so most boundary vertices become
 * interior.
 */
final class GroupMerger {
  final int group;
  private final int firstCell;
  private final List<CoreCell> members;

  /** Per member and core index, ghosts included: the local index in the merged cell. */
  private final List<int[]> localIndexes = new ArrayList<>();

  private final IntArrayList hubIndexes = new IntArrayList();
  private final int boundaryCount;
  private final int firstHub;
  private final int ownedCount;

  /** Numbers the owned vertices and mirrors; {@code members} is in the order of cell indexes. */
  GroupMerger(int group, List<CoreCell> members) {
    this.group = group;
    this.members = members;
    firstCell = members.getFirst().layout().cellIndex();
    List<BitSet> boundaries = members.stream().map(this::findBoundary).toList();
    boundaryCount = boundaries.stream().mapToInt(BitSet::cardinality).sum();
    int nextBoundary = 0;
    int nextInterior = boundaryCount;
    for (int member = 0; member < members.size(); member++) {
      CellLayout layout = members.get(member).layout();
      int[] indexes = new int[layout.getLocalCount()];
      for (int vertex = 0; vertex < layout.firstHub(); vertex++) {
        indexes[vertex] = boundaries.get(member).get(vertex) ? nextBoundary++ : nextInterior++;
      }
      localIndexes.add(indexes);
    }
    firstHub = nextInterior;
    ownedCount = firstHub + numberHubs();
  }

  /** Returns, per member, the merged local index of each owned vertex and mirror. */
  List<int[]> listMemberIndexes() {
    return IntStream.range(0, members.size())
        .mapToObj(
            member ->
                Arrays.copyOf(
                    localIndexes.get(member), members.get(member).layout().getFirstGhost()))
        .toList();
  }

  /** Returns the merged indexes of the vertices that were already interior in their member. */
  BitSet findBlockedVertices() {
    BitSet blocked = new BitSet();
    for (int member = 0; member < members.size(); member++) {
      CellLayout layout = members.get(member).layout();
      Arrays.stream(localIndexes.get(member), layout.boundaryCount(), layout.firstHub())
          .forEach(blocked::set);
    }
    return blocked;
  }

  /** Adds, for each member, an array with the merged {@link VertexAddress} of its own vertices. */
  void putAddresses(Map<Integer, long[]> addressesByCell) {
    for (int member = 0; member < members.size(); member++) {
      addressesByCell.put(
          firstCell + member,
          Arrays.stream(localIndexes.get(member))
              .mapToLong(index -> VertexAddress.pack(group, index))
              .toArray());
    }
  }

  /** Returns the merged cell, once {@code addressesByCell} also has the ghosts' addresses. */
  CoreCell mergeCells(Map<Integer, long[]> addressesByCell, boolean directed) {
    long[] ghostAddresses = numberGhosts(addressesByCell);
    IntArrayList sources = new IntArrayList();
    IntArrayList targets = new IntArrayList();
    LongArrayList weights = new LongArrayList();
    int wordCount = members.getFirst().wordCount();
    for (int member = 0; member < members.size(); member++) {
      CoreCell core = members.get(member);
      for (int edge = 0; edge < core.sources().length; edge++) {
        if (!isSecondCopy(core, edge, directed)) {
          sources.add(localIndexes.get(member)[core.sources()[edge]]);
          targets.add(localIndexes.get(member)[core.targets()[edge]]);
          weights.addElements(weights.size(), core.weights(), edge * wordCount, wordCount);
        }
      }
    }
    CellLayout layout =
        new CellLayout(
            group, boundaryCount, firstHub, ownedCount, hubIndexes.toIntArray(), ghostAddresses);
    return new CoreCell(
            layout, sources.toIntArray(), targets.toIntArray(), weights.toLongArray(), wordCount)
        .sortEdges();
  }

  private boolean isMember(int cellIndex) {
    return cellIndex >= firstCell && cellIndex < firstCell + members.size();
  }

  /** Returns the cell of the edge's ghost, or the core's own cell if it has none. */
  private static int findOtherCell(CoreCell core, int edge) {
    CellLayout layout = core.layout();
    int ghost = Math.max(core.sources()[edge], core.targets()[edge]) - layout.getFirstGhost();
    return ghost < 0
        ? layout.cellIndex()
        : VertexAddress.getCellIndex(layout.ghostAddresses()[ghost]);
  }

  private BitSet findBoundary(CoreCell core) {
    BitSet boundary = new BitSet();
    for (int edge = 0; edge < core.sources().length; edge++) {
      if (!isMember(findOtherCell(core, edge))) {
        boundary.set(Math.min(core.sources()[edge], core.targets()[edge]));
      }
    }
    return boundary;
  }

  /** An edge between two members is in both; the copies of an undirected one may be reversed. */
  private boolean isSecondCopy(CoreCell core, int edge, boolean directed) {
    int otherCell = findOtherCell(core, edge);
    return isMember(otherCell)
        && (directed
            ? core.sources()[edge] >= core.layout().getFirstGhost()
            : otherCell < core.layout().cellIndex());
  }

  /** Numbers the owned hubs, then the mirrors. Returns the number of owned hubs. */
  private int numberHubs() {
    BitSet owned = new BitSet();
    BitSet mirrored = new BitSet();
    for (CoreCell core : members) {
      CellLayout layout = core.layout();
      for (int vertex = layout.firstHub(); vertex < layout.getFirstGhost(); vertex++) {
        (vertex < layout.ownedCount() ? owned : mirrored)
            .set(layout.hubIndexes()[vertex - layout.firstHub()]);
      }
    }
    mirrored.andNot(owned);
    Int2IntOpenHashMap localIndexOfHub = new Int2IntOpenHashMap();
    for (int hubIndex : IntStream.concat(owned.stream(), mirrored.stream()).toArray()) {
      localIndexOfHub.put(hubIndex, firstHub + hubIndexes.size());
      hubIndexes.add(hubIndex);
    }
    for (int member = 0; member < members.size(); member++) {
      CellLayout layout = members.get(member).layout();
      for (int hub = 0; hub < layout.hubIndexes().length; hub++) {
        localIndexes.get(member)[layout.firstHub() + hub] =
            localIndexOfHub.get(layout.hubIndexes()[hub]);
      }
    }
    return owned.cardinality();
  }

  /** Resolves each member's ghosts to owned vertices or to ghosts, whose addresses it returns. */
  private long[] numberGhosts(Map<Integer, long[]> addressesByCell) {
    List<long[]> addresses =
        IntStream.range(firstCell, firstCell + members.size())
            .mapToObj(cellIndex -> Objects.requireNonNull(addressesByCell.get(cellIndex)))
            .toList();
    long[] ghostAddresses =
        addresses.stream()
            .flatMapToLong(Arrays::stream)
            .filter(address -> VertexAddress.getCellIndex(address) != group)
            .sorted()
            .distinct()
            .toArray();
    for (int member = 0; member < members.size(); member++) {
      int[] indexes = localIndexes.get(member);
      for (int ghost = members.get(member).layout().getFirstGhost();
          ghost < indexes.length;
          ghost++) {
        long address = addresses.get(member)[ghost];
        indexes[ghost] =
            VertexAddress.getCellIndex(address) == group
                ? VertexAddress.getLocalIndex(address)
                : firstHub + hubIndexes.size() + Arrays.binarySearch(ghostAddresses, address);
      }
    }
    return ghostAddresses;
  }
}
