package io.deltaspan.engine.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.transport.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * A distributed breadth-first search from many labeled seeds. Each vertex takes the label of the
 * nearest seed, and sends it over each of its arcs once. Ties go to the label with the lower hash.
 */
final class RegionGrowth {
  static final long UNLABELED = -1;

  /** A state holds the label above the number of the round that assigned it. */
  private static final int ROUND_BITS = 12;

  private static final int ROUND_MASK = (1 << ROUND_BITS) - 1;

  private final Exchange exchange;
  private final HandleCodec codec;
  private final DistributedGraph graph;
  private final long[] states;
  private IntArrayList frontier = new IntArrayList();
  private int round;

  RegionGrowth(Exchange exchange, DistributedGraph graph) {
    this.exchange = exchange;
    this.graph = graph;
    codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    states = new long[graph.getVertexCount()];
    Arrays.fill(states, UNLABELED);
  }

  /** Returns the label of {@code vertex}, or {@link #UNLABELED}. */
  long getLabel(int vertex) {
    return states[vertex] >> ROUND_BITS;
  }

  /** Labels an unlabeled vertex, which then spreads the label in the next round. */
  void addSeed(int vertex, long label) {
    states[vertex] = label << ROUND_BITS | round;
    frontier.add(vertex);
  }

  /**
   * Collective: grows every region by one hop, and returns the number of vertices that sent their
   * label. Over a complete search, {@code contacts} gets each edge between two regions once, on
   * some worker, with the two labels as its ends.
   */
  long growOneHop(DistributedGraph.EdgeSink contacts) {
    int[] senders = frontier.toIntArray();
    IntArrays.unstableSort(senders);
    frontier = new IntArrayList();
    round++;
    return exchange
        .runSuperstep(
            outbox -> {
              for (int vertex : senders) {
                graph.sendLabel(outbox, codec, vertex, getLabel(vertex));
              }
              return new long[] {senders.length};
            },
            (_, records) -> {
              while (records.hasRemaining()) {
                receiveLabel(records.getVarInt(), DistributedGraph.readArc(records), contacts);
              }
            },
            Exchange.Reducer.SUM)[0];
  }

  private void receiveLabel(int vertex, long arc, DistributedGraph.EdgeSink contacts) {
    long label = DistributedGraph.getTarget(arc);
    long ownLabel = getLabel(vertex);
    if (ownLabel == UNLABELED) {
      addSeed(vertex, label);
    } else if (ownLabel != label) {
      int age = round - ((int) states[vertex] & ROUND_MASK);
      if (age == 0 && Hashing.mixBits(label) < Hashing.mixBits(ownLabel)) {
        states[vertex] = label << ROUND_BITS | round;
      } else if (age > 1 || (age == 1 && ownLabel < label)) {
        // The end that was labeled first reports the edge. At age 1 both ends see each other.
        contacts.addEdge(ownLabel, label, DistributedGraph.getWeight(arc));
      }
    }
  }
}
