package io.deltaspan.server.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.CommittedStep;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.sssp.SourceTotals;
import io.deltaspan.graph.SnapshotLayout;
import io.deltaspan.server.artifact.ArtifactReader;
import io.deltaspan.server.record.SsspDetail;
import io.deltaspan.server.record.SsspSpec;
import io.deltaspan.storage.BlobId;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The stored distances of a complete shortest-path job, across its waves. Thread-safe. */
public final class DistanceResult {
  /** Bounds the distances that a table read holds at once. */
  private static final int MAX_BATCH_DISTANCES = 4 << 20;

  private final String jobId;
  private final SsspSpec spec;
  private final NavigableMap<Integer, StoredWave> waveOfFirstSource = new TreeMap<>();
  private final List<SourceTotals> totals;

  public DistanceResult(JobRecord job, SnapshotLayout layout, ArtifactReader artifacts) {
    jobId = job.jobId();
    spec = SsspSpec.decode(job);
    totals = SsspDetail.listSourceTotals(job);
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
    LongLinkedOpenHashSet missing =
        new LongLinkedOpenHashSet(UserValues.parseIds("source", sources));
    int[] indexes =
        IntStream.range(0, totals.size())
            .filter(index -> missing.remove(spec.sourceIds()[index]))
            .toArray();
    if (!missing.isEmpty()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "source " + missing.firstLong() + " is not a source of job " + jobId);
    }
    return indexes;
  }

  BlobId getBlobId(int cellIndex, int sourceIndex) {
    return new BlobId(findWave(sourceIndex).getValue().getArtifactId(), cellIndex);
  }

  /** Returns the distances of the cell's owned vertices. */
  public long[] readDistances(int cellIndex, int sourceIndex) {
    Map.Entry<Integer, StoredWave> wave = findWave(sourceIndex);
    return wave.getValue().readDistances(cellIndex, sourceIndex - wave.getKey());
  }

  /**
   * Passes each of the ascending {@code sourceIndexes}, with its distances to the vertices at
   * {@code localIndexes}, to {@code consumer}.
   */
  void readTable(
      int cellIndex,
      int[] sourceIndexes,
      int[] localIndexes,
      java.util.function.ObjIntConsumer<long[]> consumer) {
    int batchLimit =
        Integer.highestOneBit(Math.max(1, MAX_BATCH_DISTANCES / Math.max(1, localIndexes.length)));
    for (int start = 0; start < sourceIndexes.length && localIndexes.length > 0; ) {
      Map.Entry<Integer, StoredWave> wave = findWave(sourceIndexes[start]);
      int[] sources =
          Arrays.stream(sourceIndexes, start, sourceIndexes.length)
              .map(index -> index - wave.getKey())
              .takeWhile(source -> source < wave.getValue().getSourceCount())
              .limit(batchLimit)
              .toArray();
      for (long[] distances : wave.getValue().readDistances(cellIndex, sources, localIndexes)) {
        consumer.accept(distances, sourceIndexes[start++]);
      }
    }
  }

  private Map.Entry<Integer, StoredWave> findWave(int sourceIndex) {
    return Objects.requireNonNull(waveOfFirstSource.floorEntry(sourceIndex));
  }
}
