package io.deltaspan.engine.path;

import io.deltaspan.common.SpillStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/** Sorts any number of level arcs into one head by edge id, in runs that spill to disk. */
final class LevelArcSorter implements Iterable<PathArc>, AutoCloseable {
  /** The edge id, the tail, the weight, the tail's id and the row. */
  private static final int FIELD_COUNT = 5;

  /** The arc that starts at {@code offset} in a sorted run. */
  private record Position(SpillingLongList run, long offset, PathArc arc) {}

  final long head;
  private final long[] distance;
  private final SpillStore store;
  private final long maxRunLength;
  private final List<SpillingLongList> runs = new ArrayList<>();
  private final LongArrayList unsorted = new LongArrayList();
  private long arcCount;

  LevelArcSorter(long head, long[] distance, SpillStore store, long maxRunLength) {
    this.head = head;
    this.distance = distance;
    this.store = store;
    this.maxRunLength = maxRunLength;
  }

  long getArcCount() {
    return arcCount;
  }

  void addArc(PathArc arc) {
    unsorted.addElements(
        unsorted.size(),
        new long[] {arc.edgeId(), arc.tail(), arc.weight(), arc.tailId(), arc.row()});
    arcCount++;
    if (unsorted.size() / FIELD_COUNT >= maxRunLength) {
      finishRun();
    }
  }

  private void finishRun() {
    long[] edgeIds =
        IntStream.range(0, unsorted.size() / FIELD_COUNT)
            .mapToLong(index -> unsorted.getLong(FIELD_COUNT * index))
            .toArray();
    int[] order = IntStream.range(0, edgeIds.length).toArray();
    LongArrays.radixSortIndirect(order, edgeIds, false);
    runs.add(new SpillingLongList(store));
    for (int index : order) {
      for (int field = 0; field < FIELD_COUNT; field++) {
        runs.getLast().addValue(unsorted.getLong(FIELD_COUNT * index + field));
      }
    }
    unsorted.clear();
  }

  @Override
  public Iterator<PathArc> iterator() {
    if (!unsorted.isEmpty()) {
      finishRun();
    }
    unsorted.trim();
    Queue<Position> positions =
        new PriorityQueue<>(Comparator.comparingLong(position -> position.arc().edgeId()));
    runs.forEach(run -> positions.add(readPosition(run, 0)));
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return !positions.isEmpty();
      }

      @Override
      public PathArc next() {
        Position first = positions.remove();
        if (first.offset() + FIELD_COUNT < first.run().getSize()) {
          positions.add(readPosition(first.run(), first.offset() + FIELD_COUNT));
        }
        return first.arc();
      }
    };
  }

  private Position readPosition(SpillingLongList run, long offset) {
    long edgeId = run.getValue(offset);
    long tail = run.getValue(offset + 1);
    long weight = run.getValue(offset + 2);
    long tailId = run.getValue(offset + 3);
    long row = run.getValue(offset + 4);
    return new Position(
        run, offset, new PathArc(tail, head, edgeId, weight, tailId, row, distance));
  }

  @Override
  public void close() {
    runs.forEach(SpillingLongList::close);
  }
}
