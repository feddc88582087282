package io.deltaspan.engine.mst;

import io.deltaspan.common.Hashing;
import io.deltaspan.transport.Exchange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;

/**
 * The components whose labels hash to one worker in one round: the lightest edge of each, and the
 * root of the tree that those edges form.
 */
final class OwnedComponents {
  private final Exchange exchange;
  private final LabelTable components;
  private final LongArrayList weights = new LongArrayList();
  private final LongArrayList edgeIds = new LongArrayList();
  private final LongArrayList parents = new LongArrayList();

  /** The components whose parent is known to be a root. */
  private final BitSet resolved = new BitSet();

  private int rootCount;

  OwnedComponents(Exchange exchange, int expectedCount) {
    this.exchange = exchange;
    components = new LabelTable(expectedCount);
  }

  static int getOwnerRank(Exchange exchange, long label) {
    return Hashing.selectBucket(label, exchange.getWorkerCount());
  }

  /** Records an edge that leaves component {@code label}, and returns the component's index. */
  int offerEdge(long label, long neighborLabel, long weight, long edgeId) {
    int component = components.addLabel(label);
    if (component == parents.size()) {
      weights.add(weight);
      edgeIds.add(edgeId);
      parents.add(neighborLabel);
    } else if (EdgeRun.isLighter(
        weight, edgeId, weights.getLong(component), edgeIds.getLong(component))) {
      weights.set(component, weight);
      edgeIds.set(component, edgeId);
      parents.set(component, neighborLabel);
    }
    return component;
  }

  /** Collective: replaces every parent by its root, by pointer jumping. */
  void resolveRoots() {
    while (jumpPointers()) {
      exchange.checkAborted();
    }
  }

  /** Returns whether any worker had an unresolved component. */
  private boolean jumpPointers() {
    int[] pending = new int[getCount() - resolved.cardinality()];
    int[] queryIndexes = new int[pending.length];
    LabelTable queries = new LabelTable(pending.length / 2);
    for (int index = 0, component = -1; index < pending.length; index++) {
      component = resolved.nextClearBit(component + 1);
      pending[index] = component;
      queryIndexes[index] = queries.addLabel(parents.getLong(component));
    }
    RequestLog requests = new RequestLog();
    if (sendQueries(queries, requests) == 0) {
      return false;
    }
    long[] grandparents = new long[queries.getSize()];
    BitSet rootAnswers = new BitSet(grandparents.length);
    requests.sendReplies(
        exchange,
        request -> parents.getLong(requests.getComponent(request)),
        request -> resolved.get(requests.getComponent(request)),
        (query, label, isRoot) -> {
          grandparents[query] = label;
          rootAnswers.set(query, isRoot);
        });
    for (int index = 0; index < pending.length; index++) {
      int query = queryIndexes[index];
      updateParent(pending[index], grandparents[query], rootAnswers.get(query));
    }
    return true;
  }

  /** Returns the number of queries of all workers. */
  private long sendQueries(LabelTable queries, RequestLog requests) {
    return exchange
        .runSuperstep(
            outbox -> {
              for (int query = 0; query < queries.getSize(); query++) {
                long label = queries.getLabel(query);
                outbox.beginRecord(getOwnerRank(exchange, label)).putLong(label).putInt(query);
              }
              return new long[] {queries.getSize()};
            },
            (senderRank, records) -> {
              while (records.hasRemaining()) {
                int component = components.findIndex(records.getLong());
                requests.addRequest(senderRank, records.getInt(), component);
              }
            },
            Exchange.Reducer.SUM)[0];
  }

  /** Two components that chose the same edge form the only cycle; the smaller label is the root. */
  private void updateParent(int component, long grandparent, boolean grandparentIsRoot) {
    long label = components.getLabel(component);
    if (grandparent == label) {
      parents.set(component, Math.min(label, parents.getLong(component)));
      rootCount += isRoot(component) ? 1 : 0;
    } else {
      parents.set(component, grandparent);
    }
    resolved.set(component, grandparentIsRoot || grandparent == label);
  }

  int getCount() {
    return components.getSize();
  }

  int getRootCount() {
    return rootCount;
  }

  long getParent(int component) {
    return parents.getLong(component);
  }

  long getLightestEdgeId(int component) {
    return edgeIds.getLong(component);
  }

  boolean isRoot(int component) {
    return parents.getLong(component) == components.getLabel(component);
  }
}
