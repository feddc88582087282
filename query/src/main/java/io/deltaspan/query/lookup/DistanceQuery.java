package io.deltaspan.query.lookup;

import static java.util.stream.Collectors.groupingBy;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.api.Distance;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.SingleFlight;
import io.deltaspan.engine.path.PathArc;
import io.deltaspan.engine.path.PathCells;
import io.deltaspan.engine.path.PathCells.CellVertices;
import io.deltaspan.engine.path.PathCells.Trace;
import io.deltaspan.engine.path.PathTracer;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.EdgeAttribute;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.ScatterGather.Request;
import io.deltaspan.query.ScatterGather.Workload;
import io.deltaspan.query.lookup.ColumnService.HubLookup;
import io.deltaspan.query.lookup.ColumnService.PageLookup;
import io.deltaspan.query.lookup.ColumnService.Preload;
import io.deltaspan.query.lookup.ColumnService.Source;
import io.deltaspan.query.lookup.ColumnService.TraceLookup;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.VertexResolver;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers {@code distance} and {@code path} by calls to the nodes that store the cells. */
public final class DistanceQuery {
  /**
   * The memory of an arc in a path search, with its share of the hash tables, but without its
   * distance's words.
   */
  private static final int BYTES_PER_ARC = 224;

  // An edge of a response, as objects and then as JSON: alone, per sum, and per byte of a text id.
  private static final int BYTES_PER_EDGE = 480;
  private static final int BYTES_PER_SUM = 176;
  private static final int BYTES_PER_NAME_BYTE = 5;

  /** A response up to this size reserves nothing, so that it never waits. */
  private static final int SMALL_RESPONSE_BYTES = 1 << 20;

  private static final int NAME_BATCH_SIZE = 4096;
  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(10);

  /** A node's cells are cut into ranges of at most so many, which its threads share. */
  private static final int MAX_RANGE_CELL_COUNT = 16;

  private record HubKey(String jobId, int sourceIndex, int hubIndex) {}

  private final ResultCatalog results;
  private final VertexResolver resolver;
  private final ScatterGather replicaNodes;
  private final ReadResources resources;
  private final ColumnService columns;
  private final ReadPacer pacer;
  private final Path spillDirectory;

  /**
   * For the responses of long paths. It is apart from that of exports, which may hold theirs long.
   */
  private final MemoryPool responseMemory;

  /** Most routes of a source pass the same few hubs, each of which costs a call to every node. */
  private final Cache<HubKey, Trace> hubArcs;

  private final Cache<String, Boolean> preloadedJobs =
      Caffeine.newBuilder().maximumSize(1000).expireAfterAccess(Duration.ofMinutes(10)).build();
  private final SingleFlight<HubKey, Trace> hubLoads = new SingleFlight<>();

  public DistanceQuery(
      ResultCatalog results,
      VertexResolver resolver,
      ScatterGather replicaNodes,
      ReadResources resources,
      Path spillDirectory) {
    this.spillDirectory = spillDirectory;
    this.results = results;
    this.resolver = resolver;
    this.replicaNodes = replicaNodes;
    this.resources = resources;
    responseMemory = new MemoryPool(4 * resources.requestBytes(), "long paths");
    columns = new ColumnService(results, replicaNodes, resources);
    pacer =
        new ReadPacer(
            resources.threadCount(), resources.memory()::hasStageReservations, System::nanoTime);
    hubArcs =
        Caffeine.newBuilder()
            .maximumWeight(resources.requestBytes() / 4 / BYTES_PER_ARC)
            .weigher((HubKey _, Trace trace) -> 1 + trace.arcs().size())
            .expireAfterAccess(Duration.ofMinutes(10))
            .executor(Runnable::run)
            .build();
  }

  /** Precedes each read that a client requests; see {@link ReadPacer}. */
  public void awaitTurn() {
    pacer.awaitTurn();
  }

