package io.deltaspan.engine.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.transport.Exchange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A distributed breadth-first search from many labeled seeds. Each vertex takes the label of the
 * nearest seed, and sends it over each of its arcs once. Ties go to the label with the lower hash.
 *
 * <p>Regions do not grow over long arcs, those much longer than the median arc of their source, or
 * one rail or sea link would join distant areas in one region.
 */
final class RegionGrowth {
  static final long UNLABELED = -1;

  /** A state holds the label above the number of the round that assigned it. */
  private static final int ROUND_BITS = 8;

  private static final int ROUND_MASK = (1 << ROUND_BITS) - 1;

  /** An arc is long if it exceeds the median by this many length classes. */
  private static final int LONG_ARC_MARGIN = 3;

  private final Exchange exchange;
  private final HandleCodec codec;
  private final DistributedGraph graph;
  private final long[] states;
  private final ArcBuffer buffer = new ArcBuffer();
  private final long[] oldLabels = new long[ArcBuffer.CAPACITY];
  private final BitSet frontier = new BitSet();
  private int round;

  /** The long arcs of the vertices that have sent their label, each below its source. */
  private final LongArrayList longArcs = new LongArrayList();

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
        outbox ->
            longArcs.forEach(
                (long arc) ->
                    graph.sendLabel(outbox, codec, (int) arc, states[(int) (arc >>> 32)])),
        (_, records) -> {
          while (records.hasRemaining()) {
            long ownState = states[records.getVarInt()];
            long arc = DistributedGraph.readArc(records);
            reportContact(ownState, DistributedGraph.getTarget(arc), arc, contacts);
          }
        });
  }

  private void sendLabel(Exchange.Outbox outbox, int vertex) {
    int longLength = findLongLength(graph.offsets()[vertex], graph.offsets()[vertex + 1]);
    long label = getLabel(vertex);
    for (int arc = graph.offsets()[vertex]; arc < graph.offsets()[vertex + 1]; arc++) {
      if (DistributedGraph.getLength(graph.arcs()[arc]) < longLength) {
        graph.sendLabel(outbox, codec, arc, label);
      } else {
        longArcs.add((long) vertex << 32 | arc);
      }
    }
  }

  /** Returns a length that the long arcs in {@code [start, end)} reach and the others do not. */
  private int findLongLength(int start, int end) {
    int longest = 0;
    for (int arc = start; arc < end; arc++) {
      longest = Math.max(longest, DistributedGraph.getLength(graph.arcs()[arc]));
    }
    for (int length = longest; ; length--) {
      int muchShorterCount = 0;
      for (int arc = start; arc < end; arc++) {
        int arcLength = DistributedGraph.getLength(graph.arcs()[arc]);
        muchShorterCount += arcLength <= length - LONG_ARC_MARGIN ? 1 : 0;
      }
      if (2 * muchShorterCount < Math.max(1, end - start)) {
        return length + 1;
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
    long ownState = states[vertex];
    if (ownState == UNLABELED) {
      addSeed(vertex, label);
    } else if ((ownState & ROUND_MASK) < round) {
      reportContact(ownState, label << ROUND_BITS | (round - 1), arc, contacts);
    } else if (Hashing.mixBits(label) < Hashing.mixBits(ownState >> ROUND_BITS)) {
      states[vertex] = label << ROUND_BITS | round;
    }
  }

  /** Of an edge's two ends, the one with the earlier round, or else the lower label, reports it. */
  private static void reportContact(
      long ownState, long senderState, long arc, DistributedGraph.EdgeSink contacts) {
    long ownLabel = ownState >> ROUND_BITS;
    long senderLabel = senderState >> ROUND_BITS;
    long roundLead = (senderState & ROUND_MASK) - (ownState & ROUND_MASK);
    if (ownLabel != senderLabel && (roundLead > 0 || (roundLead == 0 && ownLabel < senderLabel))) {
      contacts.addEdge(ownLabel, senderLabel, 0, DistributedGraph.getWeight(arc));
    }
  }
}
