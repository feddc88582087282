package io.deltaspan.engine.mst;

import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The merges of the earlier passes: a union-find over labels, partitioned by hash. */
final class MergedLabels {
  private final Exchange exchange;
  private final LabelOwners owners;

  /** The labels of this worker that are no longer roots. */
  private final LabelTable merged = new LabelTable(0);

  private final LongArrayList parents = new LongArrayList();

  MergedLabels(Exchange exchange) {
    this.exchange = exchange;
    owners = LabelOwners.createByHash(exchange);
  }

  /** Records that this worker's root {@code label} is now part of {@code parent}. */
  void addMerge(long label, long parent) {
    if (label != parent) {
      merged.addLabel(label);
      parents.add(parent);
    }
  }

  /** Records a merge that all workers know, on the owner of {@code label} only. */
  void addMergeIfOwned(long label, long parent) {
    if (owners.getOwnerRank(label) == exchange.getRank()) {
      addMerge(label, parent);
    }
  }

  /** Collective: replaces every parent by its root, by pointer jumping. */
  void compressPaths() {
    int[] queryIndexes = new int[parents.size()];
    long changedCount;
    do {
      LabelTable queries = new LabelTable(0);
      Arrays.setAll(queryIndexes, index -> queries.addLabel(parents.getLong(index)));
      long[] grandparents = findRoots(queries);
      changedCount = 0;
      for (int index = 0; index < queryIndexes.length; index++) {
        long grandparent = grandparents[queryIndexes[index]];
        changedCount += parents.getLong(index) == grandparent ? 0 : 1;
        parents.set(index, grandparent);
      }
    } while (Reductions.sumValue(exchange, changedCount) > 0);
  }

  /** Collective: returns the parent of each label, which is its root after path compression. */
  long[] findRoots(LabelTable labels) {
    long[] roots = new long[labels.getSize()];
    RequestLog requests = new RequestLog();
    requests.exchangeQueries(exchange, owners, labels, merged::findIndex);
    requests.sendReplies(
        exchange,
        request ->
            requests.getComponent(request) < 0
                ? 0
                : parents.getLong(requests.getComponent(request)),
        request -> requests.getComponent(request) >= 0,
        (query, parent, isMerged) -> roots[query] = isMerged ? parent : labels.getLabel(query));
    return roots;
  }
}
