package io.deltaspan.engine.index;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.engine.Worker;
import io.deltaspan.engine.index.contraction.CellContractor;
import io.deltaspan.engine.index.contraction.ContractedCell;
import io.deltaspan.engine.index.contraction.ContractionOptions;
import io.deltaspan.graph.Cell;
import io.deltaspan.graph.SnapshotLayout;
import io.deltaspan.transport.Exchange;

/** Builds a snapshot's index. Each cell is contracted alone, with no communication. */
public final class IndexBuilder {
  /** An index is useful if the snapshot has at least this many times the arcs of the core. */
  private static final int MIN_ARC_REDUCTION = 2;

  private IndexBuilder() {}

  /**
   * Returns false if an index cannot pay off: the weights are doubles, whose additions a shortcut
   * must not regroup, or most edges are cut and therefore stay in the core.
   */
  public static boolean isWorthBuilding(SnapshotLayout layout) {
    return !layout.weightFormat().float64()
        && MIN_ARC_REDUCTION * layout.cutEdgeCount() <= layout.edgeCount();
  }

  /**
   * Collective: writes the index of each cell as the part with the cell's index.
   *
   * @throws IllegalArgumentException if the snapshot has float64 weights
   */
  public static IndexOutput buildIndex(Worker worker, AssignedSnapshot snapshot) {
    SnapshotLayout layout = snapshot.layout();
    if (layout.weightFormat().float64()) {
      throw new IllegalArgumentException("a snapshot with float64 weights cannot be indexed");
    }
    Exchange exchange = worker.getExchange();
    boolean directed = layout.directed();
    int[] cellIndexes = snapshot.getCellsOfRank(exchange.getRank());
    long coreVertexCount = 0;
    long coreArcCount = 0;
    long sweepArcCount = 0;
    for (int index = 0; index < cellIndexes.length; index++) {
      // Bypasses the cache: indexed jobs do not read the cell again.
      Cell cell = Cell.decode(snapshot.parts().readPart(cellIndexes[index]));
      ContractedCell contracted =
          CellContractor.contractCell(
              cell, directed, ContractionOptions.DEFAULT, exchange::checkAborted);
      CoreCell core = CoreCell.extract(cell.layout(), contracted);
      SweepProgram program = SweepCompiler.compileProgram(cell.layout(), directed, contracted);
      worker.writePart(cellIndexes[index], CellIndex.encode(core, program));
      coreVertexCount += program.ownedCoreCount();
      coreArcCount += core.buildGraph(directed).getArcCount();
      sweepArcCount += program.inArcs().getArcCount();
      worker.reportProgress("contract", (index + 1.0) / cellIndexes.length);
    }
    long[] totals =
        exchange.allReduce(
            new long[] {coreVertexCount, coreArcCount, sweepArcCount}, Exchange.Reducer.SUM);
    boolean useful = MIN_ARC_REDUCTION * totals[1] <= layout.edgeCount() * (directed ? 1 : 2);
    return new IndexOutput(
        totals[0], totals[1], totals[2], WorkCounters.collectTraffic(exchange), useful);
  }
}
