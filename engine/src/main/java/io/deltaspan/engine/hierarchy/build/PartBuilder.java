package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.PartSize;
import io.deltaspan.engine.hierarchy.customize.CustomizationPlan;
import io.deltaspan.engine.hierarchy.customize.CustomizedCell;
import io.deltaspan.engine.hierarchy.prune.PrunedCell;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.IndexCache;
import io.deltaspan.format.index.PlannedSweep;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.VertexAddress;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the part of one cell or group, as a deterministic function of its input. A {@code
 * coreListener} is called as soon as the core exists, since the level above waits only for that.
 *
 * @param checkAborted called regularly; it ends a contraction by throwing
 * @param idleThreads may start a function late or never, so its submitter must be able to run it
 * @param pieceCount the threads that one contraction can use; the parts depend on it
 */
public record PartBuilder(
    SnapshotLayout layout, Runnable checkAborted, Executor idleThreads, int pieceCount) {
  /**
   * A part that is not stored yet.
   *
   * @param cacheWriter puts the decoded part in a cache
   * @param cellProgram that of the decoded part, or null for a group
   */
  public record Output(
      PartSize size,
      byte[] content,
      Consumer<IndexCache> cacheWriter,
      @Nullable SweepProgram cellProgram) {}

  /**
   * Contracts a cell of {@code snapshot}, without the arcs that were pruned.
   *
   * @param previousIndex may have a plan by which the cell is customized instead
   */
  public Output buildCell(
      SnapshotReader snapshot,
      int cellIndex,
      @Nullable PrunedCell pruned,
      @Nullable PartSource previousIndex,
      Consumer<BuiltPart> coreListener) {
    // Bypasses the cache: indexed jobs do not read the cell again.
    CellArcs cell = CellArcs.read(snapshot, cellIndex, Direction.FORWARD);
    IntUnaryOperator snapshotIndexes = IntUnaryOperator.identity();
    if (pruned != null) {
      PrunedCell.Filtered filtered = pruned.filterCell(cell);
      cell = filtered.arcs();
      snapshotIndexes = filtered.snapshotIndexes();
    }
    CellLayout cellLayout = cell.layout();
    DistanceLayout arithmetic = layout.weightFormat().toDistanceLayout();
    CoreCell graph = CoreCell.fromCell(cell, arithmetic);
    long[] boundary =
        IntStream.range(0, cellLayout.boundaryCount())
            .map(snapshotIndexes)
            .mapToLong(vertex -> VertexAddress.pack(cellIndex, vertex))
            .toArray();
    // A customization runs on one thread, so a contraction on several ends sooner.
    CustomizationPlan plan =
        previousIndex == null || pieceCount > 1
            ? null
            : CustomizationPlan.load(previousIndex, cellIndex).orElse(null);
    CustomizedCell customized =
        plan == null
            ? null
            : plan.customizeCell(
                    graph, snapshotIndexes, arithmetic, layout.directed(), checkAborted)
                .orElse(null);
    if (customized != null) {
      BuiltPart built = new BuiltPart(customized.extractCore(), boundary);
      coreListener.accept(built);
      PlannedSweep sweep = customized.compileSweep();
      return encodeCell(built, pruned, false, sweep::write, sweep::resolveProgram);
    }
    ContractedCell contracted =
        pieceCount > 1
            ? contractPieces(graph, new BitSet(), divideInterior(cellLayout), 0)
            : contractGraph(graph, new BitSet());
    BuiltPart built = new BuiltPart(CoreCell.extract(cellLayout, contracted), boundary);
    coreListener.accept(built);

    SweepProgram program = SweepCompiler.compileProgram(cellLayout, layout.directed(), contracted);
    int[] localIndexes = program.localIndexes();
    for (int position = 0; position < localIndexes.length; position++) {
      localIndexes[position] = snapshotIndexes.applyAsInt(localIndexes[position]);
    }
    // A cell that was planned without success is not planned again.
    boolean hasPlans = previousIndex != null && previousIndex.hasLayer(CustomizationPlan.LAYER);
    boolean needsPlan =
        (plan != null || !hasPlans) && CustomizationPlan.isWorthPlanning(contracted);
    return encodeCell(built, pruned, needsPlan, program::write, () -> program);
  }

  /** {@code program} is called once, after {@code sweepWriter}. */
  private Output encodeCell(
      BuiltPart built,
      @Nullable PrunedCell pruned,
      boolean needsPlan,
      Consumer<ByteWriter> sweepWriter,
      Supplier<SweepProgram> program) {
    int cellIndex = built.core().layout().cellIndex();
    PartSize size = built.measureSize(cellIndex, 0, layout.directed()).withNeedsPlan(needsPlan);
    Part.Writer part = beginPart(built, size);
    if (pruned != null) {
      pruned.write(part);
    }
    sweepWriter.accept(CellIndex.openSweep(part, layout.countCells()));
    CellIndex.Part decoded =
        new CellIndex.Part(
            layout.countCells(), EntryCompiler.addEntrySource(program.get(), built::core));
    return new Output(
        size,
        part.encode(),
        cache -> cache.putDecoded(cellIndex, CellIndex.DECODER, decoded),
        decoded.program());
  }

  /** Returns the part of a cell in the layer of {@link CustomizationPlan}s. */
  public byte[] planCell(SnapshotReader snapshot, int cellIndex) {
    DistanceLayout arithmetic = layout.weightFormat().toDistanceLayout();
    CoreCell graph =
        CoreCell.fromCell(CellArcs.read(snapshot, cellIndex, Direction.FORWARD), arithmetic);
    return CustomizationPlan.planCell(graph, arithmetic, layout.directed(), checkAborted);
  }

  /**
   * Contracts the merged cores of a group.
   *
   * @param acceptedEdgeCount the serial end of a contraction in pieces is omitted if they leave at
   *     most so many edges; 0 unless the group is the whole top
   */
  public Output buildGroup(
      int partIndex, GroupMerger merger, long acceptedEdgeCount, Consumer<BuiltPart> coreListener) {
    CellLayout groupLayout = merger.layout;
    List<int[]> memberIndexes = merger.listMemberIndexes();
    long inputArcCount = merger.countMemberArcs(layout.directed());
    CoreCell graph = merger.mergeCores(layout.directed());
    ContractedCell contracted =
        pieceCount > 1
            ? contractPieces(
                graph,
                merger.findBlockedVertices(),
                merger.divideSeams(pieceCount),
                acceptedEdgeCount)
            : contractGraph(graph, merger.findBlockedVertices());
    BuiltPart built = new BuiltPart(CoreCell.extract(groupLayout, contracted), merger.boundary);
    coreListener.accept(built);

    GroupIndex group =
        GroupIndex.create(
            SweepCompiler.compileProgram(groupLayout, layout.directed(), contracted),
            memberIndexes);
    PartSize size = built.measureSize(partIndex, inputArcCount, layout.directed());
    return new Output(
        size,
        group.encodePart(beginPart(built, size)),
        cache -> cache.putDecoded(partIndex, GroupIndex.DECODER, group),
        null);
  }

  /** Counts the {@code ends} that are no ghosts; of the sources, that counts a cut edge once. */
  public static long countOwnEnds(int[] ends, int firstGhost) {
    int count = 0;
    for (int end : ends) {
      count += end < firstGhost ? 1 : 0;
    }
    return count;
  }

  private Part.Writer beginPart(BuiltPart built, PartSize size) {
    Part.Writer part = built.beginPart(layout.directed());
    size.write(part.openSection(BuiltPart.SIZE_SECTION));
    return part;
  }

  /** Consecutive local indexes are near each other. */
  private int[] divideInterior(CellLayout cell) {
    int[] pieces = new int[cell.getLocalCount()];
    Arrays.fill(pieces, ParallelContractor.NO_PIECE);
    int interiorCount = cell.firstHub() - cell.boundaryCount();
    for (int index = 0; index < interiorCount; index++) {
      pieces[cell.boundaryCount() + index] = (int) ((long) index * pieceCount / interiorCount);
    }
    return pieces;
  }

  private ContractedCell contractPieces(
      CoreCell graph, BitSet blocked, int[] pieces, long acceptedEdgeCount) {
    return ParallelContractor.contractCell(
        graph, blocked, pieces, acceptedEdgeCount, this::contractGraph, idleThreads);
  }

  private ContractedCell contractGraph(CoreCell graph, BitSet blockedVertices) {
    return CellContractor.contractCell(
        graph,
        blockedVertices,
        layout.weightFormat().toDistanceLayout(),
        layout.directed(),
        ContractionOptions.DEFAULT,
        checkAborted);
  }
}
