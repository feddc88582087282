package io.deltaspan.ingest.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.ingest.records.RecordFormat;
import io.deltaspan.ingest.records.RecordSender;
import io.deltaspan.runtime.Exchange;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A distributed breadth-first search from many labeled seeds. Each vertex takes the label of the
 * nearest seed, and sends it over each of its arcs once. Ties go to the label with the lower hash.
 *
 * <p>Regions do not grow over {@link LongArcs}.
 */
final class RegionGrowth {
  static final long UNLABELED = -1;

  /** A state holds the label above the number of the round that assigned it. */
  private static final int ROUND_BITS = 8;

  private static final int ROUND_MASK = (1 << ROUND_BITS) - 1;

  private final Exchange exchange;
  private final DistributedGraph graph;
  private final long[] states;
  private final long[] oldStates = new long[RecordFormat.BATCH_LENGTH];
  private final int[] keptRows = new int[RecordFormat.BATCH_LENGTH];
  private final BitSet frontier;
  private long maxLabel;
  private int round;

  RegionGrowth(Exchange exchange, DistributedGraph graph) {
    this.exchange = exchange;
    this.graph = graph;
    states = new long[graph.getVertexCount()];
    Arrays.fill(states, UNLABELED);
    frontier = new BitSet(states.length);
  }

  /** Returns the label of {@code vertex}, or {@link #UNLABELED}. */
  long getLabel(int vertex) {
    return states[vertex] >> ROUND_BITS;
  }

  /** Returns the label of each vertex, and ends the search. */
  long[] takeLabels() {
    Arrays.setAll(states, this::getLabel);
    return states;
  }

  /** Labels an unlabeled vertex, which then spreads the label in the next round. */
  void addSeed(int vertex, long label) {
    maxLabel = Math.max(maxLabel, label);
    states[vertex] = label << ROUND_BITS | round;
    frontier.set(vertex);
  }

  /**
   * Collective: grows every region by one hop, and returns the number of vertices that sent their
   * label. Over a complete search and {@link #reportLongArcs}, {@code contacts} gets each edge
   * between two regions once, on some worker, with the two labels as its ends.
   */
  long growOneHop(DistributedGraph.EdgeSink contacts) {
    int[] senders = DistributedGraph.listVertices(frontier);
    frontier.clear();
    round++;
    long[] totals =
        exchange.allReduce(
            new long[] {senders.length, maxLabel},
            (left, right) -> new long[] {left[0] + right[0], Math.max(left[1], right[1])});
    maxLabel = totals[1];
    graph
        .createLabelFormat(maxLabel)
        .shuffleRecords(
            exchange,
            sender -> graph.visitVertices(senders, vertex -> sendLabel(sender, vertex)),
            (columns, count) -> receiveLabels(columns, count, contacts));
    return totals[0];
  }

  /** Collective: reports the contacts over long arcs, after every vertex has sent its label. */
  void reportLongArcs(DistributedGraph.EdgeSink contacts) {
    graph
        .createLabelFormat(maxLabel)
        .shuffleRecords(
            exchange,
            sender -> {
              int vertex = 0;
              for (int arc = graph.longArcs().nextSetBit(0);
                  arc >= 0;
                  arc = graph.longArcs().nextSetBit(arc + 1)) {
                while (graph.offsets()[vertex + 1] <= arc) {
                  vertex++;
                }
                graph.sendLabel(sender, arc, getLabel(vertex));
              }
            },
            (columns, count) -> {
              loadStates(columns[DistributedGraph.VERTEX], count);
              for (int row = 0; row < count; row++) {
                long ownLabel = oldStates[row] >> ROUND_BITS;
                if (ownLabel < columns[DistributedGraph.LABEL][row]) {
                  contacts.addEdge(
                      ownLabel,
                      columns[DistributedGraph.LABEL][row],
                      0,
                      (int) columns[DistributedGraph.WEIGHT][row]);
                }
              }
            });
  }

  private void sendLabel(RecordSender sender, int vertex) {
    long label = getLabel(vertex);
    for (int arc = graph.offsets()[vertex]; arc < graph.offsets()[vertex + 1]; arc++) {
      if (!graph.longArcs().get(arc)) {
        graph.sendLabel(sender, arc, label);
      }
    }
  }

  private void loadStates(long[] vertices, int count) {
    for (int row = 0; row < count; row++) {
      oldStates[row] = states[(int) vertices[row]];
    }
  }

  private void receiveLabels(long[][] columns, int count, DistributedGraph.EdgeSink contacts) {
    long[] vertices = columns[DistributedGraph.VERTEX];
    long[] labels = columns[DistributedGraph.LABEL];
    loadStates(vertices, count);
    // Most arcs lie inside a region and have no effect. This drops them without a branch.
    int keptCount = 0;
    for (int row = 0; row < count; row++) {
      keptRows[keptCount] = row;
      long difference = (oldStates[row] >> ROUND_BITS) ^ labels[row];
      keptCount += (int) ((difference | -difference) >>> 63);
    }
    for (int position = 0; position < keptCount; position++) {
      int row = keptRows[position];
      receiveLabel(
          (int) vertices[row], labels[row], (int) columns[DistributedGraph.WEIGHT][row], contacts);
    }
  }

  private void receiveLabel(
      int vertex, long label, int weight, DistributedGraph.EdgeSink contacts) {
    long ownLabel = getLabel(vertex);
    long age = round - (states[vertex] & ROUND_MASK);
    if (ownLabel == UNLABELED) {
      addSeed(vertex, label);
    } else if (age == 0 && Hashing.mixBits(label) < Hashing.mixBits(ownLabel)) {
      states[vertex] = label << ROUND_BITS | round;
    } else if (age > 1 || (age == 1 && ownLabel < label)) {
      // The end that was labeled first reports the edge. At age 1 both ends see each other.
      contacts.addEdge(ownLabel, label, 0, weight);
    }
  }
}
