package io.deltaspan.ingest.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.common.SpillStore;
import io.deltaspan.ingest.records.RecordFormat.Field;
import io.deltaspan.ingest.records.RecordStore;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import java.util.Arrays;

/**
 * One level of distributed coarsening, after Miller, Peng and Xu's low-diameter decomposition.
 *
 * <p>In each round a growing random share of the unlabeled vertices become seeds, and all clusters
 * grow by one hop. That forms clusters of about 100 vertices with one message per arc, in a number
 * of rounds that is logarithmic in the cluster size on any graph. The worker of a seed owns its
 * cluster.
 *
 * @param clusterOfVertex the handle of each fine vertex's cluster, or {@link
 *     RegionGrowth#UNLABELED} for a vertex without load
 * @param loads the load of each cluster
 */
record Coarsening(long[] clusterOfVertex, int[] loads, ClusterEdges edges) {
  private static final double SEED_GROWTH = 1.25;
  private static final byte NO_ROUND = -1;

  /**
   * Collective: contracts {@code fine}, starting with one seed per {@code loadPerSeed}. That bounds
   * the mean cluster load. On a planar graph the later seeds keep it near 100 vertices.
   */
  static Coarsening contractGraph(
      Exchange exchange,
      DistributedGraph fine,
      int[] fineLoads,
      double loadPerSeed,
      WorkerShares shares,
      SpillStore store) {
    RegionGrowth growth = new RegionGrowth(exchange, fine);
    RecordStore contacts = ClusterEdges.createContactStore(fine, store);
    int[] clusterCount = {0};
    contacts.appendRecords(
        sender -> {
          clusterCount[0] =
              growClusters(
                  exchange,
                  growth,
                  fineLoads,
                  loadPerSeed,
                  (first, second, _, weight) -> sender.addRecord(0, first, second, 0, weight));
          growth.reportLongArcs(
              (first, second, _, weight) -> sender.addRecord(0, first, second, 1, weight));
        });
    long[] clusters = growth.takeLabels();
    HandleSpace handles = HandleSpace.collectSizes(exchange, clusterCount[0]);
    int[] loads = new int[clusterCount[0]];
    Field loadField =
        Field.upTo(Reductions.maxValue(exchange, Arrays.stream(fineLoads).max().orElse(0)));
    handles.addAtOwners(
        exchange,
        loadField,
        loads,
        sink -> {
          for (int vertex = 0; vertex < clusters.length; vertex++) {
            if (clusters[vertex] != RegionGrowth.UNLABELED) {
              sink.addValue(clusters[vertex], fineLoads[vertex]);
            }
          }
        });
    return new Coarsening(
        clusters,
        loads,
        ClusterEdges.mergeContacts(exchange, contacts, handles, clusterCount[0], shares, store));
  }

  /** Adds each round's seeds and grows all clusters. Returns this worker's cluster count. */
  private static int growClusters(
      Exchange exchange,
      RegionGrowth growth,
      int[] loads,
      double loadPerSeed,
      DistributedGraph.EdgeSink contacts) {
    HandleCodec codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    int lastRound =
        Math.clamp(
            (long) Math.ceil(Math.log(loadPerSeed) / Math.log(SEED_GROWTH)), 0, Byte.MAX_VALUE);
    byte[] seedRounds = scheduleSeeds(exchange.getRank(), loads, loadPerSeed, lastRound);
    int clusterCount = 0;
    for (int round = 0; round <= lastRound; round++) {
      for (int vertex = findSeed(seedRounds, round, 0);
          vertex < seedRounds.length;
          vertex = findSeed(seedRounds, round, vertex + 1)) {
        if (growth.getLabel(vertex) == RegionGrowth.UNLABELED) {
          growth.addSeed(vertex, codec.pack(exchange.getRank(), clusterCount++));
        }
      }
      var _ = growth.growOneHop(contacts);
    }
    return clusterCount;
  }

  private static int findSeed(byte[] seedRounds, int round, int start) {
    int vertex = start;
    while (vertex < seedRounds.length && seedRounds[vertex] != round) {
      vertex++;
    }
    return vertex;
  }

  /** Returns the round in which each vertex becomes a seed unless a cluster arrives first. */
  private static byte[] scheduleSeeds(int rank, int[] loads, double loadPerSeed, int lastRound) {
    double roundsPerLog = 1 / Math.log(SEED_GROWTH);
    long salt = Hashing.mixBits(rank + Double.doubleToLongBits(loadPerSeed));
    byte[] rounds = new byte[loads.length];
    for (int vertex = 0; vertex < loads.length; vertex++) {
      double draw = (Hashing.mixBits(salt + vertex) >>> 11) * 0x1p-53;
      double ratio = draw * loadPerSeed / Math.max(1, loads[vertex]);
      int round = Math.clamp((long) Math.ceil(Math.log(ratio) * roundsPerLog), 0, lastRound);
      rounds[vertex] = loads[vertex] == 0 ? NO_ROUND : (byte) round;
    }
    return rounds;
  }
}
