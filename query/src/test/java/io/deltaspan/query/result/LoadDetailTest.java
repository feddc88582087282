package io.deltaspan.query.result;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.tables.edges.ColumnRole;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LoadDetailTest {
  @Test
  void recoversTheIgnoredColumnsOnlyFromTheOriginalBases() {
    SnapshotRecord middle = createSnapshot("middle", 2, "first");
    assertThat(listIgnoredNames(middle, createSnapshot("first", 1, null)))
        .contains(List.of("first"));
    assertThat(listIgnoredNames(middle, createSnapshot("first", 4, null))).isEmpty();
    assertThat(listIgnoredNames(middle)).isEmpty();
  }

  private static Optional<List<String>> listIgnoredNames(SnapshotRecord... others) {
    return LoadDetail.recoverFromChain(
            createSnapshot("last", 3, "middle"),
            name -> Stream.of(others).filter(other -> other.name().equals(name)).findAny())
        .map(schema -> schema.columns().listNames(ColumnRole.IGNORED));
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
            base == null ? null : new LoadDetail.Derivation(base, 0, false),
            null);
    CommittedStage load =
        new CommittedStage(
            artifactId, 0, StageOutput.encode(0, WorkCounters.ZERO, new byte[0], detail));
    return new SnapshotRecord(name, "ana", 0, 0, load, null, null);
  }
}
