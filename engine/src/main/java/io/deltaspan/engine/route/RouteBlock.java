package io.deltaspan.engine.route;

import io.deltaspan.engine.route.RouteCells.Cursor;
import io.deltaspan.engine.route.RouteCells.Hubs;
import io.deltaspan.engine.route.RouteCells.Query;
import io.deltaspan.engine.route.RouteCells.Walk;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Grows the trees of some sources together, in rounds, within a number of bytes.
 *
 * <p>In a round, each cell that routes have entered follows them back to its boundary ({@link
 * CellWalker}), and the neighboring cells then give the distances that decide on the arcs between
 * them. The arcs into a hub lie in all cells. The memory that the trees leave is divided among the
 * cells, and a cell that reaches its share returns a cursor, from which the round continues.
 */
final class RouteBlock {
  /** The heap of an arc and its head in a tree, without their sums. */
  private static final int BYTES_PER_TREE_ARC = 96;

  private static final int BYTES_PER_TREE_WORD = 16;

  /** The trees leave at least this part of the memory for a round. */
  private static final int ROUND_DIVISOR = 4;

  /** A requested vertex gets at least this many arcs of a round, on average. */
  private static final int MIN_ARCS_PER_VERTEX = 2;

  /** Each node's call repeats the hubs. */
  private static final int BYTES_PER_HUB_AND_CELL = 32;

  private final SnapshotLayout layout;
  private final DistanceLayout arithmetic;
  private final RouteCells cells;
  private final RouteOptions options;
  private final long memoryBytes;
  private final long treeArcBytes;
  private final long roundArcBytes;
  private final long consumerNodeBytes;
  private final Int2ObjectMap<RouteTree> treeOfSource = new Int2ObjectOpenHashMap<>();

  /** The sum of the trees' {@link RouteTree#countChargedArcs}. */
  private long arcCount;

  private int round;

  RouteBlock(
      SnapshotLayout layout,
      RouteCells cells,
      RouteOptions options,
      long memoryBytes,
      long consumerNodeBytes) {
    this.consumerNodeBytes = consumerNodeBytes;
    this.layout = layout;
    this.cells = cells;
    this.options = options;
    this.memoryBytes = memoryBytes;
    arithmetic = layout.weightFormat().toDistanceLayout();
    treeArcBytes = BYTES_PER_TREE_ARC + (long) BYTES_PER_TREE_WORD * options.countSumWords();
    roundArcBytes = ArcList.estimateArcBytes(arithmetic, options);
  }

  /** Returns the most arcs of all trees. Their consumer reuses the memory of the rounds. */
  long getMaxArcCount() {
    return Math.min(
        (memoryBytes - memoryBytes / ROUND_DIVISOR) / treeArcBytes,
        memoryBytes / (treeArcBytes + consumerNodeBytes));
  }

  /**
   * Grows {@code trees}, whose sources ascend, and removes the last ones while they exceed the
   * memory. Returns false if the first exceeds it alone.
   */
  boolean growTrees(List<RouteTree> trees) {
    trees.forEach(tree -> treeOfSource.put(tree.getSourceIndex(), tree));
    arcCount = trees.stream().mapToLong(RouteTree::countChargedArcs).sum();
    readTargetHubs(trees);
    for (; ; round++) {
      Queries vertices = new Queries();
      Hubs hubs = selectFrontier(trees, vertices);
      List<Walk> walks = new ArrayList<>();
      for (Query query : vertices.toList()) {
        walks.add(new Walk(query.cellIndex(), query.sources(), query.vertices(), Cursor.START, 0));
      }
      for (int cell = 0; cell < layout.countCells() && hubs.sources().length > 0; cell++) {
        walks.add(new Walk(cell, new int[0], new int[0], Cursor.START, 0));
      }
      if (walks.isEmpty()) {
        return true;
      }
      while (!walks.isEmpty()) {
        List<ArcList> responses = cells.walkBack(assignLimits(walks), hubs, options);
        addArcs(responses);
        if (!dropTrees(trees)) {
          treeOfSource.clear();
          return false;
        }
        hubs = selectRemainingHubs(hubs);
        walks = listContinuations(walks, responses, hubs);
      }
    }
  }

