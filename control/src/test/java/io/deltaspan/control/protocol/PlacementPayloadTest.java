package io.deltaspan.control.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.storage.PlacementTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementPayloadTest {
  private static final byte[] BODY = {1, 2, 3};

  private static PlacementTable createTable(long id, int groupCount) {
    SplittableRandom random = new SplittableRandom(id);
    int[] partEnds = new int[groupCount];
    int[][] replicaNodeIds = new int[groupCount][];
    for (int group = 0; group < groupCount; group++) {
      partEnds[group] = (group == 0 ? 0 : partEnds[group - 1]) + random.nextInt(1, 3);
      replicaNodeIds[group] = random.ints(random.nextInt(2, 4), 1, 401).toArray();
    }
    return new PlacementTable(id, random.nextInt(1, 100), partEnds, replicaNodeIds);
  }

  private static void checkPayload(PlacementPayload actual, List<PlacementTable> expected) {
    assertThat(actual.body()).isEqualTo(BODY);
    assertThat(actual.tables()).hasSameSizeAs(expected);
    for (int index = 0; index < expected.size(); index++) {
      PlacementTable table = actual.tables().get(index);
      assertThat(table.id()).isEqualTo(expected.get(index).id());

      assertThat(table.hasSameContent(expected.get(index))).isTrue();
    }
  }

  /** Sender and receiver share the cache of this process. */
  private static void evictTables() {
    List<PlacementTable> others =
        IntStream.range(100, 110).mapToObj(id -> createTable(id, 300)).toList();
    var _ = new PlacementPayload(BODY, others).encode(List.of());
  }

  @Test
  void decodesTablesOfAnySize() {
    List<PlacementTable> tables =
        List.of(PlacementTable.createEmpty(0), createTable(-5, 1), createTable(7, 28_000));
    byte[] content = new PlacementPayload(BODY, tables).encode(List.of());
    assertThat(content.length).isLessThan(100_000);
    evictTables();
    checkPayload(PlacementPayload.decode(content), tables);
  }

  @Test
  void omitsACachedTableEvenIfItIsEvictedDuringTheCall() {
    PlacementTable table = createTable(8, 28_000);
    PlacementTable moved = table.replaceReplicaNodes(Map.of(3, new int[] {7, 8, 9}));
    PlacementTable repaired =
        table.replaceReplicaNodes(Map.of(3, table.replicaNodeIds()[3].clone()));
    List<Integer> sizes = new ArrayList<>();
    for (PlacementTable sent : List.of(table, repaired, moved)) {
      if (sizes.size() == 1) {
        var _ =
            PlacementPayload.decode(new PlacementPayload(BODY, List.of(table)).encode(List.of()));
      }
      PlacementPayload received =
          PlacementPayload.fetchPayload(
              digests -> {
                byte[] content = new PlacementPayload(BODY, List.of(sent)).encode(digests);
                sizes.add(content.length);
                evictTables();
                return content;
              });
      checkPayload(received, List.of(sent));
    }
    assertThat(sizes).extracting(size -> size < 100).containsExactly(false, true, false);
  }

  @Test
  void sendsTheTableOfSeveralArtifactsOnce() {
    PlacementTable table = createTable(9, 10);
    List<ArtifactRecord> artifacts =
        List.of(
            new ArtifactRecord(11, 5, false, table, Map.of(), null),
            new ArtifactRecord(12, 0, false, PlacementTable.createEmpty(0), Map.of(), null),
            new ArtifactRecord(13, 7, true, table, Map.of(), null));
    PlacementPayload payload =
        new PlacementPayload(BODY, PlacementPayload.collectTables(artifacts));
    List<ArtifactRecord> detached = PlacementPayload.detachTables(artifacts);
    assertThat(payload.tables()).hasSize(2);
    assertThat(detached).allMatch(artifact -> artifact.table().countGroups() == 0);
    assertThat(PlacementPayload.decode(payload.encode(List.of())).attachTables(detached))
        .usingRecursiveComparison()
        .isEqualTo(artifacts);
  }
}
