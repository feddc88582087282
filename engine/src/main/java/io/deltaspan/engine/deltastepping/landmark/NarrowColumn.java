package io.deltaspan.engine.deltastepping.landmark;

import static io.deltaspan.common.LittleEndian.LONG;
import static io.deltaspan.engine.VectorSupport.SHAPE;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static io.deltaspan.format.result.SavingCodec.ESCAPE;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.I2B;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.VectorSupport;
import io.deltaspan.engine.batch.ColumnSummary;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.SavingCodec;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes and encodes one source's savings in one cell in vectors of ints. It yields the same
 * summary as {@link ColumnSummary}, and the same bytes as {@link SavingCodec#writeSavings}. No
 * carried vector is the receiver of a call (journal/vector-boxing.md).
 */
final class NarrowColumn {
  /** The table of code lengths has 256 bits, and must fit one vector. */
  static final boolean IS_SUPPORTED = VectorSupport.HAS_INTRINSICS && SHAPE.vectorBitSize() >= 256;

  private static final VectorSpecies<Integer> INTS = VectorSpecies.of(int.class, SHAPE);
  private static final VectorSpecies<Long> LONGS = VectorSpecies.of(long.class, SHAPE);
  private static final VectorSpecies<Byte> BYTES = VectorSpecies.of(byte.class, SHAPE);

  /** A byte per lane of {@link #INTS}. */
  private static final VectorSpecies<Byte> NARROWED_INTS =
      VectorSpecies.of(byte.class, VectorShape.forBitSize(Math.max(64, SHAPE.vectorBitSize() / 4)));

  /** The potential of a detached vertex, and of the padding. */
  private static final int NO_POTENTIAL = -1;

  /** The savings that are coded together, while they are in the first-level cache. */
  private static final int CHUNK_LENGTH = 2048;

  /** The codes of eight savings form a group, whose bits fit one store if they are this few. */
  private static final int MAX_GROUP_BITS = Long.SIZE - Byte.SIZE;

  /** A product with this has the prefix sums of the other factor's bytes. */
  private static final long BYTE_ONES = 0x0101010101010101L;

  /** The lanes by local index, which {@link #convertLanes} replaces by the savings. */
  final int[] values;

  private final int[] potentials;
  private final int[] keys;
  private final byte[] codeLengths = new byte[CHUNK_LENGTH];
  private final long[] groupCodes = new long[CHUNK_LENGTH / Long.BYTES];
  private final byte[] codeBytes = new byte[CHUNK_LENGTH * (ESCAPE + 1) / Byte.SIZE + 16];
  private final long[] escapes;
  private final int[] chunkEscapes = new int[CHUNK_LENGTH + INTS.length()];
  private int[] detachedIndexes = new int[0];
  private int count;
  private long maxPotential;

  /** The bits of the last, incomplete byte of the codes, and their number. */
  private long pendingCode;

  private int pendingBitCount;

  NarrowColumn(int maxCount) {
    values = new int[maxCount + INTS.length()];
    potentials = new int[values.length];
    keys = new int[values.length];
    Arrays.setAll(keys, DistanceChecksum::getVertexKey);
    escapes = new long[maxCount];
  }

  /** Selects the cell of the next columns. */
  void setPotentials(long[] cellPotentials, int[] newDetachedIndexes) {
    count = cellPotentials.length;
    detachedIndexes = newDetachedIndexes;
    maxPotential = 0;
    Arrays.fill(potentials, NO_POTENTIAL);
    for (int index = 0, detached = 0; index < count; index++) {
      if (detached < detachedIndexes.length && detachedIndexes[detached] == index) {
        detached++;
      } else {
        potentials[index] = (int) cellPotentials[index];
        maxPotential = Math.max(maxPotential, cellPotentials[index]);
      }
    }
  }

  /**
   * Converts {@link #values} to savings, and returns the summary of the distances. Returns null if
   * a distance may exceed an int, or if the source reaches a detached vertex.
   */
  @Nullable ColumnSummary convertLanes(int ceiling, long offset) {
    if (offset + maxPotential >= Integer.MAX_VALUE) {
      return null;
    }
    for (int index : detachedIndexes) {
      if (values[index] != ceiling) {
        return null;
      }
    }
    return summarizeLanes(ceiling, (int) offset);
  }

  /** A term is a distance plus 1, and 0 without a potential. */
  private ColumnSummary summarizeLanes(int ceiling, int offset) {
    IntVector minima = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector maxima = IntVector.zero(INTS);
    IntVector checksums = IntVector.zero(INTS);
    LongVector sums = LongVector.zero(LONGS);
    for (int index = 0; index < count; index += INTS.length()) {
      IntVector cellPotentials = IntVector.fromArray(INTS, potentials, index);
      IntVector mask = cellPotentials.lanewise(ASHR, Integer.SIZE - 1).not();
      IntVector savings =
          IntVector.broadcast(INTS, ceiling)
              .sub(IntVector.fromArray(INTS, values, index))
              .and(mask);
      savings.intoArray(values, index);
      IntVector terms = cellPotentials.add(offset + 1).sub(savings).and(mask);
      minima = terms.sub(1).and(Integer.MAX_VALUE).min(minima);
      maxima = terms.max(maxima);
      checksums = IntVector.fromArray(INTS, keys, index).mul(terms).add(checksums);
      LongVector pairs = terms.reinterpretAsLongs();
      sums = pairs.lanewise(LSHR, Integer.SIZE).add(pairs.and(0xffffffffL)).add(sums);
    }
    int reachedCount = count - detachedIndexes.length;
    int minimum = IntVector.zero(INTS).add(minima).reduceLanes(MIN);
    return new ColumnSummary(
        reachedCount,
        reachedCount == 0 ? UNREACHABLE : minimum,
        Math.max(0, IntVector.zero(INTS).add(maxima).reduceLanes(MAX) - 1),
        LongVector.zero(LONGS).add(sums).reduceLanes(ADD) - reachedCount,
        IntVector.zero(INTS).add(checksums).reduceLanes(ADD));
  }

  /** Writes the savings of the last {@link #convertLanes}. */
  void writeSavings(ByteWriter output) {
    int[] lengthOfSymbol = SavingCodec.writeSymbols(output, count, index -> values[index]);
    if (lengthOfSymbol.length == 0) {
      widenValues(values, count, 0);
      output.putPackedLongs(escapes, 0, count);
      return;
    }
    int[] table = new int[INTS.length()];
    for (int symbol = 0; symbol <= ESCAPE; symbol++) {
      table[symbol / Integer.BYTES] |=
          lengthOfSymbol[symbol] << (symbol % Integer.BYTES * Byte.SIZE);
    }
    int start = output.getSize();
    int escapeCount = 0;
    pendingCode = 0;
    pendingBitCount = 0;
    for (int from = 0; from < count; from += CHUNK_LENGTH) {
      int length = Math.min(CHUNK_LENGTH, count - from);
      int chunkEscapeCount = findCodeLengths(from, length, table);
      widenValues(chunkEscapes, chunkEscapeCount, escapeCount);
      escapeCount += chunkEscapeCount;
      computeGroupCodes(length);
      output.putBytes(codeBytes, 0, concatenateCodes(length));
    }
    if (pendingBitCount > 0) {
      output.putByte((int) pendingCode);
    }
    output.putZeros((start - output.getSize()) & (Long.BYTES - 1));
    output.putPackedLongs(escapes, 0, escapeCount);
  }

  private void widenValues(int[] input, int length, int firstEscape) {
    for (int index = 0; index < length; index++) {
      escapes[firstEscape + index] = input[index];
    }
  }

  /** Also lists the chunk's escapes, and returns their number. The padding has savings of 0. */
  private int findCodeLengths(int from, int length, int[] table) {
    int escapeCount = 0;
    for (int index = 0; index < length; index += INTS.length()) {
      IntVector savings = IntVector.fromArray(INTS, values, from + index);
      IntVector symbols = savings.min(ESCAPE);
      symbols
          .lanewise(LSHR, 2)
          .selectFrom(IntVector.fromArray(INTS, table, 0))
          .lanewise(LSHR, symbols.lanewise(LSHL, 3))
          .convertShape(I2B, NARROWED_INTS, 0)
          .reinterpretAsBytes()
          .intoArray(codeLengths, index);
      VectorMask<Integer> isEscape = savings.compare(GE, ESCAPE);
      savings.compress(isEscape).intoArray(chunkEscapes, escapeCount);
      escapeCount += isEscape.trueCount();
    }
    return escapeCount;
  }

  /** Sets the last bit of each code. The result is invalid for a group of more than 64 bits. */
  private void computeGroupCodes(int length) {
    for (int index = 0; index < length; index += BYTES.length()) {
      LongVector lengths = ByteVector.fromArray(BYTES, codeLengths, index).reinterpretAsLongs();
      LongVector bits = lengths.sub(1).mul(BYTE_ONES);
      LongVector one = LongVector.broadcast(LONGS, 1);
      // A shift uses the lowest six bits of its count.
      one.lanewise(LSHL, bits)
          .or(one.lanewise(LSHL, bits.lanewise(LSHR, 8)))
          .or(one.lanewise(LSHL, bits.lanewise(LSHR, 16)))
          .or(one.lanewise(LSHL, bits.lanewise(LSHR, 24)))
          .or(one.lanewise(LSHL, bits.lanewise(LSHR, 32)))
          .or(one.lanewise(LSHL, bits.lanewise(LSHR, 40)))
          .or(one.lanewise(LSHL, bits.lanewise(LSHR, 48)))
          .or(one.lanewise(LSHL, bits.lanewise(LSHR, 56)))
          .intoArray(groupCodes, index / Long.BYTES);
    }
  }

  /** Appends the chunk's codes to the pending bits, and returns the number of complete bytes. */
  private int concatenateCodes(int length) {
    byte[] output = codeBytes;
    long code = pendingCode;
    int bitCount = pendingBitCount;
    int size = 0;
    for (int index = 0; index < length; ) {
      int addedCount =
          1 + (int) ((((long) LONG.get(codeLengths, index & -Long.BYTES) - 1) * BYTE_ONES) >>> 56);
      if (addedCount <= MAX_GROUP_BITS && (index & 7) == 0 && index + Long.BYTES <= length) {
        code |= groupCodes[index >>> 3] << bitCount;
        index += Long.BYTES;
      } else {
        addedCount = codeLengths[index++];
        code |= 1L << (bitCount + addedCount - 1);
      }
      LONG.set(output, size, code);
      bitCount += addedCount;
      size += bitCount >>> 3;
      code >>>= bitCount & ~7;
      bitCount &= 7;
    }
    pendingCode = code;
    pendingBitCount = bitCount;
    return size;
  }
}
