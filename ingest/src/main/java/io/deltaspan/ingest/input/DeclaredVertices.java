package io.deltaspan.ingest.input;

import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.FileLayout;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Finds the vertices that DIMACS problem lines and Matrix Market size lines declare. Both formats
 * number N vertices from 1, but files that number them from 0, or keep the ids of a larger graph,
 * exist.
 */
record DeclaredVertices(Exchange exchange, ParsedInput input) {
  /**
   * Returns the declared ids, or none with a note if the rows contradict the declaration. A
   * collective call, after the id type is selected.
   *
   * @param hasVertexZero whether the graph that the rows are added to has the vertex 0
   */
  VertexRange selectRange(boolean hasTextIds, BooleanSupplier hasVertexZero, List<String> notes) {
    long vertexCount = input.getDeclaredVertexCount();
    if (vertexCount == FileLayout.UNDECLARED) {
      return VertexRange.EMPTY;
    }
    String reason = "the vertex ids are text";
    if (!hasTextIds) {
      long[] bounds = exchange.allReduce(findOwnBounds(), Exchange.Reducer.MAX);
      long minId = -bounds[0];
      long maxId = bounds[1];
      long firstId = Math.min(maxId < vertexCount && hasVertexZero.getAsBoolean() ? 0 : 1, minId);
      if (maxId - firstId < vertexCount) {
        return new VertexRange(firstId, vertexCount);
      }
      reason = "its ids range from " + minId + " to " + maxId;
    }
    notes.add(
        "the input declares %d vertices, but %s, so a vertex exists only if an edge names it"
            .formatted(vertexCount, reason));
    return VertexRange.EMPTY;
  }

  /** Returns the negated smallest id and the largest id in the own chunks of declaring files. */
  private long[] findOwnBounds() {
    long[] bounds = {-Long.MAX_VALUE, 0};
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) -> {
              if (input.getLayout(chunk).declaredVertexCount() != FileLayout.UNDECLARED) {
                extendBounds(bounds, parsed.getEndpoints().getColumn(ColumnRole.SOURCE));
                extendBounds(bounds, parsed.getEndpoints().getColumn(ColumnRole.TARGET));
              }
            });
    return bounds;
  }

  private static void extendBounds(long[] bounds, LongArrayList ids) {
    for (int row = 0; row < ids.size(); row++) {
      bounds[0] = Math.max(bounds[0], -ids.getLong(row));
      bounds[1] = Math.max(bounds[1], ids.getLong(row));
    }
  }
}
