package io.deltaspan.format.snapshot;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.PatchedColumn;
import io.deltaspan.common.PatchedView;
import io.deltaspan.common.RadixSort;
import io.deltaspan.format.ArcCodes;
import io.deltaspan.format.ClosureCodes;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.Part;
import io.deltaspan.format.WeightFormat;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The weights of a {@link CellTopology}'s rows, by position. An <em>arc index</em> is twice a row's
 * position, plus 1 for the arc from its target to its source.
 *
 * @param weights of a row with two arcs, the smaller one; a closed row keeps its last weight
 * @param arcCodes the rows' {@link ArcCodes}; null stands for zeros
 * @param closed the positions of the rows without an open arc. One without a suspended arc is
 *     removed
 * @param suspendedArcs the indexes of the arcs that only their weight closes. Without a direction
 *     column that holds for every missing arc, so only those of closed rows are listed. A one-way
 *     row that is added to such a snapshot with a direction column always lists its one arc, and no
 *     weight opens the other
 */
public record CellWeights(
    long[] weights, long @Nullable [] arcCodes, BitSet closed, BitSet suspendedArcs) {
  private static final String TOPOLOGY = "topology";
  private static final String WEIGHTS = "weights";

  // Each is both a section and a feature flag.
  private static final String ARC_CODES = "arc_codes";
  private static final String CLOSED = "closed";
  private static final String SUSPENDED_ARCS = "suspended_arcs";

  /** Creates weights without suspended arcs. */
  public CellWeights(long[] weights, long @Nullable [] arcCodes, BitSet closed) {
    this(weights, arcCodes, closed, new BitSet());
  }

  /** Encoded weights, read in place. */
  public record View(
      PatchedView weights,
      @Nullable PatchedView arcCodes,
      BitSet closed,
      boolean directed,
      boolean isSwapped,
      long memoryBytes) {
    /** Fails like {@link CellWeights#decode}. */
    public static View open(byte[] content, UUID topologyDigest, boolean directed) {
      Part part = openPart(content, topologyDigest);
      BitSet closed = readIndexes(part, CLOSED);
      return new View(
          new PatchedView(part.openSection(WEIGHTS)),
          part.hasSection(ARC_CODES) ? new PatchedView(part.openSection(ARC_CODES)) : null,
          closed,
          directed,
          false,
          content.length + closed.size() / Byte.SIZE);
    }

    View swapArcs() {
      return new View(weights, arcCodes, closed, directed, !isSwapped, memoryBytes);
    }

    /** Like {@link CellWeights#getArcWeight}, but an undirected row has both arcs. */
    public long getArcWeight(int arcIndex) {
      int row = arcIndex >>> 1;
      return closed.get(row)
          ? EdgeBatch.NO_ARC
          : ArcCodes.decodeWeight(
              weights.getValue(row),
              arcCodes == null ? 0 : arcCodes.getValue(row),
              directed && (arcIndex & 1) == (isSwapped ? 0 : 1));
    }
  }

  /**
   * Returns the weight of an arc, or {@link EdgeBatch#NO_ARC} if it is closed. A row of an
   * undirected snapshot has only its forward arc, which stands for both.
   */
  public long getArcWeight(int arcIndex) {
    int row = arcIndex >>> 1;
    return closed.get(row)
        ? EdgeBatch.NO_ARC
        : ArcCodes.decodeWeight(
            weights[row], arcCodes == null ? 0 : arcCodes[row], (arcIndex & 1) == 1);
  }

  /** Returns whether no update can open {@code row}. */
  public boolean isRemoved(int row) {
    return closed.get(row) && !suspendedArcs.get(2 * row) && !suspendedArcs.get(2 * row + 1);
  }

  /** Returns a new set with the positions of the rows that are {@link #isRemoved removed}. */
  public BitSet listRemovedRows() {
    BitSet removed = new BitSet();
    closed.stream().filter(this::isRemoved).forEach(removed::set);
    return removed;
  }

  /** Applies one of the {@link ClosureCodes} to {@code row}, which is open. */
  public void applyClosure(int row, long closureCode) {
    suspendedArcs.set(2 * row, (closureCode & ClosureCodes.FORWARD_SUSPENDED) != 0);
    suspendedArcs.set(2 * row + 1, (closureCode & ClosureCodes.REVERSE_SUSPENDED) != 0);
    closed.set(row, (closureCode & ClosureCodes.ROW_CLOSED) != 0);
  }

  public int countOpenRows() {
    return weights.length - closed.cardinality();
  }

  /** Returns the positions of the open rows in ascending order of (weight, edge id). */
  public int[] sortOpenRows() {
    int[] order = RadixSort.sortRows(weights);
    return closed.isEmpty()
        ? order
        : Arrays.stream(order).filter(row -> !closed.get(row)).toArray();
  }

  /** Returns the ascending indexes of the arcs that have a {@link #getArcWeight}. */
  public int[] listOpenArcs() {
    int[] arcIndexes = new int[(arcCodes == null ? 1 : 2) * countOpenRows()];
    int count = 0;
    for (int start = closed.nextClearBit(0), end; start < weights.length; ) {
      end = closed.nextSetBit(start) < 0 ? weights.length : closed.nextSetBit(start);
      for (int row = start; row < end; row++) {
        long code = arcCodes == null ? 0 : arcCodes[row];
        if (code >>> 1 != 0) {
          arcIndexes[count++] = 2 * row;
        }
        arcIndexes[count++] = 2 * row + (code == 0 ? 0 : 1);
      }
      start = closed.nextClearBit(end);
    }
    return count == arcIndexes.length ? arcIndexes : Arrays.copyOf(arcIndexes, count);
  }

  /** Returns the largest {@link WeightFormat#boundDoubleLength} of the open arcs' weights. */
  public int boundWeightLength(WeightFormat format) {
    int length = 0;
    for (int arc = 0; format.float64() && arc < 2 * weights.length; arc++) {
      long weight = getArcWeight(arc);
      length = Math.max(length, weight == EdgeBatch.NO_ARC ? 0 : format.boundDoubleLength(weight));
    }
    return length;
  }

  public long getMemoryBytes() {
    return (arcCodes == null ? 8L : 16L) * weights.length
        + (closed.size() + suspendedArcs.size()) / Byte.SIZE;
  }

  /** Encodes the weights of the topology that has {@code topologyDigest}. */
  public byte[] encode(UUID topologyDigest) {
    Part.Writer part = new Part.Writer();
    part.openSection(TOPOLOGY).putUuid(topologyDigest);
    PatchedColumn.writeLongs(part.openSection(WEIGHTS), weights);
    if (arcCodes != null) {
      part.requireFeature(ARC_CODES);
      PatchedColumn.writeLongs(part.openSection(ARC_CODES), arcCodes);
    }
    writeIndexes(part, CLOSED, closed);
    writeIndexes(part, SUSPENDED_ARCS, suspendedArcs);
    return part.encode();
  }

  private static void writeIndexes(Part.Writer part, String section, BitSet indexes) {
    if (!indexes.isEmpty()) {
      part.requireFeature(section);
      PatchedColumn.writeAscendingInts(part.openSection(section), indexes.stream().toArray());
    }
  }

  /** Fails unless {@code content} was written for the topology that has {@code topologyDigest}. */
  public static CellWeights decode(byte[] content, UUID topologyDigest) {
    Part part = openPart(content, topologyDigest);
    return new CellWeights(
        PatchedColumn.readLongs(part.openSection(WEIGHTS)),
        part.hasSection(ARC_CODES) ? PatchedColumn.readLongs(part.openSection(ARC_CODES)) : null,
        readIndexes(part, CLOSED),
        readIndexes(part, SUSPENDED_ARCS));
  }

  private static Part openPart(byte[] content, UUID topologyDigest) {
    Part part = new Part(content, "cell weights", Set.of(ARC_CODES, CLOSED, SUSPENDED_ARCS));
    UUID storedDigest = part.openSection(TOPOLOGY).getUuid();
    if (!storedDigest.equals(topologyDigest)) {
      throw new DeltaspanException(
          ErrorCode.INTERNAL,
          "cell weights belong to the topology " + storedDigest + ", not to " + topologyDigest);
    }
    return part;
  }

  private static BitSet readIndexes(Part part, String section) {
    BitSet indexes = new BitSet();
    if (part.hasSection(section)) {
      Arrays.stream(PatchedColumn.readAscendingInts(part.openSection(section)))
          .forEach(indexes::set);
    }
    return indexes;
  }
}
