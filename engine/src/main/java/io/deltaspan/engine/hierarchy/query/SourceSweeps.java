package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.HubArcs;
import io.deltaspan.engine.strategy.SourceDistances;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.SnapshotLayout;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * One source's distances to any vertices, from the {@link LazySweep}s of their cells and of the
 * groups up to the stored level. They yield no checksum.
 */
final class SourceSweeps implements SourceDistances {
  private record HubKey(int indexPart, int hubIndex) {}

  private final DistanceLayout layout;
  private final boolean directed;
  private final PartSource batchParts;
  private final PartSource indexParts;
  private final IntFunction<StoredGroup> groupOfCell;
  private final int source;
  private final int sourceCell;
  private final SweepCache cache;
  private final Int2ObjectMap<LazySweep> sweepOfIndexPart = new Int2ObjectOpenHashMap<>();
  private final Map<HubKey, Boolean> testedGroups = new HashMap<>();

  SourceSweeps(
      SnapshotLayout snapshot,
      PartSource batchParts,
      PartSource indexParts,
      IntFunction<StoredGroup> groupOfCell,
      int source,
      int sourceCell,
      SweepCache cache) {
    layout = snapshot.weightFormat().toDistanceLayout();
    directed = snapshot.directed();
    this.batchParts = batchParts;
    this.indexParts = indexParts;
    this.groupOfCell = groupOfCell;
    this.source = source;
    this.sourceCell = sourceCell;
    this.cache = cache;
  }

  @Override
  public boolean isIndexed() {
    return true;
  }

  @Override
  public long[] getDistance(int cellIndex, int localIndex) {
    LazySweep sweep = sweepOfIndexPart.get(cellIndex);
    if (sweep == null) {
      StoredGroup group = groupOfCell.apply(cellIndex);
      var _ = prefetchColumns(group);
      SweepProgram program = CellIndex.loadPart(indexParts, cellIndex).program();
      sweep =
          addSweep(
              cellIndex,
              program,
              cellIndex == sourceCell
                  ? readSeeds(new ColumnKey(cellIndex, source), 0)
                  : UpwardSearch.EMPTY,
              openMember(group, cellIndex));
    }
    return sweep.getDistance(localIndex);
  }

  @Override
  public long[] getSingleDistance(int cellIndex, int localIndex) {
    StoredGroup group = groupOfCell.apply(cellIndex);
    Set<ColumnKey> keys = prefetchColumns(group);
    keys.add(new ColumnKey(sourceCell, source));
    TargetLabels labels = new TargetLabels(group);
    labels.addTargets(cellIndex, new int[] {localIndex});
    return labels.computeDistances(
        source,
        key -> keys.contains(key) ? readColumn(key) : new long[0],
        labels.getRoot().readCore(source, this::readColumn));
  }

  /** Tests the cores of the groups above the cell, from the stored level down, and then its own. */
  @Override
  public boolean mayEnterHub(int cellIndex, int hubIndex, long[] distance) {
    StoredGroup group = groupOfCell.apply(cellIndex);
    return cellIndex == sourceCell
        || (mayEnterHub(group, hubIndex, distance)
            && hasTightArc(cellIndex, hubIndex, distance, () -> openMember(group, cellIndex)));
  }

  private boolean mayEnterHub(StoredGroup group, int hubIndex, long[] distance) {
    HubKey key = new HubKey(group.getIndexPart(), hubIndex);
    Boolean result = testedGroups.get(key);
    if (result == null) {
      StoredGroup parent = group.findParent();
      result =
          group.containsCell(sourceCell)
              || ((parent == null || mayEnterHub(parent, hubIndex, distance))
                  && hasTightArc(key.indexPart, hubIndex, distance, () -> openInputs(group)));
      testedGroups.put(key, result);
    }
    return result;
  }

  private boolean hasTightArc(
      int indexPart, int hubIndex, long[] distance, Supplier<LazySweep.Inputs> inputSupplier) {
    HubArcs core = HubArcs.load(indexParts, indexPart, layout, directed).orElse(null);
    HubArcs.Arcs arcs = core == null ? null : core.arcsOfHub().get(hubIndex);
    if (core == null || arcs == null || arcs.weights()[0] > distance[0]) {
      return core == null;
    }
    LazySweep.Inputs inputs = inputSupplier.get();
    long[] sum = new long[distance.length];
    for (int arc = 0;
        arc < arcs.tails().length && arcs.weights()[arc * sum.length] <= distance[0];
        arc++) {
      inputs.copyDistance(arcs.tails()[arc], sum, 0);
      if (sum[0] != WeightFormat.UNREACHABLE) {
        layout.addDistances(sum, 0, arcs.weights(), arc, sum, 0);
        if (Arrays.equals(sum, distance)) {
          return true;
        }
      }
    }
    return false;
  }

  private LazySweep.Inputs openMember(StoredGroup group, int childIndex) {
    GroupIndex index = group.loadIndex();
    LazySweep cached = sweepOfIndexPart.get(group.getIndexPart());
    LazySweep sweep = cached != null ? cached : openGroup(group, index.program());
    int[] positions = index.memberPositions().get(group.findMember(childIndex));
    return (core, output, outputIndex) -> sweep.copyPosition(positions[core], output, outputIndex);
  }

  /** Only the groups that contain the source have seeds. */
  private LazySweep openGroup(StoredGroup group, SweepProgram program) {
    int storedCount = group.countLeadingDistances(program.inputCount());
    return addSweep(
        group.getIndexPart(),
        program,
        group.containsCell(sourceCell)
            ? readSeeds(group.createKey(source), storedCount)
            : UpwardSearch.EMPTY,
        openInputs(group));
  }

  private LazySweep.Inputs openInputs(StoredGroup group) {
    StoredGroup parent = group.findParent();
    if (parent != null) {
      return openMember(parent, group.groupIndex());
    }
    long[] distances = group.readCore(source, this::readColumn);
    return (core, output, index) -> layout.copyDistance(distances, core, output, index);
  }

  private LazySweep addSweep(
      int indexPart, SweepProgram program, UpwardSearch seeds, LazySweep.Inputs inputs) {
    SweepPositions positions = SweepPositions.load(indexParts, indexPart, program);
    LazySweep sweep = new LazySweep(layout, program, positions, seeds, inputs);
    sweepOfIndexPart.put(indexPart, sweep);
    return sweep;
  }

  /**
   * Returns the columns of the groups from {@code firstGroup} on that may have words. They are on
   * several nodes, and would be fetched in turn.
   */
  private Set<ColumnKey> prefetchColumns(StoredGroup firstGroup) {
    Set<ColumnKey> keys = new HashSet<>();
    for (StoredGroup group = firstGroup; group != null; group = group.findParent()) {
      if (group.containsCell(sourceCell)) {
        keys.add(group.createKey(source));
      }
      if (group.findParent() == null) {
        keys.add(group.createCoreKey(source));
      }
    }
    keys.forEach(key -> cache.prefetchValue(key, () -> readColumn(key)));
    return keys;
  }

  private UpwardSearch readSeeds(ColumnKey key, int coreCount) {
    return StoredColumn.decodeSearch(layout, readColumn(key), coreCount);
  }

  private long[] readColumn(ColumnKey key) {
    return cache.getValue(
        key,
        () ->
            SourceBatchPart.readColumn(batchParts, key.partIndex(), key.sourceInPart()).distances(),
        words -> 8L * words.length);
  }
}
