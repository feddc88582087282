package io.deltaspan.server.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.api.Distance;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.common.Futures;
import io.deltaspan.engine.path.CellTracer;
import io.deltaspan.engine.path.PathArc;
import io.deltaspan.engine.path.PathCells;
import io.deltaspan.engine.path.PathTracer;
import io.deltaspan.graph.VertexAddress;
import io.deltaspan.graph.WeightFormat;
import io.deltaspan.transport.RpcMethod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers {@code distance} and {@code path} by calls to the nodes that store the cells. */
public final class DistanceQuery {
  /** The memory of an arc in a path search, with its share of the hash tables. */
  private static final int BYTES_PER_ARC = 200;

  /** A route that has needed this many calls is taken to be long, and its cells are prefetched. */
  private static final int PREFETCH_CALL_COUNT = 3;

  /** The distances of one source in one cell. */
  private record Column(String jobId, int sourceIndex, int cellIndex) {}

  private record VertexLookup(Column column, int[] localIndexes) {}

  private record HubLookup(Column column, int[] hubIndexes, long[] hubDistances) {}

  private static final RpcMethod.Codec<List<PathArc>> ARCS =
      new RpcMethod.Codec<>(PathArc::encodeArcs, PathArc::decodeArcs);
  private static final RpcMethod<VertexLookup, long[]> READ_DISTANCES =
      RpcMethod.forJson("query.distances", VertexLookup.class, long[].class);
  private static final RpcMethod<VertexLookup, List<PathArc>> TRACE_VERTICES =
      new RpcMethod<>("query.trace", RpcMethod.Codec.forJson(VertexLookup.class), ARCS);
  private static final RpcMethod<HubLookup, List<PathArc>> TRACE_HUBS =
      new RpcMethod<>("query.trace-hubs", RpcMethod.Codec.forJson(HubLookup.class), ARCS);

  private static final RpcMethod<Column, Integer> PREFETCH =
      RpcMethod.forJson("query.prefetch", Column.class, Integer.class);

  private final ResultCatalog results;
  private final VertexResolver resolver;
  private final HolderCaller caller;
  private final ReadLimiter limiter;
  private final Cache<Column, long[]> columns;

  public DistanceQuery(
      ResultCatalog results, VertexResolver resolver, HolderCaller caller, ReadLimiter limiter) {
    this.results = results;
    this.resolver = resolver;
    this.caller = caller;
    this.limiter = limiter;
    columns =
        Caffeine.newBuilder()
            .maximumWeight(limiter.getRequestBytes() / Long.BYTES)
            .weigher((Column _, long[] distances) -> distances.length + 32)
            .softValues()
            .executor(Runnable::run)
            .build();
    caller.endpoint().register(READ_DISTANCES, this::serveDistances);
    caller.endpoint().register(TRACE_VERTICES, this::serveVertices);
    caller.endpoint().register(TRACE_HUBS, this::serveHubs);
    caller.endpoint().register(PREFETCH, this::servePrefetch);
  }

  public Distance readDistance(String jobId, String source, String vertex) {
    ResultCatalog.Result result = results.openResult(jobId);
    RemoteCells cells = new RemoteCells(result, source);
    long address =
        resolver.resolveVertices(result.snapshot(), "vertex", List.of(vertex)).addresses()[0];
    int[] localIndexes = {VertexAddress.getLocalIndex(address)};
    long[] distances =
        Futures.awaitResult(cells.readDistances(VertexAddress.getCellIndex(address), localIndexes));
    return new Distance(source, vertex, formatDistance(result, distances[0]));
  }

