package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.simd.RowCodec;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.SourceBatchPart;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the distances from many sources to targets in the cells of one group.
 *
 * <p>A cell with few targets gets a {@link RestrictedSweep}, which cannot yield the cell's
 * checksum. Everything that it uses is verified otherwise: its inputs by the group's checksum, and
 * its stored seeds by repeating their search, and the decoding of programs by the whole sweep of
 * one source in the first such cell, which must match both the checksum and the restricted sweep.
 */
final class TableSweep {
  /** With fewer positions per target, a restricted sweep retains most of a cell. */
  private static final int MIN_POSITIONS_PER_TARGET = 16;

  /** Fewer sources do not repay the restriction and its verification. */
  private static final int MIN_RESTRICTED_SOURCE_COUNT = 8;

  private final StoredGroup group;
  private final CellSweeper sweeper;
  private final int[] cellIndexes;
  private final List<int[]> localIndexes;
  private final DistanceRows coreRows;
  private final DistanceRows targetRows;
  private boolean isVerified;

  TableSweep(StoredGroup group, int[] cellIndexes, List<int[]> localIndexes) {
    this.group = group;
    this.cellIndexes = cellIndexes;
    this.localIndexes = localIndexes;
    sweeper = new CellSweeper(group.layout());
    coreRows = new DistanceRows(group.layout());
    targetRows = new DistanceRows(group.layout());
  }

  /** Returns the unrounded distances by cell and source. */
  long[][][] computeTables(int[] sources) {
    long[][][] tables = new long[cellIndexes.length][sources.length][];
    List<int[]> blocks = StoredGroup.cutBlocks(sources);
    CellTable[] cells = new CellTable[cellIndexes.length];
    for (int step = 0; step < blocks.size(); step++) {
      // Concurrent reads start with different blocks, and so share the sweeps of upper levels.
      int blockIndex = (step + group.groupIndex()) % blocks.size();
      for (int member = 0; member < cells.length; member++) {
        if (step == 0) {
          cells[member] = new CellTable(member, sources.length);
        }
        long[][] columns = cells[member].sweepBlock(blocks.get(blockIndex));
        System.arraycopy(
            columns, 0, tables[member], blockIndex * DistanceRows.BLOCK_WIDTH, columns.length);
      }
    }
    return tables;
  }

  /** Keeps no reference to the cell's whole program, which only the node's cache accounts for. */
  private final class CellTable {
    private final int cellIndex;
    private final int inputCount;
    private final SweepTargets targets;
    private final @Nullable RestrictedSweep restricted;

    CellTable(int member, int sourceCount) {
      cellIndex = cellIndexes[member];
      SweepProgram program = loadProgram();
      inputCount = program.inputCount();
      int[] vertices = localIndexes.get(member);
      targets = SweepTargets.create(program, vertices);
      restricted =
          sourceCount >= MIN_RESTRICTED_SOURCE_COUNT
                  && vertices.length <= program.getPositionCount() / MIN_POSITIONS_PER_TARGET
              ? RestrictedSweep.create(program, targets.positions())
              : null;
    }

    private SweepProgram loadProgram() {
      return CellIndex.loadPart(group.indexParts(), cellIndex).program();
    }

    long[][] sweepBlock(int[] block) {
      byte[] inputs = group.readMemberRows(cellIndex, block);
      coreRows.resize(inputCount, block.length);
      RowCodec.decodeBlocks(List.of(inputs), DistanceRows.BLOCK_WIDTH, coreRows);
      StoredColumns stored =
          StoredColumns.read(group.layout(), group.batchParts(), cellIndex, block);
      if (restricted == null) {
        return sweepWhole(stored, coreRows);
      }
      targetRows.resize(targets.positions().length, block.length);
      restricted.sweepRows(sweeper, coreRows, stored.searches(), targetRows);
      long[][] columns = targets.gatherColumns(targetRows);
      int[] lanes =
          IntStream.range(0, block.length).filter(lane -> hasDoubtfulSeeds(stored, lane)).toArray();
      if (lanes.length > 0 || !isVerified) {
        verifyLanes(lanes.length > 0 ? lanes : new int[1], stored, columns);
        isVerified = true;
      }
      return columns;
    }

    /** A source in the cell has the minimum 0, which also detects the loss of all its seeds. */
    private boolean hasDoubtfulSeeds(StoredColumns stored, int lane) {
      UpwardSearch seeds = stored.searches().get(lane);
      if (seeds.positions().length < 2) {
        byte[] content = group.batchParts().getDecoded(cellIndex, StoredColumns.CONTENT);
        return seeds.positions().length > 0
            || SourceBatchPart.readMinimum(content, stored.sources()[lane]) == 0;
      }
      UpwardSearch.Start start =
          new UpwardSearch.Start(seeds.positions()[0], new long[group.layout().getWordCount()]);
      UpwardSearch repeated = UpwardSearch.runSearch(group.layout(), loadProgram(), List.of(start));
      return !Arrays.equals(seeds.positions(), repeated.positions())
          || !Arrays.equals(seeds.distances(), repeated.distances());
    }

    private long[][] sweepWhole(StoredColumns stored, DistanceRows inputRows) {
      targetRows.resize(targets.positions().length, stored.sources().length);
      stored.verifyChecksums(
          sweeper.sweepRows(
              loadProgram(), inputRows, stored.searches(), targets.positions(), targetRows));
      return targets.gatherColumns(targetRows);
    }

    private void verifyLanes(int[] lanes, StoredColumns stored, long[][] columns) {
      DistanceRows selectedRows = new DistanceRows(group.layout());
      selectedRows.resize(coreRows.getRowCount(), lanes.length);
      for (int index = 0; index < lanes.length; index++) {
        selectedRows.setColumn(index, coreRows.copyColumn(lanes[index]));
      }
      long[][] expected = sweepWhole(stored.selectLanes(lanes), selectedRows);
      for (int index = 0; index < lanes.length; index++) {
        if (!Arrays.equals(columns[lanes[index]], expected[index])) {
          throw new DeltaspanException(
              ErrorCode.INTERNAL,
              "the restricted sweep of source %d of a batch in cell %d differs from the whole sweep"
                  .formatted(stored.sources()[lanes[index]], cellIndex));
        }
      }
    }
  }
}
