package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nearest source of every vertex in one sweep, whatever the number of sources. Each
 * position has a <em>label</em>: a distance and the source that it comes from. The least label
 * wins, so of equally near sources the first does (journal/nearest-sources.md).
 *
 * <p>Exact sums of doubles that differ may still round to the same distance, in which case the
 * first source must win too. A sweep that meets such labels gives up.
 */
public final class NearestSweep {
  public static final int NO_SOURCE = Integer.MAX_VALUE;

  /** By local index; the distances are rounded. */
  public record Nearest(int[] sources, long[] distances) {}

  private record GroupKey(int level, int groupIndex, IntList sources)
      implements PartSource.DerivedKey<NearestSweep> {}

  /** A packed label is below this, and so is the packed weight that is added to it. */
  private static final long PACKED_INFINITY = 1L << 61;

  private final DistanceLayout layout;
  private final long maxDistance;

  /** Sums that differ by more than this do not round to the same distance. */
  private final double margin;

  private final long keyMargin;

  /** The labels by position; mirrors follow the last position. */
  private final long[] distances;

  private final int[] sources;
  private boolean isAmbiguous;

  private NearestSweep(DistanceLayout layout, SweepProgram program, long maxDistance) {
    this.layout = layout;
    this.maxDistance = maxDistance;
    margin = layout.isFixedPoint() ? 0 : 4 * Math.ulp(Double.longBitsToDouble(maxDistance));
    keyMargin = layout.isFixedPoint() ? 0 : layout.toKey(Double.doubleToLongBits(margin)) + 2;
    sources = new int[getInputPosition(program, program.inputCount())];
    Arrays.fill(sources, NO_SOURCE);
    distances = layout.createDistances(sources.length);
  }

  private static int getInputPosition(SweepProgram program, int coreIndex) {
    return coreIndex < program.ownedCoreCount()
        ? coreIndex
        : coreIndex - program.ownedCoreCount() + program.getPositionCount();
  }

  /** See {@link IndexedBatchReader#findNearest}. */
  static @Nullable Nearest sweepCell(
      StoredGroup group, int cellIndex, int[] sources, long maxDistance) {
    SweepProgram program = CellIndex.loadPart(group.indexParts(), cellIndex).program();
    NearestSweep sweep = new NearestSweep(group.layout(), program, maxDistance);
    sweep.offerCoreLabels(program, group, cellIndex, sources);
    if (sweep.isAmbiguous) {
      return null;
    }
    sweep.offerSeeds(StoredColumns.read(group.layout(), group.batchParts(), cellIndex, sources));
    sweep.runProgram(program, sources[sources.length - 1]);
    return sweep.isAmbiguous ? null : sweep.orderByVertex(program);
  }

  /** Takes the labels of the inputs of {@code program} from the cached sweep of {@code parent}. */
  private void offerCoreLabels(
      SweepProgram program, StoredGroup parent, int childIndex, int[] selectedSources) {
    NearestSweep labels =
        parent
            .batchParts()
            .getDerived(
                new GroupKey(
                    parent.level(), parent.groupIndex(), IntArrayList.wrap(selectedSources)),
                () -> sweepGroup(parent, selectedSources, maxDistance),
                sweep ->
                    4L
                        * (selectedSources.length
                            + sweep.sources.length
                            + 2L * sweep.distances.length));
    isAmbiguous |= labels.isAmbiguous;
    int[] positions = parent.loadIndex().memberPositions().get(parent.findMember(childIndex));
    for (int coreIndex = 0; coreIndex < positions.length; coreIndex++) {
      int position = positions[coreIndex];
      offerLabel(
          getInputPosition(program, coreIndex),
          labels.distances,
          position,
          labels.sources[position]);
    }
  }

  private static NearestSweep sweepGroup(StoredGroup group, int[] sources, long maxDistance) {
    SweepProgram program = group.loadIndex().program();
    NearestSweep sweep = new NearestSweep(group.layout(), program, maxDistance);
    StoredGroup parent = group.findParent();
    if (parent != null) {
      sweep.offerCoreLabels(program, parent, group.groupIndex(), sources);
    }
    DistanceRows rows = new DistanceRows(group.layout());
    for (int[] block : StoredGroup.cutBlocks(sources)) {
      sweep.offerSeeds(group.readColumns(block, program.inputCount(), rows));
      for (int row = 0; row < rows.getRowCount(); row++) {
        int position = getInputPosition(program, row);
        for (int lane = 0; lane < block.length; lane++) {
          sweep.offerLabel(position, rows.getArray(), row * block.length + lane, block[lane]);
        }
      }
    }
    sweep.runProgram(program, sources[sources.length - 1]);
    return sweep;
  }

