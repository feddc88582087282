package io.deltaspan.engine.path;

import io.deltaspan.common.RadixSort;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.CellWeights;
import io.deltaspan.format.snapshot.SnapshotReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/**
 * The arcs of a cell by the vertex that they enter. A route needs few of them, so the stored
 * columns are read in place (journal/target-labels.md). An <em>arc</em> is an arc index of {@link
 * CellWeights}, so arcs ascend with their edge ids. Thread-safe.
 */
final class IncomingEdges {
  private static final int END = -1;
  private static final PartSource.DerivedKey<Links> LINKS = new PartSource.DerivedKey<>() {};

  /**
   * Ascending linked lists of both arcs of each row. They depend on no weight, so all snapshots
   * with this topology share them.
   *
   * @param firstArcs per local index
   * @param nextArcs per arc
   */
  private record Links(CellTopology.View topology, int[] firstArcs, int[] nextArcs) {
    static Links create(CellTopology.View topology) {
      int[] firstArcs = new int[topology.layout().getLocalCount()];
      Arrays.fill(firstArcs, END);
      Links links = new Links(topology, firstArcs, new int[2 * topology.getRowCount()]);
      topology.scanEndsBackward(links::linkBlock);
      return links;
    }

    private void linkBlock(int firstRow, int length, long[] sources, long[] targets) {
      for (int index = length - 1; index >= 0; index--) {
        int arc = 2 * (firstRow + index);
        nextArcs[arc + 1] = firstArcs[(int) sources[index]];
        firstArcs[(int) sources[index]] = arc + 1;
        nextArcs[arc] = firstArcs[(int) targets[index]];
        firstArcs[(int) targets[index]] = arc;
      }
    }

    long getMemoryBytes() {
      return topology.memoryBytes() + 4L * (firstArcs.length + nextArcs.length);
    }
  }

  /** {@code arcsOfHub} has the arcs into the hubs that were read, by ascending weight. */
  private record Weights(CellWeights.View view, Map<Integer, int[]> arcsOfHub) {}

  private record WeightsKey(boolean directed) implements PartSource.DerivedKey<Weights> {}

  private final Links links;
  private final Weights weights;

  /** Loads a cell's arcs, from the node's cache when they are there. */
  IncomingEdges(PartSource cells, int cellIndex, boolean directed) {
    SnapshotReader snapshot = SnapshotReader.open(cells);
    links =
        snapshot.loadTopologyView(
            cellIndex,
            LINKS,
            () -> Links.create(snapshot.openTopology(cellIndex)),
            Links::getMemoryBytes);
    weights =
        snapshot.loadView(
            cellIndex,
            new WeightsKey(directed),
            () ->
                new Weights(
                    snapshot.openWeights(cellIndex, links.topology.digest(), directed),
                    new ConcurrentHashMap<>()),
            value -> value.view.memoryBytes());
  }

  CellTopology.View getTopology() {
    return links.topology;
  }

  /**
   * Returns the ascending open arcs into {@code head} whose weights satisfy {@code isLight}, which
   * holds for all weights up to some limit.
   */
  IntList listArcs(int head, LongPredicate isLight) {
    CellLayout layout = links.topology.layout();
    if (head < layout.firstHub()) {
      return filterArcs(head, isLight);
    }
    int[] arcs = weights.arcsOfHub.computeIfAbsent(head, this::sortArcs);
    return IntArrayList.toList(
        Arrays.stream(arcs).takeWhile(arc -> isLight.test(getWeight(arc))).sorted());
  }

  private IntList filterArcs(int head, LongPredicate isLight) {
    IntList arcs = new IntArrayList();
    for (int arc = links.firstArcs[head]; arc != END; arc = links.nextArcs[arc]) {
      long weight = getWeight(arc);
      if (weight != EdgeBatch.NO_ARC && isLight.test(weight)) {
        arcs.add(arc);
      }
    }
    return arcs;
  }

  private int[] sortArcs(int head) {
    IntList arcs = filterArcs(head, _ -> true);
    int[] order = RadixSort.sortRows(arcs.intStream().mapToLong(this::getWeight).toArray());
    return RadixSort.permute(arcs.toIntArray(), order);
  }

  int getTail(int arc) {
    return arc % 2 == 0 ? links.topology.getSource(arc / 2) : links.topology.getTarget(arc / 2);
  }

  long getWeight(int arc) {
    return weights.view.getArcWeight(arc);
  }
}
