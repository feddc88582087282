package io.deltaspan.query.lookup;

import static java.util.stream.Collectors.groupingBy;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.api.Distance;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.common.SingleFlight;
import io.deltaspan.engine.path.PathArc;
import io.deltaspan.engine.path.PathCells;
import io.deltaspan.engine.path.PathCells.CellVertices;
import io.deltaspan.engine.path.PathTracer;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.ScatterGather.Request;
import io.deltaspan.query.ScatterGather.Workload;
import io.deltaspan.query.lookup.ColumnService.HubLookup;
import io.deltaspan.query.lookup.ColumnService.Preload;
import io.deltaspan.query.lookup.ColumnService.Source;
import io.deltaspan.query.lookup.ColumnService.TraceLookup;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.VertexResolver;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers {@code distance} and {@code path} by calls to the nodes that store the cells. */
public final class DistanceQuery {
  /**
   * The memory of an arc in a path search, with its share of the hash tables, but without its
   * distance's words.
   */
  private static final int BYTES_PER_ARC = 216;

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

  /** Most routes of a source pass the same few hubs, each of which costs a call to every node. */
  private final Cache<HubKey, List<PathArc>> hubArcs;

  private final Cache<String, Boolean> preloadedJobs =
      Caffeine.newBuilder().maximumSize(1000).expireAfterAccess(Duration.ofMinutes(10)).build();
  private final SingleFlight<HubKey, List<PathArc>> hubLoads = new SingleFlight<>();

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
    columns = new ColumnService(results, replicaNodes, resources);
    pacer =
        new ReadPacer(
            resources.threadCount(), resources.memory()::hasStageReservations, System::nanoTime);
    hubArcs =
        Caffeine.newBuilder()
            .maximumWeight(resources.requestBytes() / 4 / BYTES_PER_ARC)
            .weigher((HubKey _, List<PathArc> arcs) -> 1 + arcs.size())
            .expireAfterAccess(Duration.ofMinutes(10))
            .executor(Runnable::run)
            .build();
  }

  /** Precedes each read that a client requests; see {@link ReadPacer}. */
  public void awaitTurn() {
    pacer.awaitTurn();
  }

  public Distance readDistance(String jobId, String source, String vertex) {
    return pacer.measureRead(
        () -> results.readResult(jobId, result -> readDistance(result, source, vertex)));
  }

  public ShortestPath tracePath(String jobId, String source, String vertex) {
    return pacer.measureRead(
        () -> results.readResult(jobId, result -> tracePath(result, source, vertex)));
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
    long[] distances = cells.traceVertices(List.of(target), 0, 0).getFirst().distances();
    long distance = result.layout().weightFormat().toDistanceLayout().roundDistance(distances, 0);
    return new Distance(source, vertex, formatDistance(result, distance));
  }

  private ShortestPath tracePath(ResultCatalog.Result result, String source, String vertex) {
    RemoteCells cells = new RemoteCells(result, source);
    cells.startPreloading();
    long target = resolver.resolveAddresses(result.snapshot(), "vertex", List.of(vertex))[0];
    long sourceAddress = result.requireDistances().getSpec().sourceAddresses()[cells.sourceIndex];
    WeightFormat format = result.layout().weightFormat();
    DistanceLayout arithmetic = format.toDistanceLayout();
    long arcBytes = BYTES_PER_ARC + (long) Long.BYTES * arithmetic.getWordCount();
    long maxArcCount = resources.requestBytes() / arcBytes;
    PathTracer.Route route =
        resources.readWithSpillStore(
            spillDirectory,
            store ->
                new PathTracer(result.layout(), cells, sourceAddress, maxArcCount, store)
                    .traceRoute(target));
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
    ShortestPath path =
        new ShortestPath(source, vertex, formatDistance(result, route.distance()), edges);
    return result.requireDistances().getSpec().inbound() ? reversePath(path, format) : path;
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

  /** The cells of one source, on their replica nodes. */
  private final class RemoteCells implements PathCells {
    final int sourceIndex;
    private final ResultCatalog.Result result;
    private final Source source;

    RemoteCells(ResultCatalog.Result result, String sourceName) {
      this.result = result;
      sourceIndex = result.requireDistances().findSourceIndexes(List.of(sourceName))[0];
      source = new Source(results.createReference(result), sourceIndex);
    }

    @Override
    public List<Trace> traceVertices(
        List<CellVertices> vertices, long minHubKey, int prefetchArcCount) {
      List<Request<TraceLookup>> requests =
          vertices.stream()
              .map(
                  cell ->
                      new Request<>(
                          result.getBlobId(cell.cellIndex()),
                          new TraceLookup(source, cell, minHubKey, prefetchArcCount)))
              .toList();
      return replicaNodes.gatherResponses(Workload.LOOKUP, columns.vertexTracing, requests);
    }

    @Override
    public List<PathArc> traceHubs(int[] hubIndexes, long[] distance, long minHubKey) {
      return hubIndexes.length > 1
          ? callAllCells(hubIndexes, distance, minHubKey)
          : hubLoads.getOrLoad(
              hubArcs.asMap(),
              new HubKey(result.job().jobId(), sourceIndex, hubIndexes[0]),
              () -> callAllCells(hubIndexes, distance, minHubKey));
    }

    private List<PathArc> callAllCells(int[] hubIndexes, long[] distance, long minHubKey) {
      int[] starts =
          ScatterGather.cutRuns(
              listFirstReplicaNodes(),
              Math.min(MAX_RANGE_CELL_COUNT, columns.countTracedCells(result)));
      List<Request<HubLookup>> requests = new ArrayList<>();
      for (int run = 0; run + 1 < starts.length; run++) {
        HubLookup lookup =
            new HubLookup(source, starts[run], starts[run + 1], hubIndexes, distance, minHubKey);
        requests.add(new Request<>(result.getBlobId(starts[run]), lookup));
      }
      return replicaNodes.gatherResponses(Workload.LOOKUP, columns.hubTracing, requests).stream()
          .flatMap(trace -> trace.arcs().stream())
          .toList();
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
