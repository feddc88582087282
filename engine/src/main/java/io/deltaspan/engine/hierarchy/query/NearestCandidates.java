package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Function;

/**
 * Selects the few sources that can be nearest to a vertex of a cell.
 *
 * <p>A sweep derives each distance from a core vertex or from a seed. So a source without seeds is
 * nearest to a vertex only if it is nearest to a core vertex too: any source that beats it there
 * beats it at the vertex, and an earlier source that ties there ties at the vertex. The rule is
 * applied to the group's stored rows, and then to the cell's core rows of the remaining sources.
 */
final class NearestCandidates {
  private record GroupKey(int groupIndex, IntList sources)
      implements PartSource.DerivedKey<int[]> {}

  private final StoredGroup group;
  private final DistanceLayout layout;

  /** Exact sums whose keys differ by at most this may round to the same distance. */
  private final long keyMargin;

  NearestCandidates(StoredGroup group, long maxDistance) {
    this.group = group;
    layout = group.layout();
    double maxUlp = Math.ulp(Double.longBitsToDouble(maxDistance));
    keyMargin = layout.isFixedPoint() ? 0 : layout.toKey(Double.doubleToLongBits(maxUlp)) + 2;
  }

  int[] selectForCell(int cellIndex, int[] sources) {
    int[] groupCandidates =
        group
            .waveParts()
            .getDerived(
                new GroupKey(group.groupIndex(), IntArrayList.wrap(sources)),
                () -> selectForGroup(sources),
                selected -> 4L * (sources.length + selected.length));
    GroupSweep sweep = group.createSweep(new int[] {cellIndex});
    BitSet selected =
        selectNearest(
            groupCandidates,
            block -> {
              sweep.sweepSources(block);
              return sweep.gatherCoreRows(0);
            });
    addSeeded(StoredColumns.read(layout, group.waveParts(), cellIndex, sources), selected);
    return selected.stream().toArray();
  }

  private int[] selectForGroup(int[] sources) {
    DistanceRows coreRows = new DistanceRows(layout);
    BitSet seeded = new BitSet();
    BitSet selected =
        selectNearest(
            sources,
            block -> {
              addSeeded(group.readColumns(block, coreRows), seeded);
              return coreRows;
            });
    selected.or(seeded);
    return selected.stream().toArray();
  }

  private static void addSeeded(StoredColumns columns, BitSet selected) {
    for (int lane = 0; lane < columns.sources().length; lane++) {
      if (columns.hasSeeds(lane)) {
        selected.set(columns.sources()[lane]);
      }
    }
  }

  /** Returns the sources that are nearest in some row. The first pass finds each row's minimum. */
  private BitSet selectNearest(int[] sources, Function<int[], DistanceRows> readBlock) {
    long[] minKeys = new long[0];
    DistanceRows rows = new DistanceRows(layout);
    var blocks = GroupSweep.cutBlocks(sources);
    for (int[] block : blocks) {
      rows = readBlock.apply(block);
      if (minKeys.length == 0) {
        minKeys = new long[rows.getRowCount()];
        Arrays.fill(minKeys, UNREACHABLE);
      }
      lowerMinima(rows, minKeys);
    }
    BitSet selected = new BitSet();
    for (int[] block : blocks) {
      markNearest(blocks.size() == 1 ? rows : readBlock.apply(block), block, minKeys, selected);
    }
    return selected;
  }

  private static void lowerMinima(DistanceRows rows, long[] minKeys) {
    long[] words = rows.getArray();
    int rowLength = rows.getWidth() * rows.getWordCount();
    for (int row = 0; row < minKeys.length; row++) {
      for (int offset = 0; offset < rowLength; offset += rows.getWordCount()) {
        minKeys[row] = Math.min(minKeys[row], words[row * rowLength + offset]);
      }
    }
  }

  /** With fixed point the first source at a row's minimum wins all ties, so it retires the row. */
  private void markNearest(DistanceRows rows, int[] block, long[] minKeys, BitSet selected) {
    long[] words = rows.getArray();
    for (int row = 0; row < minKeys.length; row++) {
      for (int lane = 0; lane < block.length && minKeys[row] != UNREACHABLE; lane++) {
        long key = words[(row * block.length + lane) * rows.getWordCount()];
        if (key != UNREACHABLE && key - minKeys[row] <= keyMargin) {
          selected.set(block[lane]);
          minKeys[row] = layout.isFixedPoint() ? UNREACHABLE : minKeys[row];
        }
      }
    }
  }
}
