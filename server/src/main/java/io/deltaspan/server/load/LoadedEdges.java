package io.deltaspan.server.load;

import io.deltaspan.graph.EdgeBatch;
import io.deltaspan.graph.VertexRange;
import io.deltaspan.graph.WeightFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker's share of the input. The format, the direction and the notes are equal on all
 * workers.
 *
 * @param batches a mutable list, so that the consumer can release each batch after its use
 * @param declaredVertices ids that are vertices even if no edge names them
 * @param names null if the vertex ids are integers; else the batches hold the keys of names
 * @param notes what the user should know about how the input was interpreted
 */
public record LoadedEdges(
    List<EdgeBatch> batches,
    VertexRange declaredVertices,
    WeightFormat weightFormat,
    boolean directed,
    @Nullable NameDictionary names,
    List<String> notes) {}
