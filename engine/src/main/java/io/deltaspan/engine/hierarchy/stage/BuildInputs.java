package io.deltaspan.engine.hierarchy.stage;

import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link BuildStage} reads.
 *
 * @param previous the output of the stage before, or else the base's index
 * @param prepared what {@link CellPreparer} wrote
 */
public record BuildInputs(
    SnapshotLayout layout,
    SnapshotReader snapshot,
    boolean isDerived,
    @Nullable PartSource previous,
    @Nullable PartSource prepared) {
  PartSource getPrevious() {
    return Objects.requireNonNull(previous);
  }

  int countWords() {
    return layout.weightFormat().toDistanceLayout().getWordCount();
  }
}
