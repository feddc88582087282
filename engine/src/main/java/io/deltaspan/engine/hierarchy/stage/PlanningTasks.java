package io.deltaspan.engine.hierarchy.stage;

import io.deltaspan.common.PartId;
import io.deltaspan.engine.hierarchy.build.BuiltPart;
import io.deltaspan.engine.hierarchy.build.PartBuilder;
import io.deltaspan.engine.hierarchy.customize.CustomizationPlan;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.runtime.TaskContext;
import io.deltaspan.runtime.TaskSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes each cell's {@link CustomizationPlan}: a new one if {@code index} asks for it.
 *
 * @param maxTaskBytes a cell whose planning needs more memory gets no new plan; equal on all nodes
 */
public record PlanningTasks(
    SnapshotLayout layout, SnapshotReader snapshot, PartSource index, long maxTaskBytes)
    implements TaskSet {
  private static final long BYTES_PER_VERTEX = 700;
  private static final long STORED_BYTES_PER_VERTEX = 20;

  @Override
  public List<Task> listTasks() {
    return IntStream.range(0, layout.countCells())
        .mapToObj(
            cell -> new Task(cell, new int[] {getPartId(cell)}, 1 + layout.countDecodedEdges(cell)))
        .toList();
  }

  @Override
  public long estimateMemoryBytes(int cell) {
    return fitsMemory(cell)
        ? estimatePlanningBytes(cell)
        : STORED_BYTES_PER_VERTEX * layout.cellVertexCounts()[cell];
  }

  private boolean fitsMemory(int cell) {
    return estimatePlanningBytes(cell) <= maxTaskBytes;
  }

  private long estimatePlanningBytes(int cell) {
    return Math.max(
        BYTES_PER_VERTEX * layout.cellVertexCounts()[cell],
        BuildTasks.estimateCellBytes(layout, layout.countDecodedEdges(cell)));
  }

  @Override
  public void runTask(int cell, TaskContext context) {
    context.writePart(getPartId(cell), planCell(cell, context));
  }

  private byte[] planCell(int cell, TaskContext context) {
    if (!fitsMemory(cell) || !BuiltPart.readSize(index, cell).needsPlan()) {
      return index.hasLayer(CustomizationPlan.LAYER)
          ? index.readPart(getPartId(cell))
          : new Part.Writer().encode();
    }
    return new PartBuilder(layout, context::checkCancelled, _ -> {}, 1).planCell(snapshot, cell);
  }

  private static int getPartId(int cell) {
    return PartId.pack(CustomizationPlan.LAYER, cell);
  }

  @Override
  public byte[] readTotals(int partId, byte[] content) {
    return new byte[0];
  }

  @Override
  public byte[] addTotals(List<byte[]> operands) {
    return new byte[0];
  }
}
