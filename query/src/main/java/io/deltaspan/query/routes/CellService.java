package io.deltaspan.query.routes;

import io.deltaspan.engine.route.ArcList;
import io.deltaspan.engine.route.CellWalker;
import io.deltaspan.engine.route.RouteCells.Query;
import io.deltaspan.engine.route.RouteCells.Walk;
import io.deltaspan.engine.route.RouteOptions;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellCoordinates;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.result.ResultCatalog;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Answers each {@link CellCall} on a node that stores the cell. */
public final class CellService {
  private static final PartSource.DerivedKey<long[]> IDS_KEY = new PartSource.DerivedKey<>() {};

  /** The rows of sweeps, and the decoding of an ordinary cell's arcs. */
  private static final int TASK_BYTES = 32 << 20;

  /** The decoding of a larger cell's arcs and of one attribute, and the bits of a batch. */
  private static final int BYTES_PER_EDGE = 160;

  /** Bounds a response, even if a node with more memory has asked for it. */
  private static final int MAX_RESPONSE_BYTES = 16 << 20;

  /** A sweep holds a batch of distances as rows and as columns. */
  private static final int BYTES_PER_WORD = 2 * Long.BYTES;

  private final ResultCatalog results;
  private final ReadResources resources;
  private final StoredCell.Caches caches;

  CellService(ResultCatalog results, ReadResources resources, long cacheBytes) {
    this.results = results;
    this.resources = resources;
    caches = StoredCell.Caches.create(cacheBytes);
  }

  /** Returns the integer ids, or the keys of the text ids, of a cell's local indexes. */
  public static long[] loadVertexIds(PartSource cells, int cellIndex) {
    SnapshotReader snapshot = SnapshotReader.open(cells);
    return snapshot.loadView(
        cellIndex, IDS_KEY, () -> snapshot.readVertexIds(cellIndex), ids -> 8L * ids.length);
  }

  CompletableFuture<long[][]> submitCall(CellCall call) {
    ResultCatalog.Reference baseReference = call.header().base();
    return results.startRead(
        call.header().result(),
        result ->
            baseReference == null
                ? submitTask(result, call, cell -> answerCall(result, cell, call))
                : results.startRead(
                    baseReference,
                    base ->
                        submitTask(
                            result,
                            call,
                            cell ->
                                results
                                    .guardRead(
                                        baseReference,
                                        () ->
                                            new long[][] {
                                              cell.findChangedSources(base, call.query())
                                            })
                                    .get())));
  }

  private static long estimateTaskBytes(
      ResultCatalog.Result result, StoredCell cell, CellCall call) {
    Query query = call.query();
    CellCall.Header header = call.header();
    long edgeCount =
        switch (header.operation()) {
          case PREPARE_PAIRS, READ_EXPOSED, WALK_BACK ->
              result.layout().countDecodedEdges(query.cellIndex());
          case READ_PAIRS, READ_NEAREST, COMPARE, READ_IDS, READ_COORDINATES -> 0;
        };
    RouteOptions options = header.options();
    long responseBytes =
        options == null
            ? 0
            : parseWalk(result, query, options).maxArcCount() * estimateArcBytes(result, options);
    int sourceCount =
        query.sources().length > 0 ? query.sources().length : header.hubs().sources().length;
    return Math.max(TASK_BYTES, BYTES_PER_EDGE * edgeCount)
        + BYTES_PER_WORD * cell.countBatchWords(sourceCount)
        + responseBytes;
  }

  private static long estimateArcBytes(ResultCatalog.Result result, RouteOptions options) {
    return ArcList.estimateArcBytes(result.layout().weightFormat().toDistanceLayout(), options);
  }

  private static Walk parseWalk(ResultCatalog.Result result, Query query, RouteOptions options) {
    return Walk.fromQuery(query, MAX_RESPONSE_BYTES / estimateArcBytes(result, options));
  }

  private CompletableFuture<long[][]> submitTask(
      ResultCatalog.Result result, CellCall call, Function<StoredCell, long[][]> reader) {
    Function<Runnable, StoredCell> opener =
        yieldPoint -> new StoredCell(result, call.query().cellIndex(), caches, yieldPoint);
    long resultCount = call.header().base() == null ? 1 : 2;
    return resources.submitYieldingRead(
        resources.routes(),
        resultCount * estimateTaskBytes(result, opener.apply(() -> {}), call),
        yieldPoint ->
            results
                .guardRead(call.header().result(), () -> reader.apply(opener.apply(yieldPoint)))
                .get());
  }

  private static long[][] answerCall(ResultCatalog.Result result, StoredCell cell, CellCall call) {
    Query query = call.query();
    PartSource parts = result.cells();
    return switch (call.header().operation()) {
      case READ_PAIRS -> new long[][] {cell.readPairs(query)};
      case PREPARE_PAIRS -> new long[][] {cell.preparePairs(query)};
      case READ_NEAREST -> cell.readNearest(query, call.header().count());
      case COMPARE -> throw new IllegalArgumentException("the header of COMPARE lacks its base");
      case READ_IDS ->
          new long[][] {
            KeyGroups.selectLongs(loadVertexIds(parts, query.cellIndex()), query.vertices())
          };
      case READ_COORDINATES -> {
        CellCoordinates points = CellCoordinates.load(parts, query.cellIndex());
        yield new long[][] {
          KeyGroups.selectLongs(points.longitudeCodes(), query.vertices()),
          KeyGroups.selectLongs(points.latitudeCodes(), query.vertices())
        };
      }
      case READ_EXPOSED ->
          new long[][] {CellWalker.readDistances(result.layout(), parts, cell, query)};
      case WALK_BACK -> {
        RouteOptions options = Objects.requireNonNull(call.header().options());
        Walk walk = parseWalk(result, query, options);
        yield CellWalker.walkBack(result.layout(), parts, cell, walk, call.header().hubs(), options)
            .toColumns();
      }
    };
  }
}
