package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.DistanceLayout.WORD_BITS;
import static io.deltaspan.format.DistanceLayout.WORD_MASK;
import static io.deltaspan.format.WeightFormat.OVERFLOW;

import io.deltaspan.engine.hierarchy.simd.PairLaneSweep;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sweeps distances of more than two words with a {@link PairLaneSweep}. A snapshot's words hold the
 * sum of all its weights, which is millions of times any distance of a large graph. The distances
 * of a task therefore usually fit in two words whose unit is the lowest bit that the task uses
 * (journal/exact-sweep.md).
 */
final class NarrowedSweep {
  /** Fewer sources do not repay the conversion of the arcs. */
  private static final int MIN_SOURCE_COUNT = 4;

  /** Keeps every pair finite. */
  private static final int MAX_UNIT_EXPONENT = Double.MAX_EXPONENT - 2 * WORD_BITS;

  private final DistanceLayout layout;
  private final int wordCount;
  private DistanceLayout pairLayout = DistanceLayout.ofExactSums(2, 0);
  private PairLaneSweep pairSweep = new PairLaneSweep(pairLayout);

  /** The last task's arcs, which the tasks of further blocks of sources share. */
  private @Nullable SweepArcs wideArcs;

  private long[] weightBits = new long[0];
  private @Nullable SweepProgram pairProgram;

  NarrowedSweep(DistanceLayout layout) {
    this.layout = layout;
    wordCount = layout.getWordCount();
  }

  /** Returns the bytes of the converted arcs and inputs. */
  static long estimateBytes(SweepProgram program) {
    return 28L * program.inArcs().getArcCount()
        + 16L * DistanceRows.BLOCK_WIDTH * program.inputCount();
  }

  /** Leaves a source's summary null, and its targets undefined, if its distances do not fit. */
  void sweepSources(SweepTask task) {
    int width = task.coreRows().getWidth();
    if (width < MIN_SOURCE_COUNT) {
      return;
    }
    if (!task.program().inArcs().equals(wideArcs)) {
      wideArcs = task.program().inArcs();
      weightBits = new long[wordCount];
      collectBits(wideArcs.getWeightWords(), wideArcs.getWeightWords().length, weightBits);
      pairProgram = null;
    }
    int shift = findLowestBit(task);
    if (pairLayout.getUnitExponent() != layout.getUnitExponent() + shift) {
      pairLayout = DistanceLayout.ofExactSums(2, layout.getUnitExponent() + shift);
      pairSweep = new PairLaneSweep(pairLayout);
      pairProgram = null;
    }
    if (pairProgram == null) {
      pairProgram = narrowProgram(task.program(), shift);
    }
    DistanceRows coreRows = new DistanceRows(pairLayout);
    coreRows.resize(task.program().inputCount(), width);
    shiftWords(
        task.coreRows().getArray(),
        wordCount,
        coreRows.getArray(),
        2,
        coreRows.getRowCount() * width,
        shift);
    List<UpwardSearch> searches =
        task.upwardSearches().stream()
            .map(
                search ->
                    new UpwardSearch(
                        search.positions(), narrowWords(search.distances(), shift), new long[0]))
            .toList();
    DistanceRows targetRows = new DistanceRows(pairLayout);
    targetRows.resize(task.targetPositions().length, width);
    pairSweep.sweepSources(
        new SweepTask(
            pairProgram, coreRows, searches, task.targetPositions(), targetRows, task.summaries()));
    shiftWords(
        targetRows.getArray(),
        2,
        task.targetRows().getArray(),
        wordCount,
        targetRows.getRowCount() * width,
        -shift);
  }

  /**
   * Returns the index of the lowest set bit of any weight, input or seed, from the last word on.
   */
  private int findLowestBit(SweepTask task) {
    long[] usedBits = weightBits.clone();
    collectBits(
        task.coreRows().getArray(),
        task.program().countInputWords() * task.coreRows().getWidth(),
        usedBits);
    task.upwardSearches()
        .forEach(search -> collectBits(search.distances(), search.distances().length, usedBits));
    int word = wordCount - 1;
    while (word > 0 && usedBits[word] == 0) {
      word--;
    }
    int bit = (wordCount - 1 - word) * WORD_BITS + Long.numberOfTrailingZeros(usedBits[word]);
    return Math.min(bit, MAX_UNIT_EXPONENT - layout.getUnitExponent());
  }

  private static void collectBits(long[] words, int length, long[] usedBits) {
    for (int offset = 0; offset < length; offset += usedBits.length) {
      for (int word = 0; word < usedBits.length && words[offset] < OVERFLOW; word++) {
        usedBits[word] |= words[offset + word];
      }
    }
  }

  private SweepProgram narrowProgram(SweepProgram program, int shift) {
    SweepArcs wide = program.inArcs();
    int[] slots = IntStream.range(0, wide.getArcCount()).map(wide::getSlot).toArray();
    SweepArcs arcs =
        new SweepArcs(wide.starts, slots, narrowWords(wide.getWeightWords(), shift), 2);
    return new SweepProgram(
        program.ownedCoreCount(),
        program.inputCount(),
        program.slotCount(),
        program.localIndexes(),
        program.slots(),
        arcs,
        arcs);
  }

  private long[] narrowWords(long[] words, int shift) {
    long[] pairs = new long[words.length / wordCount * 2];
    shiftWords(words, wordCount, pairs, 2, pairs.length / 2, shift);
    return pairs;
  }

  /** Divides {@code count} distances by 2^{@code shift}, saturating. Sentinels are copied. */
  private static void shiftWords(
      long[] input, int inputWordCount, long[] output, int outputWordCount, int count, int shift) {
    for (int index = 0; index < count; index++) {
      int inputOffset = index * inputWordCount;
      int outputOffset = index * outputWordCount;
      long sentinel = input[inputOffset] >= OVERFLOW ? input[inputOffset] : 0;
      for (int word = 0; word < outputWordCount; word++) {
        long bits = 0;
        int leftShift = (inputWordCount - outputWordCount + word) * WORD_BITS - shift;
        for (int inputWord = 0; inputWord < inputWordCount; inputWord++, leftShift -= WORD_BITS) {
          long value = input[inputOffset + inputWord];
          if (word == 0
              && sentinel == 0
              && value != 0
              && leftShift > Long.numberOfLeadingZeros(value) - 2) {
            sentinel = OVERFLOW;
          } else if (Math.abs(leftShift) < Long.SIZE) {
            bits |= leftShift < 0 ? value >>> -leftShift : value << leftShift;
          }
        }
        output[outputOffset + word] = word == 0 ? bits : bits & WORD_MASK;
      }
      if (sentinel != 0) {
        Arrays.fill(output, outputOffset, outputOffset + outputWordCount, 0);
        output[outputOffset] = sentinel;
      }
    }
  }
}
