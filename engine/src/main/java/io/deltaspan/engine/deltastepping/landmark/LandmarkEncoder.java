package io.deltaspan.engine.deltastepping.landmark;

import static io.deltaspan.format.result.SavingReference.CHUNK_LENGTH;
import static io.deltaspan.format.result.SavingReference.UNARY_LEVEL_COUNT;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.batch.ColumnSummary;
import io.deltaspan.engine.deltastepping.multisource.SourceBlock;
import io.deltaspan.engine.deltastepping.multisource.rows.LanePacker;
import io.deltaspan.engine.deltastepping.multisource.rows.RowFormat;
import io.deltaspan.engine.deltastepping.multisource.rows.RowStore;
import io.deltaspan.engine.deltastepping.single.PlainBatchWriter;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.SavingReference;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.runtime.Exchange;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Map;

/**
 * Encodes one worker's lanes as a part per cell: a {@link SavingReference}, and the savings per
 * source. It transposes one chunk of slots at a time.
 */
final class LandmarkEncoder {
  private static final int MASK_COUNT = CHUNK_LENGTH / Long.SIZE;

  private final Exchange exchange;
  private final PlainBatchWriter writer;
  private final Map<Integer, CellSavings> cells;
  private final long[] sourceOffsets;
  private final long detachedOffset;
  private final long ceiling;
  private final boolean isFloat64;

  /** By lane. */
  private final ByteWriter[] columns = new ByteWriter[Long.SIZE];

  private final int[] chunkRows = new int[CHUNK_LENGTH];

  /** One source's lanes in a chunk: all of them, those below the ceiling, and those packed. */
  private final int[] lanes = new int[CHUNK_LENGTH];

  private final byte[] lowerLanes =
      new byte[CHUNK_LENGTH * Long.BYTES + RowStore.PACKING_SLACK_BYTES];
  private final byte[] packedLanes = new byte[lowerLanes.length];

  LandmarkEncoder(
      Exchange exchange,
      PlainBatchWriter writer,
      Map<Integer, CellSavings> cells,
      long[] sourceOffsets,
      long detachedOffset,
      long ceiling,
      WeightFormat format) {
    this.exchange = exchange;
    this.writer = writer;
    this.cells = cells;
    this.sourceOffsets = sourceOffsets;
    this.detachedOffset = detachedOffset;
    this.ceiling = ceiling;
    isFloat64 = format.float64();
    // A reference takes more space than one column of distances.
    if (sourceOffsets.length > 1) {
      cells.forEach((index, cell) -> writer.setPreamble(index, cell.reference::toByteArray));
    }
    Arrays.setAll(columns, _ -> new ByteWriter());
  }

  void appendBlock(SourceBlock block) {
    RowFormat format = block.store.format;
    // Each row of this store has the lanes of one source in 64 slots.
    RowStore tile =
        RowStore.create(new RowFormat(format.layout(), Long.SIZE, format.laneBits()), CHUNK_LENGTH);
    LanePacker[] packers = new LanePacker[UNARY_LEVEL_COUNT + 1];
    Arrays.setAll(packers, levelCount -> new LanePacker(format.laneBits(), ceiling - levelCount));
    cells.forEach((cellIndex, cell) -> appendCell(block, cellIndex, cell, tile, packers));
  }

  private void appendCell(
      SourceBlock block, int cellIndex, CellSavings cell, RowStore tile, LanePacker[] packers) {
    exchange.checkAborted();
    int[] sources = block.sources;
    CellSavings.Summarizer[] summarizers = new CellSavings.Summarizer[sources.length];
    for (int lane = 0; lane < sources.length; lane++) {

      long offset = sourceOffsets[sources[lane]];
      summarizers[lane] = cell.new Summarizer(offset, offset == detachedOffset, ceiling);
      columns[lane].clear();
      SavingReference.writeHeader(columns[lane], offset, offset == detachedOffset);
    }

    for (int first = 0; first < cell.rows.length; first += CHUNK_LENGTH) {
      System.arraycopy(cell.rows, first, chunkRows, 0, CHUNK_LENGTH);
      block.store.transposeRows(chunkRows, tile);
      for (int lane = 0; lane < sources.length; lane++) {
        appendChunk(tile, packers, lane, first, summarizers[lane]);
      }
    }

    for (int lane = 0; lane < sources.length; lane++) {
      SourceBatchPart part = new SourceBatchPart(1);
      appendColumn(part, sources[lane], cell.reference, summarizers[lane], columns[lane]);
      writer.addColumn(cellIndex, sources[lane], part.toByteArray());
    }
  }

  private void appendChunk(
      RowStore tile,
      LanePacker[] packers,
      int lane,
      int firstSlot,
      CellSavings.Summarizer summarizer) {
    int firstRow = lane * MASK_COUNT;
    int levelCount = chooseLevelCount(tile, firstRow);
    ByteWriter column = columns[lane].putByte(levelCount);
    int count = 0;
    for (int word = 0; word < MASK_COUNT; word++) {
      long mask = tile.findLanesBelow(firstRow + word, ceiling);
      column.putLong(mask);
      summarizer.addMask(firstSlot + word * Long.SIZE, mask);
      for (int level = 1; level <= levelCount; level++) {
        long largerMask = tile.findLanesBelow(firstRow + word, ceiling - level);
        column.putLowBytes(Long.compress(largerMask, mask), (Long.bitCount(mask) + 7) >>> 3);
        mask = largerMask;
      }
      tile.packLanes(firstRow + word, mask, lowerLanes, count * tile.format.countDistanceBytes());
      count += Long.bitCount(mask);
    }
    column.putBytes(packedLanes, 0, packers[levelCount].packLanes(lowerLanes, count, packedLanes));

    if (summarizer.isValid) {
      tile.copyNarrowColumn(lane, CHUNK_LENGTH, lanes);
      summarizer.addChunk(firstSlot, lanes);
    }
  }

  /** Unary codes pay if they cover three quarters of the positive savings in the first 64 slots. */
  private int chooseLevelCount(RowStore tile, int row) {
    return ceiling > UNARY_LEVEL_COUNT
            && 4 * Long.bitCount(tile.findLanesBelow(row, ceiling - UNARY_LEVEL_COUNT))
                < Long.bitCount(tile.findLanesBelow(row, ceiling))
        ? UNARY_LEVEL_COUNT
        : 0;
  }

  private void appendColumn(
      SourceBatchPart part,
      int source,
      SavingReference reference,
      CellSavings.Summarizer summarizer,
      ByteWriter column) {
    // The sum of a float64 snapshot has another unit.
    ColumnSummary summary =
        isFloat64 || sourceOffsets.length == 1 ? null : summarizer.summarizeColumn();
    if (summary == null) {
      long[] distances =
          reference.readDistances(new ByteReader(column.getArray(), 0, column.getSize()));
      summary = writer.totals.addDistances(source, distances, distances.length);
      if (sourceOffsets.length == 1) {
        part.appendColumn(distances, distances.length, summary.checksum(), summary.minimum());
        return;
      }
    } else {
      writer.totals.addAggregate(
          source,
          summary.reachedCount(),
          summary.maximum(),
          BigInteger.valueOf(summary.wrappingSum()));
    }
    part.appendSavings(column, summary.checksum(), summary.minimum());
  }
}
