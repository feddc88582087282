package io.deltaspan.engine.mst;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * A union-find over all vertices, in one array per worker. A vertex's label is its index in that
 * array, followed by the bits of the worker's rank. Once a component is large, it may become the
 * <em>giant</em>, whose root must never be linked again.
 */
final class DistributedSets {
  /** The bits of a link's state: it is no longer a root; its neighbor has named it in turn. */
  static final int LINKED = 1;

  static final int MUTUAL = 2;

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

  /** The indexes that {@link #linkComponents} has linked, by round, until they are in the giant. */
  private final IntArrayList linked = new IntArrayList();

  private final IntArrayList roundStarts = new IntArrayList();
  private final LabelCache recentQueries = new LabelCache();
  private long giant = NO_GIANT;

  /** A slice's queries by rank, and then their answers. */
  private long[] keys = new long[0];

  /** The index in {@link #keys} of each label of a slice. */
  private int[] keyIndexes = new int[0];

  DistributedSets(Exchange exchange, AssignedSnapshot snapshot, boolean deduplicatesQueries) {
    this.exchange = exchange;
    this.deduplicatesQueries = deduplicatesQueries;
    rankBits = Integer.SIZE - Integer.numberOfLeadingZeros(exchange.getWorkerCount() - 1);
    firstVertexIndex = Math.ceilDiv(snapshot.layout().hubCount(), exchange.getWorkerCount());
    int[] indexCounts = new int[exchange.getWorkerCount()];
    Arrays.fill(indexCounts, firstVertexIndex);
    firstLabels = new long[snapshot.layout().countCells()];
    int[] vertexCounts = snapshot.layout().cellVertexCounts();
    for (int cell = 0; cell < firstLabels.length; cell++) {
      int rank = snapshot.rankOfCell()[cell];
      if (rank != WarmUpForest.NO_RANK) {
        firstLabels[cell] = packLabel(indexCounts[rank], rank);
        indexCounts[rank] += vertexCounts[cell];
      }
    }
    // The cells outside a warm-up's sample share the indexes that follow.
    int sharedCount = 0;
    for (int cell = 0; cell < firstLabels.length; cell++) {
      if (snapshot.rankOfCell()[cell] == WarmUpForest.NO_RANK) {
        int rank = cell % indexCounts.length;
        firstLabels[cell] = packLabel(indexCounts[rank], rank);
        sharedCount = Math.max(sharedCount, vertexCounts[cell]);
      }
    }
    parents = new long[indexCounts[exchange.getRank()] + sharedCount];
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

  /** Returns the giant's root, or else a value that is no label. */
  long getGiant() {
    return giant;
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
   * Collective: makes a component the giant if it is large enough, after {@link
   * #compressComponents}.
   */
  void selectGiant() {
    if (hasGiant()) {
      return;
    }
    long[] own =
        new long[Math.min(parents.length, Math.ceilDiv(SAMPLE_COUNT, exchange.getWorkerCount()))];
    SplittableRandom random = new SplittableRandom(exchange.getRank());
    Arrays.setAll(own, _ -> parents[random.nextInt(parents.length)]);
    var _ = findParents(own, 0, own.length, 1);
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
   * Returns whether any worker had a label.
   */
  boolean findParents(long[] labels, int start, int count, int step) {
    int offset = 0;
    long maxCount;
    do {
      maxCount = querySlice(labels, start + step * offset, count - offset, step);
      offset = Math.min(count, offset + SLICE_LENGTH);
    } while (maxCount > SLICE_LENGTH);
    return maxCount > 0;
  }

  /**
   * Collective: queries one slice, and returns the largest {@code remainingCount} of any worker.
   */
  private long querySlice(long[] labels, int start, int remainingCount, int step) {
    int count = Math.min(remainingCount, SLICE_LENGTH);
    if (keys.length < count) {
      keys = new long[count];
      keyIndexes = new int[count];
    }
    int[] offsets = new int[exchange.getWorkerCount() + 1];
    for (int offset = 0; offset < count; offset++) {
      offsets[getRank(labels[start + step * offset]) + 1]++;
    }
    for (int rank = 1; rank < offsets.length; rank++) {
      offsets[rank] += offsets[rank - 1];
    }
    int[] ends = offsets.clone();
    groupQueries(labels, start, count, step, ends);
    long maxCount =
        Collectives.answerGroups(
            exchange, keys, offsets, ends, remainingCount, this::answerQueries);
    for (int offset = 0; offset < count; offset++) {
      labels[start + step * offset] = keys[keyIndexes[offset]];
    }
    return maxCount;
  }

  /** Adds a key for each label that is not recent, at its rank's element of {@code cursors}. */
  private void groupQueries(long[] labels, int start, int count, int step, int[] cursors) {
    recentQueries.clear();
    for (int offset = 0; offset < count; offset++) {
      long label = labels[start + step * offset];
      int rank = getRank(label);
      int cursor = cursors[rank];
      keys[cursor] = getIndex(label);
      int keyIndex = deduplicatesQueries ? recentQueries.putIfAbsent(label, cursor) : cursor;
      keyIndexes[offset] = keyIndex;
      cursors[rank] = cursor + 1 + ((keyIndex - cursor) >> 31);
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
   * one stays a root. Returns each one's state.
   */
  byte[] linkVertices(int[] indexes, long[] neighbors, int count) {
    for (int slot = 0; slot < count; slot++) {
      parents[indexes[slot]] = neighbors[slot];
    }
    long[] ancestors = Arrays.copyOf(neighbors, count);
    var _ = findParents(ancestors, 0, count, 1);
    byte[] states = new byte[count];
    int[] pending = new int[count];
    int pendingCount = 0;
    for (int slot = 0; slot < count; slot++) {
      int index = indexes[slot];
      long label = getOwnLabel(index);
      long neighbor = neighbors[slot];
      long ancestor = ancestors[slot];
      long mutualMask = ((ancestor ^ label) - 1) >> 63;
      long rootMask = mutualMask & LabelOwners.testPreferredRoot(label, neighbor);
      parents[index] = ancestor ^ ((ancestor ^ neighbor) & (mutualMask ^ rootMask));
      states[slot] = (byte) ((MUTUAL & mutualMask) | (LINKED & ~rootMask));
      ancestors[pendingCount] = ancestor;
      pending[pendingCount] = index;
      // A neighbor that is its own parent is a root that was not linked.
      pendingCount += (int) ((-(ancestor ^ neighbor) & ~mutualMask) >>> 63);
    }
    while (findParents(ancestors, 0, pendingCount, 1)) {
      pendingCount = adoptAncestors(pending, ancestors, pendingCount);
    }
    return states;
  }

  /** Keeps the pending indexes whose parent changes, and returns their number. */
  private int adoptAncestors(int[] pending, long[] ancestors, int count) {
    int keptCount = 0;
    for (int slot = 0; slot < count; slot++) {
      int index = pending[slot];
      long ancestor = ancestors[slot];
      pending[keptCount] = index;
      ancestors[keptCount] = ancestor;
      keptCount += (int) (-(parents[index] ^ ancestor) >>> 63);
      parents[index] = ancestor;
    }
    return keptCount;
  }

  /** Collective: like {@link #linkVertices}, in the rounds after it. */
  byte[] linkComponents(int[] indexes, long[] neighbors, int count) {
    byte[] states = linkVertices(indexes, neighbors, count);
    int end = linked.size();
    startRound();
    linked.size(end + count);
    int[] linkedIndexes = linked.elements();
    for (int slot = 0; slot < count; slot++) {
      linkedIndexes[end] = indexes[slot];
      end += states[slot] & LINKED;
    }
    linked.size(end);
    return states;
  }

  /** Starts a round of {@link #assignRoot}. All workers must start equally many. */
  void startRound() {
    roundStarts.add(linked.size());
  }

  /** Links the root {@code label} to {@code root}, if it is this worker's and another one. */
  void assignRoot(long label, long root) {
    if (label != root && getRank(label) == exchange.getRank()) {
      parents[getIndex(label)] = root;
      linked.add(getIndex(label));
    }
  }

  /**
   * Collective: makes a root the parent of all that {@link #linkComponents} has linked. A round's
   * parents were linked in later rounds only.
   */
  void compressComponents() {
    int[] indexes = linked.elements();
    for (int round = roundStarts.size() - 2; round >= 0; round--) {
      int start = roundStarts.getInt(round);
      long[] roots = new long[roundStarts.getInt(round + 1) - start];
      for (int slot = 0; slot < roots.length; slot++) {
        roots[slot] = parents[indexes[start + slot]];
      }
      var _ = findParents(roots, 0, roots.length, 1);
      for (int slot = 0; slot < roots.length; slot++) {
        parents[indexes[start + slot]] = roots[slot];
      }
    }
    roundStarts.size(Math.min(1, roundStarts.size()));
    if (hasGiant()) {
      int keptCount = 0;
      for (int slot = 0; slot < linked.size(); slot++) {
        indexes[keptCount] = indexes[slot];
        keptCount += (int) testOutsideGiant(parents[indexes[slot]]);
      }
      linked.size(keptCount);
    }
  }

  /** Collective: makes every parent a root, after {@link #compressComponents}. */
  void compressVertices() {
    var _ = findParents(parents, 0, parents.length, 1);
  }
}
