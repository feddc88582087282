package io.deltaspan.query.lookup;

import io.deltaspan.engine.path.CellTracer;
import io.deltaspan.engine.path.PathArc;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.ScatterGather.Service;
import io.deltaspan.query.result.ColumnCache;
import io.deltaspan.query.result.DistanceResult;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The requests of a {@link DistanceQuery}, as the node that stores the cell serves them. */
final class ColumnService {
  /** The distances of one source in one cell. */
  record Column(ResultCatalog.Reference result, int sourceIndex, int cellIndex) {}

  /** {@code isAnswer} tells that no route will confirm the distances. */
  record VertexLookup(Column column, int[] localIndexes, boolean isAnswer) {}

  record TraceLookup(Column column, int[] localIndexes, long minHubKey, int prefetchArcCount) {}

  /** Covers the cells from that of {@code column} to {@code endCell}, exclusive. */
  record HubLookup(Column column, int endCell, int[] hubIndexes, long[] distance, long minHubKey) {}

  private static final RpcMethod.Codec<List<PathArc>> ARCS =
      new RpcMethod.Codec<>(PathArc::encodeArcs, PathArc::decodeArcs);

  final Service<VertexLookup, long[]> distanceReading;
  final Service<TraceLookup, List<PathArc>> vertexTracing;
  final Service<HubLookup, List<PathArc>> hubTracing;

  private final ResultCatalog results;
  private final ReadResources resources;
  private final ColumnCache columns;

  ColumnService(ResultCatalog results, ScatterGather replicaNodes, ReadResources resources) {
    this.results = results;
    this.resources = resources;
    columns = new ColumnCache(resources.requestBytes());
    distanceReading =
        replicaNodes.registerService(
            RpcMethod.forJson("query.distances", VertexLookup.class, long[].class),
            lookup -> submitLookup(lookup.column(), result -> readDistances(result, lookup)));
    vertexTracing =
        replicaNodes.registerService(
            new RpcMethod<>("query.trace", RpcMethod.Codec.forJson(TraceLookup.class), ARCS),
            lookup -> submitLookup(lookup.column(), result -> traceVertices(result, lookup)));
    hubTracing =
        replicaNodes.registerService(
            new RpcMethod<>("query.trace-hubs", RpcMethod.Codec.forJson(HubLookup.class), ARCS),
            lookup -> submitLookup(lookup.column(), result -> traceHubs(result, lookup)));
  }

  private <T> CompletableFuture<T> submitLookup(
      Column column, Function<ResultCatalog.Result, T> reader) {
    return results.startRead(
        column.result(),
        result ->
            resources
                .lookups()
                .submitTask(0, results.guardRead(column.result(), () -> reader.apply(result))));
  }

  private long[] readDistances(ResultCatalog.Result result, VertexLookup lookup) {
    Column column = lookup.column();
    ColumnCache.Distances distances =
        result
            .requireDistances()
            .openColumn(column.cellIndex(), column.sourceIndex(), lookup.isAnswer(), columns);
    return Arrays.stream(lookup.localIndexes())
        .mapToObj(distances::getDistance)
        .flatMapToLong(Arrays::stream)
        .toArray();
  }

  private List<PathArc> traceVertices(ResultCatalog.Result result, TraceLookup lookup) {
    Column column = lookup.column();
    return CellTracer.traceVertices(
        result.layout(),
        result.cells(),
        column.cellIndex(),
        new StoredColumn(result.requireDistances(), column.cellIndex(), column.sourceIndex()),
        lookup.localIndexes(),
        lookup.minHubKey(),
        lookup.prefetchArcCount());
  }

  private List<PathArc> traceHubs(ResultCatalog.Result result, HubLookup lookup) {
    return IntStream.range(lookup.column().cellIndex(), lookup.endCell())
        .mapToObj(
            cell ->
                CellTracer.traceHubs(
                    result.layout(),
                    result.cells(),
                    cell,
                    new StoredColumn(
                        result.requireDistances(), cell, lookup.column().sourceIndex()),
                    lookup.hubIndexes(),
                    lookup.distance(),
                    lookup.minHubKey()))
        .flatMap(List::stream)
        .toList();
  }

  /** A column on this node, opened on first use. */
  private final class StoredColumn implements CellTracer.Distances {
    private final DistanceResult result;
    private final int cellIndex;
    private final int sourceIndex;
    private ColumnCache.@Nullable Distances distances;

    StoredColumn(DistanceResult result, int cellIndex, int sourceIndex) {
      this.result = result;
      this.cellIndex = cellIndex;
      this.sourceIndex = sourceIndex;
    }

    @Override
    public long getMinimum() {
      return result.readMinimum(cellIndex, sourceIndex);
    }

    @Override
    public long[] getDistance(int localIndex) {
      if (distances == null) {
        distances = result.openColumn(cellIndex, sourceIndex, false, columns);
      }
      return distances.getDistance(localIndex);
    }
  }
}
