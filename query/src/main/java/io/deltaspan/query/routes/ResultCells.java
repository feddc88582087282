package io.deltaspan.query.routes;

import io.deltaspan.common.Futures;
import io.deltaspan.engine.route.ArcList;
import io.deltaspan.engine.route.RouteCells;
import io.deltaspan.engine.route.RouteOptions;
import io.deltaspan.engine.route.RouteTracer;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.VertexResolver;
import io.deltaspan.query.routes.CellCall.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads vertices in any cells of one result, with one round trip per method. Thread-safe. */
public final class ResultCells implements RouteCells {
  /** Fewer sources leave most lanes of a sweep empty, and more gain nothing. */
  private static final int MIN_BLOCK_SOURCE_COUNT = 8;

  public static final int MAX_BLOCK_SOURCE_COUNT = 64;

  /** The tight arcs of a block in all cells, which must stay cached until it is traced. */
  private static final long BLOCK_BYTES = 32 << 20;

  private final RouteService service;
  private final ResultCatalog.Result result;
  private final ScatterGather.Read read;

  ResultCells(RouteService service, ResultCatalog.Result result) {
    this.service = service;
    this.result = result;
    read = service.replicaNodes.startRead(ScatterGather.Workload.ROUTE);
  }

  public ResultCatalog.Result getResult() {
    return result;
  }

  /**
   * Returns the distance of each pair, or {@code UNREACHABLE} if it exceeds {@code limit}.
   *
   * @param preparesRoutes whether the caller traces the routes next, so that one sweep serves both
   */
  public long[] readPairs(int[] sources, long[] addresses, long limit, boolean preparesRoutes) {
    long[] distances =
        readColumns(
            createHeader(preparesRoutes ? Operation.PREPARE_PAIRS : Operation.READ_PAIRS, 1, null),
            addresses,
            indexes -> KeyGroups.selectInts(sources, indexes),
            limit)[0];
    for (int pair = 0; pair < distances.length; pair++) {
      distances[pair] = distances[pair] <= limit ? distances[pair] : WeightFormat.UNREACHABLE;
    }
    return distances;
  }

  /** Returns the {@code count} nearest of the ascending {@code sources} for each vertex. */
  public NearestSources readNearest(int[] sources, long[] addresses, long limit, int count) {
    long[][] columns =
        readColumns(
            createHeader(Operation.READ_NEAREST, count, null), addresses, _ -> sources, limit);
    return new NearestSources(
        count, Arrays.stream(columns[0]).mapToInt(source -> (int) source).toArray(), columns[1]);
  }

  /**
   * Returns for each cell those of the ascending {@code sources} whose distances up to {@code
   * limit} may differ from those of {@code baseSources} in {@code base}.
   */
  public List<long[]> findChangedSources(
      ResultCatalog.Result base, int[] sources, int[] baseSources, long limit) {
    ResultCatalog catalog = service.results;
    CellCall.Header header =
        new CellCall.Header(
            catalog.createReference(result),
            Operation.COMPARE,
            1,
            null,
            catalog.createReference(base));
    List<Query> queries =
        IntStream.range(0, result.layout().countCells())
            .mapToObj(cell -> new Query(cell, sources, baseSources, new long[] {limit}))
            .toList();
    return callCells(header, queries).stream().map(columns -> columns[0]).toList();
  }

  /** Returns the integer id, or the key of the text id, of each vertex. */
  public long[] readIds(long[] addresses) {
    return readColumns(createHeader(Operation.READ_IDS, 1, null), addresses, _ -> new int[0], 0)[0];
  }

  /** Returns the id of each vertex as text. */
  public List<String> readNames(long[] addresses) {
    VertexResolver.NameSource names = result.names();
    return names == null
        ? Arrays.stream(readIds(addresses)).mapToObj(Long::toString).toList()
        : service.resolver.readNames(result.snapshot(), names.textIds(), addresses);
  }

