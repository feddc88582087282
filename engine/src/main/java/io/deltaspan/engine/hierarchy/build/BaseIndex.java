package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The index of an earlier snapshot, whose parts a build shares where their input is unchanged. The
 * input is compared by digest, so any index is a valid base (journal/derived-snapshots.md).
 */
public final class BaseIndex {
  public static final BaseIndex NONE = new BaseIndex(null, _ -> {});

  private final @Nullable PartSource parts;
  private final IntConsumer sharer;

  /** {@code sharer} makes the part of the given index in {@code parts} a part of the new index. */
  public BaseIndex(@Nullable PartSource parts, IntConsumer sharer) {
    this.parts = parts;
    this.sharer = sharer;
  }

  /** Returns the part of a cell or group, if it was contracted from the same input. */
  Optional<BuiltPart> findPart(SnapshotLayout layout, int partIndex, UUID inputDigest) {
    int cellCount = layout.countCells();
    return parts == null
            || (partIndex >= cellCount
                && partIndex >= IndexSummary.load(parts, cellCount).levels.getLast().getEndPart())
        ? Optional.empty()
        : BuiltPart.readPart(
            parts,
            partIndex,
            layout.weightFormat().toDistanceLayout().getWordCount(),
            inputDigest::equals);
  }

  void sharePart(int partIndex) {
    sharer.accept(partIndex);
  }
}
