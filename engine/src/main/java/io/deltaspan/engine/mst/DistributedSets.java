package io.deltaspan.engine.mst;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * A union-find over all vertices, in one array per worker. A vertex's label is its index in that
 * array, followed by the bits of the worker's rank.
 */
final class DistributedSets {
  private static final int SLICE_LENGTH = 1 << 19;

  private final Exchange exchange;
  private final boolean deduplicatesQueries;
  private final int rankBits;

  /** By cell, the label of its vertex 0. */
  private final long[] firstLabels;

  /** The hubs, spread over the workers, take the indexes below this one. */
  private final int firstVertexIndex;

  private final long[] parents;

  /** The indexes that are no longer roots, by the round in which they were linked. */
  private final IntArrayList linked;

  private final IntArrayList roundStarts = new IntArrayList();
  private final LabelCache recentQueries = new LabelCache();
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

  /** Writes the labels of a cell's local indexes to every second element from {@code offset}. */
  void findLabels(CellLayout layout, int[] locals, int count, long[] labels, int offset) {
    long[] ghosts = layout.ghostAddresses().length == 0 ? new long[1] : layout.ghostAddresses();
    int firstGhost = layout.getFirstGhost();
    long firstAddress = VertexAddress.pack(layout.cellIndex(), 0);
    // Without a branch, the cache misses in the ghosts' addresses overlap.
    for (int index = 0; index < count; index++) {
      int ghost = locals[index] - firstGhost;
      int ownedMask = ghost >> 31;
      labels[offset + 2 * index] =
          (ghosts[ghost & ~ownedMask] & ~ownedMask) | ((firstAddress + locals[index]) & ownedMask);
    }
    for (int index = 0; index < count; index++) {
      int hub = locals[index] - layout.firstHub();
      long address = labels[offset + 2 * index];
      labels[offset + 2 * index] =
          Integer.compareUnsigned(hub, layout.hubIndexes().length) < 0
              ? getHubLabel(layout.hubIndexes()[hub])
              : firstLabels[VertexAddress.getCellIndex(address)]
                  + ((long) VertexAddress.getLocalIndex(address) << rankBits);
    }
  }

  private long getHubLabel(int hub) {
    return packLabel(hub / exchange.getWorkerCount(), hub % exchange.getWorkerCount());
  }

  /** Collective: replaces each label in {@code [start, end)} by its parent. */
  void findParents(long[] labels, int start, int end) {
    Collectives.forEachSlice(
        exchange,
        end - start,
        SLICE_LENGTH,
        (from, to) -> querySlice(labels, start + from, to - from));
  }

  private void querySlice(long[] labels, int start, int count) {
    if (keys.length < count) {
      keys = new long[count];
      ranks = new int[count];
      queryIndexes = new int[count];
    }
    recentQueries.clear();
    int queryCount = 0;
    for (int offset = 0; offset < count; offset++) {
      long label = labels[start + offset];
      keys[queryCount] = getIndex(label);
      ranks[queryCount] = getRank(label);
      int query = deduplicatesQueries ? recentQueries.putIfAbsent(label, queryCount) : queryCount;
      queryIndexes[offset] = query;
      queryCount += 1 + ((query - queryCount) >> 31);
    }
    Collectives.queryOwners(exchange, keys, ranks, queryCount, this::answerQueries);
    for (int offset = 0; offset < count; offset++) {
      labels[start + offset] = keys[queryIndexes[offset]];
    }
  }

  private void answerQueries(long[] indexes, int count) {
    for (int query = 0; query < count; query++) {
      indexes[query] = parents[(int) indexes[query]];
    }
  }

  /**
   * Collective: links each of this worker's roots {@code indexes} to its element of {@code
   * neighbors}, and then to the root of its tree. Of two that name each other, one stays a root.
   */
  void linkRoots(int[] indexes, long[] neighbors) {
    for (int slot = 0; slot < indexes.length; slot++) {
      parents[indexes[slot]] = neighbors[slot];
    }
    long[] ancestors = neighbors.clone();
    findParents(ancestors, 0, indexes.length);
    roundStarts.add(linked.size());
    int[] pending = new int[indexes.length];
    int pendingCount = 0;
    for (int slot = 0; slot < indexes.length; slot++) {
      int index = indexes[slot];
      long label = getOwnLabel(index);
      if (ancestors[slot] != label) {
        parents[index] = ancestors[slot];
        ancestors[pendingCount] = ancestors[slot];
        pending[pendingCount++] = index;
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
      findParents(ancestors, 0, pendingCount);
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
      findParents(roots, 0, roots.length);
      for (int slot = 0; slot < roots.length; slot++) {
        parents[indexes[start + slot]] = roots[slot];
      }
    }
    roundStarts.size(Math.min(1, roundStarts.size()));
  }
}
