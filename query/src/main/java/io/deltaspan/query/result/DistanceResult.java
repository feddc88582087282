package io.deltaspan.query.result;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.batch.SourceTotals;
import io.deltaspan.engine.hierarchy.query.NearestSweep;
import io.deltaspan.engine.strategy.DistanceBlock;
import io.deltaspan.engine.strategy.SourceDistances;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.query.artifact.ArtifactReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The stored distances of a complete shortest-path job, across its waves. Thread-safe. */
public final class DistanceResult {
  /** Bounds the distances that a table read holds at once. */
  private static final int MAX_BATCH_DISTANCES = 4 << 20;

  private final String jobId;
  private final SsspSpec spec;
  private final DistanceLayout arithmetic;
  private final NavigableMap<Integer, StoredBatch> waveOfFirstColumn = new TreeMap<>();

  /** The waves' columns are numbered consecutively. With an index, a source is its column. */
  private final int[] sourceOfColumn;

  private final int[] columnOfSource;
  private final Map<String, Integer> indexOfName = new HashMap<>();
  private final List<SourceTotals> totals;
  private final long maxDistance;
  private final LongAdder decodedColumnCount;

  /** Counts in {@code decodedColumnCount} each decoding of one source's distances in one cell. */
  public DistanceResult(
      JobRecord job,
      SnapshotLayout layout,
      ArtifactReader artifacts,
      LongAdder decodedColumnCount) {
    this.decodedColumnCount = decodedColumnCount;
    jobId = job.jobId();
    arithmetic = layout.weightFormat().toDistanceLayout();
    spec = SsspSpec.decode(job);
    spec.sourceNames().forEach(name -> indexOfName.put(name, indexOfName.size()));
    sourceOfColumn = SsspDetail.listStoredSources(job, spec.sourceAddresses());
    columnOfSource = new int[sourceOfColumn.length];
    for (int column = 0; column < sourceOfColumn.length; column++) {
      columnOfSource[sourceOfColumn[column]] = column;
    }
    totals = SsspDetail.listSourceTotals(job, spec.sourceAddresses());
    maxDistance = totals.stream().mapToLong(SourceTotals::maxDistance).max().orElse(0);
    int firstColumn = 0;
    for (CommittedStage step : job.steps()) {
      StoredBatch wave =
          new StoredBatch(
              step, artifacts, job.request().snapshotArtifactId(), layout, spec.inbound());
      waveOfFirstColumn.put(firstColumn, wave);
      firstColumn += wave.getSourceCount();
    }
  }

  public SsspSpec getSpec() {
    return spec;
  }

  public SourceTotals getTotals(int sourceIndex) {
    return totals.get(sourceIndex);
  }

  /** Returns the index of {@code source} among the job's, or -1. */
  public int findSourceIndex(String source) {
    return indexOfName.getOrDefault(source, -1);
  }

