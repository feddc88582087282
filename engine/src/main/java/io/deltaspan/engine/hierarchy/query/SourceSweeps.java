package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.SourceBatchPart;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntFunction;

/**
 * One source's distances to any vertices, from the {@link LazySweep}s of their cells and of the
 * groups up to the stored level. They yield no checksum. An instance belongs to one request.
 */
public final class SourceSweeps {
  /** What the part of a group or cell stores of the source. */
  private record Column(long[] coreDistances, UpwardSearch seeds) {}

  private record ColumnKey(int partIndex, int source) implements PartSource.DerivedKey<Column> {}

  private final DistanceLayout layout;
  private final PartSource batchParts;
  private final PartSource indexParts;
  private final IntFunction<StoredGroup> groupOfCell;
  private final int source;
  private final int sourceCell;
  private final SweepCache cache;
  private final Int2ObjectMap<LazySweep> sweepOfIndexPart = new Int2ObjectOpenHashMap<>();

  SourceSweeps(
      DistanceLayout layout,
      PartSource batchParts,
      PartSource indexParts,
      IntFunction<StoredGroup> groupOfCell,
      int source,
      int sourceCell,
      SweepCache cache) {
    this.layout = layout;
    this.batchParts = batchParts;
    this.indexParts = indexParts;
    this.groupOfCell = groupOfCell;
    this.source = source;
    this.sourceCell = sourceCell;
    this.cache = cache;
  }

  /** Returns the unrounded distance of an owned vertex or a mirror. */
  public long[] getDistance(int cellIndex, int localIndex) {
    LazySweep sweep = sweepOfIndexPart.get(cellIndex);
    if (sweep == null) {
      SweepProgram program = CellIndex.loadPart(indexParts, cellIndex).program();
      sweep =
          addSweep(
              cellIndex,
              program,
              cellIndex == sourceCell ? readColumn(cellIndex, source, 0).seeds : UpwardSearch.EMPTY,
              openMember(groupOfCell.apply(cellIndex), cellIndex));
    }
    return sweep.getDistance(localIndex);
  }

  private LazySweep.Inputs openMember(StoredGroup group, int childIndex) {
    GroupIndex index = group.loadIndex();
    LazySweep cached = sweepOfIndexPart.get(group.getIndexPart());
    LazySweep sweep = cached != null ? cached : openGroup(group, index.program());
    int[] positions = index.memberPositions().get(group.findMember(childIndex));
    return (core, output, outputIndex) -> sweep.copyPosition(positions[core], output, outputIndex);
  }

  /** Below the stored level, only the groups that contain the source store anything of it. */
  private LazySweep openGroup(StoredGroup group, SweepProgram program) {
    StoredGroup parent = group.findParent();
    if (parent == null) {
      Column column = readColumn(group, program.inputCount());
      return addSweep(
          group.getIndexPart(),
          program,
          column.seeds,
          (core, output, index) -> layout.copyDistance(column.coreDistances, core, output, index));
    }
    return addSweep(
        group.getIndexPart(),
        program,
        group.containsCell(sourceCell) ? readColumn(group, 0).seeds : UpwardSearch.EMPTY,
        openMember(parent, group.groupIndex()));
  }

  private LazySweep addSweep(
      int indexPart, SweepProgram program, UpwardSearch seeds, LazySweep.Inputs inputs) {
    SweepPositions positions = SweepPositions.load(indexParts, indexPart, program);
    LazySweep sweep = new LazySweep(layout, program, positions, seeds, inputs);
    sweepOfIndexPart.put(indexPart, sweep);
    return sweep;
  }

  private Column readColumn(StoredGroup group, int coreCount) {
    StoredLevels levels = group.levels();
    return readColumn(
        levels.findPartIndex(group.level(), group.groupIndex(), source),
        source % levels.getPartWidth(group.level()),
        coreCount);
  }

  private Column readColumn(int partIndex, int sourceInPart, int coreCount) {
    return cache.getValue(
        new ColumnKey(partIndex, source),
        () -> {
          long[] words =
              SourceBatchPart.readColumn(batchParts, partIndex, sourceInPart).distances();
          return new Column(words, StoredColumn.decodeSearch(layout, words, coreCount));
        },
        column -> 8L * (column.coreDistances.length + 2L * column.seeds.distances().length));
  }
}
