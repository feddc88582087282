package io.deltaspan.ingest.partition;

import io.deltaspan.common.RadixSort;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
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
  /** Collective. {@code candidates} must contain at least one end of every cut edge. */
  static Border findBorder(
      Exchange exchange, DistributedGraph graph, int[] cells, BitSet candidates) {
    LongArrayList contacts = new LongArrayList();
    IntArrayList weights = new IntArrayList();
    HandleCodec codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    BitSet reached = new BitSet();
    ArcBuffer buffer = new ArcBuffer();
    Consumer<BitSet> sendCells =
        senders ->
            exchange.exchangeRecords(
                outbox ->
                    graph.visitVertices(
                        senders.stream().toArray(),
                        vertex -> {
                          int end = graph.offsets()[vertex + 1];
                          for (int arc = graph.offsets()[vertex]; arc < end; arc++) {
                            graph.sendLabel(outbox, codec, arc, cells[vertex]);
                          }
                        }),
                (_, records) -> {
                  while (records.hasRemaining()) {
                    int count = buffer.readArcs(records, false);
                    for (int arc = 0; arc < count; arc++) {
                      int vertex = buffer.vertices[arc];
                      long cell = DistributedGraph.getTarget(buffer.arcs[arc]);
                      if (cell != cells[vertex]) {
                        contacts.add((long) vertex << 32 | cell);
                        weights.add(DistributedGraph.getWeight(buffer.arcs[arc]));
                        reached.set(vertex);
                      }
                    }
                  }
                });
    sendCells.accept(candidates);
    BitSet otherEnds = (BitSet) reached.clone();
    otherEnds.andNot(candidates);
    sendCells.accept(otherEnds);
    long[] keys = contacts.toLongArray();
    int[] order = RadixSort.sortRows(keys);
    return summarizeContacts(
        reached.stream().toArray(),
        RadixSort.permute(keys, order),
        RadixSort.permute(weights.elements(), order));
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
