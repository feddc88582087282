package io.deltaspan.engine.verify;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Checks stored shortest-path distances by certificate, without running a search.
 *
 * <p>Distances are exact if the source has distance 0, no arc offers a shorter distance than its
 * head has (so none is too large), and every reached vertex has a path of tight arcs from the
 * source (so none is too small). A tight arc from a smaller distance proves the last by induction.
 * An arc that is tight between equal distances, through a zero weight or a double sum that absorbs
 * the weight, only passes on the support that its tail has, so a cycle cannot support itself.
 *
 * <p>Sources are checked in batches that fit in half of the memory that the cells' vertices leave.
 */
public final class DistanceVerifier {
  /** One source's totals over its reached vertices; {@code maximum} is an encoded distance. */
  public record Summary(long reachedCount, long maximum, BigDecimal sum) {}

  /** The verdict, and each source's summary recomputed from the stored distances. */
  public record Result(Verdict verdict, List<Summary> summaries) {}

  /** For any number of sources: a vertex's support mask, and a copy's address and two links. */
  private static final long BYTES_PER_VERTEX = 8;

  private static final long BYTES_PER_COPY = 24;

  private DistanceVerifier() {}

  /** Returns the memory for one source. {@code copyCount} counts the ghosts and the mirrors. */
  public static long estimateBytes(long vertexCount, long copyCount, int wordCount) {
    return BYTES_PER_VERTEX * vertexCount
        + BYTES_PER_COPY * copyCount
        + (vertexCount + copyCount) * Long.BYTES * wordCount;
  }

  /**
   * Collective; the result is complete on rank 0. Each cell and source is read once: in aligned
   * batches of a power of two of sources, and cell by cell within a batch.
   */
  public static Result verifyDistances(
      Worker worker, AssignedSnapshot snapshot, long[] sourceAddresses, StoredDistances stored) {
    Exchange exchange = worker.getExchange();
    List<CellLayout> layouts =
        Arrays.stream(snapshot.getCellsOfRank(exchange.getRank()))
            .mapToObj(
                cell -> CellArcs.load(snapshot.openReader(), cell, Direction.FORWARD).layout())
            .toList();
    CopyLinks links = new CopyLinks(exchange, snapshot.rankOfCell(), layouts);
    int batchSize =
        chooseBatchSize(
            worker, layouts, snapshot.layout().weightFormat().toDistanceLayout().getWordCount());
    ViolationLog violations = new ViolationLog();
    List<Summary> summaries = new ArrayList<>();
    for (int first = 0; first < sourceAddresses.length; first += batchSize) {
      worker.reportProgress("verifying distances", (double) first / sourceAddresses.length);
      int laneCount = Math.min(batchSize, sourceAddresses.length - first);
      summaries.addAll(
          new DistanceBatch(exchange, snapshot, layouts, violations, first, laneCount)
              .verifyLanes(sourceAddresses, stored, links));
    }
    return new Result(violations.collectVerdict(exchange), summaries);
  }

  private static int chooseBatchSize(Worker worker, List<CellLayout> layouts, int wordCount) {
    long localCount = layouts.stream().mapToLong(CellLayout::getLocalCount).sum();
    long ownedCount = layouts.stream().mapToLong(CellLayout::ownedCount).sum();
    long freeBytes =
        worker.getMemoryBudgetBytes() - estimateBytes(ownedCount, localCount - ownedCount, 0);
    long laneBytes = Long.BYTES * (1 + wordCount * localCount);
    long laneCount = Reductions.minValue(worker.getExchange(), freeBytes / 2 / laneBytes);
    return Integer.highestOneBit(Math.clamp(laneCount, 1, Long.SIZE));
  }
}
