package io.deltaspan.jobs.index;

import io.deltaspan.engine.hierarchy.query.SweepWarmUp;
import io.deltaspan.format.snapshot.SnapshotLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a node runs the {@link SweepWarmUp}: during the index build of a large snapshot, and
 * after a restart. An empty file in the data directory records each kind of weights that it needs.
 */
public record WarmUpMarkers(Path dataDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUpMarkers.class);

  /** Below this size, a node's share of a cold job costs less than the warm-up. */
  private static final long MIN_VERTICES_PER_NODE = 150_000;

  /** Repeats the warm-ups that the node ran before its restart. */
  public void resumeWarmUps() {
    for (boolean hasExactSums : new boolean[] {false, true}) {
      if (Files.exists(getFile(hasExactSums))) {
        SweepWarmUp.startWarmUp(hasExactSums);
      }
    }
  }

  void startWarmUp(SnapshotLayout layout, int nodeCount) {
    boolean hasExactSums = layout.weightFormat().exactSums() != null;
    if (layout.vertexCount() >= MIN_VERTICES_PER_NODE * nodeCount
        && SweepWarmUp.startWarmUp(hasExactSums)) {
      // The disk may hang.
      Thread.ofPlatform()
          .name("warm-up-marker")
          .daemon()
          .start(() -> writeMarker(getFile(hasExactSums)));
    }
  }

  private static void writeMarker(Path file) {
    try {
      Files.write(file, new byte[0]);
    } catch (IOException failure) {
      LOG.warn(
          "cannot write {}, so the first job after a restart will be slower: {}",
          file,
          failure.toString());
    }
  }

  private Path getFile(boolean hasExactSums) {
    return dataDirectory.resolve(hasExactSums ? "warm-up-doubles" : "warm-up-integers");
  }
}
