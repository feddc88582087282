package io.deltaspan.ingest.input;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellAttributes;
import io.deltaspan.format.snapshot.VertexNames;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.ingest.partition.EdgeChunk;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.tables.schema.ColumnRole;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One worker's share of the input. The format, the direction and the notes are equal on all
 * workers.
 *
 * @param chunks the edges, in the store of the load
 * @param skippedRows the endpoints of the rows without an arc, which are vertices too
 * @param declaredVertices ids that are vertices even if no edge names them
 * @param names null if the vertex ids are integers; else the chunks hold the keys of names
 * @param notes what the user should know about how the input was interpreted
 * @param columnNames the header name of each role that has a column, or an empty string
 * @param schema null if the edges come from a checkpoint that has none
 */
public record LoadedEdges(
    List<EdgeChunk> chunks,
    List<EdgeChunk> skippedRows,
    VertexRange declaredVertices,
    WeightFormat weightFormat,
    boolean directed,
    @Nullable NameDictionary names,
    List<String> notes,
    Map<ColumnRole, String> columnNames,
    @Nullable InputSchema schema,
    @Nullable ValueTable attributes) {
  /** The budget of any cell's edge has room for a text id of this size. */
  private static final int SHORT_NAME_BYTES = 32;

  /**
   * Returns the {@link LoadMemory#payloadBytesPerEdge}. Attributes and names are written in turn.
   */
  public long estimatePayloadBytesPerEdge() {
    // Names count twice, since a node receives the replicas of other cells meanwhile.
    return Math.max(
        attributes == null
            ? 0
            : (long) CellAttributes.WRITING_BYTES_PER_VALUE * attributes.getNames().size(),
        names == null
            ? 0
            : 2
                * VertexNames.WRITING_COPY_COUNT
                * Math.max(0, names.getLongNameBytes() - SHORT_NAME_BYTES));
  }
}
