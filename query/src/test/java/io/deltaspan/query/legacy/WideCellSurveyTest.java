package io.deltaspan.query.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.MemoryPool;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.WideCells;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.artifact.ArtifactReader;
import io.deltaspan.query.artifact.PartCache;
import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.BlobStore;
import io.deltaspan.testing.MemoryNetwork;
import io.deltaspan.testing.ReleasedCells;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WideCellSurveyTest {
  private static final long ARTIFACT_ID = 7;
  private static final long MEMORY_BYTES = 64 << 20;

  /** More than one window of requests. */
  private static final int CELL_COUNT = 300;

  private final MemoryNetwork network = new MemoryNetwork();

  /** Every third cell has a reverse weight of 2^31, and every odd one a one-way row. */
  private static byte[] encodeCell(int cell) {
    long reverseWeight = Integer.MAX_VALUE + (cell % 3 == 0 ? 1L : 0L);
    EdgeBatch rows =
        EdgeBatch.fromTwoWayRows(
            new long[2],
            new long[2],
            new long[] {1, 2},
            new long[] {reverseWeight, cell % 2 == 0 ? 2 : EdgeBatch.NO_ARC},
            new long[] {2L * cell, 2L * cell + 1});
    return ReleasedCells.encodeCell(
        CellRows.sortByEdgeId(
            new CellLayout(cell, 0, 2, 2, new int[0], new long[0]),
            new long[] {2L * cell, 2L * cell + 1},
            rows.edgeIds(),
            new int[] {0, 0},
            new int[] {1, 1},
            rows.weights(),
            rows.arcCodes()));
  }

  private WideCellSurvey startNode(String address, BlobStore store, ReadResources resources) {
    RpcEndpoint endpoint = network.openEndpoint(address);
    return new WideCellSurvey(
        new ScatterGather(endpoint, id -> List.of("node" + id.partIndex() % 2), List::of),
        new ArtifactReader(
            new BlobClient(endpoint, store), new PartCache(1 << 20), (_, _) -> List.of()),
        resources);
  }

  @Test
  void measuresEveryCellOnItsReplicaNode(@TempDir Path directory) {
    List<BlobStore> stores =
        List.of(new BlobStore(directory.resolve("0")), new BlobStore(directory.resolve("1")));
    IntStream.range(0, CELL_COUNT)
        .parallel()
        .forEach(
            cell ->
                stores.get(cell % 2).writeBlob(new BlobId(ARTIFACT_ID, cell), encodeCell(cell)));
    int[] cellSizes = IntStream.range(0, CELL_COUNT).map(_ -> 2).toArray();
    SnapshotLayout layout =
        new SnapshotLayout(
            true,
            WeightFormat.INTEGER,
            2 * CELL_COUNT,
            2 * CELL_COUNT,
            0,
            0,
            0,
            1,
            cellSizes,
            cellSizes);
    try (TaskExecutor tasks = new TaskExecutor(2, new MemoryPool(MEMORY_BYTES, "test"));
        ReadResources resources = ReadResources.create(tasks, MEMORY_BYTES)) {
      WideCellSurvey survey = startNode("node0", stores.get(0), resources);
      var _ = startNode("node1", stores.get(1), resources);

      assertThat(survey.measureSnapshot(ARTIFACT_ID, layout))
          .isEqualTo(new WideCells(100 * 2, 50 * 4 + 50 * 3));
      assertThat(survey.countDecodedEdges(ARTIFACT_ID, layout))
          .isEqualTo(IntStream.range(0, CELL_COUNT).map(cell -> 4 - cell % 2).toArray());
    }
  }
}
