package io.deltaspan.server.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.control.model.CommittedStep;
import io.deltaspan.engine.deltastepping.WaveReader;
import io.deltaspan.engine.hierarchy.query.IndexedWaveReader;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.result.WavePart;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.server.artifact.ArtifactReader;
import io.deltaspan.server.record.SsspDetail;
import io.deltaspan.server.record.StepOutput;
import org.jspecify.annotations.Nullable;

/** The distances of one wave, in either encoding. Sources are indexes within the wave. */
final class StoredWave {
  private final PartSource parts;
  private final Cache<Integer, long[]> minimaOfCell =
      Caffeine.newBuilder().softValues().executor(Runnable::run).build();
  private final int sourceCount;
  private final WaveReader plainReader;
  private final @Nullable IndexedWaveReader indexedReader;

  StoredWave(
      CommittedStep step,
      ArtifactReader artifacts,
      long snapshotArtifactId,
      SnapshotLayout layout) {
    SsspDetail detail = StepOutput.decodeDetail(step, SsspDetail.class);
    sourceCount = detail.wave().sources().size();
    parts = artifacts.openArtifact(step.artifactId());
    plainReader = new WaveReader(parts, artifacts.openArtifact(snapshotArtifactId), layout);
    indexedReader =
        detail.indexArtifactId() == 0
            ? null
            : new IndexedWaveReader(
                parts,
                artifacts.openArtifact(detail.indexArtifactId()),
                layout.weightFormat().toDistanceLayout());
  }

  /** Returns each source's smallest distance in the cell. */
  long[] readMinima(int cellIndex) {
    return minimaOfCell.get(cellIndex, _ -> WavePart.readMinima(parts, cellIndex, sourceCount));
  }

  int getSourceCount() {
    return sourceCount;
  }

  long[] readDistances(int cellIndex, int source) {
    return indexedReader != null
        ? indexedReader.readDistances(cellIndex, source)
        : plainReader.readDistances(cellIndex, source);
  }

  long[] readWords(int cellIndex, int source) {
    return indexedReader != null
        ? indexedReader.readWords(cellIndex, source)
        : plainReader.readWords(cellIndex, source);
  }

  /**
   * Returns, for each of {@code sources}, its distances to the vertices at {@code localIndexes}.
   */
  long[][] readDistances(int cellIndex, int[] sources, int[] localIndexes) {
    if (indexedReader != null && sources.length > 1) {
      return indexedReader.readDistances(cellIndex, sources, localIndexes);
    }
    long[][] rows = new long[sources.length][localIndexes.length];
    for (int row = 0; row < sources.length; row++) {
      long[] distances = readDistances(cellIndex, sources[row]);
      for (int index = 0; index < localIndexes.length; index++) {
        rows[row][index] = distances[localIndexes[index]];
      }
    }
    return rows;
  }
}
