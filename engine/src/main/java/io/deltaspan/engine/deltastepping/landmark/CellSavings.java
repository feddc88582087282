package io.deltaspan.engine.deltastepping.landmark;

import static io.deltaspan.engine.VectorSupport.SHAPE;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static io.deltaspan.format.result.SavingReference.CHUNK_LENGTH;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;

import io.deltaspan.engine.VectorSupport;
import io.deltaspan.engine.batch.ColumnSummary;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.SavingReference;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * The slots of one cell: the distinct rows of its owned vertices. A slot has the aggregates of its
 * vertices, so a column's summary needs one saving per slot.
 */
final class CellSavings {
  /** The bytes of a slot's row and aggregates. */
  static final int BYTES_PER_SLOT = 5 * Integer.BYTES;

  /** Ints can summarize the values below this. */
  private static final int MAX_NARROW_VALUE = 1 << 30;

  private static final VectorSpecies<Integer> INTS = VectorSpecies.of(int.class, SHAPE);
  private static final VectorSpecies<Long> LONGS = VectorSpecies.of(long.class, SHAPE);

  final SavingReference reference;

  /** By slot, and padded to whole chunks. */
  final int[] rows;

  /** By slot, of the vertices that are not detached. */
  private final int[] vertexCounts;

  private final int[] keySums;
  private final int[] minPotentials;
  private final int[] maxPotentials;

  /** A bit per slot that has a detached vertex. */
  private final long[] detachedMasks;

  /** The aggregates of all vertices that are not detached. */
  private long vertexCount;

  private long potentialSum;
  private long maxPotential;
  private int keySum;
  private int potentialChecksum;

  /** {@code rowCount} is the number of the graph's rows, and the row of the padding. */
  CellSavings(int[] rowOfVertex, int rowCount, long[] potentials, long detachedPotential) {
    long[] usedRows = new long[Math.ceilDiv(rowCount, Long.SIZE)];
    for (int vertex = 0; vertex < potentials.length; vertex++) {
      usedRows[rowOfVertex[vertex] >>> 6] |= 1L << rowOfVertex[vertex];
    }
    int[] firstSlots = new int[usedRows.length + 1];
    for (int word = 0; word < usedRows.length; word++) {
      firstSlots[word + 1] = firstSlots[word] + Long.bitCount(usedRows[word]);
    }

    int[] slots = new int[potentials.length];
    reference = new SavingReference(potentials, detachedPotential, slots);
    rows = new int[Math.ceilDiv(firstSlots[usedRows.length], CHUNK_LENGTH) * CHUNK_LENGTH];
    Arrays.fill(rows, rowCount);
    vertexCounts = new int[rows.length];
    keySums = new int[rows.length];
    minPotentials = new int[rows.length];
    Arrays.fill(minPotentials, Integer.MAX_VALUE);
    maxPotentials = new int[rows.length];
    Arrays.fill(maxPotentials, -MAX_NARROW_VALUE);
    detachedMasks = new long[rows.length / Long.SIZE];
    for (int vertex = 0; vertex < slots.length; vertex++) {
      int row = rowOfVertex[vertex];
      int slot = firstSlots[row >>> 6] + Long.bitCount(usedRows[row >>> 6] & (1L << row) - 1);
      slots[vertex] = slot;
      rows[slot] = row;
      if (potentials[vertex] == detachedPotential) {
        detachedMasks[slot >>> 6] |= 1L << slot;
      } else {
        addVertex(slot, DistanceChecksum.getVertexKey(vertex), potentials[vertex]);
      }
    }
  }

  private void addVertex(int slot, int key, long potential) {
    vertexCounts[slot]++;
    keySums[slot] += key;
    minPotentials[slot] = Math.min(minPotentials[slot], (int) potential);
    maxPotentials[slot] = Math.max(maxPotentials[slot], (int) potential);
    vertexCount++;
    potentialSum += potential;
    maxPotential = Math.max(maxPotential, potential);
    keySum += key;
    potentialChecksum += key * (int) (potential + 1);
  }

  /** Summarizes the column of one source, if that needs no distance of a vertex. */
  final class Summarizer {
    private final long offset;
    private final boolean isDetached;
    private final int ceiling;

    /** False once only the distances yield the summary. */
    boolean isValid;

    private long savingSum;
    private int savingChecksum;

    /** Of the distances less the offset. */
    private int minimum = Integer.MAX_VALUE;

    private int maximum = Integer.MIN_VALUE;

    Summarizer(long offset, boolean isDetached, long ceiling) {
      this.offset = offset;
      this.isDetached = isDetached;
      this.ceiling = (int) ceiling;
      isValid =
          VectorSupport.HAS_INTRINSICS
              && Math.max(ceiling, offset + maxPotential) < MAX_NARROW_VALUE;
    }

    /** Takes the positive savings among the 64 slots from {@code firstSlot} on. */
    void addMask(int firstSlot, long mask) {
      isValid &= (mask & (isDetached ? -1L : detachedMasks[firstSlot >>> 6])) == 0;
    }

    /** No carried vector is the receiver of a call (journal/vector-boxing.md). */
    void addChunk(int firstSlot, int[] lanes) {
      IntVector minima = IntVector.broadcast(INTS, minimum);
      IntVector maxima = IntVector.broadcast(INTS, maximum);
      IntVector checksums = IntVector.zero(INTS);
      LongVector sums = LongVector.zero(LONGS);
      for (int index = 0; index < CHUNK_LENGTH; index += INTS.length()) {
        int slot = firstSlot + index;
        IntVector savings =
            IntVector.broadcast(INTS, ceiling).sub(IntVector.fromArray(INTS, lanes, index));
        minima = IntVector.fromArray(INTS, minPotentials, slot).sub(savings).min(minima);
        maxima = IntVector.fromArray(INTS, maxPotentials, slot).sub(savings).max(maxima);
        checksums = IntVector.fromArray(INTS, keySums, slot).mul(savings).add(checksums);
        LongVector pairs = savings.reinterpretAsLongs();
        LongVector counts = IntVector.fromArray(INTS, vertexCounts, slot).reinterpretAsLongs();
        LongVector evenProducts = pairs.and(0xffffffffL).mul(counts.and(0xffffffffL));
        LongVector oddProducts =
            pairs.lanewise(LSHR, Integer.SIZE).mul(counts.lanewise(LSHR, Integer.SIZE));
        sums = evenProducts.add(oddProducts).add(sums);
      }
      minimum = IntVector.zero(INTS).add(minima).reduceLanes(MIN);
      maximum = IntVector.zero(INTS).add(maxima).reduceLanes(MAX);
      savingChecksum += IntVector.zero(INTS).add(checksums).reduceLanes(ADD);
      savingSum += LongVector.zero(LONGS).add(sums).reduceLanes(ADD);
    }

    /** Returns null unless it {@link #isValid}. */
    @Nullable ColumnSummary summarizeColumn() {
      if (!isValid) {
        return null;
      }
      return isDetached || vertexCount == 0
          ? new ColumnSummary(0, UNREACHABLE, 0, 0, 0)
          : new ColumnSummary(
              vertexCount,
              offset + minimum,
              offset + maximum,
              vertexCount * offset + potentialSum - savingSum,
              keySum * (int) offset + potentialChecksum - savingChecksum);
    }
  }
}
