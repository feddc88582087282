package io.deltaspan.engine.path;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.SpillStore;
import io.deltaspan.engine.path.PathCells.CellVertices;
import io.deltaspan.engine.path.PathCells.Trace;
import io.deltaspan.engine.route.ArcKind;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Recovers a shortest path from stored distances, by walking back from its last vertex.
 *
 * <p>It follows the rule of {@link ArcKind}. From a vertex without a descending arc, a
 * breadth-first search over level arcs, lower edge ids first, finds the nearest vertex that has one
 * or is the source. The distance then falls, so the walk ends even on zero-weight cycles.
 *
 * <p>The arcs come from the nodes ({@link CellTracer}), which return the whole stretch of a route
 * in their cells at once. The request for the distances of tails on another node also returns the
 * next stretch, so the walk costs one round trip per node. The arcs that enter a hub are spread
 * over all cells, which are asked in parallel. Only tight arcs are retained: in a power-law graph,
 * the other candidates of a few hundred hubs are a large share of all edges. They are a cache,
 * which the routes of one tracer share and which is dropped when it is full. The queue of the
 * breadth-first search spills to disk, so a region of equal distance takes a bit of heap per
 * vertex.
 *
 * <p>There, zero weights also join thousands of hubs in one region of equal distance. A search that
 * fills a batch of hubs therefore reads the smallest distance of any hub once, by which the cells
 * exclude most candidates, and doubles its batches while their candidates are few
 * (journal/routes.md). An instance belongs to one thread.
 */
public final class PathTracer {
  /**
   * The path's rounded length, {@code UNREACHABLE} without one, and its arcs from the source on.
   */
  public record Route(long distance, List<PathArc> arcs) {}

  /** The responses of one round trip; {@code distances} has those of the requested vertices. */
  private record Candidates(Long2ObjectOpenHashMap<long[]> distances, List<PathArc> arcs) {}

  private static final Comparator<PathArc> BY_EDGE_ID = Comparator.comparingLong(PathArc::edgeId);

  /** The hubs that one round trip asks for at first. */
  private static final int MIN_BATCH_HUB_COUNT = 16;

  /** Batches grow while their candidates take less than this share of the arc limit. */
  private static final double BATCH_ARC_SHARE = 0.125;

  /** Bounds a batch of vertices other than hubs, each of which has few arcs. */
  private static final int ARCS_PER_BATCH_VERTEX = 64;

  /** The arcs that all cells together prefetch in one round trip, if the arc limit allows it. */
  private static final int MAX_PREFETCH_ARC_COUNT = 16_384;

  /** Per arc of the limit: the heap of a region's queue, and that of its visited vertices' bits. */
  private static final int REGION_BYTES_PER_ARC = 100;

  private static final long NOT_READ = -1;

  private final SnapshotLayout layout;
  private final DistanceLayout arithmetic;
  private final PathCells cells;
  private final long source;
  private final long maxArcCount;
  private final SpillStore spillStore;
  private final long maxRegionBytes;
  private final Long2ObjectOpenHashMap<List<PathArc>> tightArcsOfHead =
      new Long2ObjectOpenHashMap<>();

  /** The candidates that came with the last request for distances. */
  private Candidates nextStretch = new Candidates(new Long2ObjectOpenHashMap<>(), List.of());

  private long arcCount;
  private int batchHubLimit = MIN_BATCH_HUB_COUNT;
  private long minHubKey = NOT_READ;

  /**
   * The search takes about the memory of {@code maxArcCount} arcs; a longer route is refused. It
   * sets the heap limit of {@code spillStore}, which the caller closes.
   */
  public PathTracer(
      SnapshotLayout layout,
      PathCells cells,
      long source,
      long maxArcCount,
      SpillStore spillStore) {
    this.layout = layout;
    arithmetic = layout.weightFormat().toDistanceLayout();
    this.cells = cells;
    this.source = source;
    this.maxArcCount = maxArcCount;
    this.spillStore = spillStore;
    maxRegionBytes = REGION_BYTES_PER_ARC * Math.min(maxArcCount, Integer.MAX_VALUE);
    spillStore.setHeapLimit(maxRegionBytes);
  }

