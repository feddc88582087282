package io.deltaspan.query.lookup;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.engine.path.CellTracer;
import io.deltaspan.engine.path.PathCells.CellVertices;
import io.deltaspan.engine.path.PathCells.PageStart;
import io.deltaspan.engine.path.PathCells.Trace;
import io.deltaspan.engine.strategy.SourceDistances;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellAttributes;
import io.deltaspan.format.snapshot.EdgeAttribute;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.ScatterGather.Service;
import io.deltaspan.query.result.ColumnCache;
import io.deltaspan.query.result.DistanceResult;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.storage.BlobId;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** The requests of a {@link DistanceQuery}, as the node that stores the cell serves them. */
final class ColumnService {
  /** One source of a result. */
  record Source(ResultCatalog.Reference result, int sourceIndex) {}

  record TraceLookup(
      Source source,
      CellVertices vertices,
      long minHubKey,
      int prefetchArcCount,
      int maxArcCount) {}

  record PageLookup(
      Source source,
      PageStart start,
      long head,
      long[] distance,
      long minHubKey,
      int maxArcCount) {}

  /** Its response has the values by row and attribute. */
  record AttributeLookup(
      Source source, int cellIndex, int[] rows, List<EdgeAttribute> attributes) {}

  private record AttributeKey(int cellIndex, String name)
      implements PartSource.DerivedKey<long[]> {}

  /** Covers the cells from {@code firstCell} to {@code endCell}, exclusive. */
  record HubLookup(
      Source source,
      int firstCell,
      int endCell,
      int[] hubIndexes,
      long[] distance,
      long minHubKey,
      int maxArcCount) {}

  /** Loads what reads need of {@code cells} and of the groups above them. */
  record Preload(Source source, List<Integer> cells) {}

  /** The cached size of a cell's arcs. */
  private static final int PRELOADED_BYTES_PER_EDGE = 18;

  /** The same with the cell's sweep. */
  private static final long TRACED_BYTES_PER_EDGE = 40;

  /** Enough to have the code of a route compiled. */
  private static final int PRELOADED_ARC_COUNT = 64;

  private static final PartSource.DerivedKey<Boolean> IS_PRELOADED =
      new PartSource.DerivedKey<>() {};

  private static final RpcMethod.Codec<Trace> TRACE =
      new RpcMethod.Codec<>(Trace::encode, Trace::decode);

  final Service<TraceLookup, Trace> vertexTracing;
  final Service<HubLookup, Trace> hubTracing;
  final Service<PageLookup, Trace> pageTracing;
  final Service<AttributeLookup, long[][]> attributeReading;
  final Service<Preload, Boolean> preloading;

