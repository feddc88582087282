package io.deltaspan.engine.mst;

import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;

/**
 * The components that one worker owns in one round: the lightest edge of each, and the root of the
 * tree that those edges form.
 */
final class OwnedComponents {
  private final Exchange exchange;
  private final LabelOwners owners;
  private final boolean deduplicatesQueries;
  private final LabelTable components;
  private final LongArrayList weights = new LongArrayList();
  private final LongArrayList edgeIds = new LongArrayList();
  private final LongArrayList parents = new LongArrayList();

  /** The components whose parent is known to be a root. */
  private final BitSet resolved = new BitSet();

  private int rootCount;

  OwnedComponents(
      Exchange exchange, LabelOwners owners, boolean deduplicatesQueries, int expectedCount) {
    this.exchange = exchange;
    this.owners = owners;
    this.deduplicatesQueries = deduplicatesQueries;
    components = new LabelTable(expectedCount);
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
      long parent = parents.getLong(component);
      queryIndexes[index] =
          deduplicatesQueries ? queries.addLabel(parent) : queries.appendLabel(parent);
    }
    RequestLog requests = new RequestLog();
    if (requests.exchangeQueries(exchange, owners, queries, components::findIndex) == 0) {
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

  /** Two components that chose the same edge form the only cycle. */
  private void updateParent(int component, long grandparent, boolean grandparentIsRoot) {
    long label = components.getLabel(component);
    if (grandparent == label) {
      long parent = parents.getLong(component);
      parents.set(component, LabelOwners.isPreferredRoot(label, parent) ? label : parent);
      rootCount += isRoot(component) ? 1 : 0;
    } else {
      parents.set(component, grandparent);
    }
    resolved.set(component, grandparentIsRoot || grandparent == label);
  }

  /** Adds each component's merge into its root, after {@link #resolveRoots}. */
  void recordMerges(MergedLabels merges) {
    for (int component = 0; component < getCount(); component++) {
      merges.addMerge(components.getLabel(component), parents.getLong(component));
    }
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
