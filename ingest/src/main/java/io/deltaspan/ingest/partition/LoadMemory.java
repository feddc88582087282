package io.deltaspan.ingest.partition;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.SpillStore;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The memory that a load needs on each worker, and the sizes of its buffers within the budget.
 * Whatever is only read sequentially, above all the edges, waits in the {@code store}, which gets
 * the rest of the budget and spills what exceeds it. The constants are fitted to the smallest heaps
 * in which loads complete (journal/load-memory.md).
 *
 * @param budgets the memory budget of each rank
 * @param payloadBytesPerEdge the memory in which an edge's attributes or text ids are written
 */
public record LoadMemory(int rank, long[] budgets, SpillStore store, long payloadBytesPerEdge) {
  /** The weight of the largest share, where shares differ. */
  private static final int MAX_SHARE_WEIGHT = 64;

  /** Budgets within this factor get equal shares. */
  private static final double EQUAL_BUDGET_RATIO = 1.05;

  /** Two arcs per edge, and the offsets, loads, labels and cells of the vertices. */
  private static final int BYTES_PER_EDGE = 10;

  private static final int BYTES_PER_VERTEX = 24;

  /** The dictionary of sparse ids is released before the arcs exist. */
  private static final int DICTIONARY_BYTES_PER_VERTEX = 44;

  /** A denser graph needs no less per edge, since sorting the arcs is then the peak. */
  private static final int MAX_EDGES_PER_VERTEX = 4;

  /** A cell's payload takes a fifth of this in its part, which must fit one message. */
  private static final long MAX_CELL_PAYLOAD_BYTES = 512 << 20;

  /** A request and its answer take about 40 bytes, and a tenth of the budget at most. */
  private static final int BUDGET_PER_REQUEST = 400;

  /** The buffers of one chunk take about 150 bytes per edge, and a tenth of the budget at most. */
  private static final int BUDGET_PER_CHUNK_EDGE = 1500;

  /** In a small heap, the node's own objects and the replicas in transit exceed a fifth. */
  private static final long STORE_MARGIN_BYTES = 16 << 20;

  private static final int MIN_CHUNK_EDGES = 1 << 15;
  private static final int MAX_CHUNK_EDGES = 1 << 20;

  /** Enough chunks that the buffers of one are small beside the share. */
  private static final int TARGET_CHUNK_COUNT = 32;

  /** With many workers, chunks grow so that each pair still exchanges kilobytes per superstep. */
  private static final int CHUNK_EDGES_PER_WORKER = 256;

  private static final int BYTES_PER_GATHERED_ARC = 40;

  /** A bisection takes a third of the budget at most. */
  private static final int BUDGET_PER_GATHERED_ARC = 3 * BYTES_PER_GATHERED_ARC;

  /** The index build takes about 120 bytes per edge of a cell, beside the cells' cores. */
  private static final int BUDGET_PER_CELL_EDGE = 200;

  /** Those 120 bytes are per word of a sum, and a cell may exceed the mean by a tenth. */
  private static final int BUDGET_PER_CELL_EDGE_WORD = 132;

  /** A cut arc and its part of a band take about 120 bytes, and a third of the budget at most. */
  private static final int BUDGET_PER_BORDER_ARC = 360;

  private static final int MIN_CELLS_PER_WORKER = 3;
  private static final int MIN_PAYLOAD_EDGES = 1 << 12;

  private static final int MIN_GATHERED_ARCS = 100_000;

  /** One worker needs about 0.5 s for such a graph, while the others wait. */
  private static final int MAX_GATHERED_ARCS = 1_000_000;

  /** Creates the memory of a graph without attributes or text ids. */
  public LoadMemory(int rank, long[] budgets, SpillStore store) {
    this(rank, budgets, store, 0);
  }

  /** Returns this memory for cells whose edges need {@code bytesPerEdge} for their payload. */
  public LoadMemory withPayload(long bytesPerEdge) {
    return new LoadMemory(rank, budgets, store, bytesPerEdge);
  }