  private final ResultCatalog results;
  private final ScatterGather replicaNodes;
  private final ReadResources resources;
  private final ColumnCache columns;
  private final Cache<String, Boolean> preloadedJobs =
      Caffeine.newBuilder().maximumSize(100).build();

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
    pageTracing =
        replicaNodes.registerService(
            new RpcMethod<>("query.trace-page", RpcMethod.Codec.forJson(PageLookup.class), TRACE),
            lookup -> submitLookup(lookup.source(), result -> tracePage(result, lookup)));
    attributeReading =
        replicaNodes.registerService(
            RpcMethod.forJson("query.attributes", AttributeLookup.class, long[][].class),
            lookup -> submitLookup(lookup.source(), result -> readAttributes(result, lookup)));
    preloading =
        replicaNodes.registerService(
            RpcMethod.forJson("query.preload", Preload.class, Boolean.class),
            preload ->
                results.startRead(
                    preload.source().result(), result -> preloadCells(result, preload)));
  }

  /**
   * Takes as many cells as have room for their arcs in an eighth of the node's budget, one at a
   * time, so that the first reads have the other threads.
   */
  private CompletableFuture<Boolean> preloadCells(ResultCatalog.Result result, Preload preload) {
    DistanceResult distances = result.requireDistances();
    if (preloadedJobs.asMap().putIfAbsent(result.job().jobId(), true) != null
        || !distances.openSource(preload.source().sourceIndex(), columns).isIndexed()) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<?> tasks = CompletableFuture.completedFuture(true);
    Set<Integer> groups = new HashSet<>();
    long freeBytes = 2 * resources.requestBytes();
    for (int cell : preload.cells()) {
      freeBytes -= (long) PRELOADED_BYTES_PER_EDGE * result.layout().cellEdgeCounts()[cell];
      if (freeBytes >= 0
          && result.layout().cellVertexCounts()[cell] > 0
          && (groups.add(distances.findGroup(cell))
              || result.cells().findComposed(cell, IS_PRELOADED) == null)) {
        result.cells().putComposed(cell, IS_PRELOADED, true, 0);
        CellVertices vertex =
            new CellVertices(cell, new int[1], new long[] {WeightFormat.OVERFLOW});
        TraceLookup lookup =
            new TraceLookup(
                preload.source(), vertex, 0, PRELOADED_ARC_COUNT, 2 * PRELOADED_ARC_COUNT);
        tasks =
            tasks.thenCompose(
                _ -> resources.preloads().submitTask(0, () -> traceVertices(result, lookup)));
      }
    }
    // A failure would only repeat the work on another node.
    return tasks.handle((_, _) -> true);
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
        .traceVertices(lookup.vertices(), lookup.prefetchArcCount(), lookup.maxArcCount());
  }

  private Trace traceHubs(ResultCatalog.Result result, HubLookup lookup) {
    return createTracer(result, lookup.source(), lookup.firstCell(), lookup.minHubKey())
        .traceHubs(
            lookup.firstCell(),
            lookup.endCell(),
            lookup.hubIndexes(),
            lookup.distance(),
            openMinima(result, lookup.source()),
            lookup.maxArcCount());
  }

  private Trace tracePage(ResultCatalog.Result result, PageLookup lookup) {
    return createTracer(result, lookup.source(), lookup.start().cellIndex(), lookup.minHubKey())
        .tracePage(
            lookup.start(),
            lookup.head(),
            lookup.distance(),
            openMinima(result, lookup.source()),
            lookup.maxArcCount());
  }

  private static IntToLongFunction openMinima(ResultCatalog.Result result, Source source) {
    return cell -> result.requireDistances().readMinimum(cell, source.sourceIndex());
  }

  private static long[][] readAttributes(ResultCatalog.Result result, AttributeLookup lookup) {
    long[][] values = new long[lookup.rows().length][lookup.attributes().size()];
    for (int index = 0; index < lookup.attributes().size(); index++) {
      EdgeAttribute attribute = lookup.attributes().get(index);
      long[] column =
          result
              .cells()
              .getDerived(
                  new AttributeKey(lookup.cellIndex(), attribute.name()),
                  () -> CellAttributes.readColumn(result.cells(), lookup.cellIndex(), attribute),
                  rows -> 8L * rows.length);
      for (int row = 0; row < values.length; row++) {
        values[row][index] = column[lookup.rows()[row]];
      }
    }
    return values;
  }

  private CellTracer createTracer(
      ResultCatalog.Result result, Source source, int firstCell, long minHubKey) {
    SourceDistances distances = result.requireDistances().openSource(source.sourceIndex(), columns);
    int maxCellCount = countTracedCells(result);
    Set<Integer> localCells = new HashSet<>(Set.of(firstCell));
    // Without the index, a cell is decoded whole, which is better spread over the threads.
    IntPredicate isLocalCell =
        cell ->
            localCells.contains(cell)
                || (distances.isIndexed()
                    && localCells.size() < maxCellCount
                    && isReadTogether(result.getBlobId(firstCell), result.getBlobId(cell))
                    && localCells.add(cell));
    return new CellTracer(result.layout(), result.cells(), distances, isLocalCell, minHubKey);
  }

  /** Returns the most cells of one lookup, which keeps them in memory even if they are evicted. */
  int countTracedCells(ResultCatalog.Result result) {
    long cellBytes = TRACED_BYTES_PER_EDGE * (1 + result.layout().findMaxDecodedEdges());
    return resources.fitWindow(cellBytes, Integer.MAX_VALUE);
  }

  /** A node caches the cells of which it is the first replica node, or stands in for that. */
  private boolean isReadTogether(BlobId firstPart, BlobId part) {
    return replicaNodes.isReplicaNode(part)
        && replicaNodes
            .findFirstReplicaNode(part)
            .equals(replicaNodes.findFirstReplicaNode(firstPart));
  }
}
