package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.testing.TestGraph;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Networks of one-way and two-way rows, and negative ids, from the file to the results. */
@Timeout(300)
class MixedNetworkTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();

  /** Each row has the values of forward, backward and two-way, in the convention of its column. */
  @ParameterizedTest
  @CsvSource({
    "1, reverse_cost, , , ",
    "2, reverse_cost, , , ",
    "3, oneway, yes, -1, no",
    "4, direction, 1, -1, 0"
  })
  void matchesOracles(long seed, String column, String forward, String backward, String twoWay) {
    SplittableRandom random = new SplittableRandom(seed);
    int rowCount = 30_000;
    long[] vertexIds =
        LongStream.concat(LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE, -1, 0), random.longs(8000))
            .toArray();
    long[] sources =
        random.ints(rowCount, 0, vertexIds.length).mapToLong(i -> vertexIds[i]).toArray();
    long[] targets =
        random.ints(rowCount, 0, vertexIds.length).mapToLong(i -> vertexIds[i]).toArray();
    long[] weights = random.longs(rowCount, 0, 50).toArray();
    long[] reverseWeights =
        forward == null ? random.longs(rowCount, 0, 50).toArray() : weights.clone();
    // Only a pair of weights can describe a row without an arc.
    int skippedCount = forward == null ? 3 : 0;
    StringBuilder text =
        new StringBuilder("source,target,cost," + column + "\n" + "5,6,-1,\n".repeat(skippedCount));
    for (int row = 0; row < rowCount; row++) {
      long weight = weights[row];
      int kind = random.nextInt(3);
      reverseWeights[row] = kind == 0 ? EdgeBatch.NO_ARC : reverseWeights[row];
      weights[row] = kind == 1 ? EdgeBatch.NO_ARC : weight;
      String values =
          forward == null
              ? weights[row] + "," + reverseWeights[row]
              : weight + "," + List.of(forward, backward, twoWay).get(kind);
      text.append(sources[row] + "," + targets[row] + "," + values + "\n");
    }
    long[] edgeIds = LongStream.range(skippedCount, skippedCount + rowCount).toArray();
    // The endpoints of the skipped rows are vertices, which the oracles get as self-loops.
    long[] isolatedIds = skippedCount == 0 ? new long[0] : new long[] {5, 6};
    long[] loopValues = LongStream.range(0, isolatedIds.length).toArray();
    TestGraph graph =
        new TestGraph(
            EdgeBatch.fromTwoWayRows(
                concatenate(isolatedIds, sources),
                concatenate(isolatedIds, targets),
                concatenate(loopValues, weights),
                concatenate(loopValues, reverseWeights),
                concatenate(loopValues, edgeIds)),
            true,
            WeightFormat.INTEGER);

    String name =
        cluster.loadText(
            text.toString(), "--expected-edge-count", skippedCount + rowCount, "--wait-for-index");
    long[] usedIds = graph.listVertexIds();
    List<String> depots =
        LongStream.of(usedIds[0], usedIds[100], usedIds[usedIds.length - 1])
            .mapToObj(Long::toString)
            .toList();
    Path depotsFile = cluster.writeFile(String.join("\n", depots));
    Job indexed = cluster.runJob("sssp", name, "--sources-file", depotsFile);
    Job plain = cluster.runJob("sssp", name, "--sources-file", depotsFile, "--no-index");
    Job mst = cluster.runJob("mst", name);
    OracleAssertions.assertDistances(cluster, indexed, graph, depots);
    OracleAssertions.assertDistances(cluster, plain, graph, depots);
    OracleAssertions.assertForest(cluster, mst, graph);
    for (Job job : List.of(indexed, mst)) {
      assertThat(cluster.runJob("verify", job.jobId()).summary().valid()).isTrue();
    }
  }

  private static long[] concatenate(long[] first, long[] second) {
    return LongStream.concat(LongStream.of(first), LongStream.of(second)).toArray();
  }

  @Test
  void acceptsNegativeIdsAsArguments() {
    String text = "u,v,length,oneway\n1,2.0,5,no\n2,-7.0,4,no\n-8,-7.0,6,-1\n";
    String name = cluster.loadText(text, "--directed");
    Job job = cluster.runJob("sssp", name, "--source", -7, "--source=-8", "--source", 1);
    assertThat(cluster.run("distance", job.jobId(), -7, 1).listLines()).containsExactly("9");
    assertThat(cluster.run("distance", job.jobId(), -8, -7).listLines())
        .containsExactly("unreachable");
    ShortestPath path =
        cluster.run("path", job.jobId(), 1, -8, "--json").decodeJson(ShortestPath.class);
    assertThat(path.distance()).isEqualTo("15");
    assertThat(cluster.run("path", job.jobId(), -7, -8).listLines())
        .anyMatch(line -> line.matches(".*-7\\b.*-8\\b.*"));
    assertThat(cluster.exportLines(job, "--source", -7))
        .containsExactlyInAnyOrder(
            "source,vertex,distance", "-7,-8,6", "-7,-7,0", "-7,1,9", "-7,2,4");
    cluster.run("distance", job.jobId(), -7, "-9223372036854775809").requireFailure(2, "-2^63");
    cluster
        .run("load", cluster.writeFile(text), "--name", ProcessCluster.createName(), "--undirected")
        .requireFailure(2, "line 4", "--undirected");
  }
}
