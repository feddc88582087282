package io.deltaspan.engine.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.graph.EdgeBatch;
import io.deltaspan.transport.Exchange;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** One worker's hash partition of the vertex ids. It assigns handles and counts degrees. */
final class VertexDictionary {
  private final Exchange exchange;
  private final HandleCodec codec;
  private final Long2IntOpenHashMap indexOfId = new Long2IntOpenHashMap();
  private final LongArrayList vertexIds = new LongArrayList();
  private long[] degrees = new long[0];

  VertexDictionary(Exchange exchange) {
    this.exchange = exchange;
    codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
  }

  /** Collective: registers the endpoints of {@code edges} and replaces them by handles. */
  EdgeChunk translateEdges(EdgeBatch edges) {
    EndpointKeys endpoints = new EndpointKeys(edges.sources(), edges.targets());
    long[] ids = endpoints.getKeys();
    int workerCount = exchange.getWorkerCount();
    long[] handles =
        Collectives.queryOwners(
            exchange,
            endpoints.getKeyCount(),
            key -> Hashing.selectBucket(ids[key], workerCount),
            (key, output) -> {
              int multiplicity = endpoints.getMultiplicity(key);
              output.putVarLong(ids[key] << 1 | (multiplicity > 1 ? 1 : 0));
              if (multiplicity > 1) {
                output.putVarLong(multiplicity);
              }
            },
            input -> {
              long flaggedId = input.getVarLong();
              return registerVertex(flaggedId >>> 1, (flaggedId & 1) == 0 ? 1 : input.getVarInt());
            });
    for (int key = 0; key < handles.length; key++) {
      handles[key] = codec.pack(Hashing.selectBucket(ids[key], workerCount), (int) handles[key]);
    }
    return new EdgeChunk(
        EdgeChunk.packColumn(endpoints.mapSources(handles)),
        EdgeChunk.packColumn(endpoints.mapTargets(handles)),
        EdgeChunk.packColumn(edges.weights()),
        EdgeChunk.packColumn(edges.edgeIds()));
  }

  long[] copyVertexIds() {
    return vertexIds.toLongArray();
  }

  /** Returns the number of edge ends at each vertex; a self-loop has two. */
  long[] copyDegrees() {
    return Arrays.copyOf(degrees, vertexIds.size());
  }

  private int registerVertex(long vertexId, int multiplicity) {
    int index = indexOfId.getOrDefault(vertexId, -1);
    if (index < 0) {
      index = vertexIds.size();
      indexOfId.put(vertexId, index);
      vertexIds.add(vertexId);
      degrees = LongArrays.grow(degrees, index + 1);
    }
    degrees[index] += multiplicity;
    return index;
  }
}