  /** Collective. Until the graph's size is known, {@code store} gets half of the budget. */
  public static LoadMemory collectBudgets(Worker worker, SpillStore store) {
    Exchange exchange = worker.getExchange();
    store.setHeapLimit(worker.getMemoryBudgetBytes() / 2);
    return new LoadMemory(
        exchange.getRank(),
        Reductions.gatherByRank(exchange, worker.getMemoryBudgetBytes()),
        store);
  }

  public int workerCount() {
    return budgets.length;
  }

  /** Returns the smallest budget of any worker. */
  public long budgetBytes() {
    return Arrays.stream(budgets).min().orElseThrow();
  }

  /**
   * Divides the vertices and cells in proportion to the budgets. Memory beyond what an equal share
   * of any graph with {@code edgeCount} edges needs does not count, since equal shares are fastest.
   */
  WorkerShares divideShares(long edgeCount) {
    long ampleBytes = Math.max(1, 2 * estimateBytes(2 * edgeCount, edgeCount) / budgets.length);
    long largest = Math.min(ampleBytes, Arrays.stream(budgets).max().orElseThrow());
    boolean isEqual = largest <= EQUAL_BUDGET_RATIO * budgetBytes();
    return new WorkerShares(
        Arrays.stream(budgets)
            .mapToInt(
                budget ->
                    isEqual
                        ? 1
                        : Math.clamp(
                            MAX_SHARE_WEIGHT * Math.min(budget, largest) / largest,
                            1,
                            MAX_SHARE_WEIGHT))
            .toArray());
  }

  /** Returns the memory of all workers. {@code vertexCount} is 0 while it is unknown. */
  public static long estimateBytes(long vertexCount, long edgeCount) {
    return Math.max(
        DICTIONARY_BYTES_PER_VERTEX * vertexCount,
        BYTES_PER_VERTEX * Math.max(vertexCount, edgeCount / MAX_EDGES_PER_VERTEX)
            + BYTES_PER_EDGE * edgeCount);
  }

  /**
   * Limits the store to the budget that a worker's share of the graph leaves. Throws {@code
   * INSUFFICIENT_CAPACITY} if the share exceeds the budget.
   */
  public void reserveCapacity(long vertexCount, long edgeCount) {
    WorkerShares shares = divideShares(edgeCount);
    long slotBytes = estimateBytes(vertexCount, edgeCount) / shares.getSlotCount();
    for (int other = 0; other < budgets.length; other++) {
      requireCapacity(slotBytes * shares.getWeight(other), budgets[other], vertexCount, edgeCount);
    }
    store.setHeapLimit(budgets[rank] - slotBytes * shares.getWeight(rank) - STORE_MARGIN_BYTES);
  }

  /** Returns whether {@link #reserveCapacity} succeeds. */
  boolean hasCapacity(long vertexCount, long edgeCount) {
    WorkerShares shares = divideShares(edgeCount);
    long slotBytes = estimateBytes(vertexCount, edgeCount) / shares.getSlotCount();
    return IntStream.range(0, budgets.length)
        .allMatch(other -> slotBytes * shares.getWeight(other) <= budgets[other]);
  }

  /** Returns the memory for the parsed rows of a Parquet slice, beside the store's half. */
  public long getMaxSliceBytes() {
    return budgetBytes() / 3;
  }

