package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepProgram;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The distances to some targets in one group of the first level, without a sweep. A target's
 * <em>label</em> is what its {@link TargetSearch}es reach, from its cell up to the stored level. A
 * shortest path passes a vertex of the label whose distance the batch has stored: a seed, or a core
 * vertex of that level. The labels are kept by vertex, as in the buckets of Knopp et al., 2007.
 */
final class TargetLabels {
  /** The targets whose labels have one vertex, and the words of its distance to each. */
  private record Bucket(IntArrayList targets, LongArrayList distances) {}

  /** A group above the targets, with its buckets by position. */
  private record Level(
      StoredGroup group, GroupIndex index, TargetSearch search, Int2ObjectMap<Bucket> buckets) {}

  private final DistanceLayout layout;
  private final List<Level> levels = new ArrayList<>();
  private final Int2ObjectMap<Int2ObjectMap<Bucket>> bucketsOfCell = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<Bucket> coreBuckets = new Int2ObjectOpenHashMap<>();
  private int targetCount;
  private long arcCount;
  private long entryCount;

  TargetLabels(StoredGroup firstGroup) {
    layout = firstGroup.layout();
    for (StoredGroup group = firstGroup; group != null; group = group.findParent()) {
      GroupIndex index = group.loadIndex();
      TargetSearch search = createSearch(group, group.getIndexPart(), index.program());
      levels.add(new Level(group, index, search, new Int2ObjectOpenHashMap<>()));
    }
  }

  private TargetSearch createSearch(StoredGroup group, int indexPart, SweepProgram program) {
    return new TargetSearch(
        layout, program, SweepPositions.load(group.indexParts(), indexPart, program));
  }

  /** Appends vertices of one of the group's cells to the targets. */
  void addTargets(int cellIndex, int[] localIndexes) {
    StoredGroup first = levels.getFirst().group;
    TargetSearch search =
        createSearch(first, cellIndex, CellIndex.loadPart(first.indexParts(), cellIndex).program());
    Int2ObjectMap<Bucket> buckets =
        bucketsOfCell.computeIfAbsent(cellIndex, _ -> new Int2ObjectOpenHashMap<>());
    for (int localIndex : localIndexes) {
      search.addTarget(localIndex);
      searchUpward(search, buckets, cellIndex);
      targetCount++;
    }
  }

  private void searchUpward(
      TargetSearch cellSearch, Int2ObjectMap<Bucket> cellBuckets, int cellIndex) {
    TargetSearch search = cellSearch;
    TargetSearch.Visitor visitor = createVisitor(cellBuckets);
    int childIndex = cellIndex;
    for (Level level : levels) {
      int[] positions = level.index.memberPositions().get(level.group.findMember(childIndex));
      arcCount +=
          search.runSearch(
              visitor, (core, distance) -> level.search.addStart(positions[core], distance));
      search = level.search;
      visitor = createVisitor(level.buckets);
      childIndex = level.group.groupIndex();
    }
    arcCount += search.runSearch(visitor, createVisitor(coreBuckets));
  }

  private TargetSearch.Visitor createVisitor(Int2ObjectMap<Bucket> buckets) {
    return (index, distance) -> {
      Bucket bucket =
          buckets.computeIfAbsent(index, _ -> new Bucket(new IntArrayList(), new LongArrayList()));
      bucket.targets.add(targetCount);
      bucket.distances.addElements(bucket.distances.size(), distance);
      entryCount++;
    };
  }

  StoredGroup getRoot() {
    return levels.getLast().group;
  }

  /** Estimates the nanoseconds per target for so many sources, from the targets so far. */
  long estimateTargetNanos(int sourceCount) {
    return (16 * arcCount + entryCount * sourceCount) / Math.max(1, targetCount);
  }

  /**
   * Returns the unrounded distances from {@code source} to the targets. {@code columns} may return
   * no words for a column that has only seeds, if its cell or group does not contain the source.
   *
   * @param core starts with the distances to the core of {@link #getRoot}
   */
  long[] computeDistances(int source, Function<ColumnKey, long[]> columns, long[] core) {
    long[] distances = layout.createDistances(targetCount);
    bucketsOfCell.forEach(
        (cellIndex, buckets) ->
            joinSeeds(columns.apply(new ColumnKey(cellIndex, source)), 0, buckets, distances));
    for (Level level : levels) {
      joinSeeds(
          columns.apply(level.group.createKey(source)),
          level.group.countLeadingDistances(level.index.program().inputCount()),
          level.buckets,
          distances);
    }
    for (Int2ObjectMap.Entry<Bucket> entry : Int2ObjectMaps.fastIterable(coreBuckets)) {
      joinBucket(core, entry.getIntKey(), entry.getValue(), distances);
    }
    return distances;
  }

  private void joinSeeds(
      long[] column, int coreCount, Int2ObjectMap<Bucket> buckets, long[] distances) {
    UpwardSearch seeds = StoredColumn.decodeSearch(layout, column, coreCount);
    for (int seed = 0; seed < seeds.positions().length; seed++) {
      Bucket bucket = buckets.get(seeds.positions()[seed]);
      if (bucket != null) {
        joinBucket(seeds.distances(), seed, bucket, distances);
      }
    }
  }

  /** The source's distance to the bucket's vertex is {@code stored[storedIndex]}. */
  private void joinBucket(long[] stored, int storedIndex, Bucket bucket, long[] distances) {
    int wordCount = layout.getWordCount();
    long key = stored[storedIndex * wordCount];
    int[] targets = bucket.targets.elements();
    long[] words = bucket.distances.elements();
    int count = key == UNREACHABLE ? 0 : bucket.targets.size();
    if (wordCount == 1) {
      for (int entry = 0; entry < count; entry++) {
        long difference = layout.add(key, words[entry]) - distances[targets[entry]];
        distances[targets[entry]] += difference & difference >> 63;
      }
      return;
    }
    long[] sum = new long[wordCount];
    for (int entry = 0; entry < count; entry++) {
      if (layout.add(key, words[entry * wordCount]) <= distances[targets[entry] * wordCount]) {
        layout.addDistances(stored, storedIndex, words, entry, sum, 0);
        layout.lowerDistance(distances, targets[entry], sum, 0);
      }
    }
  }
}
