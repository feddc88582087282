package io.deltaspan.engine.path;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Recovers a shortest path from stored distances, by walking back from its last vertex.
 *
 * <p>An arc is <em>tight</em> if its tail's distance plus its weight is its head's distance, before
 * any final rounding. A tight arc is <em>descending</em> if the tail's distance is smaller, and
 * <em>level</em> if it is equal: its weight is zero, or is lost in the rounding of a float64 sum. A
 * vertex with a descending arc is entered by the one of lowest edge id. From any other, a
 * breadth-first search over level arcs, lower edge ids first, finds the nearest vertex that has one
 * or is the source. The distance then falls, so the walk ends even on zero-weight cycles. The rule
 * refers only to distances and edge ids, so the path does not depend on cells, hubs, Δ or the
 * index.
 *
 * <p>The arcs come from the cells ({@link CellTracer}), which return the whole stretch of a route
 * inside them at once. The walk therefore costs two round trips per cell, not per edge: one for the
 * arcs, and one for the distances of tails in other cells. The arcs that enter a hub are spread
 * over all cells, which are asked in parallel. Only tight arcs are retained: in a power-law graph,
 * the other candidates of a few hundred hubs are a large share of all edges.
 *
 * <p>There, zero weights also join thousands of hubs in one region of equal distance. A search that
 * fills a batch of hubs therefore reads the smallest distance of any hub once, by which the cells
 * exclude most candidates, and doubles its batches while their candidates are few
 * (journal/routes.md).
 */
public final class PathTracer {
  /**
   * The path's rounded length, {@code UNREACHABLE} without one, and its arcs from the source on.
   */
  public record Route(long distance, List<PathArc> arcs) {}

  private static final Comparator<PathArc> BY_EDGE_ID = Comparator.comparingLong(PathArc::edgeId);

  /** The hubs that one round trip asks for at first. */
  private static final int MIN_BATCH_HUB_COUNT = 16;

  /** Batches grow while their candidates take less than this share of the remaining arcs. */
  private static final double BATCH_ARC_SHARE = 0.125;

  private static final long NOT_READ = -1;

  private final SnapshotLayout layout;
  private final DistanceLayout arithmetic;
  private final PathCells cells;
  private final long source;
  private final long maxArcCount;
  private final Long2ObjectOpenHashMap<List<PathArc>> tightArcsOfHead =
      new Long2ObjectOpenHashMap<>();
  private long arcCount;
  private int batchHubLimit = MIN_BATCH_HUB_COUNT;
  private long minHubKey = NOT_READ;

  /** A search that needs to hold more than {@code maxArcCount} arcs is refused. */
  public PathTracer(SnapshotLayout layout, PathCells cells, long source, long maxArcCount) {
    this.layout = layout;
    arithmetic = layout.weightFormat().toDistanceLayout();
    this.cells = cells;
    this.source = source;
    this.maxArcCount = maxArcCount;
  }

  public Route traceRoute(long target) {
    long[] distance = readDistances(LongStream.of(target)).get(target);
    long length = arithmetic.roundDistance(distance, 0);
    List<PathArc> reversed = new ArrayList<>();
    long vertex = target;
    while (length != WeightFormat.UNREACHABLE && vertex != source) {
      reversed.addAll(findDescent(vertex, distance));
      vertex = reversed.getLast().tail();
      distance = Objects.requireNonNull(reversed.getLast().tailDistance());
    }
    return new Route(length, reversed.reversed());
  }

  /** Returns the arcs, last first, from the source or from a smaller distance to {@code start}. */
  private List<PathArc> findDescent(long start, long[] distance) {
    Long2ObjectOpenHashMap<PathArc> leavingArcs = new Long2ObjectOpenHashMap<>(2);
    for (long[] frontier = {start}; frontier.length > 0; ) {
      LongArrayList nextFrontier = new LongArrayList();
      for (int index = 0; index < frontier.length; index++) {
        while (!tightArcsOfHead.containsKey(frontier[index])) {
          fetchBatch(frontier, index, distance);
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
        "no edge yields the stored distance "
            + layout.weightFormat().format(arithmetic.roundDistance(distance, 0)));
  }

  private static List<PathArc> followArcs(
      PathArc first, long end, Long2ObjectOpenHashMap<PathArc> leavingArcs) {
    List<PathArc> arcs = new ArrayList<>(List.of(first));
    while (arcs.getLast().head() != end) {
      arcs.add(leavingArcs.get(arcs.getLast().head()));
    }
    return arcs.reversed();
  }

  /**
   * Fetches the missing arcs of the next vertices of {@code frontier}, from {@code start}. A grown
   * batch that exceeds the arc limit is discarded, and the next one is smaller.
   */
  private void fetchBatch(long[] frontier, int start, long[] distance) {
    LongArrayList batch = new LongArrayList();
    int hubCount = 0;
    for (int index = start; index < frontier.length && hubCount < batchHubLimit; index++) {
      if (!tightArcsOfHead.containsKey(frontier[index])) {
        batch.add(frontier[index]);
        hubCount +=
            HubAddresses.findHubIndex(layout, frontier[index]) == HubAddresses.NOT_A_HUB ? 0 : 1;
      }
    }
    if (hubCount == batchHubLimit && minHubKey == NOT_READ) {
      minHubKey = readMinHubKey();
    }
    long[] heads = batch.toLongArray();
    List<PathArc> candidates = fetchCandidates(heads, distance);
    long remainingCount = maxArcCount - arcCount;
    if (candidates.size() <= remainingCount) {
      storeTightArcs(heads, distance, candidates);
    } else if (batchHubLimit == MIN_BATCH_HUB_COUNT) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "the path search needs more than %d edges, the limit for this node's memory; the path is that long, or crosses a region of zero-weight edges of that size"
              .formatted(maxArcCount));
    }
    if (candidates.size() > BATCH_ARC_SHARE * (double) remainingCount) {
      batchHubLimit = Math.max(MIN_BATCH_HUB_COUNT, batchHubLimit / 2);
    } else if (hubCount == batchHubLimit) {
      batchHubLimit *= 2;
    }
  }

