package io.deltaspan.ingest.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.SpillStore;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.testing.LocalWorkers;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoarseningTest {
  @TempDir Path directory;

  private record Share(long[] clusters, Map<List<Long>, Integer> weights, long load) {}

  /**
   * Vertex {@code v} of the test graph is index {@code v / workerCount} on rank {@code v %
   * workerCount}.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void coarseArcsCountExactlyTheEdgesBetweenClusters(long seed) {
    int workerCount = 4;
    int vertexCount = 400;
    SplittableRandom random = new SplittableRandom(seed);
    int[] sources = random.ints(200 * seed, 0, vertexCount).toArray();
    int[] targets =
        IntStream.of(sources).map(v -> (v + random.nextInt(1, 9)) % vertexCount).toArray();
    int[] lengths = random.ints(sources.length, 0, 12).toArray();
    List<Share> shares =
        LocalWorkers.run(
            workerCount,
            seed,
            exchange -> {
              int[] maxDegrees = new int[vertexCount / workerCount];
              Arrays.fill(maxDegrees, 64);
              DistributedGraph graph =
                  DistributedGraph.distributeEdges(
                      exchange,
                      maxDegrees,
                      0,
                      sink -> {
                        for (int edge = exchange.getRank();
                            edge < sources.length;
                            edge += workerCount) {
                          sink.addEdge(sources[edge], targets[edge], lengths[edge], 1);
                        }
                      });
              int[] loads = IntStream.generate(() -> 2).limit(maxDegrees.length).toArray();
              try (SpillStore store = new SpillStore(directory)) {
                return describeShare(
                    exchange,
                    Coarsening.contractGraph(
                        exchange,
                        graph,
                        loads,
                        40,
                        new WorkerShares(new int[] {1, 1, 1, 1}),
                        store));
              }
            });
    Map<List<Long>, Integer> expected = new HashMap<>();
    Set<Set<Integer>> distinctEdges = new HashSet<>();
    for (int edge = 0; edge < sources.length; edge++) {
      long first = shares.get(sources[edge] % workerCount).clusters()[sources[edge] / workerCount];
      long second = shares.get(targets[edge] % workerCount).clusters()[targets[edge] / workerCount];
      boolean isFirstCopy = distinctEdges.add(Set.of(sources[edge], targets[edge]));
      if (first != second && isFirstCopy) {
        expected.merge(List.of(first, second), 1, Integer::sum);
        expected.merge(List.of(second, first), 1, Integer::sum);
      }
    }
    Map<List<Long>, Integer> actual = new HashMap<>();
    shares.forEach(share -> actual.putAll(share.weights()));
    assertThat(actual).isNotEmpty().isEqualTo(expected);
    assertThat(shares.stream().mapToLong(Share::load).sum()).isEqualTo(2L * vertexCount);
  }

  private static Share describeShare(Exchange exchange, Coarsening coarsening) {
    HandleCodec codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    DistributedGraph graph = coarsening.edges().buildGraph(exchange);
    Map<List<Long>, Integer> weights = new HashMap<>();
    for (int cluster = 0; cluster < graph.getVertexCount(); cluster++) {
      for (int arc = graph.offsets()[cluster]; arc < graph.offsets()[cluster + 1]; arc++) {
        long packed = graph.arcs().getArc(arc);
        weights.put(
            List.of(codec.pack(exchange.getRank(), cluster), graph.arcs().getTarget(packed)),
            graph.arcs().getWeight(packed));
      }
    }
    return new Share(coarsening.clusterOfVertex(), weights, IntStream.of(coarsening.loads()).sum());
  }
}
