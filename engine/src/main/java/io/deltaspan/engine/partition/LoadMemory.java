package io.deltaspan.engine.partition;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.engine.Worker;
import io.deltaspan.transport.Exchange;

/**
 * The memory that a load needs on each worker, and the sizes of its buffers within the budget. The
 * constants are fitted to the smallest heaps in which loads complete (journal/load-cost.md).
 *
 * @param budgetBytes the smallest memory budget of any worker
 */
public record LoadMemory(int workerCount, long budgetBytes) {
  private static final int BYTES_PER_EDGE = 32;
  private static final int BYTES_PER_VERTEX = 56;

  /** A denser graph needs no less per edge, since the parsed input is then the peak. */
  private static final int MAX_EDGES_PER_VERTEX = 4;

  /** The buffers of one chunk take about 150 bytes per edge, and a tenth of the budget at most. */
  private static final int BUDGET_PER_CHUNK_EDGE = 1500;

  private static final int MIN_CHUNK_EDGES = 1 << 15;
  private static final int MAX_CHUNK_EDGES = 1 << 20;

  /** Enough chunks that the buffers of one are small beside the share. */
  private static final int TARGET_CHUNK_COUNT = 32;

  /** With many workers, chunks grow so that each pair still exchanges kilobytes per superstep. */
  private static final int CHUNK_EDGES_PER_WORKER = 256;

  /** A bisection takes about 40 bytes per arc, and a third of the budget at most. */
  private static final int BUDGET_PER_GATHERED_ARC = 120;

  private static final int MIN_GATHERED_ARCS = 100_000;

  /** One worker needs about 0.5 s for such a graph, while the others wait. */
  private static final int MAX_GATHERED_ARCS = 1_000_000;

  /** Collective. */
  static LoadMemory collectBudgets(Worker worker) {
    Exchange exchange = worker.getExchange();
    long[] budgetBytes = {worker.getMemoryBudgetBytes()};
    return new LoadMemory(
        exchange.getWorkerCount(), exchange.allReduce(budgetBytes, Exchange.Reducer.MIN)[0]);
  }

  /** Returns the memory of all workers. {@code vertexCount} is 0 while it is unknown. */
  public static long estimateBytes(long vertexCount, long edgeCount) {
    return BYTES_PER_VERTEX * Math.max(vertexCount, edgeCount / MAX_EDGES_PER_VERTEX)
        + BYTES_PER_EDGE * edgeCount;
  }

  /** Throws {@code INSUFFICIENT_CAPACITY} if a worker's share of the graph exceeds the budget. */
  void requireCapacity(long vertexCount, long edgeCount) {
    long workerBytes = estimateBytes(vertexCount, edgeCount) / workerCount;
    if (workerBytes > budgetBytes) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          ("a load of %d edges%s needs at least %d MiB for each of the %d worker"
                  + " threads, but one has %d MiB; add nodes or raise the memory per node")
              .formatted(
                  edgeCount,
                  vertexCount == 0 ? "" : " and " + vertexCount + " vertices",
                  Math.ceilDiv(workerBytes, 1 << 20),
                  workerCount,
                  budgetBytes >> 20));
    }
  }

  /** Returns the edges per superstep, given the edges of the worker that has the most. */
  int getChunkEdgeCount(long largestShare) {
    long edgeCount =
        Math.max(
            Math.ceilDiv(largestShare, TARGET_CHUNK_COUNT),
            (long) CHUNK_EDGES_PER_WORKER * workerCount);
    return Math.clamp(
        Math.min(edgeCount, budgetBytes / BUDGET_PER_CHUNK_EDGE), MIN_CHUNK_EDGES, MAX_CHUNK_EDGES);
  }

  /** Returns the arcs up to which a graph is bisected on one worker without further contraction. */
  int getMaxGatheredArcs() {
    return Math.clamp(budgetBytes / BUDGET_PER_GATHERED_ARC, MIN_GATHERED_ARCS, MAX_GATHERED_ARCS);
  }
}
