package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.DistanceRows.BLOCK_WIDTH;

import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.simd.RowCodec;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.SourceBatchPart;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One group of the index, with what a batch stored of it. Its own sweeps are whole, so their
 * checksums verify the rows of its members.
 *
 * @param reference the batch from which this one stores only its differences, if any
 */
record StoredGroup(
    DistanceLayout layout,
    PartSource batchParts,
    PartSource indexParts,
    @Nullable ReferenceBatch reference,
    StoredLevels levels,
    int level,
    int groupIndex) {
  private record SweepKey(int level, int groupIndex, IntList sources)
      implements PartSource.DerivedKey<List<byte[]>> {}

  private record SourceKey(int level, int groupIndex, int source)
      implements PartSource.DerivedKey<long[]> {}

  private record InputKey(int level, int groupIndex, int source)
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

  /** Returns the key of the column that has the seeds and the checksum of {@code source}. */
  ColumnKey createKey(int source) {
    return new ColumnKey(
        levels.findPartIndex(level, groupIndex, source),
        source
            % levels.getPartWidth(level, groupIndex)
            * (hasSeparateCore() ? ReferenceBatch.ROOT_COLUMN_COUNT : 1));
  }

  /** Returns the key of the column that starts with a root's core, unless the reference has it. */
  ColumnKey createCoreKey(int source) {
    ColumnKey key = createKey(source);
    return hasSeparateCore() ? new ColumnKey(key.partIndex(), key.sourceInPart() + 1) : key;
  }

  /** Returns the distances that precede the seeds in the column of {@link #createKey}. */
  int countLeadingDistances(int inputCount) {
    return levels.isRoot(level, groupIndex) && reference == null ? inputCount : 0;
  }

  boolean hasSeparateCore() {
    return reference != null && levels.isRoot(level, groupIndex);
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
    return new StoredGroup(
        layout, batchParts, indexParts, reference, levels, level + 1, parentIndex);
  }

  /** Returns the index in this group of a cell, or of a group of the level below. */
  int findMember(int childIndex) {
    return childIndex - getIndexLevel(level).groups().firstMembers()[groupIndex];
  }

  /** Also stores the core's rows in {@code coreRows}; only a root has any. */
  StoredColumns readColumns(int[] sources, int inputCount, DistanceRows coreRows) {
    StoredColumns columns =
        StoredColumns.read(
            batchParts,
            this::createKey,
            sources,
            countLeadingDistances(inputCount),
            layout,
            coreRows);
    if (hasSeparateCore()) {
      readSeparateCores(sources, inputCount, coreRows);
    }
    return columns;
  }

  private void readSeparateCores(int[] sources, int inputCount, DistanceRows coreRows) {
    Function<ColumnKey, SourceBatchPart.Column> reader =
        StoredColumns.openReader(batchParts, sources.length);
    List<long[]> cores =
        Arrays.stream(sources)
            .mapToObj(source -> reader.apply(createCoreKey(source)).distances())
            .toList();
    coreRows.resize(inputCount, sources.length);
    if (inputCount > 0 && cores.stream().anyMatch(core -> core.length == 0)) {
      openReference().readInputRows(sources, inputCount, coreRows);
    }
    for (int lane = 0; lane < sources.length; lane++) {
      if (cores.get(lane).length > 0) {
        coreRows.setColumn(lane, cores.get(lane));
      }
    }
  }

  /** Returns an array that starts with one source's distances to the core of this root. */
  long[] readCore(int source, Function<ColumnKey, long[]> columns) {
    long[] core = columns.apply(createCoreKey(source));
    int inputCount = hasSeparateCore() && core.length == 0 ? loadIndex().program().inputCount() : 0;
    return inputCount == 0 ? core : openReference().readInputColumn(source);
  }

  private StoredGroup openReference() {
    return Objects.requireNonNull(reference).openGroup(layout, levels, level, groupIndex);
  }

  /** Fills {@code rows} for one block of sources, in a batch without a reference. */
  private void readInputRows(int[] sources, int inputCount, DistanceRows rows) {
    StoredGroup parent = findParent();
    if (sources.length == 1) {
      rows.setColumn(0, readInputColumn(sources[0]));
    } else if (parent == null) {
      var _ = readColumns(sources, inputCount, rows);
    } else {
      RowCodec.decodeBlocks(List.of(parent.readMemberRows(groupIndex, sources)), BLOCK_WIDTH, rows);
    }
  }

  /** Returns an array that starts with one source's inputs, in a batch without a reference. */
  private long[] readInputColumn(int source) {
    StoredGroup parent = findParent();
    return parent != null
        ? parent.readMemberColumn(groupIndex, source)
        : batchParts.getDerived(
            new InputKey(level, groupIndex, source),
            () -> StoredColumns.openReader(batchParts, 1).apply(createKey(source)).distances(),
            column -> (long) Long.BYTES * column.length);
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
