package io.deltaspan.server.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.CommittedStep;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.sssp.SourceTotals;
import io.deltaspan.engine.sssp.WaveOutput;
import io.deltaspan.engine.sssp.WaveReader;
import io.deltaspan.server.artifact.ArtifactReader;
import io.deltaspan.server.record.SsspSpec;
import io.deltaspan.server.record.StepOutput;
import io.deltaspan.storage.BlobId;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The stored distances of a complete shortest-path job, across its waves. Thread-safe. */
public final class DistanceResult {
  private record Wave(long artifactId, WaveReader reader) {}

  private final String jobId;
  private final SsspSpec spec;
  private final NavigableMap<Integer, Wave> waveOfFirstSource = new TreeMap<>();
  private final List<SourceTotals> totals = new ArrayList<>();

  public DistanceResult(JobRecord job, ArtifactReader artifacts) {
    jobId = job.jobId();
    spec = SsspSpec.decode(job);
    for (CommittedStep step : job.steps()) {
      WaveReader reader = new WaveReader(artifacts.openArtifact(step.artifactId()));
      waveOfFirstSource.put(totals.size(), new Wave(step.artifactId(), reader));
      totals.addAll(StepOutput.decodeDetail(step, WaveOutput.class).sources());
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
    return new BlobId(findWave(sourceIndex).getValue().artifactId(), cellIndex);
  }

  /** Returns the distances of the cell's owned vertices. */
  public long[] readDistances(int cellIndex, int sourceIndex) {
    Map.Entry<Integer, Wave> wave = findWave(sourceIndex);
    return wave.getValue().reader().readDistances(cellIndex, sourceIndex - wave.getKey());
  }

  private Map.Entry<Integer, Wave> findWave(int sourceIndex) {
    return Objects.requireNonNull(waveOfFirstSource.floorEntry(sourceIndex));
  }
}