  public ShortestPath tracePath(String jobId, String source, String vertex) {
    ResultCatalog.Result result = results.openResult(jobId);
    RemoteCells cells = new RemoteCells(result, source);
    long target =
        resolver.resolveVertices(result.snapshot(), "vertex", List.of(vertex)).addresses()[0];
    long sourceAddress = result.requireDistances().getSpec().sourceAddresses()[cells.sourceIndex];
    PathTracer.Route route =
        new PathTracer(
                result.layout(), cells, sourceAddress, limiter.getRequestBytes() / BYTES_PER_ARC)
            .traceRoute(target);
    List<PathArc> arcs = route.arcs();
    List<String> tails = nameTails(result, arcs);
    WeightFormat format = result.layout().weightFormat();
    List<ShortestPath.Edge> edges = new ArrayList<>();
    for (int index = 0; index < arcs.size(); index++) {
      boolean isLast = index == arcs.size() - 1;
      edges.add(
          new ShortestPath.Edge(
              Long.toString(arcs.get(index).edgeId()),
              tails.get(index),
              isLast ? vertex : tails.get(index + 1),
              format.format(arcs.get(index).weight()),
              format.format(isLast ? route.distance() : arcs.get(index + 1).tailDistance())));
    }
    return new ShortestPath(source, vertex, formatDistance(result, route.distance()), edges);
  }

  private List<String> nameTails(ResultCatalog.Result result, List<PathArc> arcs) {
    VertexResolver.NameSource names = result.names();
    return names == null
        ? arcs.stream().map(arc -> Long.toString(arc.tailId())).toList()
        : resolver.readNames(
            result.snapshot(), names.textIds(), arcs.stream().mapToLong(PathArc::tail).toArray());
  }

  private static @Nullable String formatDistance(ResultCatalog.Result result, long distance) {
    return distance == WeightFormat.UNREACHABLE
        ? null
        : result.layout().weightFormat().format(distance);
  }

  private long[] serveDistances(VertexLookup lookup) {
    long[] distances = serveColumn(lookup.column(), (_, stored) -> stored.readDistances());
    return Arrays.stream(lookup.localIndexes()).mapToLong(index -> distances[index]).toArray();
  }

  private List<PathArc> serveVertices(VertexLookup lookup) {
    int cellIndex = lookup.column().cellIndex();
    return serveColumn(
        lookup.column(),
        (result, stored) ->
            CellTracer.traceVertices(
                result.layout(), result.cells(), cellIndex, stored, lookup.localIndexes()));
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
                lookup.hubDistances()));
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
        distances = result.readDistances(column.cellIndex(), column.sourceIndex());
        columns.put(column, distances);
      }
      return distances;
    }
  }

  /** The cells of one source, on their holders. */
  private final class RemoteCells implements PathCells {
    final int sourceIndex;
    private final ResultCatalog.Result result;
    private final Set<Integer> prefetchedCells = ConcurrentHashMap.newKeySet();
    private int traceCount;

    RemoteCells(ResultCatalog.Result result, String source) {
      this.result = result;
      sourceIndex = result.requireDistances().findSourceIndexes(List.of(source))[0];
    }

    @Override
    public CompletableFuture<long[]> readDistances(int cellIndex, int[] localIndexes) {
      return callCell(cellIndex, READ_DISTANCES, column -> new VertexLookup(column, localIndexes));
    }

    @Override
    public CompletableFuture<List<PathArc>> traceVertices(int cellIndex, int[] localIndexes) {
      if (++traceCount >= PREFETCH_CALL_COUNT) {
        prefetchRoute(cellIndex);
      }
      return callCell(cellIndex, TRACE_VERTICES, column -> new VertexLookup(column, localIndexes));
    }

    /** Runs ahead of the search, so that the cells of a route are decoded in parallel. */
    private void prefetchRoute(int cellIndex) {
      if (prefetchedCells.add(cellIndex)) {
        var _ = callCell(cellIndex, PREFETCH, column -> column).thenAccept(this::prefetchRoute);
      }
    }

    @Override
    public CompletableFuture<List<PathArc>> traceHubs(
        int cellIndex, int[] hubIndexes, long[] hubDistances) {
      return callCell(
          cellIndex, TRACE_HUBS, column -> new HubLookup(column, hubIndexes, hubDistances));
    }

    private <Q, R> CompletableFuture<R> callCell(
        int cellIndex, RpcMethod<Q, R> method, Function<Column, Q> request) {
      Column column = new Column(result.job().jobId(), sourceIndex, cellIndex);
      return caller.callHolder(result.getBlobId(cellIndex), method, request.apply(column));
    }
  }
}
