package io.deltaspan.ingest.partition;

import io.deltaspan.common.RadixSort;
import io.deltaspan.ingest.records.RecordFormat;
import io.deltaspan.ingest.records.RecordFormat.Field;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.Iterator;
import java.util.stream.IntStream;

/**
 * The result of partitioning, keyed by vertex id and so independent of the workers: one worker's
 * share, of any size, of all vertices.
 *
 * @param cells the cell of each vertex, or the complement of its index if it is a hub
 */
public record VertexCells(int cellCount, long[] vertexIds, int[] cells) {
  /** The cell at an index without a vertex. */
  static final int ABSENT = Integer.MIN_VALUE;

  static VertexCells listVertices(InputGraph input, CellAssignment assignment) {
    int[] cells = assignment.cellOfVertex();
    int[] present =
        IntStream.range(0, cells.length).filter(index -> cells[index] != ABSENT).toArray();
    return new VertexCells(
        assignment.cellCount(),
        RadixSort.permute(input.vertexIds().readLongs(), present),
        RadixSort.permute(cells, present));
  }

  /**
   * Collective: sends each cell to its vertex's owner. {@code shares} has the vertices of {@code
   * input}.
   */
  static CellAssignment assignToOwners(
      Exchange exchange, InputGraph input, Iterator<VertexCells> shares) {
    Long2IntOpenHashMap indexOfId = new Long2IntOpenHashMap(input.degrees().length);
    indexOfId.defaultReturnValue(-1);
    long[] ids = input.vertexIds().readLongs();
    for (int index = 0; index < ids.length; index++) {
      if (input.degrees()[index] > 0) {
        indexOfId.put(ids[index], index);
      }
    }
    int[] cells = new int[ids.length];
    Arrays.fill(cells, ABSENT);
    int[] cellCount = {0};
    new RecordFormat(input.idField(), new Field(Integer.MIN_VALUE, Integer.MAX_VALUE))
        .shuffleRecords(
            exchange,
            sender ->
                shares.forEachRemaining(
                    share -> {
                      cellCount[0] = share.cellCount;
                      for (int position = 0; position < share.cells.length; position++) {
                        long id = share.vertexIds[position];
                        sender.addRecord(input.numbering().getOwner(id), id, share.cells[position]);
                      }
                    }),
            (columns, count) -> {
              for (int row = 0; row < count; row++) {
                cells[indexOfId.get(columns[0][row])] = (int) columns[1][row];
              }
            });
    long assignedCount =
        Reductions.sumValue(exchange, Arrays.stream(cells).filter(cell -> cell != ABSENT).count());
    if (assignedCount != input.vertexCount()) {
      throw new IllegalStateException(
          "the restored cells cover %d of %d vertices"
              .formatted(assignedCount, input.vertexCount()));
    }
    return new CellAssignment((int) Reductions.maxValue(exchange, cellCount[0]), cells);
  }
}
