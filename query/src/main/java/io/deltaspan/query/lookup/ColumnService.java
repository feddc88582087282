package io.deltaspan.query.lookup;

import io.deltaspan.engine.path.CellTracer;
import io.deltaspan.engine.path.PathCells.CellVertices;
import io.deltaspan.engine.path.PathCells.Trace;
import io.deltaspan.engine.strategy.SourceDistances;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.ScatterGather.Service;
import io.deltaspan.query.result.ColumnCache;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.storage.BlobId;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** The requests of a {@link DistanceQuery}, as the node that stores the cell serves them. */
final class ColumnService {
  /** One source of a result. */
  record Source(ResultCatalog.Reference result, int sourceIndex) {}

  record TraceLookup(Source source, CellVertices vertices, long minHubKey, int prefetchArcCount) {}

  /** Covers the cells from {@code firstCell} to {@code endCell}, exclusive. */
  record HubLookup(
      Source source,
      int firstCell,
      int endCell,
      int[] hubIndexes,
      long[] distance,
      long minHubKey) {}

  private static final RpcMethod.Codec<Trace> TRACE =
      new RpcMethod.Codec<>(Trace::encode, Trace::decode);

  final Service<TraceLookup, Trace> vertexTracing;
  final Service<HubLookup, Trace> hubTracing;

  private final ResultCatalog results;
  private final ScatterGather replicaNodes;
  private final ReadResources resources;
  private final ColumnCache columns;

  ColumnService(ResultCatalog results, ScatterGather replicaNodes, ReadResources resources) {
    this.results = results;
    this.replicaNodes = replicaNodes;
    this.resources = resources;
    columns = new ColumnCache(resources.requestBytes());
    vertexTracing =
        replicaNodes.registerService(
            new RpcMethod<>("query.trace", RpcMethod.Codec.forJson(TraceLookup.class), TRACE),
            lookup -> submitLookup(lookup.source(), result -> traceVertices(result, lookup)));
    hubTracing =
        replicaNodes.registerService(
            new RpcMethod<>("query.trace-hubs", RpcMethod.Codec.forJson(HubLookup.class), TRACE),
            lookup -> submitLookup(lookup.source(), result -> traceHubs(result, lookup)));
  }

  private <T> CompletableFuture<T> submitLookup(
      Source source, Function<ResultCatalog.Result, T> reader) {
    return results.startRead(
        source.result(),
        result ->
            resources
                .lookups()
                .submitTask(0, results.guardRead(source.result(), () -> reader.apply(result))));
  }

  private Trace traceVertices(ResultCatalog.Result result, TraceLookup lookup) {
    return createTracer(result, lookup.source(), lookup.vertices().cellIndex(), lookup.minHubKey())
        .traceVertices(lookup.vertices(), lookup.prefetchArcCount());
  }

  private Trace traceHubs(ResultCatalog.Result result, HubLookup lookup) {
    CellTracer tracer =
        createTracer(result, lookup.source(), lookup.firstCell(), lookup.minHubKey());
    IntToLongFunction minimumOfCell =
        cell -> result.requireDistances().readMinimum(cell, lookup.source().sourceIndex());
    return new Trace(
        new long[0],
        IntStream.range(lookup.firstCell(), lookup.endCell())
            .mapToObj(
                cell ->
                    tracer.traceHubs(cell, lookup.hubIndexes(), lookup.distance(), minimumOfCell))
            .flatMap(List::stream)
            .toList());
  }

  private CellTracer createTracer(
      ResultCatalog.Result result, Source source, int firstCell, long minHubKey) {
    SourceDistances distances = result.requireDistances().openSource(source.sourceIndex(), columns);
    // Without the index, a cell is decoded whole, which is better spread over the threads.
    IntPredicate isLocalCell =
        cell ->
            distances.isIndexed()
                && isReadTogether(result.getBlobId(firstCell), result.getBlobId(cell));
    return new CellTracer(result.layout(), result.cells(), distances, isLocalCell, minHubKey);
  }

  /** A node caches the cells of which it is the first replica node, or stands in for that. */
  private boolean isReadTogether(BlobId firstPart, BlobId part) {
    return replicaNodes.isReplicaNode(part)
        && replicaNodes
            .findFirstReplicaNode(part)
            .equals(replicaNodes.findFirstReplicaNode(firstPart));
  }
}
