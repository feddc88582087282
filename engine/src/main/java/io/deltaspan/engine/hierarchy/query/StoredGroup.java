package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.DistanceRows.BLOCK_WIDTH;

import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.simd.RowCodec;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One group of the index, with what a batch stored of it. Its own sweeps are whole, so their
 * checksums verify the rows of its members.
 */
record StoredGroup(
    DistanceLayout layout,
    PartSource batchParts,
    PartSource indexParts,
    StoredLevels levels,
    int level,
    int groupIndex) {
  private record SweepKey(int level, int groupIndex, IntList sources)
      implements PartSource.DerivedKey<List<byte[]>> {}

  private record SourceKey(int level, int groupIndex, int source)
      implements PartSource.DerivedKey<long[]> {}

  /** Cuts {@code sources} into blocks for {@link #readMemberRows}. */
  static List<int[]> cutBlocks(int[] sources) {
    return IntStream.iterate(0, first -> first < sources.length, first -> first + BLOCK_WIDTH)
        .mapToObj(
            first ->
                Arrays.copyOfRange(sources, first, Math.min(sources.length, first + BLOCK_WIDTH)))
        .toList();
  }

  GroupIndex loadIndex() {
    return getIndexLevel(level).loadGroup(indexParts, groupIndex);
  }

  int getIndexPart() {
    return getIndexLevel(level).firstPart() + groupIndex;
  }

  ColumnKey createKey(int source) {
    return new ColumnKey(
        levels.findPartIndex(level, groupIndex, source),
        source % levels.getPartWidth(level, groupIndex));
  }

  boolean containsCell(int cellIndex) {
    int ancestor = cellIndex;
    for (int index = 0; index <= level; index++) {
      ancestor = getIndexLevel(index).groups().findGroup(ancestor);
    }
    return ancestor == groupIndex;
  }

  /** Returns null for a root. */
  @Nullable StoredGroup findParent() {
    if (levels.isRoot(level, groupIndex)) {
      return null;
    }
    int parentIndex = getIndexLevel(level + 1).groups().findGroup(groupIndex);
    return new StoredGroup(layout, batchParts, indexParts, levels, level + 1, parentIndex);
  }

  /** Returns the index in this group of a cell, or of a group of the level below. */
  int findMember(int childIndex) {
    return childIndex - getIndexLevel(level).groups().firstMembers()[groupIndex];
  }

  /** Also stores the core's rows in {@code coreRows}; only a root has any. */
  StoredColumns readColumns(int[] sources, int inputCount, DistanceRows coreRows) {
    return StoredColumns.read(
        batchParts,
        source -> levels.findPartIndex(level, groupIndex, source),
        levels.getPartWidth(level, groupIndex),
        sources,
        levels.isRoot(level, groupIndex) ? inputCount : 0,
        layout,
        coreRows);
  }

  /** Returns one source's distances to the core of a member. */
  long[] readMemberColumn(int childIndex, int source) {
    GroupIndex index = loadIndex();
    long[] distances =
        batchParts.getDerived(
            new SourceKey(level, groupIndex, source),
            () -> sweepSource(index.program(), source),
            column -> (long) Long.BYTES * column.length);
    int[] localIndexes = index.program().localIndexes();
    int[] vertices = index.memberPositions().get(findMember(childIndex)).clone();
    for (int core = 0; core < vertices.length; core++) {
      if (vertices[core] < localIndexes.length) {
        vertices[core] = localIndexes[vertices[core]];
      }
    }
    return layout.selectDistances(distances, vertices);
  }

  /** Returns the distances by local index, and then those of the mirrors. */
  private long[] sweepSource(SweepProgram program, int source) {
    DistanceRows storedRows = new DistanceRows(layout);
    StoredColumns column = readColumns(new int[] {source}, program.inputCount(), storedRows);
    StoredGroup parent = findParent();
    long[] inputs =
        parent == null ? storedRows.getArray() : parent.readMemberColumn(groupIndex, source);
    long[] owned =
        ScalarSweep.computeDistances(
            layout, program, new SweepInput(inputs, column.searches().getFirst()));
    DistanceChecksum.verifyChecksum(
        layout.roundDistances(owned, program.getPositionCount()),
        column.checksums()[0],
        levels.findPartIndex(level, groupIndex, source),
        source);
    int firstMirror = program.ownedCoreCount() * layout.getWordCount();
    int mirrorLength = program.countInputWords() - firstMirror;
    long[] distances = Arrays.copyOf(owned, owned.length + mirrorLength);
    System.arraycopy(inputs, firstMirror, distances, owned.length, mirrorLength);
    return distances;
  }

  /** Returns the encoded core rows of a member, for one block of sources. */
  byte[] readMemberRows(int childIndex, int[] sources) {
    return batchParts
        .getDerived(
            new SweepKey(level, groupIndex, IntArrayList.wrap(sources.clone())),
            () -> sweepBlock(sources),
            rows -> rows.stream().mapToLong(content -> content.length).sum())
        .get(findMember(childIndex));
  }

  private List<byte[]> sweepBlock(int[] sources) {
    GroupIndex index = loadIndex();
    DistanceRows storedRows = new DistanceRows(layout);
    StoredColumns columns = readColumns(sources, index.program().inputCount(), storedRows);
    StoredGroup parent = findParent();
    // The parent's sweep uses the same buffers, so it must end before this one begins.
    byte[] inputs = parent == null ? null : parent.readMemberRows(groupIndex, sources);
    BatchSweeper.SweptGroup swept =
        BatchSweeper.getInstance(layout)
            .sweepGroup(
                index,
                rows -> {
                  if (inputs == null) {
                    rows.copyLastRows(storedRows, 0);
                  } else {
                    RowCodec.decodeBlocks(List.of(inputs), BLOCK_WIDTH, rows);
                  }
                },
                columns.searches());
    columns.verifyChecksums(swept.summaries());
    return swept.memberRows();
  }

  private IndexLevel getIndexLevel(int index) {
    return levels.summary().levels.get(index);
  }
}
