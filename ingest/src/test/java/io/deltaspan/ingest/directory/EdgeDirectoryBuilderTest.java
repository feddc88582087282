package io.deltaspan.ingest.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.SpillStore;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.EdgeDirectory;
import io.deltaspan.format.snapshot.EdgeEntries;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.TestWorkers;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EdgeDirectoryBuilderTest {
  private static final int CELL_COUNT = 7;
  private static final int WORKER_COUNT = 3;
  private static final int OVERLAY_PART = 5;

  private record Cells(int first, int second) {}

  private final SplittableRandom random = new SplittableRandom(11);
  private final NavigableMap<Long, Cells> expected = new TreeMap<>();
  private MemoryArtifact parts = new MemoryArtifact();

  @ParameterizedTest
  @CsvSource({"1,1", "5,100", "90000,100000", "90000,4611686018427387903"})
  void findsTheLatestCellsOfEachId(int count, long idLimit) {
    EdgeDirectory directory =
        runBuilders(
            random.longs(count, 0, idLimit),
            builder -> builder.writeDirectory(OVERLAY_PART, CELL_COUNT));
    int shardLength = Math.ceilDiv(expected.size(), CELL_COUNT);
    assertThat(directory.countShards()).isLessThanOrEqualTo(CELL_COUNT);
    for (int shard = 0; shard < directory.countShards(); shard++) {
      assertThat(directory.readShard(shard).getEntryCount()).isBetween(1, 2 * shardLength);
    }
    assertEntries(directory, idLimit);
    for (int addedCount : new int[] {0, 3, 100, count / 2, 2, count}) {
      EdgeDirectory base = directory;
      directory =
          runBuilders(
              random.longs(addedCount, 0, 2 * idLimit),
              builder -> builder.updateDirectory(base, shardLength));
      assertThat(directory.readOverlay().getEntryCount()).isLessThanOrEqualTo(shardLength);
      assertEntries(directory, 2 * idLimit);
    }
  }

  @Test
  void keepsItsStoredFormat() {
    EdgeEntries entries =
        new EdgeEntries(new long[] {3, 4, 1000}, new int[] {1, 1, 2}, new int[] {-1, 5, -1});
    String stored =
        "02140000000002057061676573000f07656e74726965730f29030000000000000001000000010000"
            + "0300000000000000030000020a010201900f0301000101020101000000000000000100000001050000";
    assertThat(HexFormat.of().formatHex(entries.encode())).isEqualTo(stored);
    assertThat(EdgeEntries.decode(HexFormat.of().parseHex(stored)))
        .usingRecursiveComparison()
        .isEqualTo(entries);
  }

  /** Looks up all ids, and then a few that leave out most pages, each with unknown ones. */
  private void assertEntries(EdgeDirectory directory, long idLimit) {
    for (int stride : new int[] {1, 9000}) {
      long[] ids =
          LongStream.concat(
                  expected.keySet().stream()
                      .mapToLong(Long::longValue)
                      .filter(_ -> random.nextInt(stride) == 0),
                  random.longs(4, 0, idLimit + 1))
              .sorted()
              .toArray();
      long[] firstIds = directory.shardFirstIds();
      for (int shard = 0; shard < firstIds.length; shard++) {
        long minId = shard == 0 ? 0 : firstIds[shard];
        long endId = shard + 1 == firstIds.length ? Long.MAX_VALUE : firstIds[shard + 1];
        long[] shardIds = Arrays.stream(ids).filter(id -> id >= minId && id < endId).toArray();
        EdgeEntries found = directory.findEntries(shard, shardIds);
        assertThat(
                IntStream.range(0, shardIds.length)
                    .mapToObj(row -> new Cells(found.firstCells()[row], found.secondCells()[row]))
                    .toList())
            .isEqualTo(
                Arrays.stream(shardIds)
                    .mapToObj(id -> expected.getOrDefault(id, new Cells(-1, -1)))
                    .toList());
      }
    }
  }

  /** Puts {@code ids} into random cells, and runs {@code writer} on the builder of each worker. */
  private EdgeDirectory runBuilders(LongStream ids, Function<EdgeDirectoryBuilder, long[]> writer) {
    NavigableMap<Long, Cells> added = new TreeMap<>();
    ids.forEach(
        id -> added.put(id, new Cells(random.nextInt(CELL_COUNT), random.nextInt(-1, CELL_COUNT))));
    expected.putAll(added);
    MemoryArtifact output = new MemoryArtifact();
    List<long[]> firstIds =
        TestWorkers.runWorkers(
            WORKER_COUNT,
            1,
            1 << 30,
            output,
            worker -> {
              try (SpillStore store = SpillStore.openTemporary()) {
                EdgeDirectoryBuilder builder = new EdgeDirectoryBuilder(worker, store);
                int rank = worker.getExchange().getRank();
                for (int cell = rank; cell < CELL_COUNT; cell += WORKER_COUNT) {
                  builder.addCell(createCell(cell, added));
                }
                return writer.apply(builder);
              }
            });
    parts = output.inheritParts(parts);
    return new EdgeDirectory(parts, OVERLAY_PART, firstIds.getFirst());
  }

  /** Returns a cell with one owned vertex, and a ghost in each cell. */
  private static CellTopology createCell(int cell, NavigableMap<Long, Cells> cellsOfId) {
    List<Map.Entry<Long, Cells>> rows =
        cellsOfId.entrySet().stream().filter(row -> row.getValue().first() == cell).toList();
    long[] ghosts =
        IntStream.range(0, CELL_COUNT).mapToLong(other -> VertexAddress.pack(other, 0)).toArray();
    return new CellTopology(
        new CellLayout(cell, 1, 1, 1, new int[0], ghosts),
        new long[1 + CELL_COUNT],
        rows.stream().mapToLong(Map.Entry::getKey).toArray(),
        new int[rows.size()],
        rows.stream().mapToInt(row -> 1 + row.getValue().second()).toArray());
  }
}
