package io.deltaspan.ingest.derive;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.snapshot.SnapshotLayers;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.InputDigester;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.runtime.Worker;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.TestWorkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A refresh on many nodes, each of which has one shard of the weights and a copy of a closure. */
class ShardedRefreshTest {
  private static final int NODE_COUNT = DirectoryPrefetcher.MAX_READER_COUNT + 1;
  private static final int ROWS_PER_NODE = 20;
  private static final int EDGE_COUNT = NODE_COUNT * ROWS_PER_NODE;

  private record Outcome(
      SnapshotDeriver.Result result, long superstepCount, Set<Integer> readParts) {}

  @TempDir Path directory;

  @Test
  void takesFewSuperstepsAndReadsTheDirectoryHeadOnce() throws IOException {
    String edges =
        IntStream.rangeClosed(0, EDGE_COUNT)
            .mapToObj(row -> row + "," + (row + 1) + ",1\n")
            .collect(Collectors.joining());
    StoredSnapshot base =
        StoredSnapshot.loadText(directory, edges, 15, 100, Map.of("directed", false));
    NavigableMap<Long, StoredSnapshot.Row> expectedRows = base.readRows();
    expectedRows.remove((long) EDGE_COUNT);
    expectedRows.replaceAll(
        (id, row) ->
            new StoredSnapshot.Row(row.source(), row.target(), "" + (id + 2), row.reverseWeight()));
    for (int node = 0; node < NODE_COUNT; node++) {
      Files.writeString(
          Files.createDirectories(directory.resolve(node + "/weights"))
              .resolve("part-%d-of-%d.csv".formatted(node, NODE_COUNT)),
          IntStream.range(node * ROWS_PER_NODE, (node + 1) * ROWS_PER_NODE)
              .mapToObj(id -> id + "," + (id + 2) + "\n")
              .collect(Collectors.joining("", "edge_id,weight\n", "")));
      Files.writeString(directory.resolve(node + "/closures.csv"), "edge_id\n" + EDGE_COUNT + "\n");
    }

    MemoryArtifact output = new MemoryArtifact();
    List<Outcome> outcomes =
        TestWorkers.runWorkers(NODE_COUNT, 1, 1 << 28, output, worker -> derive(worker, base));

    SnapshotDeriver.Result result = outcomes.getLast().result();
    StoredSnapshot derived =
        new StoredSnapshot(
            directory,
            result.layout(),
            null,
            result.schema(),
            result.columns(),
            output.inheritParts(base.parts()),
            Set.of());
    assertThat(derived.readRows()).isEqualTo(expectedRows);
    assertThat(result.maxEdgeId()).isEqualTo(EDGE_COUNT);
    SnapshotLayers layers = Objects.requireNonNull(base.layout().layers());
    for (Outcome outcome : outcomes.subList(1, NODE_COUNT)) {
      assertThat(outcome.readParts())
          .doesNotContain(layers.shardTablePart(), layers.findEdgeOverlayPart());
    }
    assertThat(outcomes.getFirst().superstepCount()).isLessThanOrEqualTo(31);
  }

  private Outcome derive(Worker worker, StoredSnapshot base) {
    LoadRequest request =
        StoredSnapshot.createRequest(
                List.of(
                    new LoadRequest.InputFile("weights", null).withChange(Change.UPDATE_WEIGHTS),
                    new LoadRequest.InputFile("closures.csv", null)
                        .withChange(Change.REMOVE_EDGES)),
                Map.of())
            .withField("base", "base");
    InputReader.NodeContext context =
        StoredSnapshot.createContext(
            directory.resolve("" + worker.getExchange().getRank()), NODE_COUNT);
    MemoryArtifact ownCache = new MemoryArtifact().inheritParts(base.parts());
    int[] cellRanks = assignRanks(base.layout().countCells());
    int[] shardRanks = assignRanks(Objects.requireNonNull(base.layout().layers()).edgeShardCount());
    try (SpillStore store = new SpillStore(directory)) {
      InputDigester digester = new InputDigester(worker.getExchange(), request, context);
      SnapshotDeriver.Result result =
          SnapshotDeriver.deriveSnapshot(
              worker,
              LoadMemory.collectBudgets(worker, store),
              new BaseSnapshot(
                  base.layout(),
                  null,
                  base.schema(),
                  base.columns(),
                  ownCache,
                  cellRanks,
                  shardRanks),
              request,
              context.withDigester(digester),
              _ -> new SnapshotDeriver.Assignment(cellRanks, shardRanks, false));
      var _ = digester.computeFingerprint();
      return new Outcome(
          result,
          worker.getExchange().getCounters().superstepCount(),
          ownCache.takeReadBytes().keySet());
    }
  }

  private static int[] assignRanks(int partCount) {
    return IntStream.range(0, partCount).map(part -> part % NODE_COUNT).toArray();
  }
}
