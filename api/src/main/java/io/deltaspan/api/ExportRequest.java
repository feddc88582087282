package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects rows of a result, and their format.
 *
 * @param sources only these of the job's sources; an empty list is an error
 * @param targets only these vertices; each gets its rows even where it is unreachable
 * @param maxDistance treats larger distances as unreachable
 * @param nearest one row per vertex, with its nearest source; ties go to the job's earlier source
 * @param format {@code csv}, the default, or {@code parquet}
 * @param verbatimIds in CSV, does not escape text ids that a spreadsheet would run as formulas
 * @param snapshotId set by the plan of a snapshot's export, so that all pieces are of that snapshot
 * @param edgesOnly omits from a snapshot's export the rows of isolated vertices
 * @param firstVertexRowId set by the plan if the snapshot has isolated vertices: the start of a
 *     range of unused edge ids for their rows
 * @param fixedPoint whether the weights are fixed point or doubles; set by the plan if a load would
 *     not keep that by itself
 */
public record ExportRequest(
    @Nullable List<String> sources,
    @Nullable List<String> targets,
    @Nullable String maxDistance,
    @Nullable Boolean nearest,
    @Nullable String format,
    @Nullable Boolean verbatimIds,
    @Nullable Long snapshotId,
    @Nullable Boolean edgesOnly,
    @SetByPlan @Nullable Long firstVertexRowId,
    @SetByPlan @Nullable Boolean fixedPoint) {

  public ExportRequest(
      @Nullable List<String> sources,
      @Nullable List<String> targets,
      @Nullable String maxDistance,
      @Nullable Boolean nearest,
      @Nullable String format,
      @Nullable Boolean verbatimIds) {
    this(sources, targets, maxDistance, nearest, format, verbatimIds, null, null, null, null);
  }

  /** Returns the request of the pieces of a snapshot's export. */
  public ExportRequest withSnapshot(
      long id, @Nullable Long vertexRowId, @Nullable Boolean isFixedPoint) {
    return new ExportRequest(
        sources,
        targets,
        maxDistance,
        nearest,
        format,
        verbatimIds,
        id,
        edgesOnly,
        vertexRowId,
        isFixedPoint);
  }

  public ExportRequest withSnapshotId(@Nullable Long id) {
    return new ExportRequest(
        sources,
        targets,
        maxDistance,
        nearest,
        format,
        verbatimIds,
        id,
        edgesOnly,
        firstVertexRowId,
        fixedPoint);
  }

  /** Selects every row for each source, not only for the nearest. */
  public ExportRequest(
      @Nullable List<String> sources,
      @Nullable List<String> targets,
      @Nullable String maxDistance,
      @Nullable String format) {
    this(sources, targets, maxDistance, null, format, null);
  }

  /** Returns the request of a plan's pieces: without targets, and with each source once. */
  public ExportRequest withoutTargets() {
    List<String> distinct = sources == null ? null : sources.stream().distinct().toList();
    return new ExportRequest(distinct, null, maxDistance, nearest, format, verbatimIds);
  }
}
