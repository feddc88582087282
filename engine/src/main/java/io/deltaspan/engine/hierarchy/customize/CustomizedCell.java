package io.deltaspan.engine.hierarchy.customize;

import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.build.CellContractor;
import io.deltaspan.engine.hierarchy.build.ContractedCell;
import io.deltaspan.engine.hierarchy.build.ContractionOptions;
import io.deltaspan.engine.hierarchy.build.SweepCompiler;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.PlannedSweep;
import io.deltaspan.format.snapshot.CellLayout;
import java.util.BitSet;

/** A cell whose pivots are eliminated and whose top is contracted. */
public record CustomizedCell(
    CellCustomizer pivots,
    CellLayout topLayout,
    int topEdgeCount,
    ContractedCell top,
    boolean directed) {

  static CustomizedCell contractTop(
      CellCustomizer pivots, DistanceLayout arithmetic, boolean directed, Runnable checkAborted) {
    int topEdgeCount = pivots.countTopEdges();
    CoreCell graph = pivots.extractTop();
    ContractedCell top =
        CellContractor.contractCell(
            graph, new BitSet(), arithmetic, directed, ContractionOptions.DEFAULT, checkAborted);
    return new CustomizedCell(pivots, graph.layout(), topEdgeCount, top, directed);
  }

  public CoreCell extractCore() {
    return CoreCell.extract(topLayout, top);
  }

  /** Its local indexes are those for which the fronts were planned. */
  public PlannedSweep compileSweep() {
    return pivots.compileSweep(SweepCompiler.compileProgram(topLayout, directed, top));
  }

  /** Counts the incoming arcs of the sweep. */
  int countArcs() {
    return pivots.countIncomingArcs() + top.inArcs().getCount();
  }
}
