package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Merges the cores of one group's members into a single {@link CoreCell}, whose cell index is the
 * group's. An edge between two members becomes an ordinary edge, so most boundary vertices become
 * interior.
 */
public final class GroupMerger {
  final CellLayout layout;

  /** The snapshot's addresses of the group's boundary, ascending. */
  final long[] boundary;

  private final List<BuiltPart> members;
  private final int[] firstCells;

  /** Per member and core index, ghosts included: the local index in the merged cell. */
  private final List<int[]> localIndexes = new ArrayList<>();

  /**
   * Numbers the vertices.
   *
   * @param firstCells the first cell of each of {@code members}, and then the end of the last one
   */
  public GroupMerger(int group, List<BuiltPart> members, int[] firstCells) {
    this.members = members;
    this.firstCells = firstCells;
    LongOpenHashSet ghosts = new LongOpenHashSet();
    List<BitSet> boundaries =
        members.stream().map(member -> findBoundary(member.core(), ghosts)).toList();
    boundary = new long[boundaries.stream().mapToInt(BitSet::cardinality).sum()];
    int nextBoundary = 0;
    int nextInterior = boundary.length;
    for (int member = 0; member < members.size(); member++) {
      int[] indexes = new int[getLayout(member).getLocalCount()];
      for (int vertex = 0; vertex < getLayout(member).firstHub(); vertex++) {
        if (boundaries.get(member).get(vertex)) {
          boundary[nextBoundary] = members.get(member).boundary()[vertex];
          indexes[vertex] = nextBoundary++;
        } else {
          indexes[vertex] = nextInterior++;
        }
      }
      localIndexes.add(indexes);
    }
    IntArrayList hubIndexes = new IntArrayList();
    int ownedCount = nextInterior + numberHubs(nextInterior, hubIndexes);
    long[] ghostAddresses = ghosts.toLongArray();
    Arrays.sort(ghostAddresses);
    layout =
        new CellLayout(
            group,
            boundary.length,
            nextInterior,
            ownedCount,
            hubIndexes.toIntArray(),
            ghostAddresses);
    numberGhosts();
  }

  /** Returns, per member, the merged local index of each owned vertex and mirror. */
  List<int[]> listMemberIndexes() {
    return IntStream.range(0, members.size())
        .mapToObj(
            member -> Arrays.copyOf(localIndexes.get(member), getLayout(member).getFirstGhost()))
        .toList();
  }

  long countMemberArcs(boolean directed) {
    return members.stream().mapToLong(member -> member.countArcs(directed)).sum();
  }

  /** Returns the merged indexes of the vertices that were already interior in their member. */
  BitSet findBlockedVertices() {
    BitSet blocked = new BitSet();
    for (int member = 0; member < members.size(); member++) {
      CellLayout own = getLayout(member);
      Arrays.stream(localIndexes.get(member), own.boundaryCount(), own.firstHub())
          .forEach(blocked::set);
    }
    return blocked;
  }

  /**
   * Returns the pieces of the {@link ParallelContractor}. They share the vertices that have left
   * the boundary, ordered by the two cells of a cut edge, since consecutive cells are neighbors.
   */
  int[] divideSeams(int pieceCount) {
    long[] keys = new long[layout.firstHub()];
    Arrays.fill(keys, Long.MAX_VALUE);
    for (int member = 0; member < members.size(); member++) {
      CoreCell core = members.get(member).core();
      for (int edge = 0; edge < core.sources().length; edge++) {
        long ghost = findGhost(core, edge);
        if (isInside(ghost)) {
          int vertex = Math.min(core.sources()[edge], core.targets()[edge]);
          long own = members.get(member).boundary()[vertex];
          keys[localIndexes.get(member)[vertex]] =
              VertexAddress.pack(
                  VertexAddress.getCellIndex(Math.min(own, ghost)),
                  VertexAddress.getCellIndex(Math.max(own, ghost)));
        }
      }
    }
    long[] sorted =
        Arrays.stream(keys, boundary.length, keys.length)
            .filter(key -> key != Long.MAX_VALUE)
            .sorted()
            .toArray();
    int[] pieces = new int[layout.getLocalCount()];
    Arrays.fill(pieces, ParallelContractor.NO_PIECE);
    Long2IntOpenHashMap pieceOfKey = new Long2IntOpenHashMap();
    pieceOfKey.defaultReturnValue(ParallelContractor.NO_PIECE);
    for (int start = 0, end = 0; start < sorted.length; start = end) {
      while (end < sorted.length && sorted[end] == sorted[start]) {
        end++;
      }
      pieceOfKey.put(sorted[start], (int) ((start + end) / 2L * pieceCount / sorted.length));
    }
    for (int vertex = boundary.length; vertex < keys.length; vertex++) {
      pieces[vertex] = pieceOfKey.get(keys[vertex]);
    }
    return pieces;
  }

