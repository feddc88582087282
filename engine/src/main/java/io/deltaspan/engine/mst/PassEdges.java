package io.deltaspan.engine.mst;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.RadixSort;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** The {@link ScannedEdges} of one pass that still join different components, and their rounds. */
final class PassEdges {
  private static final int BATCH_LENGTH = 256;

  /** The words of a candidate. Its token is the sender's rank and index of the scanned edge. */
  private static final int WEIGHT = 0;

  private static final int EDGE_ID = 1;
  private static final int NEIGHBOR = 2;
  private static final int TOKEN = 3;
  private static final int WORD_COUNT = 4;

  /** A gathered edge has a candidate's words, and this one. */
  private static final int OTHER_END = 4;

  private static final int GATHERED_WORD_COUNT = 5;

  private final Exchange exchange;
  private final DistributedSets sets;
  private final ScannedEdges scanned;
  private final SelectedEdges selected;
  private final ForestMarks marks;
  private final LongArrayList selectedTokens = new LongArrayList();
  private final boolean combinesCandidates;
  private final LabelCache proposed = new LabelCache();

  /** The roots of the ends of edge e at 2e and 2e + 1. */
  private long[] ends = new long[0];

  /** Each edge's index in {@link #scanned}. */
  private int[] scannedIndexes = new int[0];

  private int count;

  /** By index in {@link #sets}: 1 more than the slot of its candidate in this round, or 0. */
  private final int[] slotNumbers;

  /** By slot, a component's index and the lightest candidate that it has received. */
  private int[] offeredIndexes = new int[0];

  private long[] lightest = new long[0];
  private int offeredCount;

  private final long[] batch = new long[BATCH_LENGTH * WORD_COUNT];
  private final int[] batchIndexes = new int[BATCH_LENGTH];
  private final int[] batchSlots = new int[BATCH_LENGTH];

  PassEdges(
      Exchange exchange,
      DistributedSets sets,
      ScannedEdges scanned,
      SelectedEdges selected,
      ForestMarks marks,
      boolean combinesCandidates) {
    this.selected = selected;
    this.marks = marks;
    this.exchange = exchange;
    this.sets = sets;
    this.scanned = scanned;
    this.combinesCandidates = combinesCandidates;
    slotNumbers = new int[sets.countIndexes()];
  }

  /** Starts a pass with the scanned edges above {@code lower} and up to {@code upper}. */
  void selectEdges(EdgeLimit lower, EdgeLimit upper) {
    scannedIndexes = IntArrays.ensureCapacity(scannedIndexes, scanned.count, 0);
    count = 0;
    for (int edge = 0; edge < scanned.count; edge++) {
      long weight = scanned.weights[edge];
      long edgeId = scanned.edgeIds[edge];
      scannedIndexes[count] = edge;
      count +=
          (upper.testEdge(weight, edgeId) - lower.testEdge(weight, edgeId))
              & (int) (-(scanned.ends[2 * edge] ^ scanned.ends[2 * edge + 1]) >>> 63);
    }
    ends = LongArrays.ensureCapacity(ends, 2 * count, 0);
    for (int edge = 0; edge < count; edge++) {
      ends[2 * edge] = scanned.ends[2 * scannedIndexes[edge]];
      ends[2 * edge + 1] = scanned.ends[2 * scannedIndexes[edge] + 1];
    }
  }

  /** Collective: replaces the ends by their parents, and drops the edges within a component. */
  void updateEnds() {
    var _ = sets.findParents(ends, 0, 2 * count, 1);
    int keptCount = 0;
    for (int edge = 0; edge < count; edge++) {
      long first = ends[2 * edge];
      long second = ends[2 * edge + 1];
      ends[2 * keptCount] = first;
      ends[2 * keptCount + 1] = second;
      scannedIndexes[keptCount] = scannedIndexes[edge];
      keptCount += (int) (-(first ^ second) >>> 63);
    }
    count = keptCount;
  }

