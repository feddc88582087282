package io.deltaspan.engine.route;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.engine.route.RouteCells.Query;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Recovers the routes of many pairs by the rule of {@link ArcKind}, as one {@link RouteTree} per
 * source.
 *
 * <p>The trees of a block of sources grow together, in rounds. In a round, each cell that routes
 * have entered follows them back to its boundary ({@link CellWalker}), and the neighboring cells
 * then give the distances that decide on the arcs between them. The arcs into a hub lie in all
 * cells. A block whose trees exceed the arc limit is repeated in halves. An instance belongs to one
 * thread (journal/bulk-routes.md).
 */
public final class RouteTracer {
  /** Receives the routes of the consecutive pairs from {@code start} to {@code end}, exclusive. */
  public interface TreeConsumer {
    void acceptTree(RouteTree tree, int start, int end);
  }

  /** The heap of an arc and its head, in a tree and in a response, without their sums. */
  public static final int BYTES_PER_ARC = 128;

  private static final int MIN_PREFETCH_COUNT = 16;
  private static final int MIN_ROUND_HUB_COUNT = 4;

  private final SnapshotLayout layout;
  private final DistanceLayout arithmetic;
  private final RouteCells cells;
  private final RouteOptions options;
  private final long[] sourceAddresses;
  private final int maxSourceCount;
  private final long maxArcCount;
  private int maxPairCount = Integer.MAX_VALUE;

  /** Adapts to the candidates per hub, which range from one to the number of hubs. */
  private int roundHubLimit = 4 * MIN_ROUND_HUB_COUNT;

  /**
   * @param sourceAddresses by the index of the source
   * @param maxSourceCount the sources of a block, whose {@link TightArcs} the cells should cache
   * @param maxArcCount the arcs that a block may hold; a single route that needs more is refused
   */
  public RouteTracer(
      SnapshotLayout layout,
      RouteCells cells,
      RouteOptions options,
      long[] sourceAddresses,
      int maxSourceCount,
      long maxArcCount) {
    this.layout = layout;
    this.cells = cells;
    this.options = options;
    this.sourceAddresses = sourceAddresses;
    this.maxSourceCount = maxSourceCount;
    this.maxArcCount = maxArcCount;
    arithmetic = layout.weightFormat().toDistanceLayout();
  }

  /** The pairs are ordered by source, and each of {@code targets} is reachable from its source. */
  public void traceRoutes(int[] sources, long[] targets, TreeConsumer consumer) {
    for (int start = 0; start < sources.length; ) {
      int[] cuts = cutBlock(sources, start);
      Int2ObjectMap<RouteTree> trees = new Int2ObjectLinkedOpenHashMap<>();
      for (int run = 0; run + 1 < cuts.length; run++) {
        int source = sources[cuts[run]];
        long[] runTargets = Arrays.copyOfRange(targets, cuts[run], cuts[run + 1]);
        trees.put(source, new RouteTree(source, sourceAddresses[source], runTargets, options));
      }
      int pairCount = cuts[cuts.length - 1] - start;
      if (growTrees(trees)) {
        for (int run = 0; run + 1 < cuts.length; run++) {
          RouteTree tree = trees.remove(sources[cuts[run]]);
          tree.finishRoutes();
          consumer.acceptTree(tree, cuts[run], cuts[run + 1]);
        }
        start += pairCount;
      } else if (pairCount > 1) {
        maxPairCount = pairCount / 2;
      } else {
        throw new DeltaspanException(
            ErrorCode.INSUFFICIENT_CAPACITY,
            "a route and the regions of zero-weight edges on it have more than %d edges, the limit for this node's memory"
                .formatted(maxArcCount));
      }
    }
  }

  /** Returns the first pair of each source of the block at {@code start}, then the block's end. */
  private int[] cutBlock(int[] sources, int start) {
    int limit = start + (int) Math.min(sources.length - start, Math.min(maxPairCount, maxArcCount));
    IntArrayList cuts = IntArrayList.of(start);
    for (int end = start + 1; end <= limit && cuts.size() <= maxSourceCount; end++) {
      // A source is divided only if it is alone, since each part traces its shared arcs again.
      if (end == sources.length
          || sources[end] != sources[end - 1]
          || (end == limit && cuts.size() == 1)) {
        cuts.add(end);
      }
    }
    return cuts.toIntArray();
  }

  /** Returns false if the trees exceed the arc limit. */
  private boolean growTrees(Int2ObjectMap<RouteTree> trees) {
    for (int round = 0; ; round++) {
      Queries walks = new Queries();
      int hubCount = requestFrontiers(trees, round, walks);
      if (walks.runCount == 0) {
        return true;
      }
      if (trees.values().stream().mapToLong(RouteTree::getArcCount).sum() > maxArcCount) {
        return false;
      }
      long prefetchCount = Math.clamp(maxArcCount / walks.runCount, MIN_PREFETCH_COUNT, 1 << 30);
      List<ArcList> responses = cells.walkBack(walks.toList(), options, (int) prefetchCount);
      int unknownCount = addArcs(trees, responses, round);
      if (hubCount > 0 && unknownCount + (long) hubCount * layout.countCells() > maxArcCount / 2) {
        roundHubLimit = Math.max(MIN_ROUND_HUB_COUNT, hubCount / 2);
      } else if (hubCount == roundHubLimit) {
        roundHubLimit *= 2;
      }
    }
  }

