package io.deltaspan.engine.hierarchy.customize;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.PartId;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.build.CellContractor;
import io.deltaspan.engine.hierarchy.build.ContractedCell;
import io.deltaspan.engine.hierarchy.build.ContractionOptions;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.FrontTree;
import java.util.BitSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/**
 * How to contract a cell for any weights: its fronts, and a contraction of the top that they leave.
 * A plan affects only the cost. It is checked against the graph, so an outdated one is never wrong.
 * The constants stem from journal/customization.md.
 *
 * @param maxTopEdgeCount a result whose fronts leave more is refused, and the cell is planned again
 * @param maxArcCount the same for its sweep
 * @param maxCoreEdgeCount the same for its core
 */
public record CustomizationPlan(
    FrontTree fronts, int maxTopEdgeCount, int maxArcCount, int maxCoreEdgeCount) {
  /** The layer of an index that has a part per cell. */
  public static final int LAYER = 1;

  private static final String PLAN = "plan";

  /** The parameters of {@link NestedDissection} and {@link FrontPlanner}. */
  private static final double DELAY = 0.4;

  private static final int MAX_DEGREE = 256;

  /** Road networks leave 1.7 to 3.4 arcs per vertex, and lattices 5 to 8. */
  private static final double MAX_ARCS_PER_VERTEX = 4.5;

  /** The trial's arcs per arc of a contraction; more would enlarge the index. */
  private static final double MAX_ARC_RATIO = 1.25;

  /** With more edges in the top, as a share of the cell's, a contraction is cheaper. */
  private static final double MAX_TOP_SHARE = 0.45;

  /** A top with this share is cheap, however it has grown. */
  private static final double SMALL_TOP_SHARE = 0.15;

  /** With more entries in the fronts per arc of a contraction, that is cheaper. */
  private static final long MAX_ENTRIES_PER_ARC = 11;

  /** The factor by which other weights may enlarge the top, the sweep and the core. */
  private static final double MAX_GROWTH = 1.4;

  /** A core may have this share of the sweep's arcs more than a contraction's. */
  private static final double CORE_TOLERANCE = 0.005;

  /** Returns whether a cell's customization may be much cheaper than this contraction of it was. */
  public static boolean isWorthPlanning(ContractedCell contracted) {
    int arcCount = contracted.inArcs().getCount();
    return arcCount < MAX_ARCS_PER_VERTEX * contracted.order().length
        && contracted.coreSources().length < arcCount / 10;
  }

  /**
   * Returns the part with the plan of a snapshot's cell, which serves any pruning of it. The part
   * has no section if a trial shows that a contraction is better.
   */
  public static byte[] planCell(
      CoreCell cell, DistanceLayout arithmetic, boolean directed, Runnable checkAborted) {
    ContractedCell contracted =
        CellContractor.contractCell(
            cell, new BitSet(), arithmetic, directed, ContractionOptions.DEFAULT, checkAborted);
    if (!isWorthPlanning(contracted)) {
      return new Part.Writer().encode();
    }
    NeighborLists graph =
        NeighborLists.create(cell.layout().getFirstGhost(), cell.sources(), cell.targets());
    int[] order = NestedDissection.orderVertices(graph, contracted.order(), DELAY, checkAborted);
    int arcCount = contracted.inArcs().getCount();
    FrontTree fronts = FrontPlanner.planFronts(graph, order, MAX_DEGREE, checkAborted);
    if (fronts.countEntries() > MAX_ENTRIES_PER_ARC * arcCount) {
      return new Part.Writer().encode();
    }
    int edgeCount = cell.sources().length;
    CustomizationPlan trial =
        new CustomizationPlan(
            fronts,
            (int) (MAX_TOP_SHARE * edgeCount),
            (int) (MAX_ARC_RATIO * arcCount),
            (int) (1.1 * contracted.coreSources().length + CORE_TOLERANCE * arcCount));
    return trial
        .customizeCell(cell, IntUnaryOperator.identity(), arithmetic, directed, checkAborted)
        .map(
            result ->
                new CustomizationPlan(
                        fronts,
                        (int)
                            Math.max(
                                MAX_GROWTH * result.topEdgeCount(), SMALL_TOP_SHARE * edgeCount),
                        (int) (MAX_GROWTH * result.countArcs()),
                        (int) (MAX_GROWTH * trial.maxCoreEdgeCount))
                    .encode())
        .orElseGet(() -> new Part.Writer().encode());
  }

  public byte[] encode() {
    Part.Writer part = new Part.Writer();
    ByteWriter output = part.openSection(PLAN);
    fronts.write(output);
    output.putVarLong(maxTopEdgeCount).putVarLong(maxArcCount).putVarLong(maxCoreEdgeCount);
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
    if (!part.hasSection(PLAN)) {
      return Optional.empty();
    }
    ByteReader input = part.openSection(PLAN);
    return Optional.of(
        new CustomizationPlan(
            FrontTree.read(input), input.getVarInt(), input.getVarInt(), input.getVarInt()));
  }

  /**
   * Returns nothing if the plan does not fit the vertices or edges of {@code graph}, or if its
   * weights make a contraction better.
   *
   * @param snapshotIndexes maps the local index of each owned vertex and mirror to the snapshot's
   */
  public Optional<CustomizedCell> customizeCell(
      CoreCell graph,
      IntUnaryOperator snapshotIndexes,
      DistanceLayout arithmetic,
      boolean directed,
      Runnable checkAborted) {
    return CellCustomizer.customizeCell(
            graph, snapshotIndexes, fronts, arithmetic, directed, maxTopEdgeCount, checkAborted)
        .filter(pivots -> pivots.countIncomingArcs() <= maxArcCount)
        .map(pivots -> CustomizedCell.contractTop(pivots, arithmetic, directed, checkAborted))
        .filter(
            result ->
                result.countArcs() <= maxArcCount
                    && result.top().coreSources().length <= maxCoreEdgeCount);
  }
}
