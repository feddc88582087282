package io.deltaspan.engine.hierarchy.stage;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.hierarchy.build.BuiltPart;
import io.deltaspan.engine.hierarchy.build.PartBuilder;
import io.deltaspan.engine.hierarchy.prune.EdgePruner;
import io.deltaspan.engine.hierarchy.prune.PrunedCell;
import io.deltaspan.engine.hierarchy.prune.PruningUpdater;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The collective first stage of a build that prunes. Its parts are the inputs of the cells to
 * contract, in their order.
 */
public final class CellPreparer {
  /**
   * With wide borders, upper levels cannot make up for cells that keep this share of their edges.
   */
  private static final double MAX_CORE_EDGE_SHARE = 0.75;

  private static final String CONTRACTED = "contracted";

  /** A cell's input: its pruned arcs, or its finished part if it was in the sample. */
  record PreparedCell(@Nullable PrunedCell pruned, byte @Nullable [] indexPart) {
    static final PreparedCell UNPRUNED = new PreparedCell(null, null);

    static PreparedCell read(PartSource prepared, int partIndex) {
      Part part = new Part(prepared.readPart(partIndex), "a pruned cell", Set.of());
      return part.hasSection(CONTRACTED)
          ? new PreparedCell(null, part.openSection(CONTRACTED).getByteArray())
          : new PreparedCell(PrunedCell.read(part.openSection(PrunedCell.SECTION)), null);
    }
  }

  private CellPreparer() {}

  /**
   * Returns false if an index cannot pay off: every addition rounds, so that a shortcut must not
   * regroup them, or most edges are cut or lead to hubs and therefore stay in the core.
   */
  public static boolean isWorthBuilding(SnapshotLayout layout) {
    return layout.weightFormat().toDistanceLayout().isAssociative()
        && !GraphShape.hasMostlyCutEdges(layout)
        && !GraphShape.isPowerLaw(layout);
  }

  /**
   * Collective: prunes the snapshot and writes the cells' inputs.
   *
   * @return false if the borders stay wide and a sample, the first cell of each worker, hardly
   *     contracts
   */
  public static boolean prepareCells(Worker worker, AssignedSnapshot snapshot) {
    Exchange exchange = worker.getExchange();
    EdgePruner.Result pruned = EdgePruner.pruneEdges(worker, snapshot);
    boolean needsSample =
        EdgePruner.hasWideBorders(snapshot.layout(), pruned.boundaryVertexCount());
    int[] cells = snapshot.getCellsOfRank(exchange.getRank());
    long[] edgeCounts = new long[2];
    for (int cell : pruned.cells().isEmpty() ? new int[0] : cells) {
      PrunedCell prunedCell = Objects.requireNonNull(pruned.cells().get(cell));
      Part.Writer part = new Part.Writer();
      if (needsSample && cell == cells[0]) {
        part.openSection(CONTRACTED)
            .putByteArray(contractSample(worker, snapshot, cell, prunedCell, edgeCounts));
      } else {
        prunedCell.write(part);
      }
      worker.writePart(cell, part.encode());
    }
    long[] totals = exchange.allReduce(edgeCounts, Exchange.Reducer.SUM);
    return totals[1] <= MAX_CORE_EDGE_SHARE * totals[0];
  }

  /** Collective: writes the inputs of this worker's {@code cells}, and returns those of all. */
  public static BitSet prepareUpdate(Worker worker, Map<Integer, PrunedCell> cells, int cellCount) {
    BitSet ownCells = new BitSet();
    cells.keySet().forEach(ownCells::set);
    BitSet allCells = PruningUpdater.uniteCells(worker.getExchange(), ownCells, cellCount);
    cells.forEach(
        (cell, pruned) -> {
          Part.Writer part = new Part.Writer();
          pruned.write(part);
          worker.writePart(allCells.get(0, cell).cardinality(), part.encode());
        });
    return allCells;
  }

  /** Returns the cell's part, and sets {@code edgeCounts} to its edges and those of its core. */
  private static byte[] contractSample(
      Worker worker, AssignedSnapshot snapshot, int cell, PrunedCell pruned, long[] edgeCounts) {
    edgeCounts[0] = countEdges(CellArcs.read(snapshot.openReader(), cell, Direction.FORWARD));
    return new PartBuilder(snapshot.layout(), worker.getExchange()::checkAborted, _ -> {}, 1)
        .buildCell(
            snapshot.openReader(), cell, pruned, null, built -> edgeCounts[1] = countEdges(built))
        .content();
  }

  private static long countEdges(CellArcs cell) {
    return PartBuilder.countOwnEnds(cell.sources(), cell.layout().getFirstGhost());
  }

  private static long countEdges(BuiltPart built) {
    return PartBuilder.countOwnEnds(built.core().sources(), built.core().layout().getFirstGhost());
  }
}