  /** Adds the vertices that lack their arcs to {@code walks}, and returns the number of hubs. */
  private int requestFrontiers(Int2ObjectMap<RouteTree> trees, int round, Queries walks) {
    Queries hubs = new Queries();
    Int2ObjectMap<LongArrayList> requestedBySource = new Int2ObjectLinkedOpenHashMap<>();
    int hubCount = 0;
    for (RouteTree tree : trees.values()) {
      LongArrayList requested = new LongArrayList();
      requestedBySource.put(tree.getSourceIndex(), requested);
      IntArrayList frontier = tree.advanceFrontier();
      for (int index = 0; index < frontier.size(); index++) {
        long address = tree.getAddress(frontier.getInt(index));
        if (layout.findHubIndex(address) >= 0) {
          if (hubCount == roundHubLimit) {
            continue;
          }
          hubCount++;
          hubs.addVertex(tree.getSourceIndex(), address).values.add(WeightFormat.OVERFLOW);
        }
        requested.add(address);
        tree.markExpanded(frontier.getInt(index), round);
      }
    }
    hubs.readDistances();
    int wordCount = arithmetic.getWordCount();
    requestedBySource.forEach(
        (source, requested) ->
            requested.forEach(
                address -> {
                  int hubIndex = layout.findHubIndex(address);
                  if (hubIndex < 0) {
                    walks.addVertex(source, address);
                    return;
                  }
                  CellQuery owner = hubs.getQuery(VertexAddress.getCellIndex(address));
                  int offset = owner.readCount++ * wordCount;
                  for (int cell = 0; cell < layout.countCells(); cell++) {
                    LongArrayList values = walks.addVertex(source, cell, ~hubIndex).values;
                    values.addElements(values.size(), owner.distances, offset, wordCount);
                  }
                }));
    return hubCount;
  }

  /** Adds the tight arcs to the trees, and returns the number of arcs of unknown kind. */
  private int addArcs(Int2ObjectMap<RouteTree> trees, List<ArcList> responses, int round) {
    Queries tails = new Queries();
    int unknownCount = 0;
    for (ArcList arcs : responses) {
      for (int index = 0, rank = 0; index < arcs.getArcCount(); index++) {
        if (arcs.getKind(index) == ArcKind.UNKNOWN) {
          long maxKey = arcs.headDistances.getLong(rank++ * arithmetic.getWordCount());
          if (arithmetic.isAssociative()) {
            maxKey -= arithmetic.toKey(arcs.weights.getLong(index));
          }
          int source = (int) arcs.sources.getLong(index);
          tails.addVertex(source, arcs.tails.getLong(index)).values.add(maxKey);
          unknownCount++;
        }
      }
    }
    tails.readDistances();
    for (ArcList arcs : responses) {
      for (int index = 0, rank = 0; index < arcs.getArcCount(); index++) {
        ArcKind kind = arcs.getKind(index);
        if (kind == ArcKind.UNKNOWN) {
          CellQuery owner = tails.getQuery(VertexAddress.getCellIndex(arcs.tails.getLong(index)));
          kind =
              ArcKind.classifyArc(
                  arithmetic,
                  owner.distances,
                  owner.readCount++,
                  arcs.weights.getLong(index),
                  arcs.headDistances.elements(),
                  rank++);
        }
        if (kind != ArcKind.SLACK) {
          trees.get((int) arcs.sources.getLong(index)).addArc(arcs, index, kind, round);
        }
      }
    }
    return unknownCount;
  }

  /** A {@link Query} while it is built, and then its distances, which are read in order. */
  private static final class CellQuery {
    final IntArrayList sources = new IntArrayList();
    final IntArrayList vertices = new IntArrayList();
    final LongArrayList values = new LongArrayList();
    long[] distances = new long[0];
    int readCount;
  }

  /** The queries of one round trip. */
  private final class Queries {
    private final Int2ObjectMap<CellQuery> queryOfCell = new Int2ObjectOpenHashMap<>();

    /** The runs of one source in one cell. */
    int runCount;

    CellQuery getQuery(int cell) {
      return queryOfCell.computeIfAbsent(cell, _ -> new CellQuery());
    }

    CellQuery addVertex(int source, long address) {
      return addVertex(
          source, VertexAddress.getCellIndex(address), VertexAddress.getLocalIndex(address));
    }

    CellQuery addVertex(int source, int cell, int vertex) {
      CellQuery query = getQuery(cell);
      runCount += query.sources.isEmpty() || query.sources.topInt() != source ? 1 : 0;
      query.sources.add(source);
      query.vertices.add(vertex);
      return query;
    }

    List<Query> toList() {
      return queryOfCell.int2ObjectEntrySet().stream()
          .map(
              entry ->
                  new Query(
                      entry.getIntKey(),
                      entry.getValue().sources.toIntArray(),
                      entry.getValue().vertices.toIntArray(),
                      entry.getValue().values.toLongArray()))
          .toList();
    }

    void readDistances() {
      if (runCount > 0) {
        List<Query> queries = toList();
        List<long[]> responses = cells.readDistances(queries);
        for (int index = 0; index < queries.size(); index++) {
          getQuery(queries.get(index).cellIndex()).distances = responses.get(index);
        }
      }
    }
  }
}