  public Route traceRoute(long target) {
    long maxKey =
        tightArcsOfHead.containsKey(target) ? PathCells.NOT_TRACED : WeightFormat.OVERFLOW;
    nextStretch = traceVertices(createRequest(LongStream.of(target), maxKey));
    long[] distance = nextStretch.distances.get(target);
    long length = arithmetic.roundDistance(distance, 0);
    List<PathArc> reversed = new ArrayList<>();
    long vertex = target;
    while (length != WeightFormat.UNREACHABLE && vertex != source) {
      reversed.addAll(findDescent(vertex, distance));
      checkRouteLength(reversed.size());
      vertex = reversed.getLast().tail();
      distance = Objects.requireNonNull(reversed.getLast().tailDistance());
    }
    return new Route(length, reversed.reversed());
  }

  /** Returns the arcs, last first, from the source or from a smaller distance to {@code start}. */
  private List<PathArc> findDescent(long start, long[] distance) {
    try (SpillingLongList queue = new SpillingLongList(spillStore);
        SpillingLongList heads = new SpillingLongList(spillStore)) {
      queue.addValue(start);
      heads.addValue(0);
      return searchRegion(queue, heads, distance);
    }
  }

  private List<PathArc> searchRegion(
      SpillingLongList queue, SpillingLongList heads, long[] distance) {
    long start = queue.getValue(0);
    Map<Integer, BitSet> queuedOfCell = new HashMap<>();
    long bitCount = 0;
    for (long index = 0; index < queue.getSize(); index++) {
      List<PathArc> tightArcs = getTightArcs(queue, index, distance);
      PathArc descending = findDescendingArc(tightArcs, distance);
      if (descending != null) {
        return followHeads(descending, queue, heads, index, distance);
      }
      for (PathArc arc : tightArcs) {
        if (arc.tail() == source) {
          return followHeads(arc, queue, heads, index, distance);
        }
        BitSet queued =
            queuedOfCell.computeIfAbsent(VertexAddress.getCellIndex(arc.tail()), _ -> new BitSet());
        if (arc.tail() != start && !queued.get(VertexAddress.getLocalIndex(arc.tail()))) {
          bitCount -= queued.length();
          queued.set(VertexAddress.getLocalIndex(arc.tail()));
          bitCount += queued.length();
          queue.addValue(arc.tail());
          heads.addValue(index);
        }
      }
      requireCapacity(
          bitCount,
          Byte.SIZE * maxRegionBytes,
          "the path crosses a region of zero-weight edges in cells with more than %d vertices");
    }
    throw new DeltaspanException(
        ErrorCode.DATA_LOST,
        "no edge yields the stored distance "
            + layout.weightFormat().format(arithmetic.roundDistance(distance, 0)));
  }

  private void checkRouteLength(long edgeCount) {
    requireCapacity(edgeCount, maxArcCount, "the path has more than %d edges");
  }

