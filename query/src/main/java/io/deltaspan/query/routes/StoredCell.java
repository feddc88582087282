package io.deltaspan.query.routes;

import io.deltaspan.engine.route.CellWalker;
import io.deltaspan.engine.route.IncomingArcs;
import io.deltaspan.engine.route.RouteCells.Query;
import io.deltaspan.engine.route.TightArcs;
import io.deltaspan.engine.strategy.DistanceBlock;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.query.result.DistanceResult;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.storage.BlobId;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The distances of one result in a cell that this node stores. */
final class StoredCell implements CellWalker.Distances {
  /**
   * What a node keeps between the calls of an export: for the rounds of its routes, and for the
   * pieces whose pairs its plan has read. It is apart from the cache of parts, so that an export
   * cannot evict the index of the next job.
   */
  record Caches(RecentValues<SourceKey, Swept> sweeps, RecentValues<NearestKey, Nearest> nearest) {
    static Caches create(long capacityBytes) {
      return new Caches(
          new RecentValues<>(capacityBytes * 7 / 8), new RecentValues<>(capacityBytes / 8));
    }
  }

  record SourceKey(BlobId cell, int source) {}

  /** The sweep of one source, with the rounded distances of the vertices that it was asked for. */
  record Swept(TightArcs arcs, int[] vertices, long[] distances) {}

  record NearestKey(BlobId cell, IntList sources, long limit, int count) {}

  record Nearest(int[] vertices, NearestSources sources) {}

  private final ResultCatalog.Result result;
  private final DistanceResult distances;
  private final DistanceLayout arithmetic;
  private final int cellIndex;
  private final Caches caches;

  /** Runs before each batch of sources, of which a call may have many. */
  private final Runnable yieldPoint;

  StoredCell(ResultCatalog.Result result, int cellIndex, Caches caches, Runnable yieldPoint) {
    this.yieldPoint = yieldPoint;
    this.result = result;
    this.cellIndex = cellIndex;
    this.caches = caches;
    distances = result.requireDistances();
    arithmetic = result.layout().weightFormat().toDistanceLayout();
  }

  /** Returns the words of the sweeps that a call for {@code sourceCount} sources holds at once. */
  long countBatchWords(int sourceCount) {
    return (long) Math.min(sourceCount, getBatchLimit()) * countWords();
  }

  private int countWords() {
    return result.layout().cellVertexCounts()[cellIndex] * arithmetic.getWordCount();
  }

  @Override
  public int getBatchLimit() {
    return Math.min(Long.SIZE, DistanceResult.getBatchLimit(countWords()));
  }

  @Override
  public long getSourceAddress(int source) {
    return distances.getSpec().sourceAddresses()[source];
  }

  @Override
  public long getMinimum(int source) {
    return distances.readMinimum(cellIndex, source);
  }

  @Override
  public Int2ObjectMap<TightArcs> loadTightArcs(int[] sources) {
    Int2ObjectMap<TightArcs> tightArcs = new Int2ObjectOpenHashMap<>();
    loadSweeps(sources, _ -> new int[0])
        .int2ObjectEntrySet()
        .forEach(entry -> tightArcs.put(entry.getIntKey(), entry.getValue().arcs()));
    return tightArcs;
  }

  /** Returns a sweep of each source of an ascending batch that includes its vertices. */
  private Int2ObjectMap<Swept> loadSweeps(int[] sources, IntFunction<int[]> verticesOfSource) {
    Int2ObjectMap<Swept> sweeps = new Int2ObjectOpenHashMap<>();
    IntArrayList missing = new IntArrayList();
    for (int source : sources) {
      Swept cached = caches.sweeps().findValue(createKey(source));
      if (cached != null && findRange(cached.vertices(), verticesOfSource.apply(source)) >= 0) {
        sweeps.put(source, cached);
      } else {
        missing.add(source);
      }
    }
    if (!missing.isEmpty()) {
      yieldPoint.run();
      IncomingArcs arcs = IncomingArcs.load(result.layout(), result.cells(), cellIndex);
      distances.readRows(
          cellIndex,
          missing.toIntArray(),
          (rows, laneSources) -> {
            TightArcs[] lanes = TightArcs.compute(arcs, arithmetic, rows);
            for (int lane = 0; lane < lanes.length; lane++) {
              int[] vertices = verticesOfSource.apply(laneSources[lane]);
              Swept swept = new Swept(lanes[lane], vertices, roundDistances(rows, lane, vertices));
              caches
                  .sweeps()
                  .putValue(
                      createKey(laneSources[lane]),
                      swept,
                      lanes[lane].getMemoryBytes() + 12L * vertices.length);
              sweeps.put(laneSources[lane], swept);
            }
          });
    }
    return sweeps;
  }

  private SourceKey createKey(int source) {
    return new SourceKey(result.getBlobId(cellIndex), source);
  }

  private long[] roundDistances(DistanceBlock rows, int lane, int[] vertices) {
    long[] rounded = new long[vertices.length];
    for (int index = 0; index < vertices.length; index++) {
      rounded[index] = arithmetic.roundDistance(rows.words(), rows.getIndex(vertices[index], lane));
    }
    return rounded;
  }

