package io.deltaspan.query.routes;

import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.VertexResolver;

/**
 * A node's part in reads of many pairs. It serves the cells that it stores, with a cache of an
 * eighth of the memory budget, and assembles the responses of cells in a quarter of the budget.
 */
public final class RouteService {
  /** More threads in the same memory would only divide their blocks. */
  private static final int MIN_THREAD_BYTES = 16 << 20;

  final ResultCatalog results;
  final VertexResolver resolver;
  final ScatterGather replicaNodes;
  final ScatterGather.Service<CellCall, long[][]> cellCalls;
  final long cacheBytes;
  private final RouteExecutor executor;

  public RouteService(
      ResultCatalog results,
      VertexResolver resolver,
      ScatterGather replicaNodes,
      ReadResources resources) {
    this.results = results;
    this.resolver = resolver;
    this.replicaNodes = replicaNodes;
    cacheBytes = 2 * resources.requestBytes();
    cellCalls =
        replicaNodes.registerBatchService(
            CellCall.METHOD_NAME,
            CellCall.LIST_CODEC,
            CellCall.RESPONSE_CODEC,
            new CellService(results, resources, cacheBytes)::submitCall);
    long capacityBytes = 4 * resources.requestBytes();
    int threadCount =
        Math.clamp(capacityBytes / MIN_THREAD_BYTES, 2, resources.lookupThreads().countThreads());
    executor = new RouteExecutor(threadCount, capacityBytes);
  }

  public RouteExecutor getExecutor() {
    return executor;
  }

  public ResultCells openCells(ResultCatalog.Result result) {
    return new ResultCells(this, result);
  }
}
