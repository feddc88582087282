package io.deltaspan.engine.hierarchy.prune;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Carries the pruned arcs of a base's index over to a derived snapshot with the same hubs
 * (journal/pruning-updates.md). No walk is stored, but each lies in known cells:
 *
 * <ul>
 *   <li>A lighter or added arc breaks no walk, and a pruned arc that gets lighter is restored.
 *   <li>A walk over clusters stays in the cell that found it and in that cell's neighbors. So a
 *       heavier or closed arc has its cell and the neighbors pruned again.
 *   <li>A walk over hubs stays in cells with a hub or mirror. A heavier arc in one of those has all
 *       cells pruned again.
 * </ul>
 */
public final class PruningUpdater {
  /** The base snapshot and its index. */
  public record Base(SnapshotReader snapshot, PartSource index, Pruning pruning) {}

  /** The pruned arcs of a changed cell, and whether any of its arcs is heavier or closed. */
  private record Translation(BitSet prunedArcs, boolean hasHeavierArc) {}

  private final Worker worker;
  private final Exchange exchange;
  private final SnapshotLayout layout;
  private final SnapshotReader snapshot;
  private final Base base;
  private final BitSet changedCells;

  public PruningUpdater(
      Worker worker,
      SnapshotLayout layout,
      SnapshotReader snapshot,
      Base base,
      BitSet changedCells) {
    this.worker = worker;
    this.layout = layout;
    this.snapshot = snapshot;
    this.base = base;
    this.changedCells = changedCells;
    exchange = worker.getExchange();
  }

  /**
   * Collective: returns this worker's share of the changed cells, and of the others whose pruned
   * arcs change. Returns nothing if that needs searches, unless {@code maySearch}.
   */
  public Optional<SortedMap<Integer, PrunedCell>> updateCells(boolean maySearch) {
    SortedMap<Integer, PrunedCell> cells = new TreeMap<>();
    BitSet heavierCells = new BitSet();
    boolean breaksHubWalks = false;
    for (int cell : assignCells(changedCells).getCellsOfRank(exchange.getRank())) {
      Translation translation = translateCell(cell, readArcs(snapshot, cell));
      cells.put(cell, new PrunedCell(translation.prunedArcs()));
      if (translation.hasHeavierArc()) {
        heavierCells.set(cell, base.pruning() == Pruning.CLUSTERS);
        breaksHubWalks |=
            Pruning.hasManyHubs(layout) && base.snapshot().readLayout(cell).hubIndexes().length > 0;
      }
    }
    boolean prunesAll = Reductions.matchAny(exchange, breaksHubWalks);
    BitSet dependents = uniteCells(exchange, heavierCells, layout.countCells());
    if (!prunesAll && dependents.isEmpty()) {
      return Optional.of(cells);
    }
    if (!maySearch) {
      return Optional.empty();
    }
    if (prunesAll) {
      dependents.set(0, layout.countCells());
    }
    return Optional.of(pruneAgain(addNeighbors(dependents), prunesAll));
  }

  /** Collective: returns the union of all workers' {@code cells}. */
  public static BitSet uniteCells(Exchange exchange, BitSet cells, int cellCount) {
    return BitSet.valueOf(
        exchange.allReduce(
            Arrays.copyOf(cells.toLongArray(), Math.ceilDiv(cellCount, Long.SIZE)),
            (left, right) -> {
              long[] union = left.clone();
              Arrays.setAll(union, word -> left[word] | right[word]);
              return union;
            }));
  }

  /** Collective: decides anew on each arc with an end in {@code dependents}. */
  private SortedMap<Integer, PrunedCell> pruneAgain(BitSet dependents, boolean byHubs) {
    BitSet region = addNeighbors(dependents);
    region.or(changedCells);
    Map<Integer, PrunedCell> searched =
        EdgePruner.pruneEdges(
                worker, assignCells(region), base.pruning() == Pruning.CLUSTERS, byHubs)
            .cells();
    SortedMap<Integer, PrunedCell> cells = new TreeMap<>();
    searched.forEach(
        (cell, found) -> {
          CellArcs arcs = readArcs(snapshot, cell);
          BitSet kept =
              changedCells.get(cell) ? translateCell(cell, arcs).prunedArcs() : readPruned(cell);
          BitSet pruned = (BitSet) kept.clone();
          for (int arc = 0; arc < arcs.getArcCount(); arc++) {
            if (byHubs || hasEndIn(arcs, arc, dependents)) {
              pruned.set(arcs.arcIndexes()[arc], found.prunedArcs().get(arcs.arcIndexes()[arc]));
            }
          }
          if (changedCells.get(cell) || !pruned.equals(kept)) {
            cells.put(cell, new PrunedCell(pruned));
          }
        });
    return cells;
  }

