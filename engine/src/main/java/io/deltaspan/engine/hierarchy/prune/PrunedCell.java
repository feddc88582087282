package io.deltaspan.engine.hierarchy.prune;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.PatchedColumn;
import io.deltaspan.common.RadixSort;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.format.Part;
import io.deltaspan.format.snapshot.CellLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * What pruning removes from a cell.
 *
 * @param prunedArcs by {@linkplain CellArcs#arcIndexes arc index}; a cut edge is in both cells
 */
public record PrunedCell(BitSet prunedArcs) {
  public static final String SECTION = "pruned_arcs";

  /**
   * A cell without its pruned arcs. The vertices that keep a cut edge come first and are the new
   * boundary, and the ghosts without an edge are dropped. The other local indexes, and the order
   * within each range, stay as in the snapshot.
   *
   * @param snapshotIndexes maps the new local index of an owned vertex to the snapshot's
   */
  public record Filtered(CellArcs arcs, IntUnaryOperator snapshotIndexes) {}

  public static PrunedCell read(ByteReader section) {
    BitSet arcs = new BitSet();
    Arrays.stream(PatchedColumn.readAscendingInts(section)).forEach(arcs::set);
    return new PrunedCell(arcs);
  }

  public void write(Part.Writer part) {
    PatchedColumn.writeAscendingInts(part.openSection(SECTION), prunedArcs.stream().toArray());
  }

  public Filtered filterCell(CellArcs cell) {
    CellLayout old = cell.layout();
    int[] kept =
        IntStream.range(0, cell.getArcCount())
            .filter(arc -> !prunedArcs.get(cell.arcIndexes()[arc]))
            .toArray();
    int[] sources = RadixSort.permute(cell.sources(), kept);
    int[] targets = RadixSort.permute(cell.targets(), kept);
    BitSet cutEnds = new BitSet();
    for (int arc = 0; arc < kept.length; arc++) {
      if (Math.max(sources[arc], targets[arc]) >= old.getFirstGhost()) {
        cutEnds.set(sources[arc]);
        cutEnds.set(targets[arc]);
      }
    }
    int[] oldIndexes =
        IntStream.concat(
                IntStream.range(0, old.boundaryCount()).filter(cutEnds::get),
                IntStream.range(0, old.boundaryCount()).filter(vertex -> !cutEnds.get(vertex)))
            .toArray();
    int[] ghosts = cutEnds.stream().filter(vertex -> vertex >= old.getFirstGhost()).toArray();
    int[] newIndexes = IntStream.range(0, old.getLocalCount()).toArray();
    for (int vertex = 0; vertex < oldIndexes.length; vertex++) {
      newIndexes[oldIndexes[vertex]] = vertex;
    }
    long[] ghostAddresses = new long[ghosts.length];
    for (int ghost = 0; ghost < ghosts.length; ghost++) {
      newIndexes[ghosts[ghost]] = old.getFirstGhost() + ghost;
      ghostAddresses[ghost] = old.ghostAddresses()[ghosts[ghost] - old.getFirstGhost()];
    }
    CellLayout layout =
        new CellLayout(
            old.cellIndex(),
            cutEnds.cardinality() - ghosts.length,
            old.firstHub(),
            old.ownedCount(),
            old.hubIndexes(),
            ghostAddresses);
    return new Filtered(
        new CellArcs(
            layout,
            new long[layout.getLocalCount()],
            RadixSort.permute(newIndexes, sources),
            RadixSort.permute(newIndexes, targets),
            RadixSort.permute(cell.weights(), kept),
            new long[kept.length],
            RadixSort.permute(cell.arcIndexes(), kept)),
        vertex -> vertex < oldIndexes.length ? oldIndexes[vertex] : vertex);
  }
}
