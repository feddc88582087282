package io.deltaspan.query.routes;

import io.deltaspan.engine.route.ArcList;
import io.deltaspan.engine.route.RouteCells;
import io.deltaspan.engine.route.RouteOptions;
import io.deltaspan.engine.route.RouteTracer;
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

/** Reads vertices in any cells of one result, with one round trip per method. Thread-safe. */
public final class ResultCells implements RouteCells {
  /** Fewer sources leave most lanes of a sweep empty, and more gain nothing. */
  static final int MIN_BLOCK_SOURCE_COUNT = 8;

  public static final int MAX_BLOCK_SOURCE_COUNT = 64;

  /** The tight arcs of a piece in all cells, which should stay cached until it is traced. */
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
            createHeader(preparesRoutes ? Operation.PREPARE_PAIRS : Operation.READ_PAIRS, 1),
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
        readColumns(createHeader(Operation.READ_NEAREST, count), addresses, _ -> sources, limit);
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
            Hubs.NONE,
            catalog.createReference(base));
    List<Query> queries =
        IntStream.range(0, result.layout().countCells())
            .mapToObj(cell -> new Query(cell, sources, baseSources, new long[] {limit}))
            .toList();
    return callCells(header, queries).stream().map(columns -> columns[0]).toList();
  }

  /** Returns the integer id, or the key of the text id, of each vertex. */
  public long[] readIds(long[] addresses) {
    return readColumns(createHeader(Operation.READ_IDS, 1), addresses, _ -> new int[0], 0)[0];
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
    return readColumns(createHeader(Operation.READ_COORDINATES, 1), addresses, _ -> new int[0], 0);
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
   * Returns how many sources with routes in all cells are swept together, whatever the cluster: a
   * power of two.
   */
  public static int countBlockSources(SnapshotLayout layout) {
    return Integer.highestOneBit(
        Math.clamp(
            BLOCK_BYTES / estimateSourceBytes(layout),
            MIN_BLOCK_SOURCE_COUNT,
            MAX_BLOCK_SOURCE_COUNT));
  }

  /** Estimates the cached tight arcs of one source in all cells. */
  private static long estimateSourceBytes(SnapshotLayout layout) {
    long hubNeighborCount = layout.hubCount() == 0 ? 0 : layout.vertexCount() / 8;
    long exposedBytes =
        (layout.boundaryVertexCount() + hubNeighborCount)
            * layout.weightFormat().toDistanceLayout().getWordCount()
            * Long.BYTES;
    return 1 + layout.edgeCount() / 4 + exposedBytes;
  }

  /** Returns how many tight arcs, each of a source in a cell, one task may keep in the caches. */
  long countBlockSweeps() {
    SnapshotLayout layout = result.layout();
    long nodeCount =
        IntStream.range(0, layout.countCells())
            .mapToObj(cell -> service.replicaNodes.findFirstReplicaNode(result.getBlobId(cell)))
            .distinct()
            .count();
    long sweepBytes = RecentValues.ENTRY_BYTES + estimateSourceBytes(layout) / layout.countCells();
    return Math.max(
        (long) countBlockSources(layout) * layout.countCells(),
        nodeCount * service.cacheBytes / 2 / service.getExecutor().countThreads() / sweepBytes);
  }

  public RouteTracer createTracer(RouteOptions options, RouteTracer.Memory memory) {
    return new RouteTracer(
        result.layout(),
        this,
        options,
        result.requireDistances().getSpec().sourceAddresses(),
        countBlockSweeps(),
        memory);
  }

  @Override
  public List<long[]> readDistances(List<Query> queries) {
    return callCells(createHeader(Operation.READ_EXPOSED, 1), queries).stream()
        .map(columns -> columns[0])
        .toList();
  }

  @Override
  public List<ArcList> walkBack(List<Walk> walks, Hubs hubs, RouteOptions options) {
    CellCall.Header header =
        new CellCall.Header(
            service.results.createReference(result), Operation.WALK_BACK, 1, options, hubs, null);
    return callCells(header, walks.stream().map(Walk::toQuery).toList()).stream()
        .map(ArcList::fromColumns)
        .toList();
  }

  private CellCall.Header createHeader(Operation operation, int count) {
    return new CellCall.Header(
        service.results.createReference(result), operation, count, null, Hubs.NONE, null);
  }

  private List<long[][]> callCells(CellCall.Header header, List<Query> queries) {
    return read.gatherResponses(
        service.cellCalls,
        queries.stream()
            .map(
                query ->
                    new ScatterGather.Request<>(
                        result.getBlobId(query.cellIndex()), new CellCall(header, query)))
            .toList());
  }
}
