package io.deltaspan.ingest.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.common.RadixSort;
import io.deltaspan.common.SpillStore;
import io.deltaspan.ingest.records.RecordFormat;
import io.deltaspan.ingest.records.RecordFormat.Field;
import io.deltaspan.ingest.records.RecordSender;
import io.deltaspan.ingest.records.RecordStore;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import java.util.List;

/**
 * The edges between clusters, each once on some worker. They wait in the store until their number
 * has shown that their graph is worth its memory.
 *
 * @param degrees the edges at each cluster of this worker
 * @param adjacentCount this worker's edges that stand for at least one arc that is not long
 */
record ClusterEdges(RecordStore edges, int[] degrees, long adjacentCount) {
  /** The fields of a contact and of an edge: two clusters, 1 if it is long, and its weight. */
  private static final int FIRST = 0;

  private static final int SECOND = 1;
  private static final int IS_LONG = 2;
  private static final int WEIGHT = 3;

  /** A further field of a contact on its way: the part of its receiver's contacts that it joins. */
  private static final int PART = 4;

  private static final int WEIGHT_BITS = 15;

  /** The length class of a long edge, which keeps it long in the coarse graph. */
  private static final int LONG_CLASS = 32;

  /** The contacts that are sorted at once, in the cache. */
  private static final int CONTACTS_PER_PART = 1 << 15;

  private static final int MAX_PART_COUNT = 256;

  /** Returns a store for the arcs of {@code fine} between clusters. */
  static RecordStore createContactStore(DistributedGraph fine, SpillStore store) {
    Field label = fine.handles().getHandleField();
    return new RecordStore(
        store,
        new RecordFormat(
            label, label, Field.upTo(1), new Field(1, fine.arcs().getMaxWeight()), Field.upTo(0)));
  }

  /** Collective: consumes {@code contacts}, and sums the weights of those between two clusters. */
  static ClusterEdges mergeContacts(
      Exchange exchange,
      RecordStore contacts,
      HandleSpace handles,
      int clusterCount,
      WorkerShares shares,
      SpillStore store) {
    Field cluster = handles.getHandleField();
    int partCount =
        Math.clamp(
            Reductions.maxValue(exchange, contacts.getRecordCount()) / CONTACTS_PER_PART,
            1,
            MAX_PART_COUNT);
    RecordFormat format =
        contacts
            .getFormat()
            .withField(FIRST, cluster)
            .withField(SECOND, cluster)
            .withField(PART, Field.upTo(partCount - 1L));
    List<RecordStore> parts = RecordStore.createStores(store, format, partCount);
    int[] ranks = new int[RecordFormat.BATCH_LENGTH];
    RecordStore.shuffleToStores(
        exchange,
        format,
        sender ->
            contacts.takeRecords(
                (columns, count) -> {
                  for (int row = 0; row < count; row++) {
                    long low = Math.min(columns[FIRST][row], columns[SECOND][row]);
                    long high = Math.max(columns[FIRST][row], columns[SECOND][row]);
                    long key = Hashing.mixBits(low) + high;
                    columns[FIRST][row] = low;
                    columns[SECOND][row] = high;
                    columns[PART][row] = Hashing.selectBucket(~key, partCount);
                    ranks[row] = shares.selectRank(key);
                  }
                  sender.sendBatch(columns, ranks, count);
                }),
        PART,
        parts);

    RecordStore edges =
        new RecordStore(
            store, new RecordFormat(cluster, cluster, Field.upTo(1), Field.upTo(1 << WEIGHT_BITS)));
    long[] adjacentCount = {0};
    edges.appendRecords(
        sender -> parts.forEach(part -> adjacentCount[0] += mergePart(part.takeColumns(), sender)));
    int[] degrees = new int[clusterCount];
    handles.addAtOwners(
        exchange,
        new Field(1, 1),
        degrees,
        sink ->
            edges.readRecords(
                (columns, count) -> {
                  for (int row = 0; row < count; row++) {
                    sink.addValue(columns[FIRST][row], 1);
                    sink.addValue(columns[SECOND][row], 1);
                  }
                }));
    return new ClusterEdges(edges, degrees, adjacentCount[0]);
  }

  /** Collective: consumes the edges. */
  DistributedGraph buildGraph(Exchange exchange) {
    return DistributedGraph.distributeEdges(
        exchange,
        degrees,
        WEIGHT_BITS,
        sink ->
            edges.takeRecords(
                (columns, count) -> {
                  for (int row = 0; row < count; row++) {
                    sink.addEdge(
                        columns[FIRST][row],
                        columns[SECOND][row],
                        (int) columns[IS_LONG][row] * LONG_CLASS,
                        (int) columns[WEIGHT][row]);
                  }
                }));
  }

  /** Adds one edge per pair of clusters, and returns the number of those that are not long. */
  private static int mergePart(long[][] contacts, RecordSender edges) {
    long[] firsts = contacts[FIRST];
    long[] seconds = contacts[SECOND];
    int[] order = RadixSort.sortRows(firsts, seconds);
    int adjacentCount = 0;
    for (int position = 0; position < order.length; ) {
      long first = firsts[order[position]];
      long second = seconds[order[position]];
      long isLong = 1;
      long weight = 0;
      for (;
          position < order.length
              && firsts[order[position]] == first
              && seconds[order[position]] == second;
          position++) {
        isLong &= contacts[IS_LONG][order[position]];
        weight += contacts[WEIGHT][order[position]];
      }
      edges.addRecord(0, first, second, isLong, Math.min(weight, 1 << WEIGHT_BITS));
      adjacentCount += 1 - (int) isLong;
    }
    return adjacentCount;
  }
}
