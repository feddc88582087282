package io.deltaspan.engine.deltastepping.landmark;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static io.deltaspan.format.result.LaneFormat.MAX_LANE_COUNT;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.batch.BatchSizer;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.batch.SourceBatchTotals;
import io.deltaspan.engine.plan.SourceBatchRunner;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.LaneFormat;
import io.deltaspan.format.result.SavingCodec;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Computes and stores one batch of sources by {@link LandmarkSearch}. */
public final class LandmarkBatchRunner {
  private static final double ESTIMATED_NANOS_PER_ROW = 60;
  private static final int MIN_WIDTH = 16;
  private static final int TILE_LENGTH = 128;
  private static final double SEARCH_SHARE = 0.6;

  /** The arrays of one cell's length that {@link #encodeCell} holds. */
  private static final int ENCODING_ARRAY_COUNT = 4;

  /**
   * Bounds {@link #createBatchSizer} for one source; five words are its lane, column, padding and
   * share of a block.
   */
  static final int MAX_ONE_SOURCE_BYTES_PER_ROW =
      LandmarkQueue.BYTES_PER_ROW + (ENCODING_ARRAY_COUNT + 5) * Long.BYTES;

  private final LandmarkGraph graph;
  private final LaneFormat format;
  private final LandmarkTable[] tables;
  private final long[] sourceOffsets;
  private final SourceBatchTotals totals;

  /** Per word of a row, its values in the cell and block being encoded. */
  private final long[][] wordColumns;

  private LandmarkBatchRunner(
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

  /**
   * Collective: does what {@link SourceBatchRunner#runBatch} does, on this worker's {@code graph}.
   */
  public static SourceBatchOutput runBatch(
      Worker worker,
      AssignedSnapshot snapshot,
      SourceBatchRequest request,
      LandmarkGraph graph,
      WorkCounters pruningWork) {
    Exchange exchange = worker.getExchange();
    WeightFormat weightFormat = snapshot.layout().weightFormat();
    int[] sourceRows =
        Arrays.stream(request.sourceAddresses())
            .limit(BatchSizer.MAX_WIDTH)
            .mapToInt(graph::findRow)
            .toArray();
    // Each source's offset, then the largest saving.
    long[] values = new long[sourceRows.length + 1];
    for (int source = 0; source < sourceRows.length; source++) {
      if (sourceRows[source] >= 0) {
        values[source] = graph.getOffset(sourceRows[source]);
        long saving = values[source] + graph.getPotential(sourceRows[source]);
        values[sourceRows.length] = Math.max(values[sourceRows.length], saving);
      }
    }
    values = exchange.allReduce(values, Exchange.Reducer.MAX);
    LaneFormat format = new LaneFormat(values[sourceRows.length]);
    int width = createBatchSizer(graph, format).chooseWidth(worker, request);
    long[] offsets = Arrays.copyOf(values, width);
    LandmarkBatchRunner batch = new LandmarkBatchRunner(graph, format, offsets, weightFormat);
    long originKey = Arrays.stream(offsets).max().orElse(0);
    LandmarkSearch search =
        new LandmarkSearch(exchange, snapshot.rankOfCell(), graph, batch.tables, originKey);
    for (int source = 0; source < width; source++) {
      if (sourceRows[source] >= 0) {
        search.addSource(source, sourceRows[source]);
      }
    }
    WorkCounters work =
        search.runSearch(
            weightFormat,
            request.delta(),
            fraction -> worker.reportProgress("search", SEARCH_SHARE * fraction));
    worker.reportProgress("store", SEARCH_SHARE);
    for (LandmarkGraph.OwnedCell cell : graph.cells) {
      exchange.checkAborted();
      worker.writePart(cell.cellIndex(), batch.encodeCell(cell));
    }
    long reachedArcCount = Reductions.sumValue(exchange, batch.countReachedArcs());
    return new SourceBatchOutput(
        batch.totals.collectTotals(exchange),
        work.withRelaxations(0, reachedArcCount)
            .add(pruningWork)
            .add(WorkCounters.collectTraffic(exchange)));
  }

  private int countLanes(int block) {
    return Math.min(MAX_LANE_COUNT, sourceOffsets.length - block * MAX_LANE_COUNT);
  }

  private static int findLargestCell(LandmarkGraph graph) {
    return graph.cells.stream().mapToInt(LandmarkGraph.OwnedCell::ownedCount).max().orElse(0);
  }

  private static BatchSizer createBatchSizer(LandmarkGraph graph, LaneFormat format) {
    long rowCount = graph.getRowCount();
    int largestCell = findLargestCell(graph);
    // One more word per row covers the unused lanes of its last word.
    long blockBytes = rowCount * (LandmarkQueue.BYTES_PER_ROW + Long.BYTES);
    return new BatchSizer(
        graph.getMemoryBytes()
            + blockBytes
            + (long) ENCODING_ARRAY_COUNT * Long.BYTES * largestCell,
        Math.ceilDiv((rowCount + largestCell) * Long.BYTES, format.lanesPerWord)
            + Math.ceilDiv(blockBytes, MAX_LANE_COUNT),
        // A saving is narrower than the 64-bit distance that the column length stands for.
        (int) Math.ceilDiv((long) largestCell * format.laneBits, Long.SIZE),
        ESTIMATED_NANOS_PER_ROW * (double) rowCount,
        MIN_WIDTH,
        MAX_LANE_COUNT);
  }

  private byte[] encodeCell(LandmarkGraph.OwnedCell cell) {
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
  private long countReachedArcs() {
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
