package io.deltaspan.ingest.partition;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One level of distributed coarsening, after Miller, Peng and Xu's low-diameter decomposition.
 *
 * <p>In each round a growing random share of the unlabeled vertices become seeds, and all clusters
 * grow by one hop. That forms clusters of about 100 vertices with one message per arc, in a number
 * of rounds that is logarithmic in the cluster size on any graph. The worker of a seed owns its
 * cluster.
 *
 * @param clusterOfVertex the handle, in {@code graph}, of each fine vertex's cluster
 * @param graph the graph of the clusters
 * @param loads the load of each cluster
 */
record Coarsening(long[] clusterOfVertex, DistributedGraph graph, int[] loads) {

  private static final double SEED_GROWTH = 1.25;

  /** The length class of a contact over a long arc, which keeps it long in the coarse graph. */
  private static final int LONG_CONTACT_CLASS = 32;

  /**
   * Collective: contracts {@code fine}, starting with one seed per {@code loadPerSeed}. That bounds
   * the mean cluster load. On a planar graph the later seeds keep it near 100 vertices.
   */
  static Coarsening contractGraph(
      Exchange exchange,
      DistributedGraph fine,
      int[] fineLoads,
      double loadPerSeed,
      SpillStore store) {
    RegionGrowth growth = new RegionGrowth(exchange, fine);
    List<SpillBuffer> contacts = new ArrayList<>();
    int clusterCount =
        growClusters(
            exchange,
            growth,
            scheduleSeeds(exchange.getRank(), fineLoads, loadPerSeed),
            () -> contacts.add(encodeContacts(store, growth::growOneHop)));
    contacts.add(encodeContacts(store, growth::reportLongArcs));
    long[] clusters = growth.takeLabels();
    int[] loads =
        sumAtOwners(
            exchange,
            clusterCount,
            sink -> {
              for (int vertex = 0; vertex < clusters.length; vertex++) {
                sink.addValue(clusters[vertex], fineLoads[vertex]);
              }
            });
    int[] degrees =
        sumAtOwners(
            exchange,
            clusterCount,
            sink ->
                readContacts(
                    contacts,
                    (first, second, _, _) -> {
                      sink.addValue(first, 1);
                      sink.addValue(second, 1);
                    }));
    DistributedGraph graph =
        DistributedGraph.distributeEdges(
            exchange, degrees, DistributedGraph.WEIGHT_BITS, sink -> readContacts(contacts, sink));
    contacts.forEach(SpillBuffer::clear);
    return new Coarsening(clusters, graph, loads);
  }

  /** Adds each round's seeds, then runs {@code growOneHop}. Returns this worker's cluster count. */
  private static int growClusters(
      Exchange exchange, RegionGrowth growth, Grouping seedsByRound, Runnable growOneHop) {
    HandleCodec codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    int[] offsets = seedsByRound.offsets();
    int clusterCount = 0;
    for (int round = 0; round < seedsByRound.getGroupCount(); round++) {
      for (int position = offsets[round]; position < offsets[round + 1]; position++) {
        int vertex = seedsByRound.indexes()[position];
        if (growth.getLabel(vertex) == RegionGrowth.UNLABELED) {
          growth.addSeed(vertex, codec.pack(exchange.getRank(), clusterCount++));
        }
      }
      growOneHop.run();
    }
    return clusterCount;
  }

  @FunctionalInterface
  private interface ValueSink {
    void addValue(long handle, int value);
  }

  /** Groups the vertices by the round in which they become seeds unless a cluster arrives first. */
  private static Grouping scheduleSeeds(int rank, int[] loads, double loadPerSeed) {
    double roundsPerLog = 1 / Math.log(SEED_GROWTH);
    double firstShare = 1 / loadPerSeed;
    int lastRound = Math.max(0, (int) Math.ceil(-Math.log(firstShare) * roundsPerLog));
    long salt = Hashing.mixBits(rank + Double.doubleToLongBits(loadPerSeed));
    return Grouping.groupIndexes(
        loads.length,
        lastRound + 1,
        vertex -> {
          double draw = (Hashing.mixBits(salt + vertex) >>> 11) * 0x1p-53;
          double ratio = draw / (firstShare * Math.max(1, loads[vertex]));
          return Math.clamp((long) Math.ceil(Math.log(ratio) * roundsPerLog), 0, lastRound);
        });
  }

  private static SpillBuffer encodeContacts(
      SpillStore store, Consumer<DistributedGraph.EdgeSink> producer) {
    ByteWriter output = new ByteWriter();
    producer.accept(
        (first, second, _, weight) ->
            DistributedGraph.writeArc(
                output.putVarLong(first), DistributedGraph.packArc(second, weight)));
    return store.storeBytes(output);
  }

  /** The last block of {@code contacts} has those over long arcs. */
  private static void readContacts(List<SpillBuffer> contacts, DistributedGraph.EdgeSink sink) {
    for (int block = 0; block < contacts.size(); block++) {
      int lengthClass = block == contacts.size() - 1 ? LONG_CONTACT_CLASS : 0;
      for (ByteReader input = new ByteReader(contacts.get(block).readBytes());
          input.hasRemaining(); ) {
        long first = input.getVarLong();
        long arc = DistributedGraph.readArc(input);
        sink.addEdge(
            first, DistributedGraph.getTarget(arc), lengthClass, DistributedGraph.getWeight(arc));
      }
    }
  }

  /** Collective: returns the saturated sum of the values sent to each of this worker's clusters. */
  private static int[] sumAtOwners(
      Exchange exchange, int clusterCount, Consumer<ValueSink> producer) {
    HandleCodec codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    int[] sums = new int[clusterCount];
    exchange.exchangeRecords(
        outbox ->
            producer.accept(
                (handle, value) ->
                    outbox
                        .beginRecord(codec.getOwner(handle))
                        .putVarLong(codec.getIndex(handle))
                        .putVarLong(value)),
        (_, records) -> {
          while (records.hasRemaining()) {
            int cluster = records.getVarInt();
            sums[cluster] = (int) Math.min(CellPlan.MAX_LOAD, sums[cluster] + records.getVarLong());
          }
        });
    return sums;
  }
}