  /** Returns false for an arc of a hub, which no walk over clusters beats. */
  private static boolean hasEndIn(CellArcs arcs, int arc, BitSet cells) {
    CellLayout cell = arcs.layout();
    int end = Math.max(arcs.sources()[arc], arcs.targets()[arc]);
    return end < cell.getFirstGhost()
        ? end < cell.firstHub() && cells.get(cell.cellIndex())
        : cells.get(cell.cellIndex())
            || cells.get(
                VertexAddress.getCellIndex(cell.ghostAddresses()[end - cell.getFirstGhost()]));
  }

  /** Collective. */
  private BitSet addNeighbors(BitSet cells) {
    BitSet grown = (BitSet) cells.clone();
    if (cells.cardinality() == layout.countCells()) {
      return grown;
    }
    for (int cell : assignCells(cells).getCellsOfRank(exchange.getRank())) {
      for (long address : snapshot.readLayout(cell).ghostAddresses()) {
        grown.set(VertexAddress.getCellIndex(address));
      }
    }
    return uniteCells(exchange, grown, layout.countCells());
  }

  /** Spreads {@code cells} over the workers. The others get the rank -1. */
  private AssignedSnapshot assignCells(BitSet cells) {
    int[] rankOfCell = new int[layout.countCells()];
    Arrays.fill(rankOfCell, -1);
    int[] indexes = cells.stream().toArray();
    for (int index = 0; index < indexes.length; index++) {
      rankOfCell[indexes[index]] =
          (int) ((long) index * exchange.getWorkerCount() / indexes.length);
    }
    return new AssignedSnapshot(layout, snapshot.parts(), rankOfCell);
  }

  /** Matches the base's arcs with {@code arcs}. Both ascend by edge id, and then by direction. */
  private Translation translateCell(int cell, CellArcs arcs) {
    CellArcs old = readArcs(base.snapshot(), cell);
    BitSet oldPruned = readPruned(cell);
    BitSet pruned = new BitSet();
    boolean hasHeavierArc = false;
    for (int oldArc = 0, arc = 0; oldArc < old.getArcCount(); oldArc++) {
      while (arc < arcs.getArcCount() && compareArcs(arcs, arc, old, oldArc) < 0) {
        arc++;
      }
      boolean remains =
          arc < arcs.getArcCount()
              && compareArcs(arcs, arc, old, oldArc) == 0
              && arcs.vertexIds()[arcs.sources()[arc]] == old.vertexIds()[old.sources()[oldArc]]
              && arcs.vertexIds()[arcs.targets()[arc]] == old.vertexIds()[old.targets()[oldArc]];
      hasHeavierArc |= !remains || arcs.weights()[arc] > old.weights()[oldArc];
      if (remains
          && arcs.weights()[arc] >= old.weights()[oldArc]
          && oldPruned.get(old.arcIndexes()[oldArc])) {
        pruned.set(arcs.arcIndexes()[arc]);
      }
    }
    return new Translation(pruned, hasHeavierArc);
  }

  private static int compareArcs(CellArcs left, int leftArc, CellArcs right, int rightArc) {
    int order = Long.compare(left.edgeIds()[leftArc], right.edgeIds()[rightArc]);
    return order != 0
        ? order
        : (left.arcIndexes()[leftArc] & 1) - (right.arcIndexes()[rightArc] & 1);
  }

  private BitSet readPruned(int cell) {
    return PrunedCell.read(Part.readSection(base.index(), cell, PrunedCell.SECTION).orElseThrow())
        .prunedArcs();
  }

  private CellArcs readArcs(SnapshotReader reader, int cell) {
    exchange.checkAborted();
    return CellArcs.read(reader, cell, Direction.FORWARD);
  }
}
