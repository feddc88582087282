package io.deltaspan.server.query;

import io.deltaspan.api.Distance;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.common.Futures;
import io.deltaspan.engine.path.PathArc;
import io.deltaspan.engine.path.PathCells;
import io.deltaspan.engine.path.PathTracer;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.server.query.ColumnService.Column;
import io.deltaspan.server.query.ColumnService.HubLookup;
import io.deltaspan.server.query.ColumnService.TraceLookup;
import io.deltaspan.server.query.ColumnService.VertexLookup;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers {@code distance} and {@code path} by calls to the nodes that store the cells. */
public final class DistanceQuery {
  /**
   * The memory of an arc in a path search, with its share of the hash tables, but without its
   * distance's words.
   */
  private static final int BYTES_PER_ARC = 216;

  /** A route that has needed this many calls is taken to be long, and its cells are prefetched. */
  private static final int PREFETCH_CALL_COUNT = 3;

  private final ResultCatalog results;
  private final VertexResolver resolver;
  private final HolderCaller caller;
  private final ReadLimiter limiter;

  public DistanceQuery(
      ResultCatalog results, VertexResolver resolver, HolderCaller caller, ReadLimiter limiter) {
    this.results = results;
    this.resolver = resolver;
    this.caller = caller;
    this.limiter = limiter;
    new ColumnService(results, limiter).registerMethods(caller.getEndpoint());
  }

  public Distance readDistance(String jobId, String source, String vertex) {
    ResultCatalog.Result result = results.openResult(jobId);
    RemoteCells cells = new RemoteCells(result, source);
    long address =
        resolver.resolveVertices(result.snapshot(), "vertex", List.of(vertex)).addresses()[0];
    int[] localIndexes = {VertexAddress.getLocalIndex(address)};
    long[] distances =
        Futures.awaitResult(cells.readDistances(VertexAddress.getCellIndex(address), localIndexes));
    long distance = result.layout().weightFormat().toDistanceLayout().roundDistance(distances, 0);
    return new Distance(source, vertex, formatDistance(result, distance));
  }

  public ShortestPath tracePath(String jobId, String source, String vertex) {
    ResultCatalog.Result result = results.openResult(jobId);
    RemoteCells cells = new RemoteCells(result, source);
    long target =
        resolver.resolveVertices(result.snapshot(), "vertex", List.of(vertex)).addresses()[0];
    long sourceAddress = result.requireDistances().getSpec().sourceAddresses()[cells.sourceIndex];
    WeightFormat format = result.layout().weightFormat();
    DistanceLayout arithmetic = format.toDistanceLayout();
    long arcBytes = BYTES_PER_ARC + (long) Long.BYTES * arithmetic.getWordCount();
    PathTracer.Route route =
        new PathTracer(result.layout(), cells, sourceAddress, limiter.getRequestBytes() / arcBytes)
            .traceRoute(target);
    List<PathArc> arcs = route.arcs();
    List<String> tails = nameTails(result, arcs);
    List<ShortestPath.Edge> edges = new ArrayList<>();
    for (int index = 0; index < arcs.size(); index++) {
      boolean isLast = index == arcs.size() - 1;
      edges.add(
          new ShortestPath.Edge(
              Long.toString(arcs.get(index).edgeId()),
              tails.get(index),
              isLast ? vertex : tails.get(index + 1),
              format.format(arcs.get(index).weight()),
              format.format(
                  isLast
                      ? route.distance()
                      : arithmetic.roundDistance(
                          Objects.requireNonNull(arcs.get(index + 1).tailDistance()), 0))));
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
      return callCell(
          cellIndex,
          ColumnService.READ_DISTANCES,
          column -> new VertexLookup(column, localIndexes));
    }

    @Override
    public CompletableFuture<List<PathArc>> traceVertices(
        int cellIndex, int[] localIndexes, long minHubKey) {
      if (++traceCount >= PREFETCH_CALL_COUNT) {
        prefetchRoute(cellIndex);
      }
      return callCell(
          cellIndex,
          ColumnService.TRACE_VERTICES,
          column -> new TraceLookup(column, localIndexes, minHubKey));
    }

    /** Runs ahead of the search, so that the cells of a route are decoded in parallel. */
    private void prefetchRoute(int cellIndex) {
      if (prefetchedCells.add(cellIndex)) {
        var _ =
            callCell(cellIndex, ColumnService.PREFETCH, column -> column)
                .thenAccept(this::prefetchRoute);
      }
    }

    @Override
    public CompletableFuture<List<PathArc>> traceHubs(
        int cellIndex, int[] hubIndexes, long[] distance, long minHubKey) {
      return callCell(
          cellIndex,
          ColumnService.TRACE_HUBS,
          column -> new HubLookup(column, hubIndexes, distance, minHubKey));
    }

    private <Q, R> CompletableFuture<R> callCell(
        int cellIndex, RpcMethod<Q, R> method, Function<Column, Q> request) {
      Column column = new Column(result.job().jobId(), sourceIndex, cellIndex);
      return caller.callHolder(result.getBlobId(cellIndex), method, request.apply(column));
    }
  }
}
