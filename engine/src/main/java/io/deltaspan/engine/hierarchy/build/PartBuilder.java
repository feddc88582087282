package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.prune.PrunedCell;
import io.deltaspan.format.index.IndexCache;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds the part of one cell or group, as a deterministic function of its input.
 *
 * @param checkAborted called regularly; it ends a contraction by throwing
 */
public record PartBuilder(SnapshotLayout layout, BaseIndex base, Runnable checkAborted) {
  /**
   * A part that is not stored yet.
   *
   * @param content null if the base index has the part
   * @param cacheWriter puts the decoded part in a cache
   */
  public record Output(
      int partIndex,
      BuiltPart built,
      byte @Nullable [] content,
      Consumer<IndexCache> cacheWriter) {}

  /** Contracts a cell of {@code snapshot}, without the edges that were pruned. */
  public Output buildCell(SnapshotReader snapshot, int cellIndex, @Nullable PrunedCell pruned) {
    // The contraction does not read the ghosts' addresses, which change with their cells' pruning.
    UUID digest =
        BuiltPart.digestInput(
            layout,
            output -> {
              output.putByteArray(snapshot.computeCellDigest(cellIndex));
              if (pruned != null) {
                output
                    .putString("arcs by edge id")
                    .putByteArray(pruned.prunedEdges().toByteArray())
                    .putByteArray(pruned.cutEnds().toByteArray());
              }
            });
    BuiltPart stored = base.findPart(layout, cellIndex, digest).orElse(null);
    if (stored != null) {
      CoreCell core =
          pruned == null ? stored.core() : stored.core().replaceGhosts(pruned.ghostAddresses());
      return new Output(
          cellIndex,
          new BuiltPart(digest, stored.inputEdgeCount(), stored.sweepArcCount(), core),
          null,
          _ -> {});
    }
    CellArcs cell = CellArcs.read(snapshot, cellIndex, Direction.FORWARD);
    long inputEdgeCount = countPrimaryEdges(cell.layout(), cell.sources());
    CellIndex index =
        contractGraph(
            CoreCell.fromCell(
                pruned == null ? cell : pruned.filterCell(cell),
                layout.weightFormat().toDistanceLayout()),
            new BitSet());
    if (pruned != null) {
      pruned.restoreIndexes(index.program().localIndexes());
    }
    index =
        new CellIndex(
            index.core(),
            EntryCompiler.addEntryProgram(index.program(), index.core(), checkAborted));
    BuiltPart built =
        new BuiltPart(digest, inputEdgeCount, index.program().inArcs().getArcCount(), index.core());
    CellIndex.Part decoded = new CellIndex.Part(layout.countCells(), index.program());
    return new Output(
        cellIndex,
        built,
        index.encodePart(built.beginPart(layout.directed()), layout.countCells()),
        cache -> cache.putDecoded(cellIndex, CellIndex.DECODER, decoded));
  }

  /** Contracts the merged cores of a group, once {@code addressesByMember} has their ghosts. */
  Output buildGroup(int partIndex, GroupMerger merger, Map<Integer, long[]> addressesByMember) {
    CoreCell merged = merger.mergeCells(addressesByMember, layout.directed());
    BitSet blockedVertices = merger.findBlockedVertices();
    List<int[]> memberIndexes = merger.listMemberIndexes();
    UUID digest =
        BuiltPart.digestInput(
            layout,
            output -> {
              merged.write(output.putByteArray(blockedVertices.toByteArray()));
              memberIndexes.forEach(output::putPackedInts);
            });
    BuiltPart stored = base.findPart(layout, partIndex, digest).orElse(null);
    if (stored != null) {
      return new Output(partIndex, stored, null, _ -> {});
    }
    CellIndex index = contractGraph(merged, blockedVertices);
    BuiltPart built =
        new BuiltPart(digest, 0, index.program().inArcs().getArcCount(), index.core());
    GroupIndex group = GroupIndex.create(index.program(), memberIndexes);
    return new Output(
        partIndex,
        built,
        group.encodePart(built.beginPart(layout.directed())),
        cache -> cache.putDecoded(partIndex, GroupIndex.DECODER, group));
  }

  /** Counts a cut edge only in the cell of its source. */
  static long countPrimaryEdges(CellLayout cellLayout, int[] sources) {
    int firstGhost = cellLayout.getFirstGhost();
    return Arrays.stream(sources).filter(source -> source < firstGhost).count();
  }

  private CellIndex contractGraph(CoreCell graph, BitSet blockedVertices) {
    return CellIndex.build(
        graph,
        blockedVertices,
        layout.weightFormat().toDistanceLayout(),
        layout.directed(),
        ContractionOptions.DEFAULT,
        checkAborted);
  }
}
