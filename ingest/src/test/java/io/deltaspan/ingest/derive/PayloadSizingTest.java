package io.deltaspan.ingest.derive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.Change;
import io.deltaspan.ingest.partition.PartitionOptions;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads and derives graphs whose attributes or text ids take more memory than their edges. */
@Tag("slow")
class PayloadSizingTest {
  private static final List<String> NAMES =
      IntStream.range(0, 32).mapToObj(index -> "hour_" + index).toList();
  private static final String ATTRIBUTE_HEADER =
      "source,target,weight," + String.join(",", NAMES) + "\n";
  private static final String HEADER = "source,target,weight\n";
  private static final Map<String, Object> UNDIRECTED = Map.of("directed", false);
  private static final long BUDGET_BYTES = 16 << 20;

  @TempDir Path directory;

  @Test
  void sizesCellsByTheirAttributes() {
    StoredSnapshot snapshot =
        loadText(
            joinRows(ATTRIBUTE_HEADER, 30_000, row -> row + "," + (row + 1) + ",1".repeat(33)),
            Map.of("directed", false, "attributes", NAMES),
            BUDGET_BYTES);
    assertThat(Arrays.stream(snapshot.layout().cellEdgeCounts()).max().orElseThrow())
        .isLessThan(5000);
  }

  @Test
  void refusesTheAttributesOfACellThatExceedTheBudget() {
    StoredSnapshot base =
        loadText(
            joinRows(ATTRIBUTE_HEADER, 3000, row -> row + "," + (row + 1) + ",1".repeat(33)),
            Map.of("directed", false, "attributes", NAMES),
            BUDGET_BYTES);
    assertThatThrownBy(
            () ->
                base.deriveText(
                    Map.of(Change.UPDATE_ATTRIBUTES, "edge_id,hour_0\n7,2\n"), Map.of(), 1 << 20))
        .hasMessageContaining(
            "writing 32 attributes of a cell with 3000 edges needs at least 2 MiB");
  }

  @Test
  void sizesCellsByTheirTextIdsAndFetchesThoseInRounds() {
    StoredSnapshot snapshot =
        loadText(
            joinRows(HEADER, 12_000, PayloadSizingTest::formatLongRow), UNDIRECTED, BUDGET_BYTES);
    assertThat(Arrays.stream(snapshot.layout().cellVertexCounts()).max().orElseThrow())
        .isLessThan(2500);
    assertThat(snapshot.readRows())
        .hasSize(12_000)
        .allSatisfy(
            (id, row) ->
                assertThat(row.source() + "," + row.target() + ",1")
                    .isEqualTo(formatLongRow(id.intValue())));
    assertThat(
            snapshot
                .surveyText(Change.ADD_EDGES, HEADER + formatLongRow(7) + "\n")
                .orElseThrow()
                .payloadBytes())
        .isGreaterThan(5_000_000);
  }

  @Test
  void sizesCellsByLongTextIdsThatAreNeighbors() {
    String text =
        joinRows(HEADER, 8000, PayloadSizingTest::formatLongRow)
            + joinRows("", 100_000, row -> "v" + row + ",v" + (row + 1) + ",1");
    StoredSnapshot snapshot = loadText(text, UNDIRECTED, BUDGET_BYTES);
    assertThat(snapshot.readCells())
        .map(cell -> snapshot.listNames(cell.topology()).stream().mapToInt(String::length).sum())
        .allSatisfy(nameBytes -> assertThat(nameBytes).isLessThan(2_500_000));
  }

  @Test
  void refusesMoreTextIdsThanTheBudgetHolds() {
    String text = joinRows(HEADER, 6000, PayloadSizingTest::formatLongRow);
    assertThatThrownBy(() -> loadText(text, UNDIRECTED, 2 << 20))
        .hasMessageContaining("MiB for one of the 3 worker threads, but it can use 2 MiB for them");
    StoredSnapshot base = loadText(HEADER + "a,b,1\n", UNDIRECTED, BUDGET_BYTES);
    assertThatThrownBy(
            () -> base.deriveText(Map.of(Change.ADD_EDGES, text), Map.of(), BUDGET_BYTES))
        .hasMessageContaining("the derivation has 6000 added edges, and the memory allows");
  }

  private static String formatLongRow(int row) {
    return "x".repeat(1000) + row + "," + "x".repeat(1000) + (row + 1) + ",1";
  }

  private static String joinRows(String header, int rowCount, IntFunction<String> formatter) {
    return IntStream.range(0, rowCount)
        .mapToObj(formatter)
        .collect(Collectors.joining("\n", header, "\n"));
  }

  private StoredSnapshot loadText(String text, Map<String, Object> options, long budgetBytes) {
    return StoredSnapshot.loadFiles(
        directory,
        List.of(StoredSnapshot.writeFile(directory, "edges.csv", text)),
        PartitionOptions.DEFAULT,
        options,
        budgetBytes);
  }
}