  /**
   * Lowers the store's limit until {@code sizeBytes} of this worker's budget are outside it. Throws
   * {@code INSUFFICIENT_CAPACITY} if the budget is smaller.
   *
   * @param purpose the subject of that error
   * @param remedy an alternative to more memory
   */
  public void reserveBytes(long sizeBytes, String purpose, String remedy) {
    if (sizeBytes > budgets[rank]) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "%s needs at least %d MiB for one of the %d worker threads, but it has %d MiB; %s, or raise the memory per node"
              .formatted(
                  purpose,
                  Math.ceilDiv(sizeBytes, 1 << 20),
                  budgets.length,
                  budgets[rank] >> 20,
                  remedy));
    }
    limitStore(sizeBytes);
  }

  /** Lowers the store's limit until {@code otherBytes} of this worker's budget are outside it. */
  public void limitStore(long otherBytes) {
    store.setHeapLimit(Math.min(store.getHeapLimit(), budgets[rank] - otherBytes));
  }

  /**
   * Throws {@code INSUFFICIENT_CAPACITY} if this worker's own rows are too many for all workers.
   */
  public void requireParserCapacity(long edgeCount) {
    requireCapacity(
        estimateBytes(0, edgeCount) / budgets.length,
        Arrays.stream(budgets).sum() / budgets.length,
        0,
        edgeCount);
  }

  private void requireCapacity(
      long workerBytes, long budgetBytes, long vertexCount, long edgeCount) {
    if (workerBytes > budgetBytes) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          ("a load of %d edges%s needs at least %d MiB for one of the %d worker"
                  + " threads, but it has %d MiB; add nodes or raise the memory per node")
              .formatted(
                  edgeCount,
                  vertexCount == 0 ? "" : " and " + vertexCount + " vertices",
                  Math.ceilDiv(workerBytes, 1 << 20),
                  budgets.length,
                  budgetBytes >> 20));
    }
  }

  /** Returns the edges per superstep, given the edges of the worker that has the most. */
  int getRoundEdgeCount(long largestShare) {
    long edgeCount =
        Math.max(
            Math.ceilDiv(largestShare, TARGET_CHUNK_COUNT),
            (long) CHUNK_EDGES_PER_WORKER * workerCount());
    return Math.clamp(
        Math.min(edgeCount, budgetBytes() / BUDGET_PER_CHUNK_EDGE),
        MIN_CHUNK_EDGES,
        MAX_CHUNK_EDGES);
  }

  /** Returns how many vertices a worker looks up on other workers in one superstep. */
  int getMaxRequestCount() {
    return Math.clamp(budgetBytes() / BUDGET_PER_REQUEST, MIN_CHUNK_EDGES, Integer.MAX_VALUE);
  }

  /** Returns the fewest cells per worker at which a worker can build or contract one of them. */
  long countCellsPerWorker(long edgeCount, int wordCount) {
    long edgeBytes = Math.max(BUDGET_PER_CELL_EDGE, BUDGET_PER_CELL_EDGE_WORD * wordCount);
    return Math.max(
        MIN_CELLS_PER_WORKER, Math.ceilDiv(edgeBytes * edgeCount / workerCount(), budgetBytes()));
  }

  long getMaxCellEdges() {
    return Math.min(budgetBytes() / BUDGET_PER_CELL_EDGE, getMaxPayloadEdges());
  }

  /** Returns the most edges of a cell at which their payload takes half of the budget. */
  long getMaxPayloadEdges() {
    return payloadBytesPerEdge == 0
        ? Integer.MAX_VALUE
        : Math.max(
            MIN_PAYLOAD_EDGES,
            Math.min(budgetBytes() / 2, MAX_CELL_PAYLOAD_BYTES) / payloadBytesPerEdge);
  }

  /** Returns the most edges at one vertex that leave room for others in its cell. */
  long getMaxVertexDegree() {
    return Math.clamp(getMaxCellEdges() / 4, 1 << 10, 1 << 19);
  }

  /** Returns into how many cells one of {@code load} is divided if nearly all its edges are cut. */
  int countPiecesOfCutCell(long load) {
    return Math.toIntExact(
        Math.max(
            Math.ceilDiv(BUDGET_PER_CELL_EDGE * load, budgetBytes()),
            Math.ceilDiv(load, getMaxPayloadEdges())));
  }

  /** Returns this worker's cut arcs from which the borders are not refined. */
  int getMaxBorderArcs() {
    return Math.clamp(
        budgets[rank] / BUDGET_PER_BORDER_ARC, MIN_GATHERED_ARCS, Integer.MAX_VALUE / 2);
  }

  /** Runs {@code bisection}, which gathers {@code arcCount} arcs, in memory of the store. */
  <T> T runBisection(long arcCount, Supplier<T> bisection) {
    long limitBytes = store.getHeapLimit();
    store.setHeapLimit(limitBytes - BYTES_PER_GATHERED_ARC * arcCount);
    T result = bisection.get();
    store.setHeapLimit(limitBytes);
    return result;
  }

  /** Returns the arcs up to which a graph is bisected on one worker without further contraction. */
  int getMaxGatheredArcs() {
    return Math.clamp(
        budgetBytes() / BUDGET_PER_GATHERED_ARC, MIN_GATHERED_ARCS, MAX_GATHERED_ARCS);
  }
}
