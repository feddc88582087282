package io.deltaspan.engine.hierarchy.customize;

import io.deltaspan.common.PartId;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.build.CellContractor;
import io.deltaspan.engine.hierarchy.build.ContractedCell;
import io.deltaspan.engine.hierarchy.build.ContractionOptions;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import java.util.BitSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/**
 * How to contract a cell for any weights: its fronts, and a contraction of the top that they leave.
 * A plan affects only the cost. It is checked against the graph, so an outdated one is never wrong.
 */
public record CustomizationPlan(FrontTree fronts) {
  /** The layer of an index that has a part per cell. */
  public static final int LAYER = 1;

  private static final String FRONTS = "fronts";

  /** The parameters of {@link NestedDissection} and {@link FrontPlanner}. */
  private static final double DELAY = 0.3;

  private static final int MAX_DEGREE = 256;

  /**
   * The most arcs per vertex and direction that a contraction leaves in a cell worth planning. Road
   * networks have 1.7 to 3.2, and lattices 6 or more (journal/customization.md).
   */
  private static final double MAX_ARCS_PER_VERTEX = 4.5;

  /** The edges that the fronts may leave in the top, as a share of the cell's. */
  private static final double MAX_TOP_SHARE = 0.25;

  /** Returns whether a cell's customization may be cheaper than this contraction of it was. */
  public static boolean isWorthPlanning(ContractedCell contracted) {
    int vertexCount = contracted.order().length;
    int arcCount = contracted.inArcs().starts()[vertexCount];
    return arcCount < MAX_ARCS_PER_VERTEX * vertexCount
        && contracted.coreSources().length < MAX_TOP_SHARE * arcCount;
  }

  /**
   * Returns the part with the plan of a snapshot's cell, which serves any pruning of it. The part
   * has no section if a contraction is cheaper.
   */
  public static byte[] planCell(
      CoreCell cell, DistanceLayout arithmetic, boolean directed, Runnable checkAborted) {
    Part.Writer part = new Part.Writer();
    ContractedCell contracted = contractGraph(cell, arithmetic, directed, checkAborted);
    if (isWorthPlanning(contracted)) {
      NeighborLists graph =
          NeighborLists.create(cell.layout().getFirstGhost(), cell.sources(), cell.targets());
      int[] order = NestedDissection.orderVertices(graph, contracted.order(), DELAY, checkAborted);
      FrontTree fronts = FrontPlanner.planFronts(graph, order, MAX_DEGREE);
      // The trial leaves a reserve for other weights.
      long maxTopEdgeCount = getMaxTopEdgeCount(cell) * 2 / 3;
      if (CellCustomizer.customizeCell(
              cell,
              IntUnaryOperator.identity(),
              fronts,
              arithmetic,
              directed,
              maxTopEdgeCount,
              checkAborted)
          .isPresent()) {
        fronts.write(part.openSection(FRONTS));
      }
    }
    return part.encode();
  }

  /** Returns nothing if {@code index} has no plans, or none for this cell. */
  public static Optional<CustomizationPlan> load(PartSource index, int cellIndex) {
    return index.hasLayer(LAYER)
        ? decode(index.readPart(PartId.pack(LAYER, cellIndex)))
        : Optional.empty();
  }

  /** Decodes a result of {@link #planCell}. */
  public static Optional<CustomizationPlan> decode(byte[] content) {
    Part part = new Part(content, "customization plan", Set.of());
    return part.hasSection(FRONTS)
        ? Optional.of(new CustomizationPlan(FrontTree.read(part.openSection(FRONTS))))
        : Optional.empty();
  }

  /**
   * Contracts {@code graph}, in an order whose reverse suits a sweep. Returns nothing if the plan
   * does not fit its vertices or edges, or if these weights make a contraction cheaper.
   *
   * @param snapshotIndexes maps the local index of each owned vertex and mirror to the snapshot's
   */
  public Optional<ContractedCell> customizeCell(
      CoreCell graph,
      IntUnaryOperator snapshotIndexes,
      DistanceLayout arithmetic,
      boolean directed,
      Runnable checkAborted) {
    return CellCustomizer.customizeCell(
            graph,
            snapshotIndexes,
            fronts,
            arithmetic,
            directed,
            getMaxTopEdgeCount(graph),
            checkAborted)
        .map(
            customizer ->
                customizer.completeContraction(
                    contractGraph(customizer.extractTop(), arithmetic, directed, checkAborted)));
  }

  private static long getMaxTopEdgeCount(CoreCell graph) {
    return (long) (MAX_TOP_SHARE * graph.sources().length);
  }

  private static ContractedCell contractGraph(
      CoreCell graph, DistanceLayout arithmetic, boolean directed, Runnable checkAborted) {
    return CellContractor.contractCell(
        graph, new BitSet(), arithmetic, directed, ContractionOptions.DEFAULT, checkAborted);
  }
}
