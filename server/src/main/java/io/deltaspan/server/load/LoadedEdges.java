package io.deltaspan.server.load;

import io.deltaspan.graph.EdgeBatch;
import io.deltaspan.graph.WeightFormat;
import java.util.List;

/**
 * One worker's share of the input. All but {@code batches} is equal on all workers.
 *
 * @param batches a mutable list, so that the consumer can release each batch after its use
 * @param notes what the user should know about how the input was interpreted
 */
public record LoadedEdges(
    List<EdgeBatch> batches, WeightFormat weightFormat, boolean directed, List<String> notes) {}
