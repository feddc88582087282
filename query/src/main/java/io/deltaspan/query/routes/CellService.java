package io.deltaspan.query.routes;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.engine.route.CellWalker;
import io.deltaspan.engine.route.IncomingArcs;
import io.deltaspan.engine.route.RouteCells.Query;
import io.deltaspan.engine.route.TightArcs;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellCoordinates;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.result.DistanceResult;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.storage.BlobId;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Answers each {@link CellCall} on a node that stores the cell. */
public final class CellService {
  private record TightArcsKey(BlobId cell, int source) {}

  private static final PartSource.DerivedKey<long[]> IDS_KEY = new PartSource.DerivedKey<>() {};

  /** The rows of sweeps, and the decoding of a cell's arcs. */
  private static final int TASK_BYTES = 32 << 20;

  /** A sweep holds a batch of distances as rows, as columns and rounded. */
  private static final int BYTES_PER_WORD = 3 * Long.BYTES;

  private final ResultCatalog results;
  private final ReadResources resources;

  /** Apart from the cache of parts, so that an export cannot evict the index of the next job. */
  private final Cache<TightArcsKey, TightArcs> tightArcs;

  CellService(ResultCatalog results, ReadResources resources, long cacheBytes) {
    this.results = results;
    this.resources = resources;
    tightArcs =
        Caffeine.newBuilder()
            .maximumWeight(cacheBytes >> 10)
            .weigher((TightArcsKey _, TightArcs arcs) -> 1 + (int) (arcs.getMemoryBytes() >> 10))
            .expireAfterAccess(Duration.ofSeconds(30))
            .softValues()
            .executor(Runnable::run)
            .build();
  }

  /** Returns the integer ids, or the keys of the text ids, of a cell's local indexes. */
  public static long[] loadVertexIds(PartSource cells, int cellIndex) {
    SnapshotReader snapshot = SnapshotReader.open(cells);
    return snapshot.loadView(
        cellIndex, IDS_KEY, () -> snapshot.readVertexIds(cellIndex), ids -> 8L * ids.length);
  }

  CompletableFuture<long[][]> submitCall(CellCall call) {
    ResultCatalog.Reference reference = call.header().result();
    return results.startRead(
        reference,
        result ->
            resources.submitRead(
                resources.tables(),
                estimateTaskBytes(result, call.query()),
                results.guardRead(reference, () -> answerCall(result, call))));
  }

  private static long estimateTaskBytes(ResultCatalog.Result result, Query query) {
    int vertexCount = result.layout().cellVertexCounts()[query.cellIndex()];
    int wordCount = result.layout().weightFormat().toDistanceLayout().getWordCount();
    int batchSize = Math.min(query.sources().length, getBatchLimit(vertexCount * wordCount));
    return TASK_BYTES + (long) BYTES_PER_WORD * batchSize * vertexCount * wordCount;
  }

  private static int getBatchLimit(int wordCount) {
    return Math.min(Long.SIZE, DistanceResult.getBatchLimit(wordCount));
  }

  private long[][] answerCall(ResultCatalog.Result result, CellCall call) {
    Query query = call.query();
    int cell = query.cellIndex();
    int[] vertices = query.vertices();
    DistanceResult distances = result.requireDistances();
    StoredCell stored = new StoredCell(result, cell);
    return switch (call.header().operation()) {
      case READ_PAIRS -> new long[][] {readPairs(distances, query)};
      case READ_NEAREST -> {
        NearestSources nearest =
            NearestSources.compute(
                distances,
                cell,
                query.sources(),
                vertices,
                query.values()[0],
                call.header().count());
        yield new long[][] {
          Arrays.stream(nearest.sourceIndexes()).asLongStream().toArray(), nearest.distances()
        };
      }
      case READ_IDS ->
          new long[][] {Grouping.selectLongs(loadVertexIds(result.cells(), cell), vertices)};
      case READ_COORDINATES -> {
        CellCoordinates points = CellCoordinates.load(result.cells(), cell);
        yield new long[][] {
          Grouping.selectLongs(points.longitudeCodes(), vertices),
          Grouping.selectLongs(points.latitudeCodes(), vertices)
        };
      }
      case READ_EXPOSED ->
          new long[][] {CellWalker.readDistances(result.layout(), result.cells(), stored, query)};
      case WALK_BACK ->
          CellWalker.walkBack(
                  result.layout(),
                  result.cells(),
                  stored,
                  query,
                  Objects.requireNonNull(call.header().options()),
                  call.header().count())
              .toColumns();
    };
  }

  /** Reads the table of the query's distinct sources and vertices, and selects the pairs. */
  private static long[] readPairs(DistanceResult result, Query query) {
    Grouping byVertex = Grouping.groupByKey(query.vertices());
    int[] vertices = byVertex.listKeys();
    int[] rankOfVertex = new int[byVertex.starts().length];
    for (int rank = 0; rank < vertices.length; rank++) {
      rankOfVertex[vertices[rank]] = rank;
    }
    Grouping bySource = Grouping.groupByKey(query.sources());
    long[] distances = new long[query.sources().length];
    result.readTable(
        query.cellIndex(),
        bySource.listKeys(),
        vertices,
        query.values()[0],
        (row, source) -> {
          for (int pair : bySource.listIndexes(source)) {
            distances[pair] = row[rankOfVertex[query.vertices()[pair]]];
          }
        });
    return distances;
  }

  private final class StoredCell implements CellWalker.Distances {
    private final ResultCatalog.Result result;
    private final DistanceResult distances;
    private final int cellIndex;

    StoredCell(ResultCatalog.Result result, int cellIndex) {
      this.result = result;
      this.cellIndex = cellIndex;
      distances = result.requireDistances();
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
    public Int2ObjectMap<TightArcs> loadTightArcs(IncomingArcs arcs, int[] sources) {
      BlobId cell = result.getBlobId(cellIndex);
      Int2ObjectMap<TightArcs> loaded = new Int2ObjectOpenHashMap<>();
      IntArrayList missing = new IntArrayList();
      for (int source : sources) {
        TightArcs cached = tightArcs.getIfPresent(new TightArcsKey(cell, source));
        if (cached == null) {
          missing.add(source);
        } else {
          loaded.put(source, cached);
        }
      }
      DistanceLayout arithmetic = result.layout().weightFormat().toDistanceLayout();
      int batchLimit = getBatchLimit(arcs.layout().ownedCount() * arithmetic.getWordCount());
      for (int start = 0; start < missing.size(); start += batchLimit) {
        int[] batch =
            missing.subList(start, Math.min(missing.size(), start + batchLimit)).toIntArray();
        long[][] columns = distances.readWords(cellIndex, batch);
        for (int index = 0; index < batch.length; index++) {
          TightArcs computed = TightArcs.compute(arcs, arithmetic, columns[index]);
          tightArcs.put(new TightArcsKey(cell, batch[index]), computed);
          loaded.put(batch[index], computed);
        }
      }
      return loaded;
    }
  }
}
