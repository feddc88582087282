package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.simd.RowCodec;
import io.deltaspan.engine.strategy.DistanceBlock;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.SourceBatchPart;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Computes the distances from many sources to targets in the cells of one group, by {@link
 * TargetLabels} or by sweeping the cells whole. Each method returns the unrounded distances by cell
 * and source.
 *
 * @param localIndexes the targets in each of {@code cellIndexes}
 */
record TableSweep(StoredGroup group, int[] cellIndexes, List<int[]> localIndexes, int[] sources) {
  /** The labels whose sizes predict those of the others. */
  private static final int SAMPLE_TARGET_COUNT = 4;

  /** No label is faster, so a denser table needs no sample. */
  private static final long MIN_TARGET_NANOS = 10_000;

  /** Predicts whether labels are faster than sweeps (journal/target-labels.md). */
  boolean prefersLabels() {
    long targetCount = localIndexes.stream().mapToLong(vertices -> vertices.length).sum();
    long arcCount = (long) cellIndexes.length * loadProgram(0).inArcs().getArcCount();
    long sweepNanos = arcCount * (16 + sources.length) * group.layout().getWordCount() / 8;
    if (localIndexes.getFirst().length == 0 || targetCount * MIN_TARGET_NANOS > sweepNanos) {
      return false;
    }
    TargetLabels sample = new TargetLabels(group);
    sample.addTargets(
        cellIndexes[0],
        Arrays.stream(localIndexes.getFirst()).limit(SAMPLE_TARGET_COUNT).toArray());
    return targetCount * sample.estimateTargetNanos(sources.length) < sweepNanos;
  }

  /** Verifies no checksum of distances. */
  long[][][] joinLabels() {
    TargetLabels labels = new TargetLabels(group);
    for (int member = 0; member < cellIndexes.length; member++) {
      labels.addTargets(cellIndexes[member], localIndexes.get(member));
    }
    long[][][] tables = new long[cellIndexes.length][sources.length][];
    Function<ColumnKey, SourceBatchPart.Column> reader =
        StoredColumns.openReader(group.batchParts(), Integer.MAX_VALUE);
    StoredGroup root = labels.getRoot();
    DistanceRows cores = new DistanceRows(group.layout());
    for (int lane = 0; lane < sources.length; lane++) {
      Map<ColumnKey, long[]> decoded = new HashMap<>();
      Function<ColumnKey, long[]> columns =
          key -> decoded.computeIfAbsent(key, _ -> reader.apply(key).distances());
      if (root.hasSeparateCore() && lane % DistanceRows.BLOCK_WIDTH == 0) {
        int end = Math.min(sources.length, lane + DistanceRows.BLOCK_WIDTH);
        var _ =
            root.readColumns(
                Arrays.copyOfRange(sources, lane, end),
                root.loadIndex().program().inputCount(),
                cores);
      }
      long[] core =
          root.hasSeparateCore()
              ? cores.copyColumn(lane % DistanceRows.BLOCK_WIDTH)
              : root.readCore(sources[lane], columns);
      long[] words = labels.computeDistances(sources[lane], columns, core);
      for (int member = 0, start = 0; member < tables.length; member++) {
        int end = start + localIndexes.get(member).length * group.layout().getWordCount();
        tables[member][lane] = Arrays.copyOfRange(words, start, end);
        start = end;
      }
    }
    return tables;
  }

  /** Verifies the checksums of the cells and of their groups. */
  long[][][] sweepCells() {
    DistanceLayout layout = group.layout();
    CellSweeper sweeper = new CellSweeper(layout);
    DistanceRows coreRows = new DistanceRows(layout);
    DistanceRows targetRows = new DistanceRows(layout);
    long[][][] tables = new long[cellIndexes.length][sources.length][];
    List<int[]> blocks = StoredGroup.cutBlocks(sources);
    for (int member = 0; member < tables.length; member++) {
      SweepProgram program = loadProgram(member);
      SweepTargets targets = SweepTargets.create(program, localIndexes.get(member));
      for (int step = 0; step < blocks.size(); step++) {
        // Concurrent reads start with different blocks, and so share the sweeps of upper levels.
        int blockIndex = (step + group.groupIndex()) % blocks.size();
        int[] block = blocks.get(blockIndex);
        sweepBlock(member, program, block, targets.positions(), sweeper, coreRows, targetRows);
        long[][] columns = targets.gatherColumns(targetRows);
        System.arraycopy(
            columns, 0, tables[member], blockIndex * DistanceRows.BLOCK_WIDTH, columns.length);
      }
    }
    return tables;
  }

  /** Returns the sweep of the only cell for one block of sources, with every vertex as a target. */
  DistanceBlock sweepRows() {
    DistanceLayout layout = group.layout();
    SweepProgram program = loadProgram(0);
    int[] positions = new int[program.getPositionCount()];
    Arrays.setAll(positions, position -> position);
    DistanceRows rows = new DistanceRows(layout);
    sweepBlock(
        0, program, sources, positions, new CellSweeper(layout), new DistanceRows(layout), rows);
    // Neighbors are near each other by local index, but not by position.
    int rowLength = sources.length * layout.getWordCount();
    long[] words = new long[(positions.length + DistanceBlock.PADDING_ROW_COUNT) * rowLength];
    for (int position = 0; position < positions.length; position++) {
      int offset = program.localIndexes()[position] * rowLength;
      System.arraycopy(rows.getArray(), position * rowLength, words, offset, rowLength);
    }
    return new DistanceBlock(words, sources.length);
  }

  private void sweepBlock(
      int member,
      SweepProgram program,
      int[] block,
      int[] positions,
      CellSweeper sweeper,
      DistanceRows coreRows,
      DistanceRows targetRows) {
    byte[] inputs = group.readMemberRows(cellIndexes[member], block);
    coreRows.resize(program.inputCount(), block.length);
    RowCodec.decodeBlocks(List.of(inputs), DistanceRows.BLOCK_WIDTH, coreRows);
    StoredColumns stored =
        StoredColumns.read(group.layout(), group.batchParts(), cellIndexes[member], block);
    targetRows.resize(positions.length, block.length);
    stored.verifyChecksums(
        sweeper.sweepRows(program, coreRows, stored.searches(), positions, targetRows));
  }

  private SweepProgram loadProgram(int member) {
    return CellIndex.loadPart(group.indexParts(), cellIndexes[member]).program();
  }
}
