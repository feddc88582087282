package io.deltaspan.query.routes;

import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.VertexResolver;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A node's part in reads of many pairs. It serves the cells that it stores, and runs the tasks that
 * call cells and assemble their responses. Those wait for the executors of other nodes, so they
 * have threads of their own, which share an eighth of the memory budget.
 */
public final class RouteService {
  final ResultCatalog results;
  final VertexResolver resolver;
  final ScatterGather replicaNodes;
  final ScatterGather.Service<CellCall, long[][]> cellCalls;

  /** The memory of one task. */
  final long taskBytes;

  private final ThreadPoolExecutor threads;

  public RouteService(
      ResultCatalog results,
      VertexResolver resolver,
      ScatterGather replicaNodes,
      ReadResources resources) {
    this.results = results;
    this.resolver = resolver;
    this.replicaNodes = replicaNodes;
    long shareBytes = 2 * resources.requestBytes();
    cellCalls =
        replicaNodes.registerService(
            CellCall.METHOD, new CellService(results, resources, shareBytes)::submitCall);
    int threadCount = resources.lookupThreads().countThreads();
    taskBytes = shareBytes / threadCount;
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("routes").daemon().factory());
    threads.allowCoreThreadTimeOut(true);
  }

  /** Cancelling the result interrupts the task. */
  public <T> Future<T> submitTask(Callable<T> task) {
    return threads.submit(task);
  }

  /** Returns how many tasks of one request should be submitted at a time. */
  public int countThreads() {
    return threads.getMaximumPoolSize();
  }

  public ResultCells openCells(ResultCatalog.Result result) {
    return new ResultCells(this, result);
  }
}