  /** Any other hub is the tail of an arc, with which its distance is read. */
  private void readTargetHubs(List<RouteTree> trees) {
    Queries hubs = new Queries();
    List<Runnable> readers = new ArrayList<>();
    for (RouteTree tree : trees) {
      for (int node : tree.advanceFrontier().toIntArray()) {
        long address = tree.getAddress(node);
        if (layout.findHubIndex(address) >= 0) {
          CellQuery owner = hubs.addVertex(tree.getSourceIndex(), address);
          owner.values.add(WeightFormat.OVERFLOW);
          readers.add(
              () ->
                  tree.hubDistances.put(
                      address, arithmetic.getDistance(owner.distances, owner.readCount++)));
        }
      }
    }
    hubs.readDistances();
    readers.forEach(Runnable::run);
  }

  /** Returns how many arcs fit beside the trees, in the responses and then in the trees. */
  private long countRoundArcs() {
    return Math.max(1, (memoryBytes - arcCount * treeArcBytes) / (roundArcBytes + treeArcBytes));
  }

  /** Adds vertices that lack their arcs to {@code vertices}, and returns such hubs. */
  private Hubs selectFrontier(List<RouteTree> trees, Queries vertices) {
    long freeVertexCount = Math.max(1, countRoundArcs() / MIN_ARCS_PER_VERTEX);
    long maxHubCount =
        Math.max(
            1,
            memoryBytes
                / ROUND_DIVISOR
                / BYTES_PER_HUB_AND_CELL
                / arithmetic.getWordCount()
                / layout.countCells());
    IntArrayList hubSources = new IntArrayList();
    IntArrayList hubIndexes = new IntArrayList();
    LongArrayList hubDistances = new LongArrayList();
    for (RouteTree tree : trees) {
      IntArrayList frontier = tree.advanceFrontier();
      for (int index = 0; index < frontier.size() && freeVertexCount > 0; index++) {
        int node = frontier.getInt(index);
        long address = tree.getAddress(node);
        int hubIndex = layout.findHubIndex(address);
        if (hubIndex < 0) {
          freeVertexCount--;
          // Only the first vertex of a walk is certain to get its candidates.
          if (vertices.addVertex(tree.getSourceIndex(), address).sources.size() == 1) {
            tree.markExpanded(node, round);
          }
        } else if (hubIndexes.size() < maxHubCount) {
          hubSources.add(tree.getSourceIndex());
          hubIndexes.add(hubIndex);
          hubDistances.addElements(hubDistances.size(), tree.hubDistances.get(address));
          tree.markExpanded(node, round);
        }
      }
    }
    return new Hubs(hubSources.toIntArray(), hubIndexes.toIntArray(), hubDistances.toLongArray());
  }

  /** Most cells have no candidate of a hub, so all of them together get only a quarter. */
  private List<Walk> assignLimits(List<Walk> walks) {
    long vertexCount = walks.stream().mapToLong(walk -> walk.vertices().length).sum();
    long hubWalkCount = walks.stream().filter(walk -> walk.vertices().length == 0).count();
    long totalCount = countRoundArcs();
    long hubArcCount = hubWalkCount == 0 ? 0 : vertexCount == 0 ? totalCount : totalCount / 4;
    return walks.stream()
        .map(
            walk -> {
              long share =
                  walk.vertices().length == 0
                      ? hubArcCount / hubWalkCount
                      : (totalCount - hubArcCount) * walk.vertices().length / vertexCount;
              return new Walk(
                  walk.cellIndex(),
                  walk.sources(),
                  walk.vertices(),
                  walk.cursor(),
                  Math.clamp(share, 1, Integer.MAX_VALUE));
            })
        .toList();
  }