  /** Returns the codes of the longitudes and those of the latitudes. */
  long[][] readCoordinates(long[] addresses) {
    return readColumns(
        createHeader(Operation.READ_COORDINATES, 1, null), addresses, _ -> new int[0], 0);
  }

  /** Returns two columns at most, with the header's count of values for each of the addresses. */
  private long[][] readColumns(
      CellCall.Header header, long[] addresses, Function<int[], int[]> sourceSelector, long limit) {
    int[] cells = new int[addresses.length];
    int[] vertices = new int[addresses.length];
    for (int index = 0; index < addresses.length; index++) {
      cells[index] = VertexAddress.getCellIndex(addresses[index]);
      vertices[index] = VertexAddress.getLocalIndex(addresses[index]);
    }
    KeyGroups byCell = KeyGroups.groupByKey(cells);
    List<Query> queries = new ArrayList<>();
    for (int cell : byCell.listKeys()) {
      int[] indexes = byCell.listIndexes(cell);
      queries.add(
          new Query(
              cell,
              sourceSelector.apply(indexes),
              KeyGroups.selectInts(vertices, indexes),
              new long[] {limit}));
    }
    List<long[][]> responses = callCells(header, queries);
    int count = header.count();
    long[][] columns = new long[queries.isEmpty() ? 2 : responses.getFirst().length][];
    for (int column = 0; column < columns.length; column++) {
      columns[column] = new long[count * addresses.length];
      int position = 0;
      for (long[][] response : responses) {
        for (int offset = 0; offset < response[column].length; position++) {
          for (int rank = 0; rank < count; rank++) {
            columns[column][count * byCell.order()[position] + rank] = response[column][offset++];
          }
        }
      }
    }
    return columns;
  }

  /**
   * Returns how many sources are swept and traced together, whatever the cluster: a power of two.
   */
  public static int countBlockSources(SnapshotLayout layout) {
    long hubNeighborCount = layout.hubCount() == 0 ? 0 : layout.vertexCount() / 8;
    long exposedBytes =
        (layout.boundaryVertexCount() + hubNeighborCount)
            * layout.weightFormat().toDistanceLayout().getWordCount()
            * Long.BYTES;
    long sourceBytes = 1 + layout.edgeCount() / 4 + exposedBytes;
    return Integer.highestOneBit(
        Math.clamp(BLOCK_BYTES / sourceBytes, MIN_BLOCK_SOURCE_COUNT, MAX_BLOCK_SOURCE_COUNT));
  }

  /** Returns a tracer that takes the memory of one task of the {@link RouteService}. */
  public RouteTracer createTracer(RouteOptions options) {
    SnapshotLayout layout = result.layout();
    int sumWordCount =
        options.listSumLayouts().stream().mapToInt(DistanceLayout::getWordCount).sum();
    return new RouteTracer(
        layout,
        this,
        options,
        result.requireDistances().getSpec().sourceAddresses(),
        countBlockSources(layout),
        service.taskBytes / (RouteTracer.BYTES_PER_ARC + 3L * Long.BYTES * sumWordCount));
  }

  @Override
  public List<long[]> readDistances(List<Query> queries) {
    return callCells(createHeader(Operation.READ_EXPOSED, 1, null), queries).stream()
        .map(columns -> columns[0])
        .toList();
  }

  @Override
  public List<ArcList> walkBack(List<Query> queries, RouteOptions options, int prefetchCount) {
    return callCells(createHeader(Operation.WALK_BACK, prefetchCount, options), queries).stream()
        .map(ArcList::fromColumns)
        .toList();
  }

  private CellCall.Header createHeader(
      Operation operation, int count, @Nullable RouteOptions options) {
    return new CellCall.Header(
        service.results.createReference(result), operation, count, options, null);
  }

  private List<long[][]> callCells(CellCall.Header header, List<Query> queries) {
    return Futures.awaitResult(
        read.scatterRequests(
            service.cellCalls,
            queries.stream()
                .map(
                    query ->
                        new ScatterGather.Request<>(
                            result.getBlobId(query.cellIndex()), new CellCall(header, query)))
                .toList()));
  }
}