  /**
   * Collective: merges the components that the edges join, and selects the forest's edges. Rounds
   * run while all workers together have more than {@code maxGatheredCount} edges.
   */
  void mergeComponents(int maxGatheredCount, RoundLog rounds) {
    while (exchange.allReduce(new long[] {count}, Exchange.Reducer.SUM)[0] > maxGatheredCount) {
      int workCount = count;
      linkComponents();
      updateEnds();
      rounds.endRound(workCount);
    }
    mergeGatheredEdges();
    exchange.exchangeRecords(
        outbox ->
            selectedTokens.forEach(
                token -> outbox.beginRecord((int) (token >>> 32)).putInt((int) token)),
        (_, records) -> {
          while (records.hasRemaining()) {
            selected.selectEdge(scanned.origins[records.getInt()]);
          }
        });
    selectedTokens.clear();
  }

  /** Collective: every worker runs Kruskal's algorithm on all remaining edges. */
  private void mergeGatheredEdges() {
    long[] ownRows = new long[GATHERED_WORD_COUNT * count];
    for (int edge = 0, offset = 0; edge < count; edge++, offset += GATHERED_WORD_COUNT) {
      ownRows[offset + WEIGHT] = scanned.weights[scannedIndexes[edge]];
      ownRows[offset + EDGE_ID] = scanned.edgeIds[scannedIndexes[edge]];
      ownRows[offset + NEIGHBOR] = ends[2 * edge];
      ownRows[offset + TOKEN] = (long) exchange.getRank() << 32 | scannedIndexes[edge];
      ownRows[offset + OTHER_END] = ends[2 * edge + 1];
    }
    long[] rows = exchange.allReduce(ownRows, Collectives::concatenate);
    long[] weights = new long[rows.length / GATHERED_WORD_COUNT];
    long[] edgeIds = new long[weights.length];
    Arrays.setAll(weights, row -> rows[GATHERED_WORD_COUNT * row + WEIGHT]);
    Arrays.setAll(edgeIds, row -> rows[GATHERED_WORD_COUNT * row + EDGE_ID]);
    LabelTable labels = new LabelTable(weights.length);
    DisjointSets components = new DisjointSets(2 * weights.length + 1);
    // The giant's root must stay a root.
    int giant = labels.addLabel(sets.getGiant());
    components.setRanks(giant, giant + 1, Integer.SIZE);
    for (int row : RadixSort.sortRows(weights, edgeIds)) {
      int offset = GATHERED_WORD_COUNT * row;
      long token = rows[offset + TOKEN];
      if (components.mergeSets(
              labels.addLabel(rows[offset + NEIGHBOR]), labels.addLabel(rows[offset + OTHER_END]))
          && token >>> 32 == exchange.getRank()) {
        marks.countEdge(weights[row]);
        selected.selectEdge(scanned.origins[(int) token]);
      }
    }
    sets.startRound();
    for (int index = 0; index < labels.getSize(); index++) {
      sets.assignRoot(labels.getLabel(index), labels.getLabel(components.findRoot(index)));
    }
  }

  /** Collective: links every component but the giant along its lightest edge. */
  private void linkComponents() {
    offeredCount = 0;
    exchange.exchangeRecords(this::sendCandidates, this::receiveCandidates);
    long[] neighbors = new long[offeredCount];
    for (int slot = 0; slot < offeredCount; slot++) {
      neighbors[slot] = lightest[WORD_COUNT * slot + NEIGHBOR];
      slotNumbers[offeredIndexes[slot]] = 0;
    }
    byte[] states = sets.linkComponents(offeredIndexes, neighbors, offeredCount);
    for (int slot = 0; slot < offeredCount; slot++) {
      if ((states[slot] & DistributedSets.LINKED) != 0) {
        marks.countEdge(lightest[WORD_COUNT * slot + WEIGHT]);
        selectedTokens.add(lightest[WORD_COUNT * slot + TOKEN]);
      }
    }
  }

