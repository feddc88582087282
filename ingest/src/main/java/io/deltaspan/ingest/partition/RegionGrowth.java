package io.deltaspan.ingest.partition;

import io.deltaspan.common.Hashing;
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
  private final HandleCodec codec;
  private final DistributedGraph graph;
  private final long[] states;
  private final ArcBuffer buffer = new ArcBuffer();
  private final long[] oldLabels = new long[ArcBuffer.CAPACITY];
  private final BitSet frontier = new BitSet();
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

  /** Returns the label of each vertex, and ends the search. */
  long[] takeLabels() {
    Arrays.setAll(states, this::getLabel);
    return states;
  }

  /** Labels an unlabeled vertex, which then spreads the label in the next round. */
  void addSeed(int vertex, long label) {
    states[vertex] = label << ROUND_BITS | round;
    frontier.set(vertex);
  }

  /**
   * Collective: grows every region by one hop, and returns the number of vertices that sent their
   * label. Over a complete search and {@link #reportLongArcs}, {@code contacts} gets each edge
   * between two regions once, on some worker, with the two labels as its ends.
   */
  long growOneHop(DistributedGraph.EdgeSink contacts) {
    int[] senders = frontier.stream().toArray();
    frontier.clear();
    round++;
    return exchange
        .runSuperstep(
            outbox -> {
              graph.visitVertices(senders, vertex -> sendLabel(outbox, vertex));
              return new long[] {senders.length};
            },
            (_, records) -> {
              while (records.hasRemaining()) {
                receiveLabels(buffer.readArcs(records, false), contacts);
              }
            },
            Exchange.Reducer.SUM)[0];
  }

  /** Collective: reports the contacts over long arcs, after every vertex has sent its label. */
  void reportLongArcs(DistributedGraph.EdgeSink contacts) {
    exchange.exchangeRecords(
        outbox -> {
          int vertex = 0;
          for (int arc = graph.longArcs().nextSetBit(0);
              arc >= 0;
              arc = graph.longArcs().nextSetBit(arc + 1)) {
            while (graph.offsets()[vertex + 1] <= arc) {
              vertex++;
            }
            graph.sendLabel(outbox, codec, arc, getLabel(vertex));
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            long ownLabel = getLabel(records.getVarInt());
            long arc = DistributedGraph.readArc(records);
            if (ownLabel < DistributedGraph.getTarget(arc)) {
              reportContact(ownLabel, arc, contacts);
            }
          }
        });
  }

  private void sendLabel(Exchange.Outbox outbox, int vertex) {
    long label = getLabel(vertex);
    for (int arc = graph.offsets()[vertex]; arc < graph.offsets()[vertex + 1]; arc++) {
      if (!graph.longArcs().get(arc)) {
        graph.sendLabel(outbox, codec, arc, label);
      }
    }
  }

  private void receiveLabels(int count, DistributedGraph.EdgeSink contacts) {
    int[] vertices = buffer.vertices;
    long[] arcs = buffer.arcs;
    for (int arc = 0; arc < count; arc++) {
      oldLabels[arc] = getLabel(vertices[arc]);
    }
    // Most arcs lie inside a region and have no effect. This drops them without a branch.
    int keptCount = 0;
    for (int arc = 0; arc < count; arc++) {
      vertices[keptCount] = vertices[arc];
      arcs[keptCount] = arcs[arc];
      keptCount +=
          (int)
              Math.min(
                  1, (oldLabels[arc] ^ DistributedGraph.getTarget(arcs[arc])) & Long.MAX_VALUE);
    }
    for (int arc = 0; arc < keptCount; arc++) {
      receiveLabel(vertices[arc], arcs[arc], contacts);
    }
  }

  private void receiveLabel(int vertex, long arc, DistributedGraph.EdgeSink contacts) {
    long label = DistributedGraph.getTarget(arc);
    long ownLabel = getLabel(vertex);
    long age = round - (states[vertex] & ROUND_MASK);
    if (ownLabel == UNLABELED) {
      addSeed(vertex, label);
    } else if (age == 0 && Hashing.mixBits(label) < Hashing.mixBits(ownLabel)) {
      states[vertex] = label << ROUND_BITS | round;
    } else if (age > 1 || (age == 1 && ownLabel < label)) {
      // The end that was labeled first reports the edge. At age 1 both ends see each other.
      reportContact(ownLabel, arc, contacts);
    }
  }

  private static void reportContact(long ownLabel, long arc, DistributedGraph.EdgeSink contacts) {
    contacts.addEdge(ownLabel, DistributedGraph.getTarget(arc), 0, DistributedGraph.getWeight(arc));
  }
}
