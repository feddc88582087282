package io.deltaspan.engine.sssp;

import static io.deltaspan.graph.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.engine.Worker;
import io.deltaspan.graph.WeightFormat;
import io.deltaspan.transport.Exchange;
import java.util.Arrays;

/** Computes and stores one wave of sources by {@link LaneSearch}. */
final class LaneWaveRunner {
  /** A lane costs so little that the first wave is as wide as the memory allows. */
  private static final double ESTIMATED_NANOS_PER_SOURCE = 1;

  private static final int MIN_WIDTH = 16;
  private static final int TILE_LENGTH = 128;
  private static final double SEARCH_SHARE = 0.6;

  /** The arrays of one cell's length that {@link #encodeCell} holds. */
  private static final int ENCODING_ARRAY_COUNT = 4;

  /** Bounds {@link #describeCosts} for one source; four words are its lane, column and padding. */
  static final int MAX_ONE_SOURCE_BYTES_PER_ROW =
      LaneQueue.BYTES_PER_ROW + (ENCODING_ARRAY_COUNT + 4) * Long.BYTES;

  private final LaneGraph graph;
  private final LaneTable table;
  private final long[] sourcePotentials;
  private final WaveTotals totals;

  /** Per word of a row, its values in the cell being encoded. */
  private final long[][] wordColumns;

  private LaneWaveRunner(LaneGraph graph, long[] sourcePotentials, WeightFormat format) {
    this.graph = graph;
    this.sourcePotentials = sourcePotentials;
    table =
        new LaneTable(chooseFormat(sourcePotentials), sourcePotentials.length, graph.getRowCount());
    totals = new WaveTotals(format, sourcePotentials.length);
    wordColumns =
        new long[table.format.countWords(sourcePotentials.length)][findLargestCell(graph)];
  }

  /** Collective: does what {@link WaveRunner#runWave} does, on this worker's {@code graph}. */
  static WaveOutput runWave(
      Worker worker,
      AssignedSnapshot snapshot,
      WaveRequest request,
      LaneGraph graph,
      WorkCounters pruningWork) {
    Exchange exchange = worker.getExchange();
    WeightFormat format = snapshot.layout().weightFormat();
    int[] sourceRows =
        Arrays.stream(request.sourceAddresses())
            .limit(LaneFormat.MAX_LANE_COUNT)
            .mapToInt(graph::findRow)
            .toArray();
    long[] potentials =
        exchange.allReduce(
            Arrays.stream(sourceRows)
                .mapToLong(row -> row < 0 ? 0 : graph.getPotential(row))
                .toArray(),
            Exchange.Reducer.MAX);
    int width =
        Math.min(
            describeCosts(graph, chooseFormat(potentials)).chooseWidth(worker, request),
            sourceRows.length);
    LaneWaveRunner wave = new LaneWaveRunner(graph, Arrays.copyOf(potentials, width), format);
    LaneSearch search =
        new LaneSearch(
            exchange, snapshot.rankOfCell(), graph, wave.table, findMaximum(wave.sourcePotentials));
    for (int lane = 0; lane < width; lane++) {
      if (sourceRows[lane] >= 0) {
        search.addSource(lane, sourceRows[lane]);
      }
    }
    WorkCounters work =
        search.runSearch(
            format,
            request.delta(),
            fraction -> worker.reportProgress("search", SEARCH_SHARE * fraction));
    worker.reportProgress("store", SEARCH_SHARE);
    for (LaneGraph.OwnedCell cell : graph.cells) {
      exchange.checkAborted();
      worker.writePart(cell.cellIndex(), wave.encodeCell(cell));
    }
    long reachedArcCount =
        exchange.allReduce(new long[] {wave.countReachedArcs()}, Exchange.Reducer.SUM)[0];
    return new WaveOutput(
        wave.totals.collectTotals(exchange),
        work.add(new WorkCounters(0, 0, 0, 0, 0, 0, reachedArcCount, 0))
            .add(pruningWork)
            .add(WorkCounters.collectTraffic(exchange)));
  }

  private static long findMaximum(long[] values) {
    return Arrays.stream(values).max().orElse(0);
  }

  private static int findLargestCell(LaneGraph graph) {
    return graph.cells.stream().mapToInt(LaneGraph.OwnedCell::ownedCount).max().orElse(0);
  }

