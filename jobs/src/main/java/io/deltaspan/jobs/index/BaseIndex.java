package io.deltaspan.jobs.index;

import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.prune.PruningUpdater;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.jobs.stage.StageContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** The index of the nearest ancestor of a derived snapshot that has one, and that ancestor. */
record BaseIndex(StageContext context, ArtifactRecord index, ArtifactRecord snapshot) {
  /** The two follow the derived snapshot in the inputs. An unused index has no parts. */
  static Optional<BaseIndex> find(StageContext context) {
    List<Long> checkpointIds =
        context.listCheckpoints().stream().map(CommittedStage::artifactId).toList();
    List<ArtifactRecord> inputs =
        context.listInputs().stream()
            .filter(input -> !checkpointIds.contains(input.artifactId()))
            .toList();
    return inputs.size() == 3 && inputs.get(1).partCount() > 0
        ? Optional.of(new BaseIndex(context, inputs.get(1), inputs.get(2)))
        : Optional.empty();
  }

  /** Compares the blobs of the two snapshots in the catalog, and reads none. */
  BitSet findChangedCells(int cellCount) {
    BitSet cells = new BitSet();
    Arrays.stream(context.listInputs().getFirst().listChangedParts(0, snapshot))
        .filter(part -> part < cellCount)
        .forEach(cells::set);
    return cells;
  }

  IndexSummary loadSummary(int cellCount) {
    return IndexSummary.load(context.getReader().openArtifact(index.artifactId()), cellCount);
  }

  PruningUpdater.Base openPruning(int cellCount) {
    return new PruningUpdater.Base(
        SnapshotReader.open(context.getReader().openArtifact(snapshot.artifactId())),
        context.getReader().openArtifact(index.artifactId()),
        loadSummary(cellCount).getUpdate().pruning());
  }
}
