package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.faults.GraphOracle;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The stages that only some index builds have: updates of the pruning, and planning. */
@Timeout(400)
class DerivedIndexBuildTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();
  private final DeltaspanClient client = new DeltaspanClient(cluster.getClientConfig());

  @Test
  void updatesAPrunedIndex() throws IOException {
    GraphGenerator generator = GraphGenerator.create("skips", 16, 3);
    TestGraph graph =
        TestGraph.concatenateBatches(
            IntStream.range(0, generator.getBlockCount())
                .mapToObj(generator::generateBlock)
                .toList());
    Snapshot base = client.awaitIndex(cluster.loadGraph(graph), ProgressListener.NONE);

    Snapshot lighter = deriveSnapshot(graph, base, 1, _ -> 0);
    assertThat(lighter.indexSizeBytes()).isLessThan(base.indexSizeBytes() * 3 / 4);
    assertDistances(graph, lighter);
    assertDistances(graph, deriveSnapshot(graph, lighter, 1, _ -> 1000));
  }

  @Test
  void plansTheCellsOfARoadNetworkOnceForAChain() throws IOException {
    TestGraph graph = generateSparseLattice(900);
    Snapshot base = client.awaitIndex(cluster.loadGraph(graph), ProgressListener.NONE);
    waitUntil("the build has submitted a plan job", () -> !listPlanJobs(base).isEmpty());
    client.awaitCompletion(listPlanJobs(base).getFirst(), ProgressListener.NONE);
    Snapshot planned = client.getSnapshot(base.snapshot());
    assertThat(planned.indexJobId()).isEqualTo(base.indexJobId());
    assertThat(planned.indexSizeBytes()).isGreaterThan(base.indexSizeBytes());
    assertDistances(graph, planned);

    Snapshot whatIf = deriveSnapshot(graph, planned, 1, weight -> 5 * weight);
    client.deleteSnapshot(base.snapshot());
    Snapshot night = deriveSnapshot(graph, whatIf, 5000, weight -> 2 * weight);
    assertDistances(graph, night);
    assertThat(listPlanJobs(night)).isEmpty();
  }

  private static TestGraph generateSparseLattice(int side) {
    SplittableRandom random = new SplittableRandom(1);
    LongArrayList triples = new LongArrayList();
    for (int vertex = 0; vertex < side * (side - 1); vertex++) {
      for (int step : new int[] {1, side}) {
        if (random.nextInt(3) > 0) {
          triples.addAll(LongArrayList.of(vertex, vertex + step, random.nextInt(1, 100)));
        }
      }
    }
    return TestGraph.fromTriples(false, triples.toLongArray());
  }

  /** Changes the weights of {@code count} evenly spaced rows, also in {@code graph}. */
  private Snapshot deriveSnapshot(
      TestGraph graph, Snapshot base, int count, LongUnaryOperator change) {
    long[] weights = graph.edges().weights();
    StringBuilder updates = new StringBuilder("edge_id,weight\n");
    for (int row = 0; row < count * (weights.length / count); row += weights.length / count) {
      weights[row] = change.applyAsLong(weights[row]);
      updates.append(graph.edges().edgeIds()[row]).append(',').append(weights[row]).append('\n');
    }
    String name = ProcessCluster.createName();
    cluster
        .run(
            "snapshot",
            "derive",
            base.snapshot(),
            "--name",
            name,
            "--update-weights",
            cluster.writeFile(updates.toString()))
        .requireSuccess();
    return client.awaitIndex(name, ProgressListener.NONE);
  }

  private List<Job> listPlanJobs(Snapshot snapshot) {
    return client.listJobs().stream()
        .filter(job -> job.kind().equals("plan") && job.snapshot().equals(snapshot.snapshot()))
        .toList();
  }

  private void assertDistances(TestGraph graph, Snapshot snapshot) {
    long[] ids = graph.edges().sources();
    List<String> sources = List.of("" + ids[0], "" + ids[ids.length / 2]);
    Job job =
        client.awaitCompletion(
            client.submitSssp(new SsspRequest(snapshot.snapshot(), sources, null, false)),
            ProgressListener.NONE);
    assertThat(job.indexed()).isTrue();
    assertThat(job.summary()).isEqualTo(new GraphOracle(graph).computeSummary(sources));
    client.deleteJob(job.jobId());
  }
}
