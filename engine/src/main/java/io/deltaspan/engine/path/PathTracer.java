package io.deltaspan.engine.path;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.graph.SnapshotLayout;
import io.deltaspan.graph.VertexAddress;
import io.deltaspan.graph.WeightFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Recovers a shortest path from stored distances, by walking back from its last vertex.
 *
 * <p>An arc is <em>tight</em> if its tail's distance plus its weight is its head's distance. A
 * tight arc is <em>descending</em> if the tail's distance is smaller, and <em>level</em> if it is
 * equal: its weight is zero, or is lost in the rounding of a float64 sum. A vertex with a
 * descending arc is entered by the one of lowest edge id. From any other, a breadth-first search
 * over level arcs, lower edge ids first, finds the nearest vertex that has one or is the source.
 * The distance then falls, so the walk ends even on zero-weight cycles. The rule refers only to
 * distances and edge ids, so the path does not depend on cells, hubs, Δ or the index.
 *
 * <p>The arcs come from the cells ({@link CellTracer}), which return the whole stretch of a route
 * inside them at once. The walk therefore costs two round trips per cell, not per edge: one for the
 * arcs, and one for the distances of tails in other cells. The arcs that enter a hub are spread
 * over all cells, which are asked in parallel. Only tight arcs are retained: in a power-law graph,
 * the other candidates of a few hundred hubs are a large share of all edges.
 */
public final class PathTracer {
  /** The path's length, {@code UNREACHABLE} without one, and its arcs from the source on. */
  public record Route(long distance, List<PathArc> arcs) {}

  private static final Comparator<PathArc> BY_EDGE_ID = Comparator.comparingLong(PathArc::edgeId);

  /** Bounds the hubs whose candidates are in memory at once. */
  private static final int MAX_BATCH_HUB_COUNT = 16;

  private final SnapshotLayout layout;
  private final PathCells cells;
  private final long source;
  private final long maxArcCount;
  private final Long2ObjectOpenHashMap<List<PathArc>> tightArcsOfHead =
      new Long2ObjectOpenHashMap<>();
  private long arcCount;

  /** A search that needs to hold more than {@code maxArcCount} arcs is refused. */
  public PathTracer(SnapshotLayout layout, PathCells cells, long source, long maxArcCount) {
    this.layout = layout;
    this.cells = cells;
    this.source = source;
    this.maxArcCount = maxArcCount;
  }

  public Route traceRoute(long target) {
    long length = readDistances(LongStream.of(target)).get(target);
    List<PathArc> reversed = new ArrayList<>();
    long vertex = target;
    for (long distance = length; length != WeightFormat.UNREACHABLE && vertex != source; ) {
      reversed.addAll(findDescent(vertex, distance));
      vertex = reversed.getLast().tail();
      distance = reversed.getLast().tailDistance();
    }
    return new Route(length, reversed.reversed());
  }

  /** Returns the arcs, last first, from the source or from a smaller distance to {@code start}. */
  private List<PathArc> findDescent(long start, long distance) {
    Long2ObjectOpenHashMap<PathArc> leavingArcs = new Long2ObjectOpenHashMap<>(2);
    for (long[] frontier = {start}; frontier.length > 0; ) {
      LongArrayList nextFrontier = new LongArrayList();
      for (int index = 0; index < frontier.length; index++) {
        if (!tightArcsOfHead.containsKey(frontier[index])) {
          fetchTightArcs(selectBatch(frontier, index), distance);
        }
        List<PathArc> tightArcs = tightArcsOfHead.get(frontier[index]);
        PathArc descending = findDescendingArc(tightArcs, distance);
        if (descending != null) {
          return followArcs(descending, start, leavingArcs);
        }
        for (PathArc arc : tightArcs) {
          if (arc.tail() == source) {
            return followArcs(arc, start, leavingArcs);
          }
          if (arc.tail() != start && leavingArcs.putIfAbsent(arc.tail(), arc) == null) {
            nextFrontier.add(arc.tail());
          }
        }
      }
      frontier = nextFrontier.toLongArray();
    }
    throw new DeltaspanException(
        ErrorCode.DATA_LOST,
        "no edge yields the stored distance " + layout.weightFormat().format(distance));
  }

  private static List<PathArc> followArcs(
      PathArc first, long end, Long2ObjectOpenHashMap<PathArc> leavingArcs) {
    List<PathArc> arcs = new ArrayList<>(List.of(first));
    while (arcs.getLast().head() != end) {
      arcs.add(leavingArcs.get(arcs.getLast().head()));
    }
    return arcs.reversed();
  }

  /** Returns the next vertices of {@code frontier}, from {@code start}, whose arcs are missing. */
  private long[] selectBatch(long[] frontier, int start) {
    LongArrayList batch = new LongArrayList();
    int hubCount = 0;
    for (int index = start; index < frontier.length && hubCount < MAX_BATCH_HUB_COUNT; index++) {
      if (!tightArcsOfHead.containsKey(frontier[index])) {
        batch.add(frontier[index]);
        if (HubAddresses.findHubIndex(layout, frontier[index]) != HubAddresses.NOT_A_HUB) {
          hubCount++;
        }
      }
    }
    return batch.toLongArray();
  }

