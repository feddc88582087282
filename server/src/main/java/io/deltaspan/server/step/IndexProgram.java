package io.deltaspan.server.step;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.deltastepping.WaveRunner;
import io.deltaspan.engine.hierarchy.build.BaseIndex;
import io.deltaspan.engine.hierarchy.build.IndexBuilder;
import io.deltaspan.engine.hierarchy.build.IndexOutput;
import io.deltaspan.engine.mst.WarmUpForest;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.IndexCache;
import io.deltaspan.runtime.Worker;
import io.deltaspan.server.artifact.PartCache;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import java.util.List;

/** Builds a snapshot's index or, where none is worth building, prepares its plain searches. */
final class IndexProgram implements StepProgram, IndexCache {
  private final AssignedSnapshot snapshot;
  private final AssignedSnapshot interleavedSnapshot;
  private final PartCache cache;
  private final long artifactId;
  private final StepContext context;
  private final BaseIndex base;

  IndexProgram(StepContext context, WarmUpMarkers warmUps) {
    snapshot = context.assignSnapshot();
    if (IndexBuilder.isWorthBuilding(snapshot.layout())) {
      warmUps.startWarmUp(snapshot.layout(), context.getReadableNodes().size());
    }
    interleavedSnapshot = context.assignSnapshot(CellAssigner.Order.INTERLEAVED);
    cache = context.getReader().cache();
    artifactId = context.getOutputArtifactId();
    this.context = context;
    // The second input is the index of the snapshot's base, which has no parts if none was worth
    // building.
    base =
        context.listInputs().stream()
            .skip(1)
            .filter(index -> index.partCount() > 0)
            .findFirst()
            .map(
                index ->
                    new BaseIndex(
                        context.getReader().openArtifact(index.artifactId()),
                        part -> context.sharePart(index, part)))
            .orElse(BaseIndex.NONE);
  }

  @Override
  public List<PartPlacement> listSharedParts() {
    return context.listSharedParts();
  }

  @Override
  public <T> void putDecoded(int partIndex, PartSource.Decoder<T> decoder, T value) {
    cache.putDecoded(new BlobId(artifactId, partIndex), decoder, value);
  }

  @Override
  public Outcome runWorker(Worker worker) {
    // First, so that its compilations end during the build and not during the next job.
    if (base.equals(BaseIndex.NONE)) {
      WarmUpForest.runIfWorthwhile(worker, snapshot);
    }
    IndexOutput index =
        IndexBuilder.buildIndexIfWorthwhile(worker, snapshot, base, this)
            .orElseGet(
                () ->
                    new IndexOutput(
                        0, 0, 0, WaveRunner.prepareLanes(worker, interleavedSnapshot), false));
    return new Outcome(index, index.counters(), true);
  }
}
