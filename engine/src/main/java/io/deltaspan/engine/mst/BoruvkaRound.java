package io.deltaspan.engine.mst;

import io.deltaspan.common.ByteReader;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Optimization;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** One distributed round: every component merges along its lightest edge. */
final class BoruvkaRound {
  private final Exchange exchange;
  private final ResidualGraph graph;
  private final LabelOwners owners;
  private final ForestOptions options;
  private final OwnedComponents owned;
  private final RequestLog candidates = new RequestLog();
  private final LongArrayList candidateEdgeIds = new LongArrayList();
  private long workCount;

  BoruvkaRound(Exchange exchange, ResidualGraph graph, LabelOwners owners, ForestOptions options) {
    this.exchange = exchange;
    this.graph = graph;
    this.owners = owners;
    this.options = options;
    owned =
        new OwnedComponents(
            exchange,
            owners,
            options.isEnabled(Optimization.DEDUPLICATED_QUERIES),
            graph.getComponentCount() / 2);
  }

  /** Collective: runs the round. */
  void mergeComponents(ForestMarks marks) {
    exchange.exchangeRecords(this::sendCandidates, this::receiveCandidates);
    workCount = (long) graph.getEdgeCount() + graph.getComponentCount() + candidates.getCount();
    owned.resolveRoots();
    long[] newLabels = new long[graph.getComponentCount()];
    candidates.sendReplies(
        exchange,
        candidate -> owned.getParent(candidates.getComponent(candidate)),
        this::isForestEdge,
        (endpoint, rootLabel, isForestEdge) -> {
          newLabels[graph.getComponent(endpoint)] = rootLabel;
          if (isForestEdge) {
            graph.markEdge(endpoint / 2, marks);
          }
        });
    graph.relabelComponents(newLabels);
    graph.dropRedundantEdges(options.isEnabled(Optimization.CYCLE_FILTER));
  }

  OwnedComponents getOwnedComponents() {
    return owned;
  }

  /** Returns the number of edges and labels that this worker handled. */
  long getWorkCount() {
    return workCount;
  }

  /** The edges are sorted, so a component's first edge is its lightest on this worker. */
  private void sendCandidates(Exchange.Outbox outbox) {
    boolean combinesCandidates = options.isEnabled(Optimization.COMBINED_CANDIDATES);
    boolean[] proposed = new boolean[graph.getComponentCount()];
    for (int endpoint = 0; endpoint < 2 * graph.getEdgeCount(); endpoint++) {
      int component = graph.getComponent(endpoint);
      if (!proposed[component]) {
        proposed[component] = combinesCandidates;
        long label = graph.getLabel(endpoint);
        outbox
            .beginRecord(owners.getOwnerRank(label))
            .putLong(label)
            .putLong(graph.getLabel(endpoint ^ 1))
            .putVarLong(graph.getWeight(endpoint / 2))
            .putLong(graph.getEdgeId(endpoint / 2))
            .putInt(endpoint);
      }
    }
  }

  private void receiveCandidates(int senderRank, ByteReader records) {
    while (records.hasRemaining()) {
      long label = records.getLong();
      long neighborLabel = records.getLong();
      long weight = records.getVarLong();
      long edgeId = records.getLong();
      int component = owned.offerEdge(label, neighborLabel, weight, edgeId);
      candidates.addRequest(senderRank, records.getInt(), component);
      candidateEdgeIds.add(edgeId);
    }
  }

  /** A root's lightest edge is also its neighbor's, and is marked for the neighbor only. */
  private boolean isForestEdge(int candidate) {
    int component = candidates.getComponent(candidate);
    return candidateEdgeIds.getLong(candidate) == owned.getLightestEdgeId(component)
        && !owned.isRoot(component);
  }
}
