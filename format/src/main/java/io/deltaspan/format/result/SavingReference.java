package io.deltaspan.format.result;

import static io.deltaspan.common.LittleEndian.LONG;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.util.Arrays;

/**
 * What the columns of savings in one {@link SourceBatchPart} share. A distance is the source's
 * offset plus the vertex's potential, less the saving of the vertex's <em>slot</em>. The vertices
 * of a slot have equal savings for all sources. A detached source or vertex is connected only by a
 * positive saving. The layout is in docs/formats.md.
 *
 * @param potentials by local index
 * @param detachedPotential that of the detached vertices, and of no others
 * @param slots by local index
 */
public record SavingReference(long[] potentials, long detachedPotential, int[] slots) {
  /** The slots whose savings have one width. */
  public static final int CHUNK_LENGTH = 256;

  /** A chunk of mostly small savings codes those up to this value in unary. */
  public static final int UNARY_LEVEL_COUNT = 3;

  /** Returns the preamble of the part. */
  public byte[] toByteArray() {
    return new ByteWriter()
        .putPackedLongs(potentials)
        .putVarLong(detachedPotential)
        .putPackedInts(slots)
        .toByteArray();
  }

  static SavingReference read(ByteReader input) {
    return new SavingReference(input.getPackedLongs(), input.getVarLong(), input.getPackedInts());
  }

  /** Starts a column. The engine's vector kernels append its chunks. */
  public static void writeHeader(ByteWriter output, long offset, boolean isDetached) {
    output.putVarLong(offset).putByte(isDetached ? 1 : 0);
  }

  /** Reads a column, and returns the distances by local index. */
  public long[] readDistances(ByteReader input) {
    long offset = input.getVarLong();
    boolean isDetached = input.getByte() != 0;
    long[] savings = new long[slots.length];
    long[] masks = new long[CHUNK_LENGTH / Long.SIZE];
    byte[] bits = new byte[(CHUNK_LENGTH + 1) * Long.BYTES];
    for (int first = 0; input.hasRemaining(); first += CHUNK_LENGTH) {
      int levelCount = input.getByte();
      int count = 0;
      for (int word = 0; word < masks.length; word++) {
        masks[word] = input.getLong();
        for (int level = 1; level <= levelCount; level++) {
          input.getBytes(bits, Math.ceilDiv(Long.bitCount(masks[word]), Byte.SIZE));
          long largerMask = Long.expand((long) LONG.get(bits, 0), masks[word]);
          for (long rest = masks[word] & ~largerMask; rest != 0; rest &= rest - 1) {
            savings[first + word * Long.SIZE + Long.numberOfTrailingZeros(rest)] = level;
          }
          masks[word] = largerMask;
        }
        count += Long.bitCount(masks[word]);
      }

      int bitCount = input.getByte();
      input.getBytes(bits, Math.ceilDiv(count * bitCount, Byte.SIZE));
      long valueMask = bitCount == Long.SIZE ? -1L : (1L << bitCount) - 1;
      for (int word = 0, bit = 0; word < masks.length; word++) {
        for (long rest = masks[word]; rest != 0; rest &= rest - 1, bit += bitCount) {
          savings[first + word * Long.SIZE + Long.numberOfTrailingZeros(rest)] =
              1 + levelCount + ((long) LONG.get(bits, bit >>> 3) >>> (bit & 7) & valueMask);
        }
      }
    }

    long[] distances = new long[slots.length];
    Arrays.setAll(
        distances,
        vertex ->
            (isDetached || potentials[vertex] == detachedPotential) && savings[slots[vertex]] == 0
                ? UNREACHABLE
                : offset + potentials[vertex] - savings[slots[vertex]]);
    return distances;
  }
}