  CoreCell mergeCores(boolean directed) {
    int capacity = members.stream().mapToInt(member -> member.core().sources().length).sum();
    int wordCount = members.getFirst().core().wordCount();
    int[] sources = new int[capacity];
    int[] targets = new int[capacity];
    long[] weights = new long[capacity * wordCount];
    int count = 0;
    for (int member = 0; member < members.size(); member++) {
      CoreCell core = members.get(member).core();
      int[] indexes = localIndexes.get(member);
      for (int edge = 0; edge < core.sources().length; edge++) {
        sources[count] = indexes[core.sources()[edge]];
        targets[count] = indexes[core.targets()[edge]];
        core.copyWeight(edge, weights, count);
        count += isSecondCopy(member, core, edge, directed) ? 0 : 1;
      }
    }
    return new CoreCell(
        layout,
        Arrays.copyOf(sources, count),
        Arrays.copyOf(targets, count),
        Arrays.copyOf(weights, count * wordCount),
        wordCount);
  }

  private CellLayout getLayout(int member) {
    return members.get(member).core().layout();
  }

  private boolean isInside(long address) {
    int cell = VertexAddress.getCellIndex(address);
    return cell >= firstCells[0] && cell < firstCells[members.size()];
  }

  /** Returns the address of the edge's ghost, or {@link VertexAddress#ABSENT} if it has none. */
  private static long findGhost(CoreCell core, int edge) {
    CellLayout own = core.layout();
    int ghost = Math.max(core.sources()[edge], core.targets()[edge]) - own.getFirstGhost();
    return ghost < 0 ? VertexAddress.ABSENT : own.ghostAddresses()[ghost];
  }

  /** Returns the vertices with an edge to another group, and adds those edges' other ends. */
  private BitSet findBoundary(CoreCell core, LongOpenHashSet ghosts) {
    BitSet vertices = new BitSet();
    for (int edge = 0; edge < core.sources().length; edge++) {
      long ghost = findGhost(core, edge);
      if (ghost != VertexAddress.ABSENT && !isInside(ghost)) {
        vertices.set(Math.min(core.sources()[edge], core.targets()[edge]));
        ghosts.add(ghost);
      }
    }
    return vertices;
  }

  /** An edge between two members is in both; the copies of an undirected one may be reversed. */
  private boolean isSecondCopy(int member, CoreCell core, int edge, boolean directed) {
    long ghost = findGhost(core, edge);
    return isInside(ghost)
        && (directed
            ? core.sources()[edge] >= core.layout().getFirstGhost()
            : VertexAddress.getCellIndex(ghost) < firstCells[member]);
  }

  /** Numbers the owned hubs, then the mirrors. Returns the number of owned hubs. */
  private int numberHubs(int firstHub, IntArrayList hubIndexes) {
    BitSet owned = new BitSet();
    BitSet mirrored = new BitSet();
    for (int member = 0; member < members.size(); member++) {
      CellLayout own = getLayout(member);
      for (int vertex = own.firstHub(); vertex < own.getFirstGhost(); vertex++) {
        (vertex < own.ownedCount() ? owned : mirrored)
            .set(own.hubIndexes()[vertex - own.firstHub()]);
      }
    }
    mirrored.andNot(owned);
    Int2IntOpenHashMap localIndexOfHub = new Int2IntOpenHashMap();
    for (int hubIndex : IntStream.concat(owned.stream(), mirrored.stream()).toArray()) {
      localIndexOfHub.put(hubIndex, firstHub + hubIndexes.size());
      hubIndexes.add(hubIndex);
    }
    for (int member = 0; member < members.size(); member++) {
      CellLayout own = getLayout(member);
      for (int hub = 0; hub < own.hubIndexes().length; hub++) {
        localIndexes.get(member)[own.firstHub() + hub] = localIndexOfHub.get(own.hubIndexes()[hub]);
      }
    }
    return owned.cardinality();
  }

  /** A member's ghost without an edge may be on no boundary, and then gets the index -1. */
  private void numberGhosts() {
    for (int member = 0; member < members.size(); member++) {
      CellLayout own = getLayout(member);
      for (int ghost = 0; ghost < own.ghostAddresses().length; ghost++) {
        localIndexes.get(member)[own.getFirstGhost() + ghost] =
            findLocalIndex(own.ghostAddresses()[ghost]);
      }
    }
  }

  private int findLocalIndex(long address) {
    if (!isInside(address)) {
      int ghost = Arrays.binarySearch(layout.ghostAddresses(), address);
      return ghost < 0 ? -1 : layout.getFirstGhost() + ghost;
    }
    int position = Arrays.binarySearch(firstCells, VertexAddress.getCellIndex(address));
    int owner = position >= 0 ? position : -position - 2;
    int vertex = Arrays.binarySearch(members.get(owner).boundary(), address);
    return vertex < 0 ? -1 : localIndexes.get(owner)[vertex];
  }
}
