package io.deltaspan.engine.mst;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * A union-find over all vertices, in one array per worker. A vertex's label is its index in that
 * array, followed by the bits of the worker's rank. Once a component is large, it may become the
 * <em>giant</em>, whose root must never be linked again.
 */
final class DistributedSets {
  private static final int SLICE_LENGTH = 1 << 19;
  private static final long NO_GIANT = Long.MAX_VALUE;

  /** The vertices of all workers by which {@link #selectGiant} estimates the components' sizes. */
  private static final int SAMPLE_COUNT = 256;

  /** With a smaller share of the vertices, the giant would not repay the secondary copies. */
  private static final double MIN_GIANT_SHARE = 0.35;

  private final Exchange exchange;
  private final boolean deduplicatesQueries;
  private final int rankBits;

  /** By cell, the label of its vertex 0. */
  private final long[] firstLabels;

  /** The hubs, spread over the workers, take the indexes below this one. */
  private final int firstVertexIndex;

  private final long[] parents;

  /**
   * The indexes that are no longer roots, by the round in which they were linked, until they are in
   * the giant.
   */
  private final IntArrayList linked;

  private final IntArrayList roundStarts = new IntArrayList();
  private final LabelCache recentQueries = new LabelCache();
  private long giant = NO_GIANT;
  private long[] keys = new long[0];
  private int[] ranks = new int[0];
  private int[] queryIndexes = new int[0];

  DistributedSets(Exchange exchange, AssignedSnapshot snapshot, boolean deduplicatesQueries) {
    this.exchange = exchange;
    this.deduplicatesQueries = deduplicatesQueries;
    rankBits = Integer.SIZE - Integer.numberOfLeadingZeros(exchange.getWorkerCount() - 1);
    firstVertexIndex = Math.ceilDiv(snapshot.layout().hubCount(), exchange.getWorkerCount());
    int[] indexCounts = new int[exchange.getWorkerCount()];
    Arrays.fill(indexCounts, firstVertexIndex);
    firstLabels = new long[snapshot.layout().countCells()];
    for (int cell = 0; cell < firstLabels.length; cell++) {
      int rank = snapshot.rankOfCell()[cell];
      firstLabels[cell] = packLabel(indexCounts[rank], rank);
      indexCounts[rank] += snapshot.layout().cellVertexCounts()[cell];
    }
    parents = new long[indexCounts[exchange.getRank()]];
    linked = new IntArrayList(parents.length);
    for (int index = 0; index < parents.length; index++) {
      parents[index] = getOwnLabel(index);
    }
  }

  private long packLabel(int index, int rank) {
    return (long) index << rankBits | rank;
  }

  long getOwnLabel(int index) {
    return packLabel(index, exchange.getRank());
  }

  int getRank(long label) {
    return (int) label & ((1 << rankBits) - 1);
  }

  int getIndex(long label) {
    return (int) (label >>> rankBits);
  }

  int countIndexes() {
    return parents.length;
  }

  /** Returns the index of vertex 0 of one of this worker's cells. */
  int getFirstIndex(CellLayout layout) {
    return getIndex(firstLabels[layout.cellIndex()]);
  }

  /** Copies the parents of the vertices of one of this worker's cells, without its hubs. */
  void copyParents(CellLayout layout, long[] output) {
    System.arraycopy(parents, getFirstIndex(layout), output, 0, layout.firstHub());
  }

  boolean hasGiant() {
    return giant != NO_GIANT;
  }

  boolean isGiant(long root) {
    return root == giant;
  }

  /** Returns 0 for the giant's root and 1 for another, without a branch. */
  long testOutsideGiant(long root) {
    return -(root ^ giant) >>> 63;
  }

  /**
   * Collective: makes a component the giant if it is large enough. The paths must be compressed.
   */
  void selectGiant() {
    if (hasGiant()) {
      return;
    }
    long[] own =
        new long[Math.min(parents.length, Math.ceilDiv(SAMPLE_COUNT, exchange.getWorkerCount()))];
    SplittableRandom random = new SplittableRandom(exchange.getRank());
    Arrays.setAll(own, _ -> parents[random.nextInt(parents.length)]);
    long[] roots = Collectives.gatherSorted(exchange, own);
    int runLength = (int) (MIN_GIANT_SHARE * roots.length);
    for (int sample = runLength; sample < roots.length; sample++) {
      if (roots[sample] == roots[sample - runLength]) {
        giant = roots[sample];
      }
    }
  }

  /** Writes the labels of a cell's local indexes from {@code offset}, {@code step} apart. */
  void findLabels(CellLayout layout, int[] locals, int count, long[] labels, int offset, int step) {
    long[] ghosts = layout.ghostAddresses().length == 0 ? new long[1] : layout.ghostAddresses();
    int firstGhost = layout.getFirstGhost();
    long firstAddress = VertexAddress.pack(layout.cellIndex(), 0);
    // Without a branch, the cache misses in the ghosts' addresses overlap.
    for (int index = 0; index < count; index++) {
      int ghost = locals[index] - firstGhost;
      int ownedMask = ghost >> 31;
      labels[offset + step * index] =
          (ghosts[ghost & ~ownedMask] & ~ownedMask) | ((firstAddress + locals[index]) & ownedMask);
    }
    for (int index = 0; index < count; index++) {
      int hub = locals[index] - layout.firstHub();
      long address = labels[offset + step * index];
      labels[offset + step * index] =
          Integer.compareUnsigned(hub, layout.hubIndexes().length) < 0
              ? getHubLabel(layout.hubIndexes()[hub])
              : firstLabels[VertexAddress.getCellIndex(address)]
                  + ((long) VertexAddress.getLocalIndex(address) << rankBits);
    }
  }

