package io.deltaspan.engine.mst;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SkewedWorkload;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import org.junit.jupiter.api.Test;

class WarmUpForestTest {
  /** Cut edges to cells outside the sample must not break the rounds' invariants. */
  @Test
  void completesOnASampleOfAnyGraph() {
    for (long seed = 0; seed < 20; seed++) {
      TestGraph graph = RandomGraphs.createGraph(seed, 600);
      TestSnapshot snapshot =
          TestSnapshots.createSnapshot(graph, 12, seed % 2 == 0 ? 6 : Integer.MAX_VALUE, seed);
      assertThat(runSample(snapshot, 3, seed).edgeCount())
          .isLessThanOrEqualTo(snapshot.layout().vertexCount());
    }
  }

  @Test
  void scansTwoCellsPerWorker() {
    TestGraph graph = SkewedWorkload.UNIFORM.createGraph(160, 1);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 32, Integer.MAX_VALUE, 0);
    long vertexCount = snapshot.layout().vertexCount();
    assertThat(runSample(snapshot, 2, 0).edgeCount()).isBetween(vertexCount / 16, vertexCount / 4);
  }

  private static ForestOutput runSample(TestSnapshot snapshot, int workerCount, long seed) {
    AssignedSnapshot assigned = snapshot.assignCells(workerCount);
    return TestWorkers.runWorkers(
            workerCount,
            seed,
            new MemoryArtifact(),
            worker -> WarmUpForest.runSample(worker, assigned, 2))
        .getFirst();
  }
}
