package io.deltaspan.engine.sssp;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.graph.WeightFormat;
import io.deltaspan.transport.Exchange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleConsumer;

/**
 * A {@link WaveSearch} for a graph so small that every node can hold it, such as an index's core.
 * It divides the sources among the workers instead of the cells: in each superstep a worker runs
 * one source to the end with the same {@link CellSearch} as {@link DeltaStepping}, then sends every
 * cell's distances to the cell's owner. A search thus needs no barrier and has one source's
 * distances in cache instead of hundreds (journal/core-search.md).
 */
public final class ReplicatedSearch implements WaveSearch {
  private record Seed(int source, int vertex, long distance) {}

  private final Exchange exchange;
  private final int[] rankOfCell;
  private final MergedGraph merged;
  private final int sourceCount;
  private final CellSearch search;
  private final List<Seed> addedSeeds = new ArrayList<>();

  /** The encoded distances of this worker's cells, by {@link #packColumnKey}. */
  private final Map<Long, byte[]> columns = new HashMap<>();

  /** All workers pass equal arguments. */
  public ReplicatedSearch(
      Exchange exchange,
      int[] rankOfCell,
      MergedGraph merged,
      WeightFormat format,
      int sourceCount) {
    this.exchange = exchange;
    this.rankOfCell = rankOfCell;
    this.merged = merged;
    this.sourceCount = sourceCount;
    search = new CellSearch(format, merged.graph.getSlotCount());
  }

  @Override
  public void addSeed(int source, int cellIndex, int localIndex, long distance) {
    int start = merged.cellStarts[cellIndex];
    Objects.checkIndex(localIndex, merged.cellStarts[cellIndex + 1] - start);
    addedSeeds.add(new Seed(source, merged.owners[start + localIndex], distance));
  }

  @Override
  public WorkCounters runSearch(DoubleConsumer progressListener) {
    Map<Integer, List<Seed>> seedsBySource = routeSeeds();
    int workerCount = exchange.getWorkerCount();
    WorkCounters counters = WorkCounters.ZERO;
    for (int firstSource = 0; firstSource < sourceCount; firstSource += workerCount) {
      int source = firstSource + exchange.getRank();
      long[] work =
          exchange.runSuperstep(
              outbox ->
                  source < sourceCount
                      ? searchSource(outbox, source, seedsBySource.getOrDefault(source, List.of()))
                      : new long[3],
              this::receiveColumns,
              (left, right) ->
                  new long[] {Math.max(left[0], right[0]), left[1] + right[1], left[2] + right[2]});
      double meanWork = (double) work[1] / workerCount;
      counters =
          counters.add(new WorkCounters(0, 0, 0, (double) work[0], meanWork, work[1], work[2], 0));
      progressListener.accept(Math.min(1, (double) (firstSource + workerCount) / sourceCount));
    }
    return counters;
  }

  @Override
  public long[] takeDistances(int cellIndex, int source) {
    byte[] column = Objects.requireNonNull(columns.remove(packColumnKey(cellIndex, source)));
    return DistanceCodec.readDistances(new ByteReader(column));
  }

  private Map<Integer, List<Seed>> routeSeeds() {
    Map<Integer, List<Seed>> seedsBySource = new HashMap<>();
    exchange.exchangeRecords(
        outbox -> {
          for (Seed seed : addedSeeds) {
            outbox
                .beginRecord(seed.source() % exchange.getWorkerCount())
                .putVarLong(seed.source())
                .putVarLong(seed.vertex())
                .putVarLong(seed.distance());
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            Seed seed = new Seed(records.getVarInt(), records.getVarInt(), records.getVarLong());
            seedsBySource.computeIfAbsent(seed.source(), _ -> new ArrayList<>()).add(seed);
          }
        });
    return seedsBySource;
  }

  /** Returns the scanned arcs, once for the maximum and once for the sum, and the reached arcs. */
  private long[] searchSource(Exchange.Outbox outbox, int source, List<Seed> seeds) {
    CellDistances state = new CellDistances(merged.graph.getSlotCount());
    seeds.forEach(seed -> state.offerDistance(seed.vertex(), seed.distance()));
    search.visitCell(merged.graph, state, WeightFormat.UNREACHABLE, Long.MAX_VALUE);
    ByteWriter column = new ByteWriter();
    for (int cell = 0; cell < rankOfCell.length; cell++) {
      column.clear();
      DistanceCodec.writeDistances(
          column, state.distances, merged.cellStarts[cell], merged.cellStarts[cell + 1]);
      outbox
          .beginRecord(rankOfCell[cell])
          .putLong(packColumnKey(cell, source))
          .putVarLong(column.getSize())
          .putBytes(column.getArray(), 0, column.getSize());
    }
    return new long[] {search.scannedArcCount, search.scannedArcCount, search.reachedArcCount};
  }

  private void receiveColumns(int senderRank, ByteReader records) {
    while (records.hasRemaining()) {
      columns.put(records.getLong(), records.getByteArray());
    }
  }

  private long packColumnKey(int cellIndex, int source) {
    return (long) cellIndex * sourceCount + source;
  }
}