  private static void requireCapacity(long count, long maxCount, String reason) {
    if (count > maxCount) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          reason.formatted(maxCount) + ", the limit for this node's memory");
    }
  }

  /**
   * Returns the arcs, last first, from {@code first}, which enters {@code queue[index]}, to the
   * queue's first vertex. {@code heads} has the index of the vertex that queued each.
   */
  private List<PathArc> followHeads(
      PathArc first, SpillingLongList queue, SpillingLongList heads, long index, long[] distance) {
    try (SpillingLongList vertices = new SpillingLongList(spillStore)) {
      for (long tail = index; tail != 0; tail = heads.getValue(tail)) {
        vertices.addValue(queue.getValue(heads.getValue(tail)));
        checkRouteLength(vertices.getSize());
      }
      List<PathArc> arcs = new ArrayList<>(List.of(first));
      for (long step = 0; step < vertices.getSize(); step++) {
        long tail = arcs.getLast().head();
        arcs.add(
            getTightArcs(vertices, step, distance).stream()
                .filter(arc -> arc.tail() == tail)
                .findFirst()
                .orElseThrow());
      }
      return arcs.reversed();
    }
  }

  /** Returns the arcs of {@code vertices[index]} by edge id. A miss also fetches the next ones. */
  private List<PathArc> getTightArcs(SpillingLongList vertices, long index, long[] distance) {
    long vertex = vertices.getValue(index);
    if (!tightArcsOfHead.containsKey(vertex)
        && nextStretch.arcs.stream().anyMatch(arc -> arc.head() == vertex)) {
      evictArcsIfFull();
      storeTightArcs(new long[] {vertex}, distance, nextStretch);
    }
    while (!tightArcsOfHead.containsKey(vertex)) {
      fetchBatch(vertices, index, distance);
    }
    return tightArcsOfHead.get(vertex);
  }

  private void evictArcsIfFull() {
    if (arcCount > maxArcCount) {
      tightArcsOfHead.clear();
      arcCount = 0;
    }
  }

  /** A grown batch of hubs that exceeds the arc limit is discarded, and the next one is smaller. */
  private void fetchBatch(SpillingLongList vertices, long start, long[] distance) {
    // The batch omits the cached vertices, so an eviction must precede its selection.
    evictArcsIfFull();
    LongArrayList batch = new LongArrayList();
    int hubCount = 0;
    long maxSize = Math.max(MIN_BATCH_HUB_COUNT, maxArcCount / ARCS_PER_BATCH_VERTEX);
    for (long index = start;
        index < vertices.getSize() && hubCount < batchHubLimit && batch.size() - hubCount < maxSize;
        index++) {
      long vertex = vertices.getValue(index);
      if (!tightArcsOfHead.containsKey(vertex)) {
        batch.add(vertex);
        hubCount += layout.findHubIndex(vertex) < 0 ? 0 : 1;
      }
    }
    if (hubCount == batchHubLimit && minHubKey == NOT_READ) {
      minHubKey = readMinHubKey();
    }
    long[] heads = batch.toLongArray();
    Candidates candidates = fetchCandidates(heads, distance);
    if (candidates.arcs.size() <= maxArcCount || batchHubLimit == MIN_BATCH_HUB_COUNT) {
      storeTightArcs(heads, distance, candidates);
    }
    if (candidates.arcs.size() > BATCH_ARC_SHARE * (double) maxArcCount) {
      batchHubLimit = Math.max(MIN_BATCH_HUB_COUNT, batchHubLimit / 2);
    } else if (hubCount == batchHubLimit) {
      batchHubLimit *= 2;
    }
  }

  private long readMinHubKey() {
    LongStream hubs = IntStream.range(0, layout.hubCount()).mapToLong(layout::getHubAddress);
    return traceVertices(createRequest(hubs, PathCells.NOT_TRACED)).distances.values().stream()
        .mapToLong(distance -> distance[0])
        .min()
        .orElseThrow();
  }

  /** Returns the descending one of lowest edge id among tight arcs. */
  private static @Nullable PathArc findDescendingArc(List<PathArc> arcs, long[] headDistance) {
    return arcs.stream()
        .filter(
            arc ->
                arc.tailDistance() != null && Arrays.compare(arc.tailDistance(), headDistance) < 0)
        .min(BY_EDGE_ID)
        .orElse(null);
  }

  /**
   * Stores the tight arcs of {@code heads}, all at {@code distance}, and of prefetched vertices.
   */
  private void storeTightArcs(long[] heads, long[] distance, Candidates fetched) {
    List<PathArc> candidates = fetched.arcs;
    Long2ObjectOpenHashMap<long[]> distances = fetched.distances;
    Arrays.stream(heads).forEach(head -> distances.put(head, distance));
    // Each prefetched head is the tail of an arc whose distance its cell knew.
    candidates.stream()
        .filter(arc -> arc.tailDistance() != null)
        .forEach(arc -> distances.put(arc.tail(), arc.tailDistance()));
    nextStretch = traceUnknownTails(candidates, distances, heads.length == 1);
    distances.putAll(nextStretch.distances);
    // A cell may repeat the candidates of vertices that it returned before.
    List<PathArc> tightArcs =
        candidates.stream()
            .filter(arc -> !tightArcsOfHead.containsKey(arc.head()))
            .filter(
                arc ->
                    ArcKind.classifyArc(
                            arithmetic,
                            distances.get(arc.tail()),
                            0,
                            arc.weight(),
                            distances.get(arc.head()),
                            0)
                        != ArcKind.SLACK)
            .map(arc -> arc.withTailDistance(distances.get(arc.tail())))
            .sorted(BY_EDGE_ID)
            .toList();
    arcCount += Math.max(tightArcs.size(), heads.length);
    Arrays.stream(heads).forEach(head -> tightArcsOfHead.put(head, new ArrayList<>(2)));
    tightArcs.forEach(
        arc -> tightArcsOfHead.computeIfAbsent(arc.head(), _ -> new ArrayList<>(2)).add(arc));
  }

  /** With {@code isTraced}, a tail is also traced if its arc proves to be descending. */
  private Candidates traceUnknownTails(
      List<PathArc> candidates, Long2ObjectOpenHashMap<long[]> distances, boolean isTraced) {
    Long2LongMap maxKeyOfTail = new Long2LongOpenHashMap();
    for (PathArc arc : candidates) {
      if (!distances.containsKey(arc.tail())) {
        long maxKey =
            isTraced && arc.weight() > 0
                ? arithmetic.fromDouble(
                    arithmetic.toDouble(distances.get(arc.head())[0])
                        - arithmetic.toDouble(arithmetic.toKey(arc.weight())))
                : PathCells.NOT_TRACED;
        maxKeyOfTail.mergeLong(arc.tail(), maxKey, Math::max);
      }
    }
    return traceVertices(maxKeyOfTail);
  }

  private Candidates fetchCandidates(long[] heads, long[] distance) {
    LongStream vertices = Arrays.stream(heads).filter(head -> layout.findHubIndex(head) < 0);
    int[] hubIndexes =
        Arrays.stream(heads)
            .mapToInt(layout::findHubIndex)
            .filter(hubIndex -> hubIndex >= 0)
            .toArray();
    Candidates candidates = traceVertices(createRequest(vertices, WeightFormat.OVERFLOW));
    if (hubIndexes.length > 0) {
      candidates.arcs.addAll(cells.traceHubs(hubIndexes, distance, getHubBound()));
    }
    return candidates;
  }

  private long getHubBound() {
    return minHubKey == NOT_READ ? 0 : minHubKey;
  }

  private static Long2LongMap createRequest(LongStream vertices, long maxTracedKey) {
    Long2LongMap request = new Long2LongOpenHashMap();
    vertices.forEach(vertex -> request.put(vertex, maxTracedKey));
    return request;
  }

  /** {@code request} maps each vertex to its element of {@link CellVertices#maxTracedKeys}. */
  private Candidates traceVertices(Long2LongMap request) {
    List<CellVertices> vertices = groupByCell(request);
    int prefetchArcCount =
        (int) Math.min(MAX_PREFETCH_ARC_COUNT, BATCH_ARC_SHARE / 2 * (double) maxArcCount);
    Iterator<Trace> traces =
        cells
            .traceVertices(vertices, getHubBound(), prefetchArcCount / Math.max(1, vertices.size()))
            .iterator();
    Candidates candidates = new Candidates(new Long2ObjectOpenHashMap<>(), new ArrayList<>());
    for (CellVertices cell : vertices) {
      Trace trace = traces.next();
      candidates.arcs.addAll(trace.arcs());
      for (int index = 0; index < cell.localIndexes().length; index++) {
        candidates.distances.put(
            VertexAddress.pack(cell.cellIndex(), cell.localIndexes()[index]),
            arithmetic.getDistance(trace.distances(), index));
      }
    }
    return candidates;
  }

  private static List<CellVertices> groupByCell(Long2LongMap request) {
    Map<Integer, LongArrayList> addressesOfCell = new TreeMap<>();
    for (long address : request.keySet()) {
      addressesOfCell
          .computeIfAbsent(VertexAddress.getCellIndex(address), _ -> new LongArrayList())
          .add(address);
    }
    return addressesOfCell.entrySet().stream()
        .map(
            cell ->
                new CellVertices(
                    cell.getKey(),
                    cell.getValue().longStream().mapToInt(VertexAddress::getLocalIndex).toArray(),
                    cell.getValue().longStream().map(request::get).toArray()))
        .toList();
  }
}
