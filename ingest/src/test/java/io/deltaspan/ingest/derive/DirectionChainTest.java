package io.deltaspan.ingest.derive;

import static io.deltaspan.api.Change.ADD_EDGES;
import static io.deltaspan.api.Change.REMOVE_EDGES;
import static io.deltaspan.api.Change.UPDATE_WEIGHTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.Change;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares derivations that close and open directions with loads of the changed edge list. */
@Tag("slow")
class DirectionChainTest {
  private static final long BUDGET_BYTES = 1 << 30;

  private record Edge(int source, int target, String cost, String reverseCost, String oneway) {}

  @TempDir Path directory;

  private final SortedMap<Long, Edge> edges = new TreeMap<>();
  private final List<Long> removedIds = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(0);
  private boolean directed;
  private boolean hasDirections;
  private boolean hasDoubles;
  private long nextEdgeId;

  static LongStream listSeeds() {
    return LongStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void storesWhatALoadOfTheChangedListStores(long seed) {
    random = new SplittableRandom(seed);
    directed = seed % 3 != 0;
    hasDirections = seed % 3 == 1;
    hasDoubles = seed % 4 == 3;
    StoredSnapshot snapshot = loadText(addEdges(300));
    for (int round = 0; round < 6; round++) {
      Map<Change, String> changes = new EnumMap<>(Change.class);
      List<Long> ids = List.copyOf(edges.keySet());
      if (random.nextBoolean()) {
        changes.put(ADD_EDGES, addEdges(random.nextInt(1, 40)));
      }
      changeEdges(ids, changes);
      snapshot = snapshot.deriveText(changes, Map.of(), BUDGET_BYTES);
      assertThat(snapshot.readRows()).isEqualTo(loadText(formatEdges(edges)).readRows());
    }
    StoredSnapshot last = snapshot;
    assertThatThrownBy(
            () ->
                last.deriveText(
                    Map.of(UPDATE_WEIGHTS, "id,cost\n" + removedIds.getLast() + ",1\n"),
                    Map.of(),
                    BUDGET_BYTES))
        .hasMessageContaining("is not in the base snapshot");
  }

  /** Removes some of {@code ids}, and updates one or both weights of others. */
  private void changeEdges(List<Long> ids, Map<Change, String> changes) {
    boolean setsCost = !directed || random.nextInt(4) > 0;
    boolean setsReverseCost = !directed || !setsCost || random.nextInt(3) > 0;
    StringBuilder updates =
        new StringBuilder(
            "id" + (setsCost ? ",cost" : "") + (setsReverseCost ? ",reverse_cost" : "") + "\n");
    StringBuilder removals = new StringBuilder("id\n");
    for (long id : ids) {
      Edge old = edges.get(id);
      if (random.nextInt(20) == 0) {
        removals.append(id).append('\n');
        edges.remove(id);
        removedIds.add(id);
      } else if (random.nextBoolean()) {
        Edge drawn = drawEdge();
        edges.put(
            id,
            new Edge(
                old.source,
                old.target,
                setsCost ? drawn.cost : old.cost,
                setsReverseCost ? drawn.reverseCost : old.reverseCost,
                old.oneway));
        updates.append(
            id
                + (setsCost ? "," + drawn.cost : "")
                + (setsReverseCost ? "," + drawn.reverseCost : "")
                + "\n");
      }
    }
    changes.put(UPDATE_WEIGHTS, updates.toString());
    changes.put(REMOVE_EDGES, removals.toString());
  }

  private String addEdges(int count) {
    SortedMap<Long, Edge> added = new TreeMap<>();
    for (int index = 0; index < count; index++) {
      added.put(
          !removedIds.isEmpty() && random.nextBoolean() ? removedIds.removeFirst() : nextEdgeId++,
          drawEdge());
    }
    edges.putAll(added);
    return formatEdges(added);
  }

  private Edge drawEdge() {
    int source = random.nextInt(random.nextInt(8) == 0 ? 2 : 150);
    String cost = drawWeight();
    return new Edge(
        source,
        source + random.nextInt(6),
        cost,
        directed ? drawWeight() : cost,
        List.of("yes", "no", "no", "-1").get(random.nextInt(4)));
  }

  private String drawWeight() {
    if (random.nextInt(5) < 2) {
      return directed && random.nextBoolean() ? "" : "-1";
    }
    return hasDoubles
        ? Double.toString(random.nextDouble(1, 100))
        : Integer.toString(random.nextInt(20));
  }

  private String formatEdges(SortedMap<Long, Edge> rows) {
    StringBuilder text =
        new StringBuilder(
            "id,source,target,cost,reverse_cost" + (hasDirections ? ",oneway\n" : "\n"));
    rows.forEach(
        (id, edge) ->
            text.append(
                "%d,%d,%d,%s,%s%s\n"
                    .formatted(
                        id,
                        edge.source,
                        edge.target,
                        edge.cost,
                        edge.reverseCost,
                        hasDirections ? "," + edge.oneway : "")));
    return text.toString();
  }

  private StoredSnapshot loadText(String text) {
    return StoredSnapshot.loadText(directory, text, 40, 15, Map.of("directed", directed));
  }
}
