package io.deltaspan.server.query;

import io.deltaspan.api.Distance;
import io.deltaspan.common.Futures;
import io.deltaspan.graph.VertexAddress;
import io.deltaspan.graph.WeightFormat;
import io.deltaspan.storage.BlobId;
import io.deltaspan.transport.RpcMethod;
import java.util.List;

/** Answers point reads on a node that stores the vertex's cell. */
public final class DistanceQuery {
  private record Lookup(String jobId, int sourceIndex, long vertexAddress) {}

  private static final RpcMethod<Lookup, Long> READ =
      RpcMethod.forJson("query.distance", Lookup.class, Long.class);

  private final ResultCatalog results;
  private final VertexResolver resolver;
  private final HolderCaller caller;

  public DistanceQuery(ResultCatalog results, VertexResolver resolver, HolderCaller caller) {
    this.results = results;
    this.resolver = resolver;
    this.caller = caller;
    caller
        .endpoint()
        .register(
            READ,
            lookup -> {
              DistanceResult distances = results.reopenResult(lookup.jobId()).requireDistances();
              int cellIndex = VertexAddress.getCellIndex(lookup.vertexAddress());
              int localIndex = VertexAddress.getLocalIndex(lookup.vertexAddress());
              return distances.readDistances(cellIndex, lookup.sourceIndex())[localIndex];
            });
  }

  public Distance readDistance(String jobId, String source, String vertex) {
    ResultCatalog.Result result = results.openResult(jobId);
    DistanceResult distances = result.requireDistances();
    int sourceIndex = distances.findSourceIndexes(List.of(source))[0];
    long address =
        resolver
            .resolveIds(
                result.snapshot(), "vertex", UserValues.parseIds("vertex", List.of(vertex)))[0];
    BlobId blob = distances.getBlobId(VertexAddress.getCellIndex(address), sourceIndex);
    long distance =
        Futures.awaitResult(caller.callHolder(blob, READ, new Lookup(jobId, sourceIndex, address)));
    String text =
        distance == WeightFormat.UNREACHABLE
            ? null
            : result.layout().weightFormat().format(distance);
    return new Distance(source, vertex, text);
  }
}
