package io.deltaspan.engine.deltastepping.multisource;

import static io.deltaspan.engine.deltastepping.multisource.RowNumbering.TILE_LENGTH;

import io.deltaspan.engine.VectorSupport;
import io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs;
import io.deltaspan.engine.deltastepping.multisource.rows.RelaxationList;
import io.deltaspan.engine.deltastepping.multisource.rows.RowFormat;
import io.deltaspan.engine.deltastepping.multisource.rows.RowStore;
import io.deltaspan.format.WeightFormat;
import it.unimi.dsi.fastutil.Swapper;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.Consumer;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * Arcs in compressed sparse rows. The caller counts every arc, calls {@link #allocateArcs}, and
 * then adds the same arcs.
 */
final class RowArcs {
  private static final VectorSpecies<Long> LONGS =
      VectorSpecies.of(long.class, VectorSupport.SHAPE);
  private static final VectorSpecies<Integer> INTS =
      VectorSpecies.of(int.class, VectorSupport.SHAPE);

  /**
   * The arcs of one worker's rows.
   *
   * @param cut those to other workers
   * @param inner those within a group, which {@code local} then lacks; or null
   * @param crossingCounts per tile, the arcs that leave it
   */
  record Pair(RowArcs local, RowArcs cut, @Nullable GroupArcs inner, int[] crossingCounts) {
    /** {@code arcs} passes all arcs to its argument, and is called twice. */
    static Pair build(
        int rank, int rowCount, int wordCount, Consumer<MultiSourceGraph.ArcConsumer> arcs) {
      return build(rank, rowCount, wordCount, null, arcs);
    }

    /** Also fills {@code inner}, which is empty. */
    static Pair build(
        int rank,
        int rowCount,
        int wordCount,
        @Nullable GroupArcs inner,
        Consumer<MultiSourceGraph.ArcConsumer> arcs) {
      RowArcs local = new RowArcs(rowCount, wordCount);
      RowArcs cut = new RowArcs(rowCount, wordCount);
      int[] crossingCounts = new int[Math.ceilDiv(rowCount, TILE_LENGTH)];
      arcs.accept(
          (row, targetRank, targetRow, weight) -> {
            if (inner != null
                && targetRank == rank
                && inner.isInnerArc(row, targetRow, weight[0])) {
              inner.countArc(row);
              return;
            }
            (targetRank == rank ? local : cut).countArc(row, weight[0]);
            crossingCounts[row / TILE_LENGTH] +=
                targetRank != rank || (row ^ targetRow) >= TILE_LENGTH ? 1 : 0;
          });

      local.allocateArcs(false);
      cut.allocateArcs(true);
      if (inner != null) {
        inner.allocateArcs();
      }
      arcs.accept(
          (row, targetRank, targetRow, weight) -> {
            if (inner != null
                && targetRank == rank
                && inner.isInnerArc(row, targetRow, weight[0])) {
              inner.addArc(row, targetRow, weight[0]);
            } else {
              (targetRank == rank ? local : cut).addArc(row, targetRank, targetRow, weight);
            }
          });
      cut.sortRows();
      return new Pair(local, cut, inner, crossingCounts);
    }
  }

  /** The first arc of row r is element r; until all arcs are added, the offsets are one later. */
  final int[] starts;

  /** Per arc, {@link RelaxationList#packArc}, and then padding for vector loads. */
  long[] arcs = new long[1];

  /** The worker of each arc's target; empty if the arcs are local. */
  int[] ranks = new int[0];

  /** The words of each weight; empty if every weight is one word that {@link #arcs} holds. */
  private long[] words = new long[0];

  private final int wordCount;
  private boolean hasWideWeights;

  RowArcs(int rowCount, int wordCount) {
    starts = new int[rowCount + 2];
    this.wordCount = wordCount;
    hasWideWeights = wordCount > 1;
  }

  void countArc(int row, long key) {
    starts[row + 2]++;
    hasWideWeights |= key > Integer.MAX_VALUE;
  }

  void allocateArcs(boolean hasRanks) {
    for (int index = 1; index < starts.length; index++) {
      starts[index] = Math.addExact(starts[index], starts[index - 1]);
    }
    int arcCount = starts[starts.length - 1];
    arcs = new long[arcCount + RelaxationList.SLACK];
    ranks = new int[hasRanks ? arcCount : 0];
    words = new long[hasWideWeights ? Math.multiplyExact(arcCount, wordCount) : 0];
  }

  void addArc(int row, int rank, int target, long[] weight) {
    int arc = starts[row + 1]++;
    arcs[arc] = RelaxationList.packArc(target, weight[0]);
    if (ranks.length > 0) {
      ranks[arc] = rank;
    }
    for (int word = 0; hasWideWeights && word < wordCount; word++) {
      words[arc * wordCount + word] = weight[word];
    }
  }

  /** Sorts the arcs of each row by rank, and then by weight. */
  void sortRows() {
    IntComparator order =
        (left, right) ->
            ranks.length > 0 && ranks[left] != ranks[right]
                ? ranks[left] - ranks[right]
                : Long.compare(arcs[left], arcs[right]);
    Swapper swapper = this::swapArcs;
    for (int row = 0; row < starts.length - 2; row++) {
      it.unimi.dsi.fastutil.Arrays.quickSort(starts[row], starts[row + 1], order, swapper);
    }
  }

  private void swapArcs(int left, int right) {
    LongArrays.swap(arcs, left, right);
    if (ranks.length > 0) {
      IntArrays.swap(ranks, left, right);
    }
    if (hasWideWeights) {
      LongArrays.swap(words, left * wordCount, right * wordCount, wordCount);
    }
  }

  int countArcs(int fromRow, int toRow) {
    return starts[toRow] - starts[fromRow];
  }

  long findMinWeight(int row) {
    long minimum = WeightFormat.OVERFLOW;
    for (int arc = starts[row]; arc < starts[row + 1]; arc++) {
      minimum = Math.min(minimum, getWeightWord(arc, 0));
    }
    return minimum;
  }

  long findMaxWeight(int row) {
    long maximum = 0;
    for (int arc = starts[row]; arc < starts[row + 1]; arc++) {
      maximum = Math.max(maximum, getWeightWord(arc, 0));
    }
    return maximum;
  }

  int countLightArcs(int row, long weightLimit) {
    int count = 0;
    for (int arc = starts[row]; arc < starts[row + 1]; arc++) {
      count += (int) (((arcs[arc] >>> Integer.SIZE) - weightLimit) >>> 63);
    }
    return count;
  }

  /**
   * Returns the first of the sorted arcs from {@code from} to {@code to} with at least {@code
   * weight}.
   */
  int findHeavyArc(int from, int to, long weight) {
    int arc = from;
    while (arc < to && arcs[arc] >>> Integer.SIZE < weight) {
      arc++;
    }
    return arc;
  }

  long getWeightWord(int arc, int word) {
    return hasWideWeights ? words[arc * wordCount + word] : arcs[arc] >>> Integer.SIZE;
  }

  /** Appends {@code count} arcs of {@code row} from {@code from} on. They must fit {@code list}. */
  void appendArcs(int row, int from, int count, RelaxationList list, boolean includesWords) {
    int size = list.size;
    if (VectorSupport.HAS_INTRINSICS) {
      // Most rows take one step, so the loop's exit is predictable. The next row overwrites the
      // excess.
      int index = 0;
      do {
        IntVector.broadcast(INTS, row).intoArray(list.tails, size + index);
        LongVector.fromArray(LONGS, arcs, from + index).intoArray(list.arcs, size + index);
        index += LONGS.length();
      } while (index < count);
    } else {
      Arrays.fill(list.tails, size, size + count, row);
      System.arraycopy(arcs, from, list.arcs, size, count);
    }
    for (int index = 0; includesWords && index < count * wordCount; index++) {
      list.words[size * wordCount + index] =
          hasWideWeights ? words[from * wordCount + index] : arcs[from + index] >>> Integer.SIZE;
    }
    list.size = size + count;
  }

  /**
   * Appends those of at most 64 arcs of {@code row} that may improve {@code lanes} in {@code
   * store}. All must fit {@code list}.
   */
  void appendImprovingArcs(
      int row, int from, int to, RelaxationList list, RowStore store, long lanes) {
    boolean includesWords = store.format.laneBits() == Long.SIZE;
    int size = list.size;
    for (long rest = store.findImprovingArcs(row, lanes, arcs, words, from, to);
        rest != 0;
        rest &= rest - 1, size++) {
      int arc = from + Long.numberOfTrailingZeros(rest);
      list.tails[size] = row;
      list.arcs[size] = arcs[arc];
      for (int word = 0; includesWords && word < wordCount; word++) {
        list.words[size * wordCount + word] = getWeightWord(arc, word);
      }
    }
    list.size = size;
  }

  /** Loads the arcs of {@code row} into the cache, and returns a value that depends on them. */
  long prefetchArcs(int row) {
    long sum = 0;
    for (int arc = starts[row];
        arc < starts[row + 1];
        arc += RowFormat.CACHE_LINE_BYTES / Long.BYTES) {
      sum += arcs[arc];
    }
    for (int word = starts[row] * wordCount;
        hasWideWeights && word < starts[row + 1] * wordCount;
        word += RowFormat.CACHE_LINE_BYTES / Long.BYTES) {
      sum += words[word];
    }
    return sum;
  }

  long getMemoryBytes() {
    return 4L * starts.length + 4L * ranks.length + 8L * arcs.length + 8L * words.length;
  }
}