  long getHubLabel(int hub) {
    return packLabel(hub / exchange.getWorkerCount(), hub % exchange.getWorkerCount());
  }

  /**
   * Collective: replaces {@code count} labels from {@code start}, {@code step} apart, by parents.
   */
  void findParents(long[] labels, int start, int count, int step) {
    Collectives.forEachSlice(
        exchange,
        count,
        SLICE_LENGTH,
        (from, to) -> querySlice(labels, start + step * from, to - from, step));
  }

  private void querySlice(long[] labels, int start, int count, int step) {
    if (keys.length < count) {
      keys = new long[count];
      ranks = new int[count];
      queryIndexes = new int[count];
    }
    recentQueries.clear();
    int queryCount = 0;
    for (int offset = 0; offset < count; offset++) {
      long label = labels[start + step * offset];
      keys[queryCount] = getIndex(label);
      ranks[queryCount] = getRank(label);
      int query = deduplicatesQueries ? recentQueries.putIfAbsent(label, queryCount) : queryCount;
      queryIndexes[offset] = query;
      queryCount += 1 + ((query - queryCount) >> 31);
    }
    Collectives.queryOwners(exchange, keys, ranks, queryCount, this::answerQueries);
    for (int offset = 0; offset < count; offset++) {
      labels[start + step * offset] = keys[queryIndexes[offset]];
    }
  }

  private void answerQueries(long[] indexes, int count) {
    for (int query = 0; query < count; query++) {
      indexes[query] = parents[(int) indexes[query]];
    }
  }

  /**
   * Collective: links each of this worker's first {@code count} roots in {@code indexes} to its
   * element of {@code neighbors}, and then to the root of its tree. Of two that name each other,
   * one stays a root.
   */
  void linkRoots(int[] indexes, long[] neighbors, int count) {
    for (int slot = 0; slot < count; slot++) {
      parents[indexes[slot]] = neighbors[slot];
    }
    long[] ancestors = Arrays.copyOf(neighbors, count);
    findParents(ancestors, 0, count, 1);
    roundStarts.add(linked.size());
    int[] pending = new int[count];
    int pendingCount = 0;
    for (int slot = 0; slot < count; slot++) {
      int index = indexes[slot];
      long label = getOwnLabel(index);
      if (ancestors[slot] != label) {
        parents[index] = ancestors[slot];
        ancestors[pendingCount] = ancestors[slot];
        pending[pendingCount] = index;
        // A neighbor that is its own parent is a root that was not linked.
        pendingCount += (int) (-(ancestors[slot] ^ neighbors[slot]) >>> 63);
        linked.add(index);
      } else if (LabelOwners.isPreferredRoot(label, neighbors[slot])) {
        parents[index] = label;
      } else {
        linked.add(index);
      }
    }
    jumpPointers(pending, ancestors, pendingCount);
  }

  private void jumpPointers(int[] pending, long[] ancestors, int count) {
    for (int pendingCount = count; Reductions.matchAny(exchange, pendingCount > 0); ) {
      findParents(ancestors, 0, pendingCount, 1);
      int keptCount = 0;
      for (int slot = 0; slot < pendingCount; slot++) {
        int index = pending[slot];
        long ancestor = ancestors[slot];
        pending[keptCount] = index;
        ancestors[keptCount] = ancestor;
        keptCount += (int) (-(parents[index] ^ ancestor) >>> 63);
        parents[index] = ancestor;
      }
      pendingCount = keptCount;
    }
  }

  /** Collective: makes every parent a root. A round's parents were linked in later rounds only. */
  void compressPaths() {
    for (int round = roundStarts.size() - 2; round >= 0; round--) {
      int start = roundStarts.getInt(round);
      long[] roots = new long[roundStarts.getInt(round + 1) - start];
      int[] indexes = linked.elements();
      for (int slot = 0; slot < roots.length; slot++) {
        roots[slot] = parents[indexes[start + slot]];
      }
      findParents(roots, 0, roots.length, 1);
      for (int slot = 0; slot < roots.length; slot++) {
        parents[indexes[start + slot]] = roots[slot];
      }
    }
    roundStarts.size(Math.min(1, roundStarts.size()));
    int[] indexes = linked.elements();
    int keptCount = 0;
    for (int slot = 0; slot < linked.size(); slot++) {
      indexes[keptCount] = indexes[slot];
      keptCount += (int) testOutsideGiant(parents[indexes[slot]]);
    }
    linked.size(keptCount);
  }
}
