package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.deltastepping.TestJobs.findAddresses;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.hierarchy.GridGraphs;
import io.deltaspan.engine.hierarchy.IndexedJobs;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class LevelDataflowTest {
  private static final int SIDE = 48;
  private static final int NODE_COUNT = 70;
  private static final int CELL_COUNT = 280;
  private static final int LEVEL_COUNT = 2;

  enum Fault {
    /** The node answers its heartbeats, but computes no exit and no block of a group. */
    STALLED,
    /** Calls to the node fail. */
    LOST
  }

  private final AtomicInteger faultCount = new AtomicInteger();

  private final class FaultyNode extends SimulatedStage.Node {
    private final Fault fault;
    private final int faultyId;

    FaultyNode(SimulatedStage stage, int id, Fault fault, int faultyId) {
      stage.super(id, 1);
      this.fault = fault;
      this.faultyId = faultyId;
    }

    /** In a cluster, other nodes take over the tasks of the faulty one. */
    @Override
    int findRunnerId(int homeCell) {
      return Arrays.stream(listReplicaNodeIds(homeCell))
          .filter(nodeId -> nodeId != faultyId)
          .findFirst()
          .orElseThrow();
    }

    @Override
    public CompletableFuture<byte[]> callNode(int nodeId, byte[] request, Duration timeout) {
      if (fault == Fault.LOST && nodeId == faultyId) {
        faultCount.incrementAndGet();
        return CompletableFuture.failedFuture(new IllegalStateException("the node is lost"));
      }
      return super.callNode(nodeId, request, timeout);
    }

    @Override
    public <T> CompletableFuture<T> submitWork(
        int urgency, long memoryBytes, Supplier<T> function) {
      if (id == faultyId && urgency != LevelDataflow.getUrgency(LEVEL_COUNT)) {
        faultCount.incrementAndGet();
        return new CompletableFuture<>();
      }
      return super.submitWork(urgency, memoryBytes, function);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, STALLED", "2, STALLED", "3, STALLED", "4, LOST", "5, LOST"})
  void matchesDijkstraBesideAFaultyOwner(long seed, Fault fault) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph graph =
        GridGraphs.scaleWeights(GridGraphs.createGrid(SIDE, seed % 2 == 0, random), 1, random);
    IndexedJobs jobs =
        IndexedJobs.buildLevels(
            graph, SimulatedStage.createGridSnapshot(graph, SIDE, CELL_COUNT), 32, 8);
    assertThat(jobs.countLevels()).isEqualTo(LEVEL_COUNT);
    long[] sourceIds = graph.drawVertexIds(random.nextInt(65, 129), random);
    IndexedBatchPlan plan =
        jobs.planBatch(findAddresses(jobs.snapshot(), sourceIds), 2 * NODE_COUNT);
    int sourceCell = VertexAddress.getCellIndex(plan.sourceAddresses()[0]);
    int faultyId = sourceCell * NODE_COUNT / CELL_COUNT;

    SourceBatchOutput output;
    try (SimulatedStage stage = new SimulatedStage(jobs, NODE_COUNT, seed)) {
      output = stage.runBatch(plan, id -> new FaultyNode(stage, id, fault, faultyId));
    }

    assertThat(faultCount).hasPositiveValue();
    SequentialDijkstra oracle = new SequentialDijkstra(graph);
    for (int source = 0; source < sourceIds.length; source++) {
      TestJobs.verifyTotals(
          graph.weightFormat(),
          output.sources().get(source),
          oracle.computeDistances(sourceIds[source]));
    }
  }
}