  /** Returns where {@code range} starts in {@code vertices}, or -1. A piece has such a range. */
  private static int findRange(int[] vertices, int[] range) {
    int start = range.length == 0 ? 0 : IntArrayList.wrap(vertices).indexOf(range[0]);
    return start >= 0
            && start + range.length <= vertices.length
            && Arrays.equals(vertices, start, start + range.length, range, 0, range.length)
        ? start
        : -1;
  }

  /** Like {@link #readPairs}, by sweeps that also yield the tight arcs. */
  long[] preparePairs(Query query) {
    KeyGroups bySource = KeyGroups.groupByKey(query.sources());
    IntFunction<int[]> verticesOfSource =
        source -> KeyGroups.selectInts(query.vertices(), bySource.listIndexes(source));
    int[] sources =
        Arrays.stream(bySource.listKeys())
            .filter(source -> getMinimum(source) <= query.values()[0])
            .toArray();
    long[] pairDistances = DistanceLayout.FIXED_POINT.createDistances(query.sources().length);
    for (int start = 0; start < sources.length; start += getBatchLimit()) {
      int[] batch =
          Arrays.copyOfRange(sources, start, Math.min(sources.length, start + getBatchLimit()));
      Int2ObjectMap<Swept> sweeps = loadSweeps(batch, verticesOfSource);
      for (int source : batch) {
        Swept swept = sweeps.get(source);
        int index = findRange(swept.vertices(), verticesOfSource.apply(source));
        for (int pair : bySource.listIndexes(source)) {
          pairDistances[pair] = swept.distances()[index++];
        }
      }
    }
    return pairDistances;
  }

  /**
   * Returns the query's ascending sources, except for those whose distances in the cell equal those
   * in {@code base}. The query has their indexes in the base in place of vertices.
   */
  long[] findChangedSources(ResultCatalog.Result base, Query query) {
    int[] vertices = IntStream.range(0, result.layout().cellVertexCounts()[cellIndex]).toArray();
    if (!result.layout().weightFormat().hasEncodingOf(base.layout().weightFormat())
        || cellIndex >= base.layout().countCells()
        || vertices.length != base.layout().cellVertexCounts()[cellIndex]
        || !Arrays.equals(
            CellService.loadVertexIds(result.cells(), cellIndex),
            0,
            vertices.length,
            CellService.loadVertexIds(base.cells(), cellIndex),
            0,
            vertices.length)) {
      return Arrays.stream(query.sources()).asLongStream().toArray();
    }
    LongArrayList changed = new LongArrayList();
    long limit = query.values()[0];
    for (int start = 0; start < query.sources().length; start += getBatchLimit()) {
      int end = Math.min(query.sources().length, start + getBatchLimit());
      Int2ObjectMap<long[]> columns = new Int2ObjectOpenHashMap<>();
      Int2ObjectMap<long[]> baseColumns = new Int2ObjectOpenHashMap<>();
      distances.readTable(
          cellIndex,
          Arrays.copyOfRange(query.sources(), start, end),
          vertices,
          limit,
          (column, source) -> columns.put(source, column));
      base.requireDistances()
          .readTable(
              cellIndex,
              Arrays.stream(query.vertices(), start, end).sorted().toArray(),
              vertices,
              limit,
              (column, source) -> baseColumns.put(source, column));
      for (int index = start; index < end; index++) {
        if (!Arrays.equals(
            columns.get(query.sources()[index]), baseColumns.get(query.vertices()[index]))) {
          changed.add(query.sources()[index]);
        }
      }
    }
    return changed.toLongArray();
  }

  /** Reads the table of the query's distinct sources and vertices, and selects its pairs. */
  long[] readPairs(Query query) {
    KeyGroups byVertex = KeyGroups.groupByKey(query.vertices());
    int[] vertices = byVertex.listKeys();
    int[] rankOfVertex = new int[byVertex.starts().length];
    for (int rank = 0; rank < vertices.length; rank++) {
      rankOfVertex[vertices[rank]] = rank;
    }
    KeyGroups bySource = KeyGroups.groupByKey(query.sources());
    long[] pairDistances = new long[query.sources().length];
    distances.readTable(
        cellIndex,
        bySource.listKeys(),
        vertices,
        query.values()[0],
        (row, source) -> {
          for (int pair : bySource.listIndexes(source)) {
            pairDistances[pair] = row[rankOfVertex[query.vertices()[pair]]];
          }
        });
    return pairDistances;
  }

  /**
   * Returns the indexes of the {@code count} nearest sources of each vertex, and their distances.
   */
  long[][] readNearest(Query query, int count) {
    long limit = query.values()[0];
    int[] vertices = query.vertices();
    NearestKey key =
        new NearestKey(result.getBlobId(cellIndex), IntList.of(query.sources()), limit, count);
    Nearest read = caches.nearest().findValue(key);
    if (read == null || findRange(read.vertices(), vertices) < 0) {
      read =
          new Nearest(
              vertices,
              NearestSources.compute(
                  distances, cellIndex, query.sources(), vertices, limit, count));
      caches
          .nearest()
          .putValue(key, read, 4L * query.sources().length + 16L * count * vertices.length);
    }
    int start = count * findRange(read.vertices(), vertices);
    int end = start + count * vertices.length;
    return new long[][] {
      Arrays.stream(read.sources().sourceIndexes(), start, end).asLongStream().toArray(),
      Arrays.copyOfRange(read.sources().distances(), start, end)
    };
  }
}
