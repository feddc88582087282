package io.deltaspan.ingest.partition;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Hashing;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.runtime.Exchange;

/** One worker's hash partition of the vertex ids. It assigns handles and counts degrees. */
final class VertexDictionary {
  private final Exchange exchange;
  private final HandleCodec codec;
  private final VertexTable table = new VertexTable();
  private final long[] requestedIds = new long[Collectives.VALUES_PER_RECORD];
  private final int[] multiplicities = new int[Collectives.VALUES_PER_RECORD];

  VertexDictionary(Exchange exchange) {
    this.exchange = exchange;
    codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
  }

  /** Collective: registers the endpoints of {@code edges} and replaces them by handles. */
  EdgeBatch translateEdges(EdgeBatch edges) {
    EndpointKeys endpoints = new EndpointKeys(edges.sources(), edges.targets());
    long[] ids = endpoints.getKeys();
    int workerCount = exchange.getWorkerCount();
    long[] handles =
        Collectives.queryOwners(
            exchange,
            endpoints.getKeyCount(),
            key -> Hashing.selectBucket(ids[key], workerCount),
            (key, output) -> writeRequest(output, ids[key], endpoints.getMultiplicity(key)),
            this::registerVertices);
    for (int key = 0; key < handles.length; key++) {
      handles[key] = codec.pack(Hashing.selectBucket(ids[key], workerCount), (int) handles[key]);
    }
    return edges.withEndpoints(endpoints.mapSources(handles), endpoints.mapTargets(handles));
  }

  /** Collective, after all edges: adds the missing ids of {@code range}, in chunks per worker. */
  void declareVertices(VertexRange range, int chunkVertexCount) {
    int workerCount = exchange.getWorkerCount();
    for (long offset = 0;
        offset < range.vertexCount();
        offset += (long) chunkVertexCount * workerCount) {
      long ownOffset = offset + (long) chunkVertexCount * exchange.getRank();
      long firstId = range.firstId() + ownOffset;
      var _ =
          Collectives.queryOwners(
              exchange,
              Math.clamp(range.vertexCount() - ownOffset, 0, chunkVertexCount),
              index -> Hashing.selectBucket(firstId + index, workerCount),
              (index, output) -> writeRequest(output, firstId + index, 0),
              this::registerVertices);
    }
  }

  VertexTable getTable() {
    return table;
  }

  /** Writes a negative id as its complement. Only such an id or a repeated one has a suffix. */
  private static void writeRequest(ByteWriter output, long id, int multiplicity) {
    boolean hasSuffix = multiplicity != 1 || id < 0;
    output.putVarLong((id ^ id >> 63) << 1 | (hasSuffix ? 1 : 0));
    if (hasSuffix) {
      output.putVarLong((long) multiplicity << 1 | id >>> 63);
    }
  }

  private int registerVertices(ByteReader requests, long[] indexes) {
    int count = 0;
    for (; count < indexes.length && requests.hasRemaining(); count++) {
      long flaggedId = requests.getVarLong();
      long suffix = (flaggedId & 1) == 0 ? 1 << 1 : requests.getVarLong();
      requestedIds[count] = (flaggedId >>> 1) ^ -(suffix & 1);
      multiplicities[count] = (int) (suffix >>> 1);
    }
    table.addVertices(requestedIds, multiplicities, count, indexes);
    return count;
  }
}
