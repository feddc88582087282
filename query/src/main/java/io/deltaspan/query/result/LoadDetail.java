package io.deltaspan.query.result;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.format.snapshot.SnapshotColumns;
import io.deltaspan.format.snapshot.SnapshotLayers;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.ingest.input.InputSchema;
import io.deltaspan.ingest.input.LoadFingerprint;
import io.deltaspan.ingest.legacy.UnrecordedSchema;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.ExportHeader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result of a load, which describes its snapshot.
 *
 * @param textIds null if the vertex ids are integers
 * @param fingerprint null if the graph was generated, or loaded before fingerprints were recorded
 * @param columnNames the header name of each role that had a column in the load or in a change;
 *     null in release 0.1.0
 * @param derivation null unless the snapshot was derived
 * @param schema null if the snapshot was stored before schemas were recorded
 */
public record LoadDetail(
    SnapshotLayout layout,
    @Nullable TextIds textIds,
    List<String> notes,
    @Nullable LoadFingerprint fingerprint,
    @Nullable Map<ColumnRole, String> columnNames,
    @Nullable Derivation derivation,
    @Nullable InputSchema schema,
    SnapshotColumns columns) {
  /** A detail has two numbers per cell, and each step of a what-if needs it. */
  private static final Cache<PackedJson, LoadDetail> DECODED =
      Caffeine.newBuilder()
          .maximumSize(32)
          .expireAfterAccess(Duration.ofMinutes(1))
          .softValues()
          .executor(Runnable::run)
          .build();

  /**
   * What a derived snapshot keeps of its history.
   *
   * @param base the name that its base had
   * @param maxEdgeId the largest id of an edge that it or one of its bases has had
   * @param normalizesIds whether the spellings of a vertex id are merged
   * @param baseCreatedAtMillis with the name, identifies the base even after a restore has changed
   *     its id; null up to release 0.3.0
   */
  public record Derivation(
      String base, long maxEdgeId, boolean normalizesIds, @Nullable Long baseCreatedAtMillis) {}

  public LoadDetail(
      SnapshotLayout layout,
      @Nullable TextIds textIds,
      List<String> notes,
      @Nullable LoadFingerprint fingerprint,
      @Nullable Map<ColumnRole, String> columnNames,
      @Nullable Derivation derivation,
      @Nullable InputSchema schema) {
    this(
        layout, textIds, notes, fingerprint, columnNames, derivation, schema, SnapshotColumns.NONE);
  }

  public LoadDetail {
    columns = Objects.requireNonNullElse(columns, SnapshotColumns.NONE);
    if (layout.directed()
        && columnNames != null
        && (columnNames.containsKey(ColumnRole.REVERSE_WEIGHT)
            || columnNames.containsKey(ColumnRole.DIRECTION))) {
      layout = layout.withTwoWayRows();
    }
  }

  /** Returns how a derivation from this snapshot reads its files. */
  public InputSchema recoverSchema() {
    if (schema != null) {
      // Up to 0.3.0, only columnNames recorded the reverse weights that a derivation had set. It
      // also
      // has the name of an export's empty column, so that name proves nothing.
      return derivation != null
              && layout.directed()
              && columnNames != null
              && !ExportHeader.REVERSE_WEIGHT.equals(columnNames.get(ColumnRole.REVERSE_WEIGHT))
          ? schema.withColumns(schema.columns().adoptReverseWeight(columnNames))
          : schema;
    }
    return derivation == null
        ? UnrecordedSchema.recoverFromLoad(
            columnNames,
            fingerprint == null ? null : fingerprint.options(),
            notes,
            layout.edgeCount())
        : UnrecordedSchema.recoverFromDerivation(Objects.requireNonNullElse(columnNames, Map.of()));
  }

  /** Returns whether every derivation from this snapshot merges the spellings of a vertex id. */
  public boolean normalizesIds() {
    return derivation != null
        ? derivation.normalizesIds()
        : fingerprint != null && fingerprint.options().containsKey("normalize_ids");
  }

  /** Returns the description of the same snapshot, which a conversion has stored in layers. */
  public LoadDetail convertToLayers(SnapshotLayout converted) {
    return new LoadDetail(
        converted,
        textIds == null
            ? null
            : new TextIds(
                textIds.seed(), SnapshotLayers.getTopologyPart(textIds.firstPart()), false),
        notes,
        fingerprint,
        columnNames,
        derivation,
        schema);
  }

  public static LoadDetail decode(SnapshotRecord snapshot) {
    return decode(snapshot.load());
  }

  /** The result is shared, so the caller must not change its arrays. */
  public static LoadDetail decode(CommittedStage load) {
    return DECODED.get(load.output(), _ -> StageOutput.decodeDetail(load, LoadDetail.class));
  }

  public static SnapshotLayout decodeLayout(SnapshotRecord snapshot) {
    return decode(snapshot).layout();
  }
}
