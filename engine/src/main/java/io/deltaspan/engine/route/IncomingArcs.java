package io.deltaspan.engine.route;

import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellAttributes;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.EdgeAttribute;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The arcs of a cell that enter its owned vertices and its mirrors, by head and then by edge id. It
 * omits an arc that has a parallel one of lower edge id and no larger weight, which no route takes.
 *
 * @param starts the first arc of each head, then the number of arcs
 * @param weightWords the weights as distances
 * @param zeroArcs those of zero weight
 * @param positions the position of each arc's row
 * @param exposedVertices ascending; the owned vertices that are hubs, or next to a hub or a ghost
 * @param foreignArcs ascending; those from a hub or a ghost into a vertex that is no hub
 */
public record IncomingArcs(
    CellLayout layout,
    int[] starts,
    int[] tails,
    int[] heads,
    long[] weights,
    long[] weightWords,
    BitSet zeroArcs,
    long[] edgeIds,
    int[] positions,
    int[] exposedVertices,
    int[] foreignArcs) {
  private record CacheKey(boolean directed, DistanceLayout arithmetic)
      implements PartSource.DerivedKey<IncomingArcs> {}

  private record AttributeKey(int cellIndex, String name)
      implements PartSource.DerivedKey<long[]> {}

  /** Returns a cell's arcs, from the node's cache when they are there. */
  public static IncomingArcs load(SnapshotLayout snapshot, PartSource cells, int cellIndex) {
    SnapshotReader reader = SnapshotReader.open(cells);
    CacheKey key = new CacheKey(snapshot.directed(), snapshot.weightFormat().toDistanceLayout());
    return reader.loadView(
        cellIndex,
        key,
        () -> sortArcs(CellArcs.read(reader, cellIndex, Direction.FORWARD), key),
        arcs ->
            4L * (arcs.starts.length + arcs.exposedVertices.length + arcs.foreignArcs.length)
                + 28L * arcs.tails.length
                + (key.arithmetic().getWordCount() > 1 ? 8L * arcs.weightWords.length : 0));
  }

  private static IncomingArcs sortArcs(CellArcs cell, CacheKey key) {
    CellLayout layout = cell.layout();
    int headCount = layout.getFirstGhost();
    int sideCount = key.directed() ? 1 : 2;
    int[][] ends = {cell.sources(), cell.targets()};
    int[] starts = new int[headCount + 1];
    BitSet exposed = new BitSet();
    exposed.set(layout.firstHub(), layout.ownedCount());
    for (int arc = 0; arc < cell.getArcCount(); arc++) {
      if (Math.max(ends[0][arc], ends[1][arc]) >= layout.firstHub()) {
        exposed.set(Math.min(ends[0][arc], ends[1][arc]));
      }
      for (int side = 0; side < sideCount && ends[0][arc] != ends[1][arc]; side++) {
        if (ends[1 - side][arc] < headCount) {
          starts[ends[1 - side][arc] + 1]++;
        }
      }
    }
    for (int head = 0; head < headCount; head++) {
      starts[head + 1] += starts[head];
    }
    int[] nextIndexes = starts.clone();
    int[] sortedSides = new int[starts[headCount]];
    for (int arc = 0; arc < cell.getArcCount(); arc++) {
      for (int side = 0; side < sideCount && ends[0][arc] != ends[1][arc]; side++) {
        if (ends[1 - side][arc] < headCount) {
          sortedSides[nextIndexes[ends[1 - side][arc]]++] = 2 * arc + side;
        }
      }
    }
    dropDominatedArcs(cell, starts, sortedSides);
    int[] tails = new int[starts[headCount]];
    int[] heads = new int[tails.length];
    long[] weights = new long[tails.length];
    long[] edgeIds = new long[tails.length];
    BitSet zeroArcs = new BitSet();
    int[] positions = new int[tails.length];
    for (int index = 0; index < tails.length; index++) {
      int arc = sortedSides[index] / 2;
      int side = sortedSides[index] % 2;
      tails[index] = ends[side][arc];
      heads[index] = ends[1 - side][arc];
      weights[index] = cell.weights()[arc];
      if (weights[index] == 0) {
        zeroArcs.set(index);
      }
      edgeIds[index] = cell.edgeIds()[arc];
      positions[index] = cell.arcIndexes()[arc] >>> 1;
    }
    return new IncomingArcs(
        layout,
        starts,
        tails,
        heads,
        weights,
        key.arithmetic().convertWeights(weights),
        zeroArcs,
        edgeIds,
        positions,
        exposed.get(0, layout.ownedCount()).stream().toArray(),
        IntStream.range(0, starts[layout.firstHub()])
            .filter(index -> tails[index] >= layout.firstHub())
            .toArray());
  }

  /** Compacts {@code sortedSides}, whose values are twice an arc, plus 1 if it is turned around. */
  private static void dropDominatedArcs(CellArcs cell, int[] starts, int[] sortedSides) {
    int[] lastKeptEnds = new int[cell.layout().getLocalCount()];
    int keptCount = 0;
    for (int head = 0, index = 0; head + 1 < starts.length; head++) {
      for (; index < starts[head + 1]; index++) {
        int arc = sortedSides[index] / 2;
        int tail = (sortedSides[index] % 2 == 0 ? cell.sources() : cell.targets())[arc];
        int previous = lastKeptEnds[tail] - 1;
        if (previous < starts[head]
            || cell.weights()[arc] < cell.weights()[sortedSides[previous] / 2]) {
          sortedSides[keptCount++] = sortedSides[index];
          lastKeptEnds[tail] = keptCount;
        }
      }
      starts[head + 1] = keptCount;
    }
  }

  /** Returns the words of an attribute's value for each arc, from the cache of {@code cells}. */
  long[] loadAttribute(PartSource cells, EdgeAttribute attribute) {
    return cells.getDerived(
        new AttributeKey(layout.cellIndex(), attribute.name()),
        () -> {
          long[] rows = CellAttributes.readColumn(cells, layout.cellIndex(), attribute);
          long[] values = Arrays.stream(positions).mapToLong(position -> rows[position]).toArray();
          return attribute.format().toDistanceLayout().convertWeights(values);
        },
        words -> 8L * words.length);
  }
}
