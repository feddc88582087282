package io.deltaspan.server.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.engine.path.CellTracer;
import io.deltaspan.engine.path.PathArc;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The calls of a {@link DistanceQuery}, as the node that stores the cell serves them. */
final class ColumnService {
  /** The unrounded distances of one source in one cell. */
  record Column(String jobId, int sourceIndex, int cellIndex) {}

  record VertexLookup(Column column, int[] localIndexes) {}

  record TraceLookup(Column column, int[] localIndexes, long minHubKey) {}

  record HubLookup(Column column, int[] hubIndexes, long[] distance, long minHubKey) {}

  private static final RpcMethod.Codec<List<PathArc>> ARCS =
      new RpcMethod.Codec<>(PathArc::encodeArcs, PathArc::decodeArcs);
  static final RpcMethod<VertexLookup, long[]> READ_DISTANCES =
      RpcMethod.forJson("query.distances", VertexLookup.class, long[].class);
  static final RpcMethod<TraceLookup, List<PathArc>> TRACE_VERTICES =
      new RpcMethod<>("query.trace", RpcMethod.Codec.forJson(TraceLookup.class), ARCS);
  static final RpcMethod<HubLookup, List<PathArc>> TRACE_HUBS =
      new RpcMethod<>("query.trace-hubs", RpcMethod.Codec.forJson(HubLookup.class), ARCS);

  static final RpcMethod<Column, Integer> PREFETCH =
      RpcMethod.forJson("query.prefetch", Column.class, Integer.class);

  private final ResultCatalog results;
  private final ReadLimiter limiter;
  private final Cache<Column, long[]> columns;

  ColumnService(ResultCatalog results, ReadLimiter limiter) {
    this.results = results;
    this.limiter = limiter;
    columns =
        Caffeine.newBuilder()
            .maximumWeight(limiter.getRequestBytes() / Long.BYTES)
            .weigher((Column _, long[] distances) -> distances.length + 32)
            .softValues()
            .executor(Runnable::run)
            .build();
  }

  void registerMethods(RpcEndpoint endpoint) {
    endpoint.register(READ_DISTANCES, this::serveDistances);
    endpoint.register(TRACE_VERTICES, this::serveVertices);
    endpoint.register(TRACE_HUBS, this::serveHubs);
    endpoint.register(PREFETCH, this::servePrefetch);
  }

  private long[] serveDistances(VertexLookup lookup) {
    return serveColumn(
        lookup.column(),
        (result, stored) ->
            result
                .layout()
                .weightFormat()
                .toDistanceLayout()
                .selectDistances(stored.readDistances(), lookup.localIndexes()));
  }

  private List<PathArc> serveVertices(TraceLookup lookup) {
    int cellIndex = lookup.column().cellIndex();
    return serveColumn(
        lookup.column(),
        (result, stored) ->
            CellTracer.traceVertices(
                result.layout(),
                result.cells(),
                cellIndex,
                stored,
                lookup.localIndexes(),
                lookup.minHubKey()));
  }

  private List<PathArc> serveHubs(HubLookup lookup) {
    return serveColumn(
        lookup.column(),
        (result, stored) ->
            CellTracer.traceHubs(
                result.layout(),
                result.cells(),
                lookup.column().cellIndex(),
                stored,
                lookup.hubIndexes(),
                lookup.distance(),
                lookup.minHubKey()));
  }

  /** Starts to decode the cell, and returns the one that probably precedes it on the route. */
  private int servePrefetch(Column column) {
    return results.readResult(
        column.jobId(),
        result -> {
          DistanceResult distances = result.requireDistances();
          int previousCell =
              CellTracer.predictPreviousCell(
                  result.cells(),
                  column.cellIndex(),
                  cell -> distances.readMinimum(cell, column.sourceIndex()));
          // A failure is left for the search to meet, if it needs this cell.
          var _ =
              CompletableFuture.runAsync(
                  () ->
                      serveColumn(
                          column,
                          (_, stored) -> {
                            CellTracer.loadEdges(
                                result.layout(), result.cells(), column.cellIndex());
                            return stored.readDistances();
                          }),
                  Thread::startVirtualThread);
          return previousCell;
        });
  }

  private <T> T serveColumn(
      Column column, BiFunction<ResultCatalog.Result, CellTracer.Distances, T> reader) {
    return results.readResult(
        column.jobId(),
        result ->
            limiter.runQuery(
                () -> reader.apply(result, new StoredColumn(result.requireDistances(), column))));
  }

  /** A column on this node, decoded on first use. */
  private final class StoredColumn implements CellTracer.Distances {
    private final DistanceResult result;
    private final Column column;
    private long @Nullable [] distances;

    StoredColumn(DistanceResult result, Column column) {
      this.result = result;
      this.column = column;
    }

    @Override
    public long getMinimum() {
      return result.readMinimum(column.cellIndex(), column.sourceIndex());
    }

    @Override
    public long[] readDistances() {
      if (distances == null) {
        distances = columns.getIfPresent(column);
      }
      if (distances == null) {
        distances = result.readWords(column.cellIndex(), column.sourceIndex());
        columns.put(column, distances);
      }
      return distances;
    }
  }
}
