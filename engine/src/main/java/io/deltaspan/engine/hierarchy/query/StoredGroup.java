package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;

/** One first-level group of the index, with the distances that a batch stored for its core. */
record StoredGroup(
    DistanceLayout layout,
    PartSource batchParts,
    PartSource indexParts,
    IndexLevel level,
    int groupIndex,
    GroupIndex index) {

  /** Returns the group of a cell. */
  static StoredGroup find(
      DistanceLayout layout, PartSource batchParts, PartSource indexParts, int cellIndex) {
    int cellCount = CellIndex.loadPart(indexParts, cellIndex).cellCount();
    IndexLevel level = IndexSummary.load(indexParts, cellCount).levels.getFirst();
    int groupIndex = level.groups().findGroup(cellIndex);
    return new StoredGroup(
        layout, batchParts, indexParts, level, groupIndex, level.loadGroup(indexParts, groupIndex));
  }

  int getIndexPart() {
    return level.firstPart() + groupIndex;
  }

  /** Returns, by the cell's core index, the positions in the group's program. */
  int[] getCorePositions(int cellIndex) {
    return index.memberPositions().get(cellIndex - level.groups().firstMembers()[groupIndex]);
  }

  StoredColumns readColumns(int[] sources, DistanceRows coreRows) {
    return StoredColumns.read(
        layout,
        batchParts,
        level.groups().getBatchPartIndex(groupIndex),
        sources,
        index.program().inputCount(),
        coreRows);
  }

  GroupSweep createSweep(int[] cellIndexes) {
    return new GroupSweep(this, cellIndexes);
  }
}