  private void offerSeeds(StoredColumns columns) {
    for (int lane = 0; lane < columns.sources().length; lane++) {
      UpwardSearch search = columns.searches().get(lane);
      for (int seed = 0; seed < search.positions().length; seed++) {
        offerLabel(search.positions()[seed], search.distances(), seed, columns.sources()[lane]);
      }
    }
  }

  private void offerLabel(int position, long[] candidates, int index, int source) {
    long key = candidates[index * layout.getWordCount()];
    long keyDifference = key - distances[position * layout.getWordCount()];
    if (key == UNREACHABLE || keyDifference > keyMargin) {
      return;
    }
    int order = layout.compareDistances(candidates, index, distances, position);
    if (order != 0 && source != sources[position] && keyDifference >= -keyMargin) {
      isAmbiguous |=
          Math.abs(toDouble(candidates, index) - toDouble(distances, position)) <= margin;
    }
    if (order < 0 || (order == 0 && source < sources[position])) {
      layout.copyDistance(candidates, index, distances, position);
      sources[position] = source;
    }
  }

  private double toDouble(long[] words, int index) {
    return Double.longBitsToDouble(layout.roundDistance(words, index));
  }

  private void runProgram(SweepProgram program, int lastSource) {
    int sourceBits = Integer.SIZE - Integer.numberOfLeadingZeros(lastSource);
    if (layout.isFixedPoint() && maxDistance < (PACKED_INFINITY >> sourceBits) - 1) {
      runPacked(program, sourceBits);
      return;
    }
    int[] positionOfSlot = new int[program.slotCount()];
    Arrays.setAll(positionOfSlot, slot -> getInputPosition(program, slot));
    for (int position = program.ownedCoreCount();
        position < program.getPositionCount();
        position++) {
      relaxArcs(program.inArcs(), position, positionOfSlot);
      positionOfSlot[program.slots()[position]] = position;
    }
  }

  private void relaxArcs(SweepArcs arcs, int position, int[] positionOfSlot) {
    int wordCount = layout.getWordCount();
    long[] sum = new long[wordCount];
    for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
      int tail = positionOfSlot[arcs.getSlot(arc)];
      if (sources[tail] != NO_SOURCE) {
        sum[0] = layout.add(distances[tail * wordCount], arcs.getWeight(arc));
        if (wordCount > 1 && sum[0] - distances[position * wordCount] <= keyMargin) {
          layout.addDistances(distances, tail, arcs.getWeightWords(), arc, sum, 0);
        }
        offerLabel(position, sum, 0, sources[tail]);
      }
    }
  }

  /** With the source in the low bits of a label, its minimum needs no branch. */
  private void runPacked(SweepProgram program, int sourceBits) {
    long[] labels = new long[program.slotCount()];
    for (int slot = 0; slot < program.inputCount(); slot++) {
      labels[slot] = packLabel(getInputPosition(program, slot), sourceBits);
    }
    for (int position = program.ownedCoreCount();
        position < program.getPositionCount();
        position++) {
      long label = relaxPacked(program.inArcs(), position, labels, sourceBits);
      labels[program.slots()[position]] = label;
      if (label < PACKED_INFINITY) {
        distances[position] = label >> sourceBits;
        sources[position] = (int) (label & ((1L << sourceBits) - 1));
      }
    }
  }

  private long relaxPacked(SweepArcs arcs, int position, long[] labels, int sourceBits) {
    long minimum = packLabel(position, sourceBits);
    int end = arcs.starts[position + 1];
    for (int arc = arcs.starts[position]; arc < end; arc++) {
      long weight = Math.min(arcs.getWeight(arc), maxDistance + 1) << sourceBits;
      long difference = labels[arcs.getSlot(arc)] + weight - minimum;
      minimum += difference & difference >> 63;
    }
    return minimum;
  }

  private long packLabel(int position, int sourceBits) {
    return distances[position] > maxDistance
        ? PACKED_INFINITY
        : distances[position] << sourceBits | sources[position];
  }

  private Nearest orderByVertex(SweepProgram program) {
    int[] localIndexes = program.localIndexes();
    Nearest nearest = new Nearest(new int[localIndexes.length], new long[localIndexes.length]);
    for (int position = 0; position < localIndexes.length; position++) {
      nearest.sources[localIndexes[position]] = sources[position];
      nearest.distances[localIndexes[position]] = layout.roundDistance(distances, position);
    }
    return nearest;
  }
}
