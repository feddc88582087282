package io.deltaspan.engine.deltastepping.landmark;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static io.deltaspan.format.result.LaneFormat.MAX_LANE_COUNT;

import io.deltaspan.engine.batch.SourceBatchTotals;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.LaneFormat;
import io.deltaspan.format.result.SavingCodec;
import io.deltaspan.format.result.SourceBatchPart;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Holds one worker's savings of a {@link LandmarkSearch}, and encodes them as a part per cell. */
final class LandmarkEncoder {
  /** The arrays of one cell's length that {@link #encodeCell} holds. */
  static final int ENCODING_ARRAY_COUNT = 4;

  private static final int TILE_LENGTH = 128;

  private final LandmarkGraph graph;
  private final LaneFormat format;
  final LandmarkTable[] tables;
  private final long[] sourceOffsets;
  final SourceBatchTotals totals;

  /** Per word of a row, its values in the cell and block being encoded. */
  private final long[][] wordColumns;

  LandmarkEncoder(
      LandmarkGraph graph, LaneFormat format, long[] sourceOffsets, WeightFormat weightFormat) {
    this.graph = graph;
    this.format = format;
    this.sourceOffsets = sourceOffsets;
    tables = new LandmarkTable[Math.ceilDiv(sourceOffsets.length, MAX_LANE_COUNT)];
    Arrays.setAll(
        tables, block -> new LandmarkTable(format, countLanes(block), graph.getRowCount()));
    totals = new SourceBatchTotals(weightFormat, sourceOffsets.length);
    wordColumns = new long[format.countWords(countLanes(0))][findLargestCell(graph)];
  }

  private int countLanes(int block) {
    return Math.min(MAX_LANE_COUNT, sourceOffsets.length - block * MAX_LANE_COUNT);
  }

  static int findLargestCell(LandmarkGraph graph) {
    return graph.cells.stream().mapToInt(LandmarkGraph.OwnedCell::ownedCount).max().orElse(0);
  }

  byte[] encodeCell(LandmarkGraph.OwnedCell cell) {
    int count = cell.ownedCount();
    long[] reference = new long[count];
    for (int index = 0; index < count; index++) {
      long potential = graph.getPotential(graph.getRow(cell, index));
      reference[index] = potential == graph.detachedPotential ? UNREACHABLE : potential;
    }
    int[] detachedIndexes =
        IntStream.range(0, count).filter(index -> reference[index] == UNREACHABLE).toArray();
    // A reference takes as much space as one column.
    boolean hasReference = sourceOffsets.length > 1;
    SourceBatchPart part =
        new SourceBatchPart(sourceOffsets.length, hasReference ? reference : null);
    long[] savings = new long[count];
    long[] distances = new long[count];
    for (int source = 0; source < sourceOffsets.length; source++) {
      int lane = source % MAX_LANE_COUNT;
      if (lane == 0) {
        transposeRows(cell, source / MAX_LANE_COUNT);
      }
      copyLane(lane, savings);
      long offset = sourceOffsets[source];
      boolean isDetached = offset == graph.detachedOffset;
      if (isDetached) {
        convertDetachedSavings(reference, savings, distances);
      } else {
        for (int index : detachedIndexes) {
          long saving = savings[index];
          savings[index] = saving == 0 ? 0 : offset + graph.detachedPotential - saving + 1;
        }
        SavingCodec.applySavings(reference, offset, savings, distances);
      }
      int checksum = DistanceChecksum.computeChecksum(distances, count);
      long minDistance = SourceBatchPart.findMinimum(distances, count);
      if (isDetached || !hasReference) {
        part.appendColumn(distances, count, checksum, minDistance);
      } else {
        part.appendSavings(offset, savings, checksum, minDistance);
      }
      totals.addDistances(source, distances, count);
    }
    return part.toByteArray();
  }

  private void copyLane(int lane, long[] savings) {
    int laneInWord = lane % format.lanesPerWord;
    long[] words = wordColumns[lane / format.lanesPerWord];
    for (int index = 0; index < savings.length; index++) {
      savings[index] = format.getLane(words[index], laneInWord);
    }
  }

  /** A source that does not reach the landmark reaches exactly the vertices with a saving. */
  private void convertDetachedSavings(long[] reference, long[] savings, long[] distances) {
    for (int index = 0; index < savings.length; index++) {
      long bound = graph.detachedOffset + Math.min(reference[index], graph.detachedPotential);
      distances[index] = savings[index] == 0 ? UNREACHABLE : bound - savings[index];
    }
  }

  /** Copies a cell's rows in one block to {@link #wordColumns}, in tiles that stay in the cache. */
  private void transposeRows(LandmarkGraph.OwnedCell cell, int block) {
    LandmarkTable table = tables[block];
    int wordCount = format.countWords(countLanes(block));
    for (int start = 0; start < cell.ownedCount(); start += TILE_LENGTH) {
      int end = Math.min(start + TILE_LENGTH, cell.ownedCount());
      for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
        long[] words = wordColumns[wordIndex];
        for (int index = start; index < end; index++) {
          words[index] = table.getWord(graph.getRow(cell, index), wordIndex);
        }
      }
    }
  }

  /** Returns the sum over the sources of this worker's arcs that leave a reached vertex. */
  long countReachedArcs() {
    long arcCount = 0;
    for (int block = 0; block < tables.length; block++) {
      long attachedLanes = 0;
      for (int lane = 0; lane < countLanes(block); lane++) {
        boolean isAttached = sourceOffsets[block * MAX_LANE_COUNT + lane] != graph.detachedOffset;
        attachedLanes |= isAttached ? 1L << lane : 0;
      }
      boolean allAttached = Long.bitCount(attachedLanes) == countLanes(block);
      for (int row = 0; row < graph.getRowCount(); row++) {
        long rowLength = (long) graph.getFirstArc(row + 1) - graph.getFirstArc(row);
        boolean isDetached = graph.getPotential(row) == graph.detachedPotential;
        long reachedLanes = isDetached ? 0 : attachedLanes;
        if (rowLength > 0 && (isDetached || !allAttached)) {
          reachedLanes |= tables[block].findPositiveLanes(row);
        }
        arcCount += Long.bitCount(reachedLanes) * rowLength;
      }
    }
    return arcCount;
  }
}