  private long readMinHubKey() {
    Map<Integer, IntArrayList> indexesOfCell =
        groupByCell(
            IntStream.range(0, layout.hubCount())
                .mapToLong(hub -> HubAddresses.getAddress(layout, hub)));
    return requestDistances(indexesOfCell).stream()
        .map(Futures::awaitResult)
        .flatMapToLong(
            words ->
                IntStream.iterate(
                        0,
                        offset -> offset < words.length,
                        offset -> offset + arithmetic.getWordCount())
                    .mapToLong(offset -> words[offset]))
        .min()
        .orElseThrow();
  }

  static boolean isTight(
      DistanceLayout arithmetic, long[] tailDistance, long weight, long[] headDistance) {
    if (tailDistance[0] > headDistance[0]) {
      return false;
    }
    long[] sum = arithmetic.convertWeights(new long[] {weight});
    arithmetic.addDistances(tailDistance, 0, sum, 0, sum, 0);
    return Arrays.equals(sum, headDistance);
  }

  /** Returns the descending one of lowest edge id among arcs that are tight or of unknown tail. */
  static @Nullable PathArc findDescendingArc(List<PathArc> arcs, long[] headDistance) {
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
  private void storeTightArcs(long[] heads, long[] distance, List<PathArc> candidates) {
    Long2ObjectOpenHashMap<long[]> distances =
        readDistances(
            candidates.stream().filter(arc -> arc.tailDistance() == null).mapToLong(PathArc::tail));
    Arrays.stream(heads).forEach(head -> distances.put(head, distance));
    // Each prefetched head is the tail of an arc whose distance its cell knew.
    candidates.stream()
        .filter(arc -> arc.tailDistance() != null)
        .forEach(arc -> distances.put(arc.tail(), arc.tailDistance()));
    // A cell may repeat the candidates of vertices that it returned before.
    List<PathArc> tightArcs =
        candidates.stream()
            .filter(arc -> !tightArcsOfHead.containsKey(arc.head()))
            .filter(
                arc ->
                    isTight(
                        arithmetic,
                        distances.get(arc.tail()),
                        arc.weight(),
                        distances.get(arc.head())))
            .map(arc -> arc.withTailDistance(distances.get(arc.tail())))
            .sorted(BY_EDGE_ID)
            .toList();
    arcCount += tightArcs.size();
    Arrays.stream(heads).forEach(head -> tightArcsOfHead.put(head, new ArrayList<>(2)));
    tightArcs.forEach(
        arc -> tightArcsOfHead.computeIfAbsent(arc.head(), _ -> new ArrayList<>(2)).add(arc));
  }

  private List<PathArc> fetchCandidates(long[] heads, long[] distance) {
    long hubBound = minHubKey == NOT_READ ? 0 : minHubKey;
    List<CompletableFuture<List<PathArc>>> responses = new ArrayList<>();
    groupByCell(
            Arrays.stream(heads)
                .filter(head -> HubAddresses.findHubIndex(layout, head) == HubAddresses.NOT_A_HUB))
        .forEach(
            (cell, indexes) ->
                responses.add(cells.traceVertices(cell, indexes.toIntArray(), hubBound)));
    int[] hubIndexes =
        Arrays.stream(heads)
            .mapToInt(head -> HubAddresses.findHubIndex(layout, head))
            .filter(hubIndex -> hubIndex != HubAddresses.NOT_A_HUB)
            .toArray();
    for (int cell = 0; hubIndexes.length > 0 && cell < layout.countCells(); cell++) {
      responses.add(cells.traceHubs(cell, hubIndexes, distance, hubBound));
    }
    return responses.stream().flatMap(response -> Futures.awaitResult(response).stream()).toList();
  }

  private Long2ObjectOpenHashMap<long[]> readDistances(LongStream vertices) {
    Map<Integer, IntArrayList> indexesOfCell =
        groupByCell(LongOpenHashSet.toSet(vertices).longStream());
    Iterator<CompletableFuture<long[]>> responses = requestDistances(indexesOfCell).iterator();
    Long2ObjectOpenHashMap<long[]> distanceOfVertex = new Long2ObjectOpenHashMap<>();
    indexesOfCell.forEach(
        (cell, indexes) -> {
          long[] distances = Futures.awaitResult(responses.next());
          for (int index = 0; index < indexes.size(); index++) {
            distanceOfVertex.put(
                VertexAddress.pack(cell, indexes.getInt(index)),
                arithmetic.getDistance(distances, index));
          }
        });
    return distanceOfVertex;
  }

  /** Starts one call per cell, and returns them in the order of {@code indexesOfCell}. */
  private List<CompletableFuture<long[]>> requestDistances(
      Map<Integer, IntArrayList> indexesOfCell) {
    return indexesOfCell.entrySet().stream()
        .map(cell -> cells.readDistances(cell.getKey(), cell.getValue().toIntArray()))
        .toList();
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
