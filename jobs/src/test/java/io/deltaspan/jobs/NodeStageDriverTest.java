package io.deltaspan.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.Json;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.PackedJson;
import io.deltaspan.common.Priority;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobDetails;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.prune.Pruning;
import io.deltaspan.engine.hierarchy.query.IndexedBatchPlan;
import io.deltaspan.engine.hierarchy.query.ReplicatedTopStrategy;
import io.deltaspan.engine.plan.TaskBatchRunner;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.engine.strategy.TaskStrategy;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.index.CellGroups;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.jobs.sssp.IndexedBatchProgram;
import io.deltaspan.jobs.sssp.SsspJob;
import io.deltaspan.query.artifact.PartCache;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobStore;
import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.transport.NettyEndpoint;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeStageDriverTest {
  private static final long MEMORY_BYTES = 512 << 20;
  private static final long INDEX_ID = 2;
  private static final SnapshotLayout LAYOUT =
      new SnapshotLayout(
          false,
          WeightFormat.INTEGER,
          2000,
          8000,
          0,
          100,
          100,
          1,
          new int[] {1000, 1000},
          new int[] {4000, 4000});

  private static CommittedStage createStep(long artifactId, Object detail) {
    return new CommittedStage(artifactId, 0, StageOutput.encode(0, null, new byte[0], detail));
  }

  private static StageAssignment createSearch(StagePlan plan) {
    JobRequest request =
        new JobRequest(
            JobKind.SSSP,
            "ana",
            "key",
            0,
            "roads",
            1,
            null,
            null,
            true,
            true,
            0,
            0,
            0,
            PackedJson.pack(Map.of()),
            Priority.NORMAL,
            null);
    LoadDetail load = new LoadDetail(LAYOUT, null, List.of(), null, Map.of(), null, null);
    StorageNode node = new StorageNode(1, "machine", "zone", "node:1", 0, "");
    PlacementTable table = new PlacementTable(1, 0, new int[] {3}, new int[][] {{node.id()}});
    return new StageAssignment(
        3,
        new JobRecord(null, new JobDetails(request, List.of(), List.of())),
        plan,
        new SnapshotRecord("roads", "ana", 0, 0, createStep(1, load), null, null),
        null,
        List.of(new ArtifactRecord(INDEX_ID, 3, false, table, Map.of(), null)),
        Map.of(),
        List.of(new NodeRecord(node, NodeRecord.State.UP, "node:2", 1, MEMORY_BYTES, 0, "", 100)),
        List.of(node),
        1);
  }

  @Test
  void fitsOneSourceIntoTheGuaranteedShareBesideAWaveOnTheSameIndex(@TempDir Path directory) {
    BlobStore store = new BlobStore(directory.resolve("blobs"));
    IndexLevel top =
        new IndexLevel(
            new CellGroups(new int[] {0, 2}), 3, new long[] {1000}, 100, 1000, MEMORY_BYTES / 9);
    IndexSummary.Update update = new IndexSummary.Update(1, Pruning.NONE, 0, "", List.of());
    // The node has the summary from the plan alone.
    byte[] summary = IndexSummary.encode(List.of(top), update);
    MemoryArtifact index = new MemoryArtifact();
    index.writePart(LAYOUT.countCells(), summary);
    SearchProblem problem =
        new SearchProblem(LAYOUT, 1, SearchProblem.IndexAvailability.READY, 0, null);
    IndexedBatchPlan batch =
        IndexedBatchPlan.create(
            LAYOUT,
            IndexSummary.load(index, LAYOUT.countCells()),
            new long[] {VertexAddress.pack(0, 0)},
            1,
            MEMORY_BYTES,
            MemoryBackoff.NONE);
    TaskBatchRunner<?> runner =
        new TaskBatchRunner<>(
            new ReplicatedTopStrategy(),
            new TaskStrategy.Input(LAYOUT, index, 1, MEMORY_BYTES, MEMORY_BYTES, new long[0]),
            batch);
    StagePlan plan =
        new StagePlan(
            StagePlan.Execution.TASKS,
            StagePlan.Output.RESULT,
            List.of(1L, INDEX_ID),
            PackedJson.pack(
                new IndexedBatchProgram.Parameters(
                    INDEX_ID,
                    Json.toTree(runner.batch()),
                    1,
                    runner.describePlan(problem),
                    null,
                    summary)),
            runner.estimateShares().peak());
    try (NettyEndpoint endpoint =
            NettyEndpoint.start(
                "127.0.0.1:0", "127.0.0.1:0", ClusterCredentials.generate(), false, 1, 1);
        TaskExecutor executor = new TaskExecutor(1, new MemoryPool(MEMORY_BYTES, "tasks"))) {
      StageDriver driver =
          new NodeStageDriver(
              MEMORY_BYTES,
              endpoint,
              new BlobClient(endpoint, store),
              null,
              new PartCache(1 << 20),
              new JobTypes(List.of(new SsspJob())),
              executor);

      assertThat(plan.memoryShare()).isGreaterThan(0.3);
      assertThat(driver.estimateOwnShare(createSearch(plan), plan))
          .isPositive()
          .isLessThan(1.0 / MemoryPool.GUARANTEED_DIVISOR);
    }
  }
}
