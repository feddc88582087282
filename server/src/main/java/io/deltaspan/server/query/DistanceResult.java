package io.deltaspan.server.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.CommittedStep;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.deltastepping.SourceTotals;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.WavePart;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.server.artifact.ArtifactReader;
import io.deltaspan.server.record.SsspDetail;
import io.deltaspan.server.record.SsspSpec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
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
  private final NavigableMap<Integer, StoredWave> waveOfFirstSource = new TreeMap<>();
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
    totals = SsspDetail.listSourceTotals(job);
    maxDistance = totals.stream().mapToLong(SourceTotals::maxDistance).max().orElse(0);
    int firstSource = 0;
    for (CommittedStep step : job.steps()) {
      StoredWave wave = new StoredWave(step, artifacts, job.request().snapshotArtifactId(), layout);
      waveOfFirstSource.put(firstSource, wave);
      firstSource += wave.getSourceCount();
    }
  }

  public SsspSpec getSpec() {
    return spec;
  }

  public SourceTotals getTotals(int sourceIndex) {
    return totals.get(sourceIndex);
  }

  /** Returns the ascending indexes of {@code sources} among the job's; of all if null or empty. */
  public int[] findSourceIndexes(@Nullable List<String> sources) {
    if (sources == null || sources.isEmpty()) {
      return IntStream.range(0, totals.size()).toArray();
    }
    Map<String, Integer> indexOfName = new HashMap<>();
    spec.sourceNames().forEach(name -> indexOfName.put(name, indexOfName.size()));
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
  long getMaxDistance() {
    return maxDistance;
  }

  /** Returns the source's smallest distance in the cell, without decoding the cell. */
  long readMinimum(int cellIndex, int sourceIndex) {
    Map.Entry<Integer, StoredWave> wave = findWave(sourceIndex);
    return wave.getValue().readMinima(cellIndex)[sourceIndex - wave.getKey()];
  }

  /** Returns the distances of the cell's owned vertices, after checking their stored minimum. */
  public long[] readDistances(int cellIndex, int sourceIndex) {
    Map.Entry<Integer, StoredWave> wave = findWave(sourceIndex);
    decodedColumnCount.increment();
    long[] distances = wave.getValue().readDistances(cellIndex, sourceIndex - wave.getKey());
    verifyMinimum(distances, cellIndex, sourceIndex);
    return distances;
  }

  /** Returns the same distances unrounded, in the snapshot's {@link DistanceLayout}. */
  public long[] readWords(int cellIndex, int sourceIndex) {
    Map.Entry<Integer, StoredWave> wave = findWave(sourceIndex);
    decodedColumnCount.increment();
    long[] words = wave.getValue().readWords(cellIndex, sourceIndex - wave.getKey());
    verifyMinimum(
        arithmetic.roundDistances(words, words.length / arithmetic.getWordCount()),
        cellIndex,
        sourceIndex);
    return words;
  }

  private void verifyMinimum(long[] distances, int cellIndex, int sourceIndex) {
    if (WavePart.findMinimum(distances, distances.length) != readMinimum(cellIndex, sourceIndex)) {
      throw new DeltaspanException(
          ErrorCode.DATA_LOST,
          "the stored minimum of source index %d in cell %d does not match its distances"
              .formatted(sourceIndex, cellIndex));
    }
  }

  /**
   * Passes each of the ascending {@code sourceIndexes}, with its distances to the vertices at
   * {@code localIndexes}, to {@code consumer}. A source whose distances in the cell all exceed
   * {@code limit} is not decoded, and gets {@code UNREACHABLE}.
   */
  void readTable(
      int cellIndex,
      int[] sourceIndexes,
      int[] localIndexes,
      long limit,
      ObjIntConsumer<long[]> consumer) {
    int batchLimit = getBatchLimit(localIndexes.length);
    for (int start = 0; start < sourceIndexes.length; ) {
      Map.Entry<Integer, StoredWave> wave = findWave(sourceIndexes[start]);
      int[] batch =
          Arrays.stream(sourceIndexes, start, sourceIndexes.length)
              .map(index -> index - wave.getKey())
              .takeWhile(source -> source < wave.getValue().getSourceCount())
              .limit(batchLimit)
              .toArray();
      long[] minima = wave.getValue().readMinima(cellIndex);
      int[] inRange = Arrays.stream(batch).filter(source -> minima[source] <= limit).toArray();
      decodedColumnCount.add(inRange.length);
      long[][] rows = wave.getValue().readDistances(cellIndex, inRange, localIndexes);
      int row = 0;
      for (int source : batch) {
        consumer.accept(
            minima[source] <= limit ? rows[row++] : createUnreached(localIndexes.length),
            sourceIndexes[start++]);
      }
    }
  }

  /** Returns the number of sources whose distances to so many vertices are read together. */
  static int getBatchLimit(int vertexCount) {
    return Integer.highestOneBit(Math.max(1, MAX_BATCH_DISTANCES / Math.max(1, vertexCount)));
  }

  private static long[] createUnreached(int count) {
    long[] distances = new long[count];
    Arrays.fill(distances, WeightFormat.UNREACHABLE);
    return distances;
  }

  private Map.Entry<Integer, StoredWave> findWave(int sourceIndex) {
    return Objects.requireNonNull(waveOfFirstSource.floorEntry(sourceIndex));
  }
}
