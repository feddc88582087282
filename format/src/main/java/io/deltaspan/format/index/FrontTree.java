package io.deltaspan.format.index;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.PatchedColumn;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A multifrontal elimination of a graph's vertices, which is independent of the weights.
 *
 * <p>A <em>front</em> is a dense matrix. It eliminates its <em>pivots</em>, the last first, and
 * passes the rest, over its <em>outer</em> vertices, to its parent. The outer vertices of a root
 * belong to the <em>top</em>, which no front eliminates. Fronts are numbered in preorder.
 *
 * <p>A vertex has a <em>plan index</em>: first the top by local index, then the pivots front by
 * front. A front lists its vertices in ascending order, so the outer ones come first, and an index
 * into that list is a <em>column</em>.
 */
public final class FrontTree {
  public static final int NO_PARENT = -1;

  public final int topCount;

  /** The local index of each plan index. */
  public final int[] localIndexes;

  public final int[] parents;
  public final int[] outerCounts;

  /** The index of each front's first entry in {@link #vertices}, then the entry count. */
  public final int[] starts;

  /** The plan index of each front's first pivot, then the vertex count. */
  public final int[] firstPivots;

  /** The plan indexes of each front's vertices. */
  public final int[] vertices;

  /** Parallel to {@link #vertices}: the column of an outer vertex in the parent. */
  public final int[] parentColumns;

  /** The bytes from which this tree was read. Each sweep that follows it repeats them. */
  private byte @Nullable [] encoded;

  /**
   * @param rootVertices the plan indexes of each root's outer vertices
   * @param outerBits per other front, a bit for each column of its parent that is an outer vertex
   */
  public FrontTree(
      int topCount,
      int[] localIndexes,
      int[] parents,
      int[] outerCounts,
      int[] pivotCounts,
      int[] rootVertices,
      long[] outerBits) {
    this.topCount = topCount;
    this.localIndexes = localIndexes;
    this.parents = parents;
    this.outerCounts = outerCounts;
    starts = new int[parents.length + 1];
    firstPivots = new int[parents.length + 1];
    firstPivots[0] = topCount;
    for (int front = 0; front < parents.length; front++) {
      starts[front + 1] = starts[front] + outerCounts[front] + pivotCounts[front];
      firstPivots[front + 1] = firstPivots[front] + pivotCounts[front];
    }
    vertices = new int[starts[parents.length]];
    parentColumns = new int[vertices.length];
    for (int front = 0, rootEntry = 0, firstBit = 0; front < parents.length; front++) {
      if (parents[front] == NO_PARENT) {
        System.arraycopy(rootVertices, rootEntry, vertices, starts[front], outerCounts[front]);
        rootEntry += outerCounts[front];
      } else {
        selectOuterVertices(front, outerBits, firstBit);
        firstBit += getSize(parents[front]);
      }
      for (int pivot = 0; pivot < pivotCounts[front]; pivot++) {
        vertices[starts[front] + outerCounts[front] + pivot] = firstPivots[front] + pivot;
      }
    }
  }

  private void selectOuterVertices(int front, long[] outerBits, int firstBit) {
    int parentStart = starts[parents[front]];
    int word = firstBit >>> 6;
    long bits = outerCounts[front] == 0 ? 0 : outerBits[word] & -1L << firstBit;
    for (int entry = starts[front], end = entry + outerCounts[front]; entry < end; entry++) {
      while (bits == 0) {
        bits = outerBits[++word];
      }
      int column = Long.SIZE * word + Long.numberOfTrailingZeros(bits) - firstBit;
      bits &= bits - 1;
      parentColumns[entry] = column;
      vertices[entry] = vertices[parentStart + column];
    }
  }

  public int getFrontCount() {
    return parents.length;
  }

  public int getPivotCount() {
    return localIndexes.length - topCount;
  }

  public int getSize(int front) {
    return starts[front + 1] - starts[front];
  }

  /** Counts the earlier columns of all pivots, which are the arcs before any is pruned. */
  public long countEntries() {
    long count = 0;
    for (int front = 0; front < parents.length; front++) {
      count +=
          (getSize(front) - outerCounts[front]) * (getSize(front) + outerCounts[front] - 1L) / 2;
    }
    return count;
  }

  /** Returns the roots, and then the front count. */
  public int[] listRoots() {
    return IntStream.rangeClosed(0, parents.length)
        .filter(front -> front == parents.length || parents[front] == NO_PARENT)
        .toArray();
  }

  public void write(ByteWriter output) {
    if (encoded != null) {
      output.putByteArray(encoded);
    } else {
      ByteWriter fields = new ByteWriter();
      writeFields(fields);
      output.putByteArray(fields.toByteArray());
    }
  }

  private void writeFields(ByteWriter output) {
    output.putVarLong(topCount);
    PatchedColumn.writeInts(output, localIndexes);
    int frontCount = parents.length;
    PatchedColumn.writeColumn(
        output, frontCount, front -> parents[front] == NO_PARENT ? 0 : front - parents[front]);
    PatchedColumn.writeInts(output, outerCounts);
    PatchedColumn.writeColumn(output, frontCount, front -> getSize(front) - outerCounts[front]);
    int[] roots = listRoots();
    PatchedColumn.writeAscendingInts(
        output,
        Arrays.stream(roots, 0, roots.length - 1)
            .flatMap(
                root -> Arrays.stream(vertices, starts[root], starts[root] + outerCounts[root]))
            .toArray());
    BitSet outerBits = new BitSet();
    for (int front = 0, firstBit = 0; front < frontCount; front++) {
      if (parents[front] != NO_PARENT) {
        for (int column = 0; column < outerCounts[front]; column++) {
          outerBits.set(firstBit + parentColumns[starts[front] + column]);
        }
        firstBit += getSize(parents[front]);
      }
    }
    output.putByteArray(outerBits.toByteArray());
  }

  public static FrontTree read(ByteReader input) {
    byte[] encoded = input.getByteArray();
    FrontTree fronts = readFields(new ByteReader(encoded));
    fronts.encoded = encoded;
    return fronts;
  }

  private static FrontTree readFields(ByteReader input) {
    int topCount = input.getVarInt();
    int[] localIndexes = PatchedColumn.readInts(input);
    int[] parents = PatchedColumn.readInts(input);
    for (int front = 0; front < parents.length; front++) {
      parents[front] = parents[front] == 0 ? NO_PARENT : front - parents[front];
    }
    return new FrontTree(
        topCount,
        localIndexes,
        parents,
        PatchedColumn.readInts(input),
        PatchedColumn.readInts(input),
        PatchedColumn.readAscendingInts(input),
        BitSet.valueOf(input.getByteArray()).toLongArray());
  }
}