  private static LaneFormat chooseFormat(long[] sourcePotentials) {
    return new LaneFormat(2 * findMaximum(sourcePotentials));
  }

  private static WaveWidth describeCosts(LaneGraph graph, LaneFormat format) {
    long rowCount = graph.getRowCount();
    int largestCell = findLargestCell(graph);
    // One more word per row covers the unused lanes of its last word.
    return new WaveWidth(
        graph.getMemoryBytes()
            + rowCount * (LaneQueue.BYTES_PER_ROW + Long.BYTES)
            + (long) ENCODING_ARRAY_COUNT * Long.BYTES * largestCell,
        Math.ceilDiv((rowCount + largestCell) * Long.BYTES, format.lanesPerWord),
        // A saving is narrower than the 64-bit distance that the column length stands for.
        (int) Math.ceilDiv((long) largestCell * format.laneBits, Long.SIZE),
        ESTIMATED_NANOS_PER_SOURCE,
        MIN_WIDTH,
        LaneFormat.MAX_LANE_COUNT);
  }

  private byte[] encodeCell(LaneGraph.OwnedCell cell) {
    int count = cell.ownedCount();
    long[] landmarkDistances = new long[count];
    for (int index = 0; index < count; index++) {
      long potential = graph.getPotential(graph.getRow(cell, index));
      landmarkDistances[index] = potential == graph.detachedPotential ? UNREACHABLE : potential;
    }
    // A reference takes as much space as one column.
    boolean hasReference = sourcePotentials.length > 1;
    WavePart part = new WavePart(sourcePotentials.length, hasReference ? landmarkDistances : null);
    transposeRows(cell);
    long[] savings = new long[count];
    long[] distances = new long[count];
    LaneFormat format = table.format;
    for (int lane = 0; lane < sourcePotentials.length; lane++) {
      int laneInWord = lane % format.lanesPerWord;
      long[] words = wordColumns[lane / format.lanesPerWord];
      for (int index = 0; index < count; index++) {
        savings[index] = format.getLane(words[index], laneInWord);
      }
      long potential = sourcePotentials[lane];
      boolean isDetached = potential == graph.detachedPotential;
      if (isDetached) {
        Arrays.setAll(
            distances, index -> savings[index] == 0 ? UNREACHABLE : 2 * potential - savings[index]);
      } else {
        SavingCodec.applySavings(landmarkDistances, potential, savings, distances);
      }
      int checksum = DistanceChecksum.computeChecksum(distances, count);
      long minDistance = WavePart.findMinimum(distances, count);
      if (isDetached || !hasReference) {
        part.appendColumn(distances, count, checksum, minDistance);
      } else {
        part.appendSavings(potential, savings, checksum, minDistance);
      }
      totals.addDistances(lane, distances, count);
    }
    return part.toByteArray();
  }

  /** Copies a cell's rows to {@link #wordColumns}, in tiles that stay in the cache. */
  private void transposeRows(LaneGraph.OwnedCell cell) {
    for (int start = 0; start < cell.ownedCount(); start += TILE_LENGTH) {
      int end = Math.min(start + TILE_LENGTH, cell.ownedCount());
      for (int wordIndex = 0; wordIndex < wordColumns.length; wordIndex++) {
        long[] words = wordColumns[wordIndex];
        for (int index = start; index < end; index++) {
          words[index] = table.getWord(graph.getRow(cell, index), wordIndex);
        }
      }
    }
  }

  /** Returns the sum over the sources of this worker's arcs that leave a reached vertex. */
  private long countReachedArcs() {
    LaneFormat format = table.format;
    long attachedCount =
        Arrays.stream(sourcePotentials).filter(value -> value != graph.detachedPotential).count();
    long arcCount = 0;
    for (int row = 0; row < graph.getRowCount(); row++) {
      long sourceCount = attachedCount;
      if (graph.getPotential(row) == graph.detachedPotential) {
        sourceCount = 0;
        for (int word = 0; word < format.countWords(sourcePotentials.length); word++) {
          sourceCount += Long.bitCount(format.compareGreater(table.getWord(row, word), 0));
        }
      }
      arcCount += sourceCount * (graph.getFirstArc(row + 1) - graph.getFirstArc(row));
    }
    return arcCount;
  }
}