  /** With {@code sumNames}, also sums these attributes along the path. */
  public Distance readDistance(String jobId, String source, String vertex, List<String> sumNames) {
    return pacer.measureRead(
        () ->
            results.readResult(
                jobId,
                result ->
                    sumNames.isEmpty()
                        ? readDistance(result, source, vertex)
                        : readSums(result, source, vertex, sumNames)));
  }

  /** {@code holder} must close the reservation that it gets once the response is sent. */
  public ShortestPath tracePath(
      String jobId,
      String source,
      String vertex,
      List<String> sumNames,
      Consumer<MemoryPool.Reservation> holder) {
    MemoryPool.Reservation memory = responseMemory.reserveBytes(0, MEMORY_TIMEOUT);
    holder.accept(memory);
    return pacer.measureRead(
        () ->
            results.readResult(
                jobId, result -> tracePath(result, source, vertex, sumNames, memory)));
  }

  private Distance readDistance(ResultCatalog.Result result, String source, String vertex) {
    RemoteCells cells = new RemoteCells(result, source);
    cells.startPreloading();
    long address = resolver.resolveAddresses(result.snapshot(), "vertex", List.of(vertex))[0];
    CellVertices target =
        new CellVertices(
            VertexAddress.getCellIndex(address),
            new int[] {VertexAddress.getLocalIndex(address)},
            new long[] {PathCells.NOT_TRACED});
    long[] distances = cells.traceVertices(List.of(target), 0, 0, 0).getFirst().distances();
    long distance = result.layout().weightFormat().toDistanceLayout().roundDistance(distances, 0);
    return new Distance(source, vertex, formatDistance(result, distance));
  }

  /** The sums are exact, so the arcs are added as they are found, and no path is too long. */
  private Distance readSums(
      ResultCatalog.Result result, String source, String vertex, List<String> sumNames) {
    RemoteCells cells = new RemoteCells(result, source);
    cells.startPreloading();
    long target = resolver.resolveAddresses(result.snapshot(), "vertex", List.of(vertex))[0];
    PathSums sums =
        new PathSums(replicaNodes, columns, result, cells.source, findAttributes(result, sumNames));
    List<PathArc> pending = new ArrayList<>();
    Consumer<List<PathArc>> adder =
        arcs -> {
          pending.addAll(arcs);
          if (pending.size() >= PathSums.BATCH_ARC_COUNT) {
            sums.addArcs(pending, () -> {});
            pending.clear();
          }
        };
    long distance = cells.runTracer(tracer -> tracer.walkRoute(target, adder));
    sums.addArcs(pending, () -> {});
    return distance == WeightFormat.UNREACHABLE
        ? new Distance(source, vertex, null)
        : new Distance(source, vertex, formatDistance(result, distance), sums.formatSums());
  }

  private static List<EdgeAttribute> findAttributes(
      ResultCatalog.Result result, List<String> names) {
    return names.stream()
        .map(name -> LoadDetail.decode(result.snapshot()).columns().getAttribute(name))
        .distinct()
        .toList();
  }

  private ShortestPath tracePath(
      ResultCatalog.Result result,
      String source,
      String vertex,
      List<String> sumNames,
      MemoryPool.Reservation memory) {
    RemoteCells cells = new RemoteCells(result, source);
    cells.startPreloading();
    long target = resolver.resolveAddresses(result.snapshot(), "vertex", List.of(vertex))[0];
    List<EdgeAttribute> attributes = findAttributes(result, sumNames);
    WeightFormat format = result.layout().weightFormat();
    DistanceLayout arithmetic = format.toDistanceLayout();
    PathTracer.Route route = cells.runTracer(tracer -> tracer.traceRoute(target));
    List<PathArc> arcs = route.arcs();
    long edgeBytes =
        BYTES_PER_EDGE
            + attributes.stream()
                .mapToLong(attribute -> BYTES_PER_SUM + 2L * attribute.name().length())
                .sum();
    LongConsumer reserver =
        nameBytes ->
            reserveResponse(
                memory, arcs.size(), arcs.size() * edgeBytes + BYTES_PER_NAME_BYTE * nameBytes);
    reserver.accept(0);
    List<String> tails = nameTails(result, arcs, reserver);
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
    ShortestPath path =
        new ShortestPath(source, vertex, formatDistance(result, route.distance()), edges);
    ShortestPath travelled = result.isInbound() ? reversePath(path, format) : path;
    if (attributes.isEmpty()) {
      return travelled;
    }
    PathSums sums = new PathSums(replicaNodes, columns, result, cells.source, attributes);
    List<ShortestPath.Edge> summed = new ArrayList<>();
    sums.addArcs(
        result.isInbound() ? arcs.reversed() : arcs,
        () -> summed.add(travelled.edges().get(summed.size()).withSums(sums.formatSums())));
    return new ShortestPath(source, vertex, path.distance(), summed);
  }

