package io.deltaspan.query.result;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.Json;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.input.InputSchema;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.tables.schema.BaseColumns;
import io.deltaspan.tables.schema.ColumnRole;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LoadDetailTest {
  @Test
  void recoversTheReverseWeightsThatAnEarlierReleaseDerived() {
    SnapshotLayout layout =
        new SnapshotLayout(
            true, WeightFormat.INTEGER, 2, 1, 0, 0, 0, 1, new int[] {2}, new int[] {1});
    Map<ColumnRole, String> names = Map.of(ColumnRole.REVERSE_WEIGHT, "back");
    LoadDetail.Derivation derivation = new LoadDetail.Derivation("roads", 0, false, null);
    assertThat(
            new LoadDetail(layout, null, List.of(), null, names, derivation, InputSchema.GENERATED)
                .recoverSchema()
                .hasWeightPerArc(true))
        .isTrue();
    assertThat(
            new LoadDetail(layout, null, List.of(), null, names, null, InputSchema.GENERATED)
                .recoverSchema()
                .hasWeightPerArc(true))
        .isFalse();
  }

  @Test
  void ignoresTheEmptyColumnOfAnExportInTheNamesOfADerivedSnapshot() {
    LoadDetail detail =
        new LoadDetail(
            new SnapshotLayout(
                true, WeightFormat.INTEGER, 2, 1, 0, 0, 0, 1, new int[] {2}, new int[] {1}),
            null,
            List.of(),
            null,
            Map.of(ColumnRole.REVERSE_WEIGHT, "reverse_weight"),
            new LoadDetail.Derivation("roads", 0, false, null),
            InputSchema.GENERATED);
    assertThat(detail.recoverSchema().hasWeightPerArc(true)).isFalse();
  }

  @Test
  void trustsNoNameOfADerivedSnapshotWithoutASchema() {
    InputSchema loaded = LoadDetail.decode(createSnapshot("first", 1, null)).recoverSchema();
    assertThat(loaded.columns().recorded()).isTrue();
    assertThat(loaded.columns().listNames(ColumnRole.IGNORED)).containsExactly("first");
    InputSchema derived = LoadDetail.decode(createSnapshot("second", 2, "first")).recoverSchema();
    assertThat(derived.columns().recorded()).isFalse();
    assertThat(derived.maxEdgeId()).isNull();
  }

  @Test
  void readsTheColumnsThatRelease020Stored() {
    String stored =
        "{'names_by_role':{'IGNORED':['name']},'option':[],'recorded':true,'text_names':['name']}";
    assertThat(
            Json.decodeStrictly(stored.replace('\'', '"').getBytes(UTF_8), BaseColumns.class)
                .listNames(ColumnRole.IGNORED))
        .containsExactly("name");
  }

  /** Creates a snapshot without a schema, whose input had an ignored column {@code name}. */
  private static SnapshotRecord createSnapshot(
      String name, long artifactId, @Nullable String base) {
    LoadDetail detail =
        new LoadDetail(
            new SnapshotLayout(
                true, WeightFormat.INTEGER, 2, 1, 0, 0, 0, 1, new int[] {2}, new int[] {1}),
            null,
            List.of("columns: weight='km'; ignored: '" + name + "'"),
            null,
            Map.of(ColumnRole.WEIGHT, "km"),
            base == null ? null : new LoadDetail.Derivation(base, 0, false, null),
            null);
    CommittedStage load =
        new CommittedStage(
            artifactId, 0, StageOutput.encode(0, WorkCounters.ZERO, new byte[0], detail));
    return new SnapshotRecord(name, "ana", 0, 0, load, null, null);
  }
}
