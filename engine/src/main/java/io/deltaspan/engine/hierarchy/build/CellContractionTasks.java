package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.engine.hierarchy.prune.PrunedCell;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.IndexCache;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.runtime.TaskContext;
import io.deltaspan.runtime.TaskSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The first level of an index build as a task stage: each task writes the index part of one cell.
 *
 * @param preparedParts what {@link IndexBuilder#prepareCells} wrote
 */
public record CellContractionTasks(
    SnapshotLayout layout, PartSource snapshotParts, PartSource preparedParts, IndexCache cache)
    implements TaskSet {
  private static final String PRUNED = "pruned";
  private static final String CONTRACTED = "contracted";

  /** The decoded cell, the graph that remains, the shortcuts and the encoded part, per word. */
  private static final long BYTES_PER_EDGE = 120;

  /** Returns a task's input. {@code indexPart} is its output, if the cell was a sample. */
  static byte[] encodePrepared(@Nullable PrunedCell pruned, byte @Nullable [] indexPart) {
    Part.Writer part = new Part.Writer();
    if (indexPart != null) {
      part.openSection(CONTRACTED).putByteArray(indexPart);
    } else if (pruned != null) {
      pruned.write(part.openSection(PRUNED));
    }
    return part.encode();
  }

  @Override
  public List<Task> listTasks() {
    return IntStream.range(0, layout.countCells())
        .mapToObj(cell -> Task.forPart(cell, 1L + layout.cellEdgeCounts()[cell]))
        .toList();
  }

  @Override
  public long estimateMemoryBytes(int cell) {
    return estimateCellBytes(layout, layout.countDecodedEdges(cell));
  }

  /** Returns the memory for contracting a cell of {@code edgeCount} edges. */
  public static long estimateCellBytes(SnapshotLayout layout, long edgeCount) {
    return BYTES_PER_EDGE * layout.weightFormat().toDistanceLayout().getWordCount() * edgeCount;
  }

  @Override
  public void runTask(int cell, TaskContext context) {
    Part prepared = new Part(preparedParts.readPart(cell), "a pruned cell", Set.of());
    if (prepared.hasSection(CONTRACTED)) {
      context.writePart(cell, prepared.openSection(CONTRACTED).getByteArray());
      return;
    }
    PartBuilder.Output output =
        new PartBuilder(layout, BaseIndex.NONE, context::checkCancelled)
            .buildCell(
                SnapshotReader.open(snapshotParts),
                cell,
                prepared.hasSection(PRUNED) ? PrunedCell.read(prepared.openSection(PRUNED)) : null);
    context.writePart(cell, Objects.requireNonNull(output.content()));
    output.cacheWriter().accept(cache);
  }

  /** The next stage reads the counts with the cores. */
  @Override
  public byte[] readTotals(int partIndex, byte[] content) {
    return new byte[0];
  }

  @Override
  public byte[] addTotals(List<byte[]> operands) {
    return new byte[0];
  }
}