  static boolean isTight(WeightFormat format, long tailDistance, long weight, long headDistance) {
    return tailDistance <= headDistance && format.add(tailDistance, weight) == headDistance;
  }

  /** Returns the descending one of lowest edge id among arcs that are tight or of unknown tail. */
  static @Nullable PathArc findDescendingArc(List<PathArc> arcs, long headDistance) {
    return arcs.stream()
        .filter(arc -> arc.tailDistance() != PathArc.UNKNOWN && arc.tailDistance() < headDistance)
        .min(BY_EDGE_ID)
        .orElse(null);
  }

  /**
   * Stores the tight arcs of {@code heads}, all at {@code distance}, and of prefetched vertices.
   */
  private void fetchTightArcs(long[] heads, long distance) {
    List<PathArc> candidates = fetchCandidates(heads, distance);
    checkArcCount(arcCount + candidates.size());
    Long2LongOpenHashMap distances =
        readDistances(
            candidates.stream()
                .filter(arc -> arc.tailDistance() == PathArc.UNKNOWN)
                .mapToLong(PathArc::tail));
    Arrays.stream(heads).forEach(head -> distances.put(head, distance));
    // Each prefetched head is the tail of an arc whose distance its cell knew.
    candidates.stream()
        .filter(arc -> arc.tailDistance() != PathArc.UNKNOWN)
        .forEach(arc -> distances.put(arc.tail(), arc.tailDistance()));
    // A cell may repeat the candidates of vertices that it returned before.
    List<PathArc> tightArcs =
        candidates.stream()
            .filter(arc -> !tightArcsOfHead.containsKey(arc.head()))
            .map(arc -> arc.withTailDistance(distances.get(arc.tail())))
            .filter(
                arc ->
                    isTight(
                        layout.weightFormat(),
                        arc.tailDistance(),
                        arc.weight(),
                        distances.get(arc.head())))
            .sorted(BY_EDGE_ID)
            .toList();
    arcCount += tightArcs.size();
    Arrays.stream(heads).forEach(head -> tightArcsOfHead.put(head, new ArrayList<>(2)));
    tightArcs.forEach(
        arc -> tightArcsOfHead.computeIfAbsent(arc.head(), _ -> new ArrayList<>(2)).add(arc));
  }

  private List<PathArc> fetchCandidates(long[] heads, long distance) {
    List<CompletableFuture<List<PathArc>>> responses = new ArrayList<>();
    groupByCell(
            Arrays.stream(heads)
                .filter(head -> HubAddresses.findHubIndex(layout, head) == HubAddresses.NOT_A_HUB))
        .forEach((cell, indexes) -> responses.add(cells.traceVertices(cell, indexes.toIntArray())));
    int[] hubIndexes =
        Arrays.stream(heads)
            .mapToInt(head -> HubAddresses.findHubIndex(layout, head))
            .filter(hubIndex -> hubIndex != HubAddresses.NOT_A_HUB)
            .toArray();
    long[] hubDistances = new long[hubIndexes.length];
    Arrays.fill(hubDistances, distance);
    for (int cell = 0; hubIndexes.length > 0 && cell < layout.countCells(); cell++) {
      responses.add(cells.traceHubs(cell, hubIndexes, hubDistances));
    }
    return responses.stream().flatMap(response -> Futures.awaitResult(response).stream()).toList();
  }

  private void checkArcCount(long count) {
    if (count > maxArcCount) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "the path search needs more than %d edges, the limit for this node's memory; the path is that long, or crosses a region of zero-weight edges of that size"
              .formatted(maxArcCount));
    }
  }

  private Long2LongOpenHashMap readDistances(LongStream vertices) {
    Map<Integer, IntArrayList> indexesOfCell = groupByCell(vertices.distinct());
    Long2LongOpenHashMap distanceOfVertex = new Long2LongOpenHashMap();
    Map<Integer, CompletableFuture<long[]>> responses = new HashMap<>();
    indexesOfCell.forEach(
        (cell, indexes) -> responses.put(cell, cells.readDistances(cell, indexes.toIntArray())));
    indexesOfCell.forEach(
        (cell, indexes) -> {
          long[] distances = Futures.awaitResult(Objects.requireNonNull(responses.get(cell)));
          for (int index = 0; index < distances.length; index++) {
            distanceOfVertex.put(VertexAddress.pack(cell, indexes.getInt(index)), distances[index]);
          }
        });
    return distanceOfVertex;
  }

  private static Map<Integer, IntArrayList> groupByCell(LongStream addresses) {
    Map<Integer, IntArrayList> indexesOfCell = new TreeMap<>();
    addresses.forEach(
        address ->
            indexesOfCell
                .computeIfAbsent(VertexAddress.getCellIndex(address), _ -> new IntArrayList())
                .add(VertexAddress.getLocalIndex(address)));
    return indexesOfCell;
  }
}
