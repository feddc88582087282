package io.deltaspan.engine.mst;

import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Exchange;
import java.util.Arrays;

/**
 * The edges of one pass of {@link FilterBoruvka} that join different components, by cell and
 * weight, each on one worker.
 *
 * <p>A cell knows the roots of its own vertices, and asks for those of its ghosts. It ignores a cut
 * edge whose own end is in the giant component, without a query: if the other end is not, the other
 * cell keeps its copy.
 */
final class PassEdges {
  /** Marks, in {@link #origins}, a secondary copy whose ghost's root is not known yet. */
  private static final long SECONDARY = Long.MIN_VALUE;

  /** The roots of the ends of edge e at 2e and 2e + 1. */
  long[] ends = new long[0];

  /** From {@link ForestMarks#packOrigin}. */
  long[] origins = new long[0];

  int count;

  private final Exchange exchange;
  private final EdgesByWeight[] cells;
  private final DistributedSets sets;
  private final EdgeBlock block = new EdgeBlock();

  /** The roots of all cells' hubs and mirrors at the start of the pass. */
  private final long[] hubRoots;

  /** The roots of one cell's owned vertices and mirrors. */
  private long[] localRoots = new long[0];

  /** A bit for each of them, which is set if it is not in the giant component, and a last 0. */
  private long[] outsideBits = new long[0];

  PassEdges(Exchange exchange, EdgesByWeight[] cells, DistributedSets sets) {
    this.exchange = exchange;
    this.cells = cells;
    this.sets = sets;
    hubRoots =
        Arrays.stream(cells)
            .flatMapToInt(cell -> Arrays.stream(cell.getLayout().hubIndexes()))
            .mapToLong(sets::getHubLabel)
            .toArray();
  }

  /** Collective: collects the edges up to the limit. The paths of the sets must be compressed. */
  void collectEdges(PassLimits limits) {
    sets.findParents(hubRoots, 0, hubRoots.length, 1);
    for (int slot = 0, firstHubRoot = 0; slot < cells.length; slot++) {
      exchange.checkAborted();
      CellLayout layout = cells[slot].getLayout();
      int next = limits.getScannedCount(slot);
      int end = limits.advanceCell(slot, cells[slot]);
      boolean hasOutsideVertex = loadRoots(layout, firstHubRoot);
      firstHubRoot += layout.hubIndexes().length;
      while (hasOutsideVertex && next < end) {
        next = block.unpackEdges(cells[slot], next, end);
        if (sets.hasGiant()) {
          block.keepEdgesAt(outsideBits, layout.getFirstGhost());
        } else {
          block.keepSourcesBelow(layout.getFirstGhost());
        }
        appendEdges(slot, layout);
      }
    }
    sets.findParents(ends, 1, count, 2);
    for (int edge = 0; edge < count; edge++) {
      // The primary copy stands for an edge between two other components.
      if (origins[edge] < 0 && !sets.isGiant(ends[2 * edge + 1])) {
        ends[2 * edge + 1] = ends[2 * edge];
      }
      origins[edge] &= ~SECONDARY;
    }
    dropLoops();
  }

  /** Returns whether the cell has a vertex or mirror outside the giant component. */
  private boolean loadRoots(CellLayout layout, int firstHubRoot) {
    int firstGhost = layout.getFirstGhost();
    if (localRoots.length <= firstGhost) {
      localRoots = new long[firstGhost + 1];
      outsideBits = new long[firstGhost / Long.SIZE + 1];
    }
    sets.copyParents(layout, localRoots);
    System.arraycopy(
        hubRoots, firstHubRoot, localRoots, layout.firstHub(), layout.hubIndexes().length);
    long anyBits = 0;
    for (int word = 0; word <= firstGhost / Long.SIZE; word++) {
      long bits = 0;
      for (int vertex = word * Long.SIZE, end = Math.min(firstGhost, vertex + Long.SIZE);
          vertex < end;
          vertex++) {
        bits |= sets.testOutsideGiant(localRoots[vertex]) << vertex;
      }
      outsideBits[word] = bits;
      anyBits |= bits;
    }
    return anyBits != 0;
  }

  /** Appends the root of each edge's lower end, and the root or the label of its higher one. */
  private void appendEdges(int slot, CellLayout layout) {
    if (count + block.length > origins.length) {
      origins = Arrays.copyOf(origins, Math.max(count + block.length, count / 2 * 3));
      ends = Arrays.copyOf(ends, Math.multiplyExact(2, origins.length));
    }
    int firstGhost = layout.getFirstGhost();
    int keptCount = 0;
    for (int index = 0; index < block.length; index++) {
      int source = block.sources[index];
      int lower = DisjointSets.clampElement(source, block.targets[index]);
      int higher = source + block.targets[index] - lower;
      long root = localRoots[lower];
      // An edge within the cell and within a component needs no query.
      long difference =
          (root ^ localRoots[DisjointSets.clampElement(higher, firstGhost)])
              | (firstGhost - 1 - higher) >>> 31;
      ends[2 * (count + keptCount)] = root;
      origins[count + keptCount] =
          ForestMarks.packOrigin(slot, block.edges[index])
              | ((firstGhost - 1L - source) & SECONDARY);
      block.targets[keptCount] = higher;
      keptCount += (int) (-difference >>> 63);
    }
    sets.findLabels(layout, block.targets, keptCount, ends, 2 * count + 1, 2);
    count += keptCount;
  }

  /** Collective: replaces the ends by their parents, and drops the edges within a component. */
  void updateEnds() {
    sets.findParents(ends, 0, 2 * count, 1);
    dropLoops();
  }

  private void dropLoops() {
    int keptCount = 0;
    for (int edge = 0; edge < count; edge++) {
      long first = ends[2 * edge];
      long second = ends[2 * edge + 1];
      ends[2 * keptCount] = first;
      ends[2 * keptCount + 1] = second;
      origins[keptCount] = origins[edge];
      keptCount += (int) (-(first ^ second) >>> 63);
    }
    count = keptCount;
  }
}
