package io.deltaspan.engine.mst;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.runtime.Worker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Borůvka's algorithm for a graph whose cells decide few edges, because most edges are cut. After
 * the {@link VertexLinks}, it takes the edges in growing passes of ascending weight. The first
 * passes form a giant component, so most of the heavier edges are discarded, as in Filter-Kruskal.
 *
 * <p>No cell is sorted. One scan of the cells finds the links and the {@link ScannedEdges} of the
 * first passes, and a second one those of all others, if they fit the memory budget.
 */
final class FilterBoruvka {
  /** A random graph of this density has a giant component, but still few cycles. */
  private static final double FIRST_PASS_EDGES_PER_VERTEX = 0.625;

  private static final int FIRST_SCAN_PASS_COUNT = 3;

  /** Each pass of the first scan, and of a later one, adds this share of the edges before it. */
  private static final double FIRST_SCAN_GROWTH = 0.5;

  private static final double LATER_SCAN_GROWTH = 2;

  private static final int BYTES_PER_VERTEX = 64;
  private static final int BYTES_PER_STORED_EDGE = 20;
  private static final int BYTES_PER_SCANNED_EDGE = 48;

  private final Worker worker;
  private final Exchange exchange;
  private final AssignedSnapshot snapshot;
  private final ForestMarks marks;
  private final RoundLog rounds;
  private final DistributedSets sets;
  private final StoredCell[] cells;
  private final EdgeSample sample;
  private final UnsortedEdges rows = new UnsortedEdges();
  private final ScannedEdges scanned;
  private final PassEdges edges;
  private final SelectedEdges selected;
  private final int maxGatheredCount;

  /** The share of a worker's rows that the planned passes may have taken. */
  private double plannedShare;

  /** The limit of the last pass. */
  private EdgeLimit limit = EdgeLimit.NO_EDGES;

  FilterBoruvka(
      Worker worker,
      AssignedSnapshot snapshot,
      ForestOptions options,
      ForestMarks marks,
      RoundLog rounds) {
    this.worker = worker;
    this.snapshot = snapshot;
    this.marks = marks;
    this.rounds = rounds;
    exchange = worker.getExchange();
    sets =
        new DistributedSets(
            exchange, snapshot, options.isEnabled(Optimization.DEDUPLICATED_QUERIES));
    cells =
        Arrays.stream(snapshot.getCellsOfRank(exchange.getRank()))
            .mapToObj(this::loadCell)
            .toArray(StoredCell[]::new);
    sample = new EdgeSample(cells);
    scanned = new ScannedEdges(cells, sets);
    selected = new SelectedEdges(cells);
    edges =
        new PassEdges(
            exchange,
            sets,
            scanned,
            selected,
            marks,
            options.isEnabled(Optimization.COMBINED_CANDIDATES));
    maxGatheredCount = options.baseCaseComponentCount() / 2;
  }

  private StoredCell loadCell(int cellIndex) {
    exchange.checkAborted();
    return StoredCell.load(snapshot.openReader(), cellIndex);
  }

  /** Returns the share of the edges of {@code cellIndexes} that one scan has memory for, if any. */
  static double computeFittingShare(SnapshotLayout layout, int[] cellIndexes, long budgetBytes) {
    double freeBytes = (double) budgetBytes;
    double scanBytes = 1;
    double bufferBytes = 0;
    for (int cell : cellIndexes) {
      double edgeCount = layout.cellEdgeCounts()[cell];
      freeBytes -= (double) BYTES_PER_VERTEX * layout.cellVertexCounts()[cell];
      freeBytes -= BYTES_PER_STORED_EDGE * edgeCount;
      scanBytes += BYTES_PER_SCANNED_EDGE * edgeCount;
      bufferBytes = Math.max(bufferBytes, UnsortedEdges.BYTES_PER_ROW * edgeCount);
    }
    return (freeBytes - bufferBytes) / scanBytes;
  }

  /** Collective: writes the forest. All workers pass the same {@code fittingShare}. */
  void computeForest(double fittingShare) {
    List<EdgeLimit> limits = planPasses(fittingShare, FIRST_SCAN_GROWTH, FIRST_SCAN_PASS_COUNT);
    runFirstScan(limits.getLast());
    runPasses(limits);
    while (!limit.equals(EdgeLimit.ALL_EDGES)) {
      limits = planPasses(fittingShare, LATER_SCAN_GROWTH, Integer.MAX_VALUE);
      runLaterScan(limits.getLast());
      runPasses(limits);
    }
    selected.writeParts(exchange, snapshot.rankOfCell(), worker::writePart);
  }

  /** Collective: returns the ascending limits of the next scan's passes. */
  private List<EdgeLimit> planPasses(double fittingShare, double growth, int maxPassCount) {
    SnapshotLayout layout = snapshot.layout();
    double firstShare =
        FIRST_PASS_EDGES_PER_VERTEX * layout.vertexCount() / Math.max(1, layout.edgeCount());
    List<EdgeLimit> limits = new ArrayList<>();
    double scanShare = 0;
    do {
      double earlierShare = plannedShare + scanShare;
      double passShare = earlierShare == 0 ? firstShare : growth * earlierShare;
      scanShare = Math.min(fittingShare, scanShare + passShare);
      limits.add(sample.selectLimit(exchange, limit, scanShare));
    } while (scanShare < fittingShare
        && limits.size() < maxPassCount
        && !limits.getLast().equals(EdgeLimit.ALL_EDGES));
    worker.reportProgress("merging components", Math.sqrt(Math.min(1, plannedShare)));
    plannedShare += scanShare;
    return limits;
  }

  private void runFirstScan(EdgeLimit upperLimit) {
    VertexLinks links = new VertexLinks(sets);
    for (int slot = 0; slot < cells.length; slot++) {
      exchange.checkAborted();
      rows.unpackCell(cells[slot]);
      links.addCell(slot, cells[slot].getLayout(), rows);
      scanned.addCell(slot, rows, limit, upperLimit);
    }
    links.linkVertices(selected, marks);
    rounds.endRound(sets.countIndexes());
    // No hub has been linked yet, so each is still its own root.
    scanned.findRoots();
  }

  private void runLaterScan(EdgeLimit upperLimit) {
    sets.compressComponents();
    sets.selectGiant();
    sets.compressVertices();
    scanned.updateHubRoots();
    for (int slot = 0; slot < cells.length; slot++) {
      exchange.checkAborted();
      rows.unpackCell(cells[slot]);
      scanned.addCell(slot, rows, limit, upperLimit);
    }
    scanned.findRoots();
  }

  private void runPasses(List<EdgeLimit> limits) {
    for (int pass = 0; pass < limits.size(); pass++) {
      edges.selectEdges(limit, limits.get(pass));
      limit = limits.get(pass);
      if (pass > 0) {
        sets.compressComponents();
        sets.selectGiant();
        edges.updateEnds();
      }
      edges.mergeComponents(maxGatheredCount, rounds);
    }
  }
}
