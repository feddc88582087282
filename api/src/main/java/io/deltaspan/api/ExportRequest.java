package io.deltaspan.api;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Selects rows of a result, their columns and their format.
 *
 * @param sources only these of the job's sources; an empty list is an error
 * @param targets only these vertices; each gets its rows even where it is unreachable
 * @param maxDistance treats larger distances as unreachable
 * @param nearest one row per vertex, with its nearest source; ties go to the job's earlier source
 * @param format {@code csv}, the default, {@code parquet} or {@code geojson}
 * @param verbatimIds in CSV, does not escape text ids that a spreadsheet would run as formulas
 * @param snapshotId set by the plan of a snapshot's export, so that all pieces are of that snapshot
 * @param edgesOnly omits from a snapshot's export the rows of isolated vertices
 * @param firstVertexRowId set by the plan if the snapshot has isolated vertices: the start of a
 *     range of unused edge ids for their rows
 * @param fixedPoint whether the weights are fixed point or doubles; set by the plan if a load would
 *     not keep that by itself
 * @param pairs only these pairs; each gets its row even if it is unreachable
 * @param nearestCount like {@code nearest}, with a row and a rank for each of so many sources
 * @param base only the rows whose distance differs from that in this job
 * @param omitUnreached omits the rows of targets and pairs that have no distance
 * @param skipUnknownIds reports unknown ids in a note instead of an error
 * @param routes replaces each row by the edges of its route
 * @param predecessors adds the last edge of each route
 * @param sum adds the sum of each of these attributes along the route
 * @param geometry adds the point of each vertex, or the line of each edge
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
    @SetByPlan @Nullable Boolean fixedPoint,
    @Nullable Pairs pairs,
    @Nullable Integer nearestCount,
    @Nullable String base,
    @Nullable Boolean omitUnreached,
    @Nullable Boolean skipUnknownIds,
    @Nullable Boolean routes,
    @Nullable Boolean predecessors,
    @Nullable List<String> sum,
    @Nullable Boolean geometry) {

  /** Two lists of equal length, with the ids of one pair at each index. */
  public record Pairs(List<String> sources, List<String> vertices) {}

  /** The components of a request, for those who set only a few. */
  public static final class Builder {
    public @Nullable List<String> sources;
    public @Nullable List<String> targets;
    public @Nullable String maxDistance;
    public @Nullable Boolean nearest;
    public @Nullable String format;
    public @Nullable Boolean verbatimIds;
    public @Nullable Long snapshotId;
    public @Nullable Boolean edgesOnly;
    public @Nullable Long firstVertexRowId;
    public @Nullable Boolean fixedPoint;
    public @Nullable Pairs pairs;
    public @Nullable Integer nearestCount;
    public @Nullable String base;
    public boolean omitUnreached;
    public boolean skipUnknownIds;
    public boolean routes;
    public boolean predecessors;
    public @Nullable List<String> sum;
    public boolean geometry;
  }

  public ExportRequest(
      @Nullable List<String> sources,
      @Nullable List<String> targets,
      @Nullable String maxDistance,
      @Nullable Boolean nearest,
      @Nullable String format,
      @Nullable Boolean verbatimIds) {
    this(
        sources,
        targets,
        maxDistance,
        nearest,
        format,
        verbatimIds,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  /** Selects every row for each source, not only for the nearest. */
  public ExportRequest(
      @Nullable List<String> sources,
      @Nullable List<String> targets,
      @Nullable String maxDistance,
      @Nullable String format) {
    this(sources, targets, maxDistance, null, format, null);
  }

  /** Returns a request with the components that {@code setter} sets. */
  public static ExportRequest create(Consumer<Builder> setter) {
    return new ExportRequest(null, null, null, null).withChanges(setter);
  }

  /** Returns a copy with the components that {@code setter} changes. */
  public ExportRequest withChanges(Consumer<Builder> setter) {
    Builder copy = new Builder();
    copy.sources = sources;
    copy.targets = targets;
    copy.maxDistance = maxDistance;
    copy.nearest = nearest;
    copy.format = format;
    copy.verbatimIds = verbatimIds;
    copy.snapshotId = snapshotId;
    copy.edgesOnly = edgesOnly;
    copy.firstVertexRowId = firstVertexRowId;
    copy.fixedPoint = fixedPoint;
    copy.pairs = pairs;
    copy.nearestCount = nearestCount;
    copy.base = base;
    copy.omitUnreached = Boolean.TRUE.equals(omitUnreached);
    copy.skipUnknownIds = Boolean.TRUE.equals(skipUnknownIds);
    copy.routes = Boolean.TRUE.equals(routes);
    copy.predecessors = Boolean.TRUE.equals(predecessors);
    copy.sum = sum;
    copy.geometry = Boolean.TRUE.equals(geometry);
    setter.accept(copy);
    return new ExportRequest(
        copy.sources,
        copy.targets,
        copy.maxDistance,
        copy.nearest,
        copy.format,
        copy.verbatimIds,
        copy.snapshotId,
        copy.edgesOnly,
        copy.firstVertexRowId,
        copy.fixedPoint,
        copy.pairs,
        copy.nearestCount,
        copy.base,
        omitFalse(copy.omitUnreached),
        omitFalse(copy.skipUnknownIds),
        omitFalse(copy.routes),
        omitFalse(copy.predecessors),
        copy.sum,
        omitFalse(copy.geometry));
  }

  /** The JSON of a request identifies its server-side export, also across releases. */
  private static @Nullable Boolean omitFalse(boolean value) {
    return value ? true : null;
  }

  /** Returns the request of the pieces of a snapshot's export. */
  public ExportRequest withSnapshot(
      long id, @Nullable Long vertexRowId, @Nullable Boolean isFixedPoint) {
    return withChanges(
        copy -> {
          copy.snapshotId = id;
          copy.firstVertexRowId = vertexRowId;
          copy.fixedPoint = isFixedPoint;
        });
  }

  public ExportRequest withSnapshotId(@Nullable Long id) {
    return withChanges(copy -> copy.snapshotId = id);
  }

  /**
   * Returns the request of a plan's pieces: without targets or pairs, and with each source once.
   */
  public ExportRequest withoutTargets() {
    return withChanges(
        copy -> {
          copy.sources = sources == null ? null : sources.stream().distinct().toList();
          copy.targets = null;
          copy.pairs = null;
        });
  }

  /** Returns whether a component selects or adds something that only distances have. */
  public boolean needsDistances() {
    return sources != null
        || targets != null
        || maxDistance != null
        || Boolean.TRUE.equals(nearest)
        || Boolean.TRUE.equals(omitUnreached)
        || needsPairBlocks();
  }

  /** Returns whether a row depends on more than the distances in its vertex's cell. */
  public boolean needsPairBlocks() {
    return pairs != null
        || nearestCount != null
        || base != null
        || Boolean.TRUE.equals(routes)
        || Boolean.TRUE.equals(predecessors)
        || sum != null;
  }
}
