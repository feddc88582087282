package io.deltaspan.ingest.partition;

import io.deltaspan.common.RadixSort;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One worker's vertices that have an edge to another cell. All arrays are in the order of {@code
 * vertices}, which ascends.
 *
 * @param partnerCells the other cell to which a vertex has the most weight
 * @param partnerWeights that weight
 * @param cutWeights the weight from a vertex to all other cells
 */
record Border(int[] vertices, int[] partnerCells, long[] partnerWeights, long[] cutWeights) {
  /**
   * Collective. {@code candidates} must contain at least one end of every cut edge. Returns nothing
   * if any worker has {@code maxContactCount} cut arcs or more.
   */
  static Optional<Border> findBorder(
      Exchange exchange,
      DistributedGraph graph,
      CellAssignment assignment,
      BitSet candidates,
      int maxContactCount) {
    LongArrayList contacts = new LongArrayList();
    IntArrayList weights = new IntArrayList();
    BitSet reached = new BitSet();
    int[] cells = assignment.cellOfVertex();
    Consumer<BitSet> sendCells =
        senders ->
            graph
                .createLabelFormat(assignment.cellCount() - 1L)
                .shuffleRecords(
                    exchange,
                    sender ->
                        graph.visitVertices(
                            DistributedGraph.listVertices(senders),
                            vertex -> {
                              for (int arc = graph.offsets()[vertex];
                                  arc < graph.offsets()[vertex + 1];
                                  arc++) {
                                graph.sendLabel(sender, arc, cells[vertex]);
                              }
                            }),
                    (columns, count) -> {
                      for (int row = 0; row < count; row++) {
                        int vertex = (int) columns[DistributedGraph.VERTEX][row];
                        long cell = columns[DistributedGraph.LABEL][row];
                        if (cell != cells[vertex] && contacts.size() < maxContactCount) {
                          contacts.add((long) vertex << 32 | cell);
                          weights.add((int) columns[DistributedGraph.WEIGHT][row]);
                          reached.set(vertex);
                        }
                      }
                    });
    sendCells.accept(candidates);
    BitSet otherEnds = (BitSet) reached.clone();
    otherEnds.andNot(candidates);
    sendCells.accept(otherEnds);
    if (Reductions.matchAny(exchange, contacts.size() == maxContactCount)) {
      return Optional.empty();
    }
    long[] keys = contacts.toLongArray();
    int[] order = RadixSort.sortRows(keys);
    return Optional.of(
        summarizeContacts(
            DistributedGraph.listVertices(reached),
            RadixSort.permute(keys, order),
            RadixSort.permute(weights.elements(), order)));
  }

  /** Sums the sorted contacts, each a vertex above a cell, by vertex and cell. */
  private static Border summarizeContacts(int[] vertices, long[] contacts, int[] weights) {
    int count = vertices.length;
    Border border = new Border(vertices, new int[count], new long[count], new long[count]);
    for (int contact = 0, position = 0; contact < contacts.length; ) {
      long key = contacts[contact];
      long weight = 0;
      for (; contact < contacts.length && contacts[contact] == key; contact++) {
        weight += weights[contact];
      }
      position += vertices[position] == (int) (key >>> 32) ? 0 : 1;
      border.cutWeights[position] += weight;
      if (weight > border.partnerWeights[position]) {
        border.partnerWeights[position] = weight;
        border.partnerCells[position] = (int) key;
      }
    }
    return border;
  }

  BitSet toBitSet() {
    BitSet members = new BitSet();
    Arrays.stream(vertices).forEach(members::set);
    return members;
  }
}