  private void reserveResponse(MemoryPool.Reservation memory, int edgeCount, long sizeBytes) {
    if (sizeBytes > responseMemory.getLimitBytes()) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "the %d edges of the path need at least %d MiB with their ids and sums, but this node has %d MiB for paths"
              .formatted(
                  edgeCount,
                  Math.ceilDiv(sizeBytes, 1 << 20),
                  responseMemory.getLimitBytes() >> 20));
    }
    if (sizeBytes > SMALL_RESPONSE_BYTES) {
      memory.resize(sizeBytes, MEMORY_TIMEOUT);
    }
  }

  /**
   * Turns a path of the reversed graph into the direction of travel, with distances from its start.
   */
  private static ShortestPath reversePath(ShortestPath path, WeightFormat format) {
    List<ShortestPath.Edge> edges = new ArrayList<>();
    BigDecimal sum = BigDecimal.ZERO;
    for (ShortestPath.Edge edge : path.edges().reversed()) {
      sum =
          sum.add(
              format.float64()
                  ? new BigDecimal(Double.parseDouble(edge.weight()))
                  : new BigDecimal(edge.weight()));
      // Sums that round at every addition depend on their order.
      String distance =
          edges.size() + 1 == path.edges().size()
              ? Objects.requireNonNull(path.distance())
              : format.formatSum(sum);
      edges.add(
          new ShortestPath.Edge(
              edge.edgeId(),
              /* source= */ edge.target(),
              /* target= */ edge.source(),
              edge.weight(),
              distance));
    }
    return new ShortestPath(path.source(), path.vertex(), path.distance(), edges);
  }

  /** Passes the length of the text ids so far to {@code reserver}, after each batch. */
  private List<String> nameTails(
      ResultCatalog.Result result, List<PathArc> arcs, LongConsumer reserver) {
    VertexResolver.NameSource names = result.names();
    if (names == null) {
      return arcs.stream().map(arc -> Long.toString(arc.tailId())).toList();
    }
    List<String> tails = new ArrayList<>();
    long nameBytes = 0;
    while (tails.size() < arcs.size()) {
      List<PathArc> batch =
          arcs.subList(tails.size(), Math.min(arcs.size(), tails.size() + NAME_BATCH_SIZE));
      for (String name :
          resolver.readNames(
              result.snapshot(),
              names.textIds(),
              batch.stream().mapToLong(PathArc::tail).toArray())) {
        tails.add(name);
        nameBytes += name.getBytes(StandardCharsets.UTF_8).length;
      }
      reserver.accept(nameBytes);
    }
    return tails;
  }

  private static @Nullable String formatDistance(ResultCatalog.Result result, long distance) {
    return distance == WeightFormat.UNREACHABLE
        ? null
        : result.layout().weightFormat().format(distance);
  }

  /** The cells of one source, on their replica nodes. */
  private final class RemoteCells implements PathCells {
    final int sourceIndex;
    private final ResultCatalog.Result result;
    final Source source;

    RemoteCells(ResultCatalog.Result result, String sourceName) {
      this.result = result;
      sourceIndex = result.requireDistances().findSourceIndexes(List.of(sourceName))[0];
      source = new Source(results.createReference(result), sourceIndex);
    }

    <T> T runTracer(Function<PathTracer, T> search) {
      long sourceAddress = result.requireDistances().getSpec().sourceAddresses()[sourceIndex];
      int wordCount = result.layout().weightFormat().toDistanceLayout().getWordCount();
      long maxArcCount = resources.requestBytes() / (BYTES_PER_ARC + (long) Long.BYTES * wordCount);
      return resources.readWithSpillStore(
          spillDirectory,
          store ->
              search.apply(
                  new PathTracer(result.layout(), this, sourceAddress, maxArcCount, store)));
    }

    @Override
    public List<Trace> traceVertices(
        List<CellVertices> vertices, long minHubKey, int prefetchArcCount, int maxArcCount) {
      List<Request<TraceLookup>> requests =
          vertices.stream()
              .map(
                  cell ->
                      new Request<>(
                          result.getBlobId(cell.cellIndex()),
                          new TraceLookup(source, cell, minHubKey, prefetchArcCount, maxArcCount)))
              .toList();
      return replicaNodes.gatherResponses(Workload.LOOKUP, columns.vertexTracing, requests);
    }

    @Override
    public List<Trace> tracePages(
        List<PageStart> starts, long head, long[] distance, long minHubKey, int maxArcCount) {
      List<Request<PageLookup>> requests =
          starts.stream()
              .map(
                  start ->
                      new Request<>(
                          result.getBlobId(start.cellIndex()),
                          new PageLookup(source, start, head, distance, minHubKey, maxArcCount)))
              .toList();
      return replicaNodes.gatherResponses(Workload.LOOKUP, columns.pageTracing, requests);
    }

    @Override
    public Trace traceHubs(int[] hubIndexes, long[] distance, long minHubKey, int maxArcCount) {
      return hubIndexes.length > 1
          ? callAllCells(hubIndexes, distance, minHubKey, maxArcCount)
          : hubLoads.getOrLoad(
              hubArcs.asMap(),
              new HubKey(result.job().jobId(), sourceIndex, hubIndexes[0]),
              () -> callAllCells(hubIndexes, distance, minHubKey, maxArcCount));
    }

    private Trace callAllCells(int[] hubIndexes, long[] distance, long minHubKey, int maxArcCount) {
      int[] starts =
          ScatterGather.cutRuns(
              listFirstReplicaNodes(),
              Math.min(MAX_RANGE_CELL_COUNT, columns.countTracedCells(result)));
      List<Request<HubLookup>> requests = new ArrayList<>();
      for (int run = 0; run + 1 < starts.length; run++) {
        HubLookup lookup =
            new HubLookup(
                source,
                starts[run],
                starts[run + 1],
                hubIndexes,
                distance,
                minHubKey,
                maxArcCount / (starts.length - 1));
        requests.add(new Request<>(result.getBlobId(starts[run]), lookup));
      }
      return Trace.joinTraces(
          replicaNodes.gatherResponses(Workload.LOOKUP, columns.hubTracing, requests));
    }

    /**
     * Calls every first replica node once per result, and ignores the outcome. A route meets its
     * nodes in turn, and would otherwise wait for each to connect and to decode its cells.
     */
    void startPreloading() {
      if (preloadedJobs.asMap().putIfAbsent(result.job().jobId(), true) == null) {
        Thread.startVirtualThread(this::preloadCells);
      }
    }

    private void preloadCells() {
      List<Optional<String>> nodes = listFirstReplicaNodes();
      List<Request<Preload>> requests =
          IntStream.range(0, nodes.size()).boxed().collect(groupingBy(nodes::get)).values().stream()
              .map(
                  cells ->
                      new Request<>(result.getBlobId(cells.getFirst()), new Preload(source, cells)))
              .toList();
      var _ =
          replicaNodes.startRead(Workload.BACKGROUND).scatterRequests(columns.preloading, requests);
    }

    private List<Optional<String>> listFirstReplicaNodes() {
      return IntStream.range(0, result.layout().countCells())
          .mapToObj(cell -> replicaNodes.findFirstReplicaNode(result.getBlobId(cell)))
          .toList();
    }
  }
}
