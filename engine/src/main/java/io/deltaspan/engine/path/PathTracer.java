package io.deltaspan.engine.path;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.SpillStore;
import io.deltaspan.engine.path.PathCells.CellVertices;
import io.deltaspan.engine.path.PathCells.PageStart;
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
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.StreamSupport;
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
 * vertex. The responses of a round trip have a share of the arc limit, and a vertex with more
 * candidates is read in pages, and sorted on disk.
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

  /** The responses of one round trip have at most this part of the arc limit. */
  private static final int ROUND_DIVISOR = 2;

  /** A cell lists all arcs of a vertex for each page, so small pages are slow. */
  private static final int PAGE_ARC_COUNT = 8192;

  private static final long NOT_READ = -1;

  private final SnapshotLayout layout;
  private final DistanceLayout arithmetic;
  private final PathCells cells;
  private final long source;
  private final long maxArcCount;
  private final int maxRoundArcCount;
  private final long maxBatchVertexCount;
  private final SpillStore spillStore;
  private final long maxRegionBytes;
  private final Long2ObjectOpenHashMap<List<PathArc>> tightArcsOfHead =
      new Long2ObjectOpenHashMap<>();

  /** The candidates that came with the last request for distances. */
  private Candidates nextStretch = new Candidates(new Long2ObjectOpenHashMap<>(), List.of());

  /** The tight arcs of the last vertex that had too many for the cache. */
  private @Nullable LevelArcSorter spilledArcs;

  private long arcCount;
  private long batchVertexLimit;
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
    maxRoundArcCount = Math.clamp(maxArcCount / ROUND_DIVISOR, 1, Integer.MAX_VALUE);
    maxBatchVertexCount = Math.max(MIN_BATCH_HUB_COUNT, maxArcCount / ARCS_PER_BATCH_VERTEX);
    batchVertexLimit = maxBatchVertexCount;
    this.spillStore = spillStore;
    maxRegionBytes = REGION_BYTES_PER_ARC * Math.min(maxArcCount, Integer.MAX_VALUE);
    spillStore.setHeapLimit(maxRegionBytes);
  }

  public Route traceRoute(long target) {
    List<PathArc> reversed = new ArrayList<>();
    long length =
        walkRoute(
            target,
            arcs -> {
              reversed.addAll(arcs);
              checkRouteLength(reversed.size());
            });
    return new Route(length, reversed.reversed());
  }

  /**
   * Passes the arcs of a route of any length to {@code consumer}, in parts and last first. Returns
   * the route's rounded length.
   */
  public long walkRoute(long target, Consumer<List<PathArc>> consumer) {
    long maxKey =
        tightArcsOfHead.containsKey(target) ? PathCells.NOT_TRACED : WeightFormat.OVERFLOW;
    nextStretch = traceVertices(createRequest(LongStream.of(target), maxKey));
    long[] distance = nextStretch.distances.get(target);
    long length = arithmetic.roundDistance(distance, 0);
    long vertex = target;
    while (length != WeightFormat.UNREACHABLE && vertex != source) {
      List<PathArc> descent = findDescent(vertex, distance);
      consumer.accept(descent);
      vertex = descent.getLast().tail();
      distance = Objects.requireNonNull(descent.getLast().tailDistance());
    }
    return length;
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
      Iterable<PathArc> tightArcs = getTightArcs(queue, index, distance);
      PathArc descending =
          tightArcs instanceof List<PathArc> cached ? findDescendingArc(cached, distance) : null;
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
            StreamSupport.stream(getTightArcs(vertices, step, distance).spliterator(), false)
                .filter(arc -> arc.tail() == tail)
                .findFirst()
                .orElseThrow());
      }
      return arcs.reversed();
    }
  }

  /** Returns the arcs of {@code vertices[index]} by edge id. A miss also fetches the next ones. */
  private Iterable<PathArc> getTightArcs(SpillingLongList vertices, long index, long[] distance) {
    long vertex = vertices.getValue(index);
    if (!tightArcsOfHead.containsKey(vertex)
        && nextStretch.arcs.stream().anyMatch(arc -> arc.head() == vertex)) {
      evictArcsIfFull();
      storeTightArcs(new long[] {vertex}, distance, nextStretch);
    }
    while (!tightArcsOfHead.containsKey(vertex)) {
      if (spilledArcs != null && spilledArcs.head == vertex) {
        return spilledArcs;
      }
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

  /** A batch whose candidates exceed a round is answered in part, and the next one is smaller. */
  private void fetchBatch(SpillingLongList vertices, long start, long[] distance) {
    // The batch omits the cached vertices, so an eviction must precede its selection.
    evictArcsIfFull();
    LongArrayList hubs = new LongArrayList();
    LongArrayList others = new LongArrayList();
    for (long index = start;
        index < vertices.getSize()
            && hubs.size() < batchHubLimit
            && others.size() < batchVertexLimit;
        index++) {
      long vertex = vertices.getValue(index);
      if (!tightArcsOfHead.containsKey(vertex)) {
        (layout.findHubIndex(vertex) < 0 ? others : hubs).add(vertex);
      }
    }
    if (hubs.size() == batchHubLimit && minHubKey == NOT_READ) {
      minHubKey = readMinHubKey();
    }
    Candidates candidates =
        traceVertices(createRequest(others.longStream(), WeightFormat.OVERFLOW));
    LongSet listedHeads = new LongOpenHashSet();
    candidates.arcs.forEach(arc -> listedHeads.add(arc.head()));
    LongArrayList heads = LongArrayList.toList(others.longStream().filter(listedHeads::contains));
    if (heads.size() < others.size()) {
      batchVertexLimit = Math.max(1, others.size() / 2);
    } else if (others.size() == batchVertexLimit) {
      batchVertexLimit = Math.min(maxBatchVertexCount, 2 * batchVertexLimit);
    }
    if (!hubs.isEmpty() && fetchHubArcs(hubs, distance, candidates.arcs)) {
      heads.addAll(hubs);
    }
    if (!heads.isEmpty()) {
      storeTightArcs(heads.toLongArray(), distance, candidates);
    }
    long first = vertices.getValue(start);
    if (!tightArcsOfHead.containsKey(first)
        && (layout.findHubIndex(first) < 0 ? others : hubs).size() == 1) {
      fetchPages(first, distance);
    }
  }

  /**
   * Adds the candidates of {@code hubs} to {@code output}, or returns false if they are too many.
   */
  private boolean fetchHubArcs(LongArrayList hubs, long[] distance, List<PathArc> output) {
    int[] hubIndexes = hubs.longStream().mapToInt(layout::findHubIndex).toArray();
    Trace trace = cells.traceHubs(hubIndexes, distance, getHubBound(), maxRoundArcCount);
    output.addAll(trace.arcs());
    if (!trace.isComplete()) {
      batchHubLimit = Math.max(1, hubs.size() / 2);
    } else if (trace.arcs().size() > BATCH_ARC_SHARE * (double) maxArcCount) {
      batchHubLimit = Math.max(1, batchHubLimit / 2);
    } else if (hubs.size() == batchHubLimit) {
      batchHubLimit *= 2;
    }
    return trace.isComplete();
  }

  /** Keeps the descending arc of {@code head} in the cache, or else all of its level arcs. */
  private void fetchPages(long head, long[] distance) {
    Deque<PageStart> pending = new ArrayDeque<>();
    (layout.findHubIndex(head) < 0
            ? IntStream.of(VertexAddress.getCellIndex(head))
            : IntStream.range(0, layout.countCells()))
        .forEach(cell -> pending.add(new PageStart(cell, 0)));
    LevelArcSorter levelArcs =
        new LevelArcSorter(head, distance, spillStore, Math.max(PAGE_ARC_COUNT, maxArcCount));
    PathArc descending = null;
    // The first round trip finds the cells that have many candidates.
    for (int pageCount = pending.size();
        !pending.isEmpty();
        pageCount = Math.max(1, maxRoundArcCount / PAGE_ARC_COUNT)) {
      List<PathArc> tightArcs = fetchTightPages(pending, pageCount, head, distance);
      if (descending != null) {
        tightArcs.add(descending);
      }
      descending = findDescendingArc(tightArcs, distance);
      if (descending == null) {
        tightArcs.forEach(levelArcs::addArc);
      }
    }
    if (descending == null && levelArcs.getArcCount() > maxRoundArcCount) {
      if (spilledArcs != null) {
        spilledArcs.close();
      }
      spilledArcs = levelArcs;
      return;
    }
    try (levelArcs) {
      List<PathArc> arcs = new ArrayList<>();
      (descending == null ? levelArcs : List.of(descending)).forEach(arcs::add);
      tightArcsOfHead.put(head, arcs);
      arcCount += arcs.size();
    }
  }

  /** Reads the first {@code pageCount} of {@code pending}, and appends their continuations. */
  private List<PathArc> fetchTightPages(
      Deque<PageStart> pending, int pageCount, long head, long[] distance) {
    List<PageStart> starts = new ArrayList<>();
    while (starts.size() < pageCount && !pending.isEmpty()) {
      starts.add(pending.remove());
    }
    List<Trace> pages =
        cells.tracePages(
            starts, head, distance, getHubBound(), Math.max(1, maxRoundArcCount / starts.size()));
    Long2ObjectOpenHashMap<long[]> distances = new Long2ObjectOpenHashMap<>();
    distances.put(head, distance);
    List<PathArc> candidates = new ArrayList<>();
    for (int index = 0; index < starts.size(); index++) {
      candidates.addAll(pages.get(index).arcs());
      if (!pages.get(index).isComplete()) {
        pending.add(new PageStart(starts.get(index).cellIndex(), pages.get(index).nextArc()));
      }
    }
    return new ArrayList<>(selectTightArcs(candidates, distances, false));
  }

  private long readMinHubKey() {
    long minKey = Long.MAX_VALUE;
    for (long start = 0; start < layout.hubCount(); start += maxRoundArcCount) {
      LongStream hubs =
          IntStream.range((int) start, (int) Math.min(layout.hubCount(), start + maxRoundArcCount))
              .mapToLong(layout::getHubAddress);
      for (long[] distance :
          traceVertices(createRequest(hubs, PathCells.NOT_TRACED)).distances.values()) {
        minKey = Math.min(minKey, distance[0]);
      }
    }
    return minKey;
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
    Arrays.stream(heads).forEach(head -> fetched.distances.put(head, distance));
    List<PathArc> tightArcs = selectTightArcs(fetched.arcs, fetched.distances, heads.length == 1);
    arcCount += Math.max(tightArcs.size(), heads.length);
    Arrays.stream(heads).forEach(head -> tightArcsOfHead.put(head, new ArrayList<>(2)));
    tightArcs.forEach(
        arc -> tightArcsOfHead.computeIfAbsent(arc.head(), _ -> new ArrayList<>(2)).add(arc));
  }

  /** Returns the tight ones of {@code candidates} by edge id, and adds their tails' distances. */
  private List<PathArc> selectTightArcs(
      List<PathArc> candidates, Long2ObjectOpenHashMap<long[]> distances, boolean isTraced) {
    // Each prefetched head is the tail of an arc whose distance its cell knew.
    candidates.stream()
        .filter(arc -> arc.tailDistance() != null)
        .forEach(arc -> distances.put(arc.tail(), arc.tailDistance()));
    nextStretch = traceUnknownTails(candidates, distances, isTraced);
    distances.putAll(nextStretch.distances);
    // A cell may repeat the candidates of vertices that it returned before.
    return candidates.stream()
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
    int cellCount = Math.max(1, vertices.size());
    Iterator<Trace> traces =
        cells
            .traceVertices(
                vertices, getHubBound(), prefetchArcCount / cellCount, maxRoundArcCount / cellCount)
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
