package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.deltastepping.WaveSearch;
import io.deltaspan.engine.hierarchy.AssignedLevel;
import io.deltaspan.engine.hierarchy.GroupOwners;
import io.deltaspan.engine.hierarchy.query.CellSweeper;
import io.deltaspan.engine.hierarchy.query.DistanceRows;
import io.deltaspan.engine.hierarchy.query.UpwardSearch;
import io.deltaspan.engine.hierarchy.query.WaveSweep;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.DiscardingWorker;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleConsumer;

/**
 * A small wave at the end of an index build, whose results are discarded. It makes the JIT compiler
 * compile the searches and sweeps, which otherwise doubles the time of the first job
 * (journal/index-levels.md).
 */
final class WarmUpWave {
  /** The cells that each worker sweeps. */
  static final int CELL_COUNT = 2;

  /** A distance that takes the 32-bit kernel. */
  private static final long BEYOND_SHORT_LANES = 1 << 20;

  /**
   * Replaces the search of the top graph, whose parts other nodes cannot read before the commit.
   */
  private record ZeroDistances(AssignedLevel top) implements WaveSearch {
    @Override
    public void addSeed(int source, int cellIndex, int localIndex, long[] distance) {}

    @Override
    public WorkCounters runSearch(DoubleConsumer progressListener) {
      return WorkCounters.ZERO;
    }

    @Override
    public long[] takeDistances(int cellIndex, int source) {
      return new long[top.getGroup(cellIndex).program().countInputWords()];
    }
  }

  private WarmUpWave() {}

  /** Collective: runs one block of sources, for which a group's builder is also its owner. */
  static void runWave(
      Worker worker,
      AssignedSnapshot snapshot,
      Map<Integer, SweepProgram> programsByCell,
      List<AssignedLevel> levels) {
    int[] vertexCounts = snapshot.layout().cellVertexCounts();
    int[] cells = listSourceCells(snapshot, worker.getExchange().getWorkerCount());
    long[] sourceAddresses = new long[GroupOwners.BLOCK_WIDTH];
    for (int source = 0; source < sourceAddresses.length; source++) {
      int cell = cells[source * cells.length / sourceAddresses.length];
      sourceAddresses[source] = VertexAddress.pack(cell, vertexCounts[cell] / (2 + source));
    }
    Worker discarding = new DiscardingWorker(worker.getExchange(), worker.getMemoryBudgetBytes());
    WaveSweep sweep = new WaveSweep(discarding, snapshot, programsByCell, levels);
    // One source takes the scalar code.
    for (int width : new int[] {sourceAddresses.length, 1}) {
      sweep.sweepSources(
          new ZeroDistances(levels.getLast()), Arrays.copyOf(sourceAddresses, width));
    }
    DistanceLayout layout = snapshot.layout().weightFormat().toDistanceLayout();
    for (SweepProgram program : programsByCell.values()) {
      int width = CellSweeper.choosePassWidth(program, worker.getMemoryBudgetBytes());
      sweepInputs(layout, program, width, 0);
      if (layout.isFixedPoint()) {
        // A few cells of any job take the other kernels, and one cold cell delays the whole job.
        for (int laneCount : new int[] {width, GroupOwners.BLOCK_WIDTH - 1}) {
          sweepInputs(layout, program, laneCount, BEYOND_SHORT_LANES);
          sweepInputs(layout, program, laneCount, WeightFormat.UNREACHABLE);
        }
      }
    }
  }

  /** Sweeps from the distance 0 at the first input, and {@code distance} at the others. */
  private static void sweepInputs(
      DistanceLayout layout, SweepProgram program, int width, long distance) {
    DistanceRows inputs = new DistanceRows(layout);
    inputs.resize(program.inputCount(), width);
    if (program.inputCount() > 0) {
      Arrays.fill(inputs.getArray(), width, program.inputCount() * width, distance);
    }
    new CellSweeper(layout)
        .sweepRows(
            program,
            inputs,
            Collections.nCopies(width, UpwardSearch.EMPTY),
            new int[0],
            new DistanceRows(layout));
  }

  /** Returns each worker's first cell that owns a vertex. */
  private static int[] listSourceCells(AssignedSnapshot snapshot, int workerCount) {
    int[] cellOfRank = new int[workerCount];
    Arrays.fill(cellOfRank, -1);
    for (int cell = snapshot.layout().countCells() - 1; cell >= 0; cell--) {
      if (snapshot.layout().cellVertexCounts()[cell] > 0) {
        cellOfRank[snapshot.rankOfCell()[cell]] = cell;
      }
    }
    return Arrays.stream(cellOfRank).filter(cell -> cell >= 0).toArray();
  }
}
