package io.deltaspan.engine.index;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.engine.Worker;
import io.deltaspan.engine.sssp.DistanceCodec;
import io.deltaspan.engine.sssp.WavePart;
import io.deltaspan.engine.sssp.WaveSearch;
import io.deltaspan.transport.Exchange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;

/**
 * The search of the core graph through the index's second level. It treats groups as {@link
 * IndexedWaveRunner} treats cells: a group's worker searches upward from the seeds, all workers run
 * Δ-stepping on the top graph, and the group's worker sweeps the group and sends each member's
 * distances to the member's worker.
 */
final class CoreSearch implements WaveSearch {
  private record Seed(int source, int cellIndex, int coreIndex, long distance) {}

  private record SearchKey(int group, int source) {}

  private record ColumnKey(int cellIndex, int source) {}

  private final Worker worker;
  private final Exchange exchange;
  private final int[] rankOfCell;
  private final CellGroups groups;
  private final Map<Integer, GroupIndex> ownGroups = new TreeMap<>();
  private final WaveSearch topSearch;
  private final int sourceCount;
  private final ByteWriter columnBuffer = new ByteWriter();
  private final List<Seed> seeds = new ArrayList<>();
  private final Map<SearchKey, UpwardSearch> upwardSearches = new HashMap<>();

  /** The encoded distances of this worker's cells. */
  private final Map<ColumnKey, byte[]> columns = new HashMap<>();

  /** {@code topSearch} is a search of the top graph in which this worker has {@code ownGroups}. */
  CoreSearch(
      Worker worker,
      int[] rankOfCell,
      CellGroups groups,
      List<GroupIndex> ownGroups,
      WaveSearch topSearch,
      int sourceCount) {
    this.worker = worker;
    exchange = worker.getExchange();
    this.rankOfCell = rankOfCell;
    this.groups = groups;
    this.topSearch = topSearch;
    this.sourceCount = sourceCount;
    ownGroups.forEach(group -> this.ownGroups.put(group.getGroupIndex(), group));
  }

  @Override
  public void addSeed(int source, int cellIndex, int localIndex, long distance) {
    seeds.add(new Seed(source, cellIndex, localIndex, distance));
  }

  @Override
  public WorkCounters runSearch(DoubleConsumer progressListener) {
    routeSeeds()
        .forEach(
            (key, starts) -> {
              UpwardSearch search = UpwardSearch.runSearch(getGroup(key.group()).program(), starts);
              search.addSeeds(topSearch, key.source(), key.group());
              upwardSearches.put(key, search);
            });
    WorkCounters work = topSearch.runSearch(progressListener);
    CellSweeper sweeper = new CellSweeper();
    exchange.exchangeRecords(
        outbox -> ownGroups.values().forEach(group -> sweepGroup(sweeper, group, outbox)),
        this::receiveColumns);
    return work;
  }

  @Override
  public long[] takeDistances(int cellIndex, int source) {
    byte[] column = Objects.requireNonNull(columns.remove(new ColumnKey(cellIndex, source)));
    return DistanceCodec.readDistances(new ByteReader(column));
  }

  private GroupIndex getGroup(int group) {
    return Objects.requireNonNull(ownGroups.get(group));
  }

  private Map<SearchKey, List<UpwardSearch.Start>> routeSeeds() {
    Map<SearchKey, List<UpwardSearch.Start>> starts = new HashMap<>();
    exchange.exchangeRecords(
        outbox -> {
          for (Seed seed : seeds) {
            outbox
                .beginRecord(
                    groups.getRank(groups.findGroup(seed.cellIndex()), exchange.getWorkerCount()))
                .putVarLong(seed.source())
                .putVarLong(seed.cellIndex())
                .putVarLong(seed.coreIndex())
                .putVarLong(seed.distance());
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            int source = records.getVarInt();
            int cellIndex = records.getVarInt();
            int group = groups.findGroup(cellIndex);
            int[] positions =
                getGroup(group).memberPositions().get(cellIndex - groups.firstCells()[group]);
            starts
                .computeIfAbsent(new SearchKey(group, source), _ -> new ArrayList<>())
                .add(new UpwardSearch.Start(positions[records.getVarInt()], records.getVarLong()));
          }
        });
    return starts;
  }

  /** Sends the members' distances, and writes the group's part of the wave. */
  private void sweepGroup(CellSweeper sweeper, GroupIndex group, Exchange.Outbox outbox) {
    SweepProgram program = group.program();
    int[] allPositions = IntStream.range(0, program.getPositionCount()).toArray();
    int firstCell = groups.firstCells()[group.getGroupIndex()];
    WavePart part = new WavePart(sourceCount);
    for (int first = 0; first < sourceCount; first += IntLaneSweep.LANE_COUNT) {
      exchange.checkAborted();
      List<SweepInput> inputs =
          IntStream.range(first, Math.min(sourceCount, first + IntLaneSweep.LANE_COUNT))
              .mapToObj(source -> takeInput(group.getGroupIndex(), source))
              .toList();
      List<SweepResult> results = sweeper.sweepCell(program, inputs, allPositions);
      for (int lane = 0; lane < inputs.size(); lane++) {
        SweepInput input = inputs.get(lane);
        SweepResult result = results.get(lane);
        StoredColumn.appendColumn(part, input, program.inputCount(), result);
        for (int member = 0; member < group.memberPositions().size(); member++) {
          long[] distances =
              selectDistances(program, group.memberPositions().get(member), input, result);
          sendColumn(outbox, new ColumnKey(firstCell + member, first + lane), distances);
        }
      }
    }
    worker.writePart(groups.getWavePartIndex(group.getGroupIndex()), part.toByteArray());
  }

  private SweepInput takeInput(int group, int source) {
    return new SweepInput(
        topSearch.takeDistances(group, source),
        upwardSearches.getOrDefault(new SearchKey(group, source), UpwardSearch.EMPTY));
  }

  private static long[] selectDistances(
      SweepProgram program, int[] positions, SweepInput input, SweepResult result) {
    long[] byPosition = result.targetDistances();
    long[] distances = new long[positions.length];
    for (int coreIndex = 0; coreIndex < distances.length; coreIndex++) {
      int position = positions[coreIndex];
      distances[coreIndex] =
          position < byPosition.length
              ? byPosition[position]
              : input.coreDistances()[program.getCoreIndex(position)];
    }
    return distances;
  }

  private void sendColumn(Exchange.Outbox outbox, ColumnKey key, long[] distances) {
    columnBuffer.clear();
    DistanceCodec.writeDistances(columnBuffer, distances, 0, distances.length);
    outbox
        .beginRecord(rankOfCell[key.cellIndex()])
        .putVarLong(key.cellIndex())
        .putVarLong(key.source())
        .putVarLong(columnBuffer.getSize())
        .putBytes(columnBuffer.getArray(), 0, columnBuffer.getSize());
  }

  private void receiveColumns(int senderRank, ByteReader records) {
    while (records.hasRemaining()) {
      columns.put(new ColumnKey(records.getVarInt(), records.getVarInt()), records.getByteArray());
    }
  }
}