  private void sendCandidates(Exchange.Outbox outbox) {
    boolean[] isCandidate = findCandidates();
    for (int end = 0; end < isCandidate.length; end++) {
      if (isCandidate[end]) {
        int edge = scannedIndexes[end >> 1];
        outbox
            .beginRecord(sets.getRank(ends[end]))
            .putVarLong(sets.getIndex(ends[end]))
            .putVarLong(scanned.weights[edge])
            .putVarLong(scanned.edgeIds[edge])
            .putVarLong(ends[end ^ 1])
            .putVarLong(edge);
      }
    }
  }

  /** Returns by end whether it is outside the giant, and its component's lightest in the cache. */
  private boolean[] findCandidates() {
    boolean[] isCandidate = new boolean[2 * count];
    proposed.clear();
    for (int end = 0; end < isCandidate.length; end++) {
      if (sets.isGiant(ends[end])) {
        continue;
      }
      int rival = combinesCandidates ? proposed.putIfAbsent(ends[end], end) : end;
      if (rival == end) {
        isCandidate[end] = true;
      } else if (isLighter(scannedIndexes[end >> 1], scannedIndexes[rival >> 1])) {
        isCandidate[rival] = false;
        isCandidate[end] = true;
        proposed.replaceValue(ends[end], end);
      }
    }
    return isCandidate;
  }

  private boolean isLighter(int edge, int otherEdge) {
    return EdgeRun.isLighter(
        scanned.weights[edge],
        scanned.edgeIds[edge],
        scanned.weights[otherEdge],
        scanned.edgeIds[otherEdge]);
  }

  /** Decodes a batch before it compares, so that the batch's cache misses overlap. */
  private void receiveCandidates(int senderRank, ByteReader records) {
    while (records.hasRemaining()) {
      int length = 0;
      for (; length < BATCH_LENGTH && records.hasRemaining(); length++) {
        batchIndexes[length] = (int) records.getVarLong();
        batch[WORD_COUNT * length + WEIGHT] = records.getVarLong();
        batch[WORD_COUNT * length + EDGE_ID] = records.getVarLong();
        batch[WORD_COUNT * length + NEIGHBOR] = records.getVarLong();
        batch[WORD_COUNT * length + TOKEN] = (long) senderRank << 32 | records.getVarLong();
      }
      assignSlots(length);
      offerBatch(length);
    }
  }

  /** Finds the slot of each candidate's component, and copies the candidate to a new slot. */
  private void assignSlots(int length) {
    offeredIndexes = IntArrays.grow(offeredIndexes, offeredCount + length);
    lightest = LongArrays.grow(lightest, Math.multiplyExact(WORD_COUNT, offeredIndexes.length));
    // The first loop only loads, since no later load then waits for its result.
    for (int row = 0; row < length; row++) {
      batchSlots[row] = slotNumbers[batchIndexes[row]];
    }
    int slotCount = offeredCount;
    for (int row = 0; row < length; row++) {
      int index = batchIndexes[row];
      int newMask = (slotNumbers[index] - 1) >> 31;
      offeredIndexes[slotCount] = index;
      copyCandidate(row, slotCount);
      slotCount -= newMask;
      slotNumbers[index] |= slotCount & newMask;
      batchSlots[row] = slotNumbers[index] - 1;
    }
    offeredCount = slotCount;
  }

  private void offerBatch(int length) {
    for (int row = 0; row < length; row++) {
      int offset = WORD_COUNT * batchSlots[row];
      long weight = batch[WORD_COUNT * row + WEIGHT];
      long edgeId = batch[WORD_COUNT * row + EDGE_ID];
      if (EdgeRun.isLighter(
          weight, edgeId, lightest[offset + WEIGHT], lightest[offset + EDGE_ID])) {
        copyCandidate(row, batchSlots[row]);
      }
    }
  }

  private void copyCandidate(int row, int slot) {
    for (int word = 0; word < WORD_COUNT; word++) {
      lightest[WORD_COUNT * slot + word] = batch[WORD_COUNT * row + word];
    }
  }
}