  /** Returns false if the first tree exceeds the memory alone. */
  private boolean dropTrees(List<RouteTree> trees) {
    arcCount = trees.stream().mapToLong(RouteTree::countChargedArcs).sum();
    if (arcCount > getMaxArcCount()) {
      while (trees.size() > 1 && arcCount > getMaxArcCount() * 3 / 4) {
        arcCount -= treeOfSource.remove(trees.removeLast().getSourceIndex()).countChargedArcs();
      }
    }
    return arcCount <= getMaxArcCount();
  }

  /** The hubs of dropped trees are the last, so the others keep their ranks. */
  private Hubs selectRemainingHubs(Hubs hubs) {
    int count = (int) Arrays.stream(hubs.sources()).filter(treeOfSource::containsKey).count();
    return new Hubs(
        Arrays.copyOf(hubs.sources(), count),
        Arrays.copyOf(hubs.hubIndexes(), count),
        Arrays.copyOf(hubs.distances(), count * arithmetic.getWordCount()));
  }

  private List<Walk> listContinuations(List<Walk> walks, List<ArcList> responses, Hubs hubs) {
    List<Walk> continuations = new ArrayList<>();
    for (int index = 0; index < walks.size(); index++) {
      Walk walk = walks.get(index);
      Cursor cursor = responses.get(index).findCursor();
      int count = Math.min(1, walk.vertices().length);
      if (cursor != null
          && (count == 0
              ? cursor.rank() < hubs.sources().length
              : treeOfSource.containsKey(walk.sources()[0]))) {
        continuations.add(
            new Walk(
                walk.cellIndex(),
                Arrays.copyOf(walk.sources(), count),
                Arrays.copyOf(walk.vertices(), count),
                cursor,
                0));
      }
    }
    return continuations;
  }

  /** Adds the tight arcs to the trees. */
  private void addArcs(List<ArcList> responses) {
    Queries tails = new Queries();
    for (ArcList arcs : responses) {
      for (int index = 0, rank = 0; index < arcs.getArcCount(); index++) {
        if (arcs.getKind(index) == ArcKind.UNKNOWN) {
          long maxKey = arcs.headDistances.getLong(rank++ * arithmetic.getWordCount());
          if (arithmetic.isAssociative()) {
            maxKey -= arithmetic.toKey(arcs.weights.getLong(index));
          }
          int source = (int) arcs.sources.getLong(index);
          tails.addVertex(source, arcs.tails.getLong(index)).values.add(maxKey);
        }
      }
    }
    tails.readDistances();
    for (ArcList arcs : responses) {
      for (int index = 0, rank = 0; index < arcs.getArcCount(); index++) {
        RouteTree tree = treeOfSource.get((int) arcs.sources.getLong(index));
        ArcKind kind = arcs.getKind(index);
        if (kind != ArcKind.UNKNOWN) {
          var _ = tree.addArc(arcs, index, kind, round);
          continue;
        }
        long tail = arcs.tails.getLong(index);
        CellQuery owner = tails.getQuery(VertexAddress.getCellIndex(tail));
        int tailIndex = owner.readCount++;
        kind =
            ArcKind.classifyArc(
                arithmetic,
                owner.distances,
                tailIndex,
                arcs.weights.getLong(index),
                arcs.headDistances.elements(),
                rank++);
        if (kind != ArcKind.SLACK
            && tree.addArc(arcs, index, kind, round)
            && layout.findHubIndex(tail) >= 0) {
          tree.hubDistances.put(tail, arithmetic.getDistance(owner.distances, tailIndex));
        }
      }
    }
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

    CellQuery getQuery(int cell) {
      return queryOfCell.computeIfAbsent(cell, _ -> new CellQuery());
    }

    CellQuery addVertex(int source, long address) {
      CellQuery query = getQuery(VertexAddress.getCellIndex(address));
      query.sources.add(source);
      query.vertices.add(VertexAddress.getLocalIndex(address));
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
      if (!queryOfCell.isEmpty()) {
        List<Query> queries = toList();
        List<long[]> responses = cells.readDistances(queries);
        for (int index = 0; index < queries.size(); index++) {
          getQuery(queries.get(index).cellIndex()).distances = responses.get(index);
        }
      }
    }
  }
}