  /** Returns the ascending indexes of {@code sources} among the job's; of all if null or empty. */
  public int[] findSourceIndexes(@Nullable List<String> sources) {
    if (sources == null || sources.isEmpty()) {
      return IntStream.range(0, totals.size()).toArray();
    }
    BitSet indexes = new BitSet();
    for (String source : sources) {
      Integer index = indexOfName.get(source);
      if (index == null) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT, "source " + source + " is not a source of job " + jobId);
      }
      indexes.set(index);
    }
    return indexes.stream().toArray();
  }

  /** Returns the largest finite distance of all sources. */
  public long getMaxDistance() {
    return maxDistance;
  }

  /** Returns the source's smallest distance in the cell, without decoding the cell. */
  public long readMinimum(int cellIndex, int sourceIndex) {
    Map.Entry<Integer, StoredBatch> wave = findWave(sourceIndex);
    return wave.getValue().readMinima(cellIndex)[columnOfSource[sourceIndex] - wave.getKey()];
  }

  /** Returns the unrounded distances of the cell's owned vertices, after checking their minimum. */
  public long[] readWords(int cellIndex, int sourceIndex) {
    return readWords(cellIndex, new int[] {sourceIndex})[0];
  }

  /** Returns the same for each of the ascending {@code sourceIndexes}. */
  public long[][] readWords(int cellIndex, int[] sourceIndexes) {
    Map<Integer, long[]> wordsOfSource = new HashMap<>();
    waveOfFirstColumn.forEach(
        (firstColumn, wave) -> {
          int[] sources = selectWaveSources(sourceIndexes, firstColumn, wave);
          decodedColumnCount.add(sources.length);
          List<long[]> words = wave.readWords(cellIndex, sources);
          for (int index = 0; index < sources.length; index++) {
            wordsOfSource.put(sourceOfColumn[firstColumn + sources[index]], words.get(index));
          }
        });
    long[][] columns =
        Arrays.stream(sourceIndexes).mapToObj(wordsOfSource::get).toArray(long[][]::new);
    for (int index = 0; index < sourceIndexes.length; index++) {
      long[] words = columns[index];
      verifyMinimum(
          arithmetic.roundDistances(words, words.length / arithmetic.getWordCount()),
          readMinimum(cellIndex, sourceIndexes[index]),
          cellIndex);
    }
    return columns;
  }

  /**
   * Passes the cell's distances from up to 64 ascending {@code sourceIndexes} to {@code consumer},
   * in one or more parts, each with the source of each lane.
   */
  public void readRows(
      int cellIndex, int[] sourceIndexes, BiConsumer<DistanceBlock, int[]> consumer) {
    waveOfFirstColumn.forEach(
        (firstColumn, wave) -> {
          int[] sources = selectWaveSources(sourceIndexes, firstColumn, wave);
          if (sources.length > 0) {
            decodedColumnCount.add(sources.length);
            consumer.accept(
                wave.readRows(cellIndex, sources),
                Arrays.stream(sources)
                    .map(source -> sourceOfColumn[firstColumn + source])
                    .toArray());
          }
        });
  }

  /** See {@link StoredBatch#openSource}. */
  public SourceDistances openSource(int sourceIndex, ColumnCache cache) {
    Map.Entry<Integer, StoredBatch> wave = findWave(sourceIndex);
    return wave.getValue()
        .openSource(
            columnOfSource[sourceIndex] - wave.getKey(),
            VertexAddress.getCellIndex(spec.sourceAddresses()[sourceIndex]),
            cache,
            cellIndex -> readWords(cellIndex, sourceIndex));
  }

  private static void verifyMinimum(long[] distances, long expected, int cellIndex) {
    if (SourceBatchPart.findMinimum(distances, distances.length) != expected) {
      throw new DeltaspanException(
          ErrorCode.DATA_LOST,
          "a stored minimum of cell %d does not match its distances".formatted(cellIndex));
    }
  }

  /**
   * Passes each of the ascending {@code sourceIndexes}, with its distances to the vertices at
   * {@code localIndexes}, to {@code consumer}. A source whose distances in the cell all exceed
   * {@code limit} is not decoded, and gets {@code UNREACHABLE}.
   */
  public void readTable(
      int cellIndex,
      int[] sourceIndexes,
      int[] localIndexes,
      long limit,
      ObjIntConsumer<long[]> consumer) {
    int batchLimit = getBatchLimit(localIndexes.length);
    for (int start = 0; start < sourceIndexes.length; start += batchLimit) {
      int[] batch =
          Arrays.copyOfRange(
              sourceIndexes, start, Math.min(sourceIndexes.length, start + batchLimit));
      long[][] table = readTables(new int[] {cellIndex}, List.of(localIndexes), batch, limit)[0];
      for (int row = 0; row < batch.length; row++) {
        consumer.accept(table[row], batch[row]);
      }
    }
  }

  /** Like {@link #readTable} for several cells; returns the distances by cell and source. */
  public long[][][] readTables(
      int[] cellIndexes, List<int[]> localIndexes, int[] sourceIndexes, long limit) {
    long[][][] tables = new long[cellIndexes.length][sourceIndexes.length][];
    for (int member = 0; member < tables.length; member++) {
      Arrays.fill(tables[member], createUnreached(localIndexes.get(member).length));
    }
    waveOfFirstColumn.forEach(
        (firstColumn, wave) -> {
          int[] sources = selectWaveSources(sourceIndexes, firstColumn, wave);
          if (sources.length == 0) {
            return;
          }
          List<long[]> minima = Arrays.stream(cellIndexes).mapToObj(wave::readMinima).toList();
          int[] inRange =
              Arrays.stream(sources)
                  .filter(source -> minima.stream().anyMatch(cell -> cell[source] <= limit))
                  .toArray();
          long[][][] distances =
              wave.readTables(cellIndexes, localIndexes, inRange, decodedColumnCount);
          for (int member = 0; member < tables.length; member++) {
            for (int row = 0; row < inRange.length; row++) {
              tables[member][
                      Arrays.binarySearch(
                          sourceIndexes, sourceOfColumn[firstColumn + inRange[row]])] =
                  distances[member][row];
            }
          }
        });
    return tables;
  }

  /**
   * Passes to {@code consumer} the nearest sources of each wave that can find them in one sweep,
   * with the index of its first source. Returns the others of the ascending {@code sourceIndexes}.
   */
  public int[] findNearest(
      int cellIndex,
      int[] sourceIndexes,
      long limit,
      ObjIntConsumer<NearestSweep.Nearest> consumer) {
    IntStream.Builder remaining = IntStream.builder();
    waveOfFirstColumn.forEach(
        (firstColumn, wave) -> {
          int[] sources = selectWaveSources(sourceIndexes, firstColumn, wave);
          long minimum =
              Arrays.stream(sources)
                  .mapToLong(source -> wave.readMinima(cellIndex)[source])
                  .min()
                  .orElse(WeightFormat.UNREACHABLE);
          if (minimum > limit) {
            return;
          }
          NearestSweep.Nearest nearest = wave.findNearest(cellIndex, sources, maxDistance);
          if (nearest == null) {
            Arrays.stream(sources)
                .forEach(source -> remaining.add(sourceOfColumn[firstColumn + source]));
          } else {
            decodedColumnCount.increment();
            verifyMinimum(nearest.distances(), minimum, cellIndex);
            consumer.accept(nearest, firstColumn);
          }
        });
    return remaining.build().sorted().toArray();
  }

  /** Returns those of {@code sourceIndexes} that are in the wave, as indexes within it. */
  private int[] selectWaveSources(int[] sourceIndexes, int firstColumn, StoredBatch wave) {
    return Arrays.stream(sourceIndexes)
        .map(index -> columnOfSource[index] - firstColumn)
        .filter(source -> source >= 0 && source < wave.getSourceCount())
        .toArray();
  }

  /** Returns a number that is equal for the cells that {@link #readTables} should read together. */
  public int findGroup(int cellIndex) {
    return findWave(0).getValue().findGroup(cellIndex);
  }

  /** Returns the artifacts of the waves and of their indexes. */
  List<Long> listArtifactIds() {
    return waveOfFirstColumn.values().stream()
        .flatMap(wave -> wave.listArtifactIds().stream())
        .distinct()
        .toList();
  }

  /** Returns the number of sources whose distances to so many vertices are read together. */
  public static int getBatchLimit(int vertexCount) {
    return Integer.highestOneBit(Math.max(1, MAX_BATCH_DISTANCES / Math.max(1, vertexCount)));
  }

  private static long[] createUnreached(int count) {
    long[] distances = new long[count];
    Arrays.fill(distances, WeightFormat.UNREACHABLE);
    return distances;
  }

  private Map.Entry<Integer, StoredBatch> findWave(int sourceIndex) {
    return Objects.requireNonNull(waveOfFirstColumn.floorEntry(columnOfSource[sourceIndex]));
  }
}
