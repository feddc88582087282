package io.deltaspan.engine.index;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.engine.Worker;
import io.deltaspan.engine.sssp.DistanceCodec;
import io.deltaspan.engine.sssp.WavePart;
import io.deltaspan.engine.sssp.WaveSearch;
import io.deltaspan.transport.Exchange;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleConsumer;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The search of the members' cores through one level of the index. It treats groups as {@link
 * IndexedWaveRunner} treats cells: a group's worker searches upward from the seeds, the next level
 * searches what remains, and the group's worker sweeps the group and sends each member's distances
 * to the member's worker. A level thus costs two supersteps.
 */
final class CoreSearch implements WaveSearch {
  private record Seed(int source, int member, int coreIndex, long distance) {}

  /** A group or member, and a source. */
  private record ColumnKey(int index, int source) {}

  private final Worker worker;
  private final Exchange exchange;
  private final IntBinaryOperator rankOfMember;
  private final AssignedLevel level;
  private final WaveSearch upperSearch;
  private final int sourceCount;
  private final ByteWriter columnBuffer = new ByteWriter();
  private final List<ByteWriter> memberRecords = new ArrayList<>();
  private final List<Seed> seeds = new ArrayList<>();
  private final Map<ColumnKey, UpwardSearch> upwardSearches = new HashMap<>();

  /** The encoded distances of this worker's members. */
  private final Map<ColumnKey, byte[]> columns = new HashMap<>();

  /**
   * @param rankOfMember maps a member and a source to a rank; constant within a block of sources
   * @param upperSearch a search of the remaining graph, whose cells are the level's groups
   */
  CoreSearch(
      Worker worker,
      IntBinaryOperator rankOfMember,
      AssignedLevel level,
      WaveSearch upperSearch,
      int sourceCount) {
    this.worker = worker;
    exchange = worker.getExchange();
    this.rankOfMember = rankOfMember;
    this.level = level;
    this.upperSearch = upperSearch;
    this.sourceCount = sourceCount;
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
              UpwardSearch search =
                  UpwardSearch.runSearch(level.getGroup(key.index()).program(), starts);
              search.addSeeds(upperSearch, key.source(), key.index());
              upwardSearches.put(key, search.dropCoreDistances());
            });
    WorkCounters work = upperSearch.runSearch(progressListener);
    long[] sweepWork =
        exchange.runSuperstep(this::sweepGroups, this::receiveColumns, SweepWork.REDUCER);
    memberRecords.clear();
    return work.add(SweepWork.toCounters(sweepWork, exchange.getWorkerCount()));
  }

  @Override
  public long[] takeDistances(int cellIndex, int source) {
    byte[] column = Objects.requireNonNull(columns.remove(new ColumnKey(cellIndex, source)));
    return DistanceCodec.readDistances(new ByteReader(column));
  }

  private Map<ColumnKey, List<UpwardSearch.Start>> routeSeeds() {
    CellGroups groups = level.groups();
    Map<ColumnKey, List<UpwardSearch.Start>> starts = new HashMap<>();
    exchange.exchangeRecords(
        outbox -> {
          for (Seed seed : seeds) {
            outbox
                .beginRecord(level.owners().getRank(groups.findGroup(seed.member()), seed.source()))
                .putVarLong(seed.source())
                .putVarLong(seed.member())
                .putVarLong(seed.coreIndex())
                .putVarLong(seed.distance());
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            int source = records.getVarInt();
            int member = records.getVarInt();
            int group = groups.findGroup(member);
            int[] positions =
                level.getGroup(group).memberPositions().get(member - groups.firstCells()[group]);
            starts
                .computeIfAbsent(new ColumnKey(group, source), _ -> new ArrayList<>())
                .add(new UpwardSearch.Start(positions[records.getVarInt()], records.getVarLong()));
          }
        });
    seeds.clear();
    return starts;
  }

  /** Sends the members' distances and, on the first level, writes the groups' parts of the wave. */
  private long[] sweepGroups(Exchange.Outbox outbox) {
    CellSweeper sweeper = new CellSweeper();
    SweepWork work = new SweepWork();
    for (int group : level.ownGroups().keySet()) {
      WavePart part = level.owners().level() == 0 ? new WavePart(sourceCount) : null;
      for (int first = 0; first < sourceCount; first += GroupOwners.BLOCK_WIDTH) {
        if (level.owners().getRank(group, first) == exchange.getRank()) {
          exchange.checkAborted();
          int end = Math.min(sourceCount, first + GroupOwners.BLOCK_WIDTH);
          sweepBlock(sweeper, outbox, group, first, end, part);
          work.addSweep(level.getGroup(group).program(), end - first);
        }
      }
      if (part != null) {
        worker.writePart(level.groups().getWavePartIndex(group), part.toByteArray());
      }
    }
    return work.toOperand(exchange);
  }

  private void sweepBlock(
      CellSweeper sweeper,
      Exchange.Outbox outbox,
      int group,
      int firstSource,
      int endSource,
      @Nullable WavePart part) {
    SweepProgram program = level.getGroup(group).program();
    List<SweepInput> inputs =
        IntStream.range(firstSource, endSource)
            .mapToObj(source -> takeInput(group, source))
            .toList();
    List<SweepResult> results =
        sweeper.sweepCell(
            program, inputs, IntStream.range(0, program.getPositionCount()).toArray());
    for (int lane = 0; part != null && lane < inputs.size(); lane++) {
      StoredColumn.appendColumn(part, inputs.get(lane), program.inputCount(), results.get(lane));
    }
    sendColumns(outbox, group, firstSource, inputs, results);
  }

  /**
   * Encodes source by source, so that a source's distances stay in the cache. Sends one record per
   * member, since a sender waits for a round trip after a large record.
   */
  private void sendColumns(
      Exchange.Outbox outbox,
      int group,
      int firstSource,
      List<SweepInput> inputs,
      List<SweepResult> results) {
    GroupIndex index = level.getGroup(group);
    int firstMember = level.groups().firstCells()[group];
    int memberCount = index.memberPositions().size();
    while (memberRecords.size() < memberCount) {
      memberRecords.add(new ByteWriter());
    }
    long[] distances = new long[0];
    for (int lane = 0; lane < inputs.size(); lane++) {
      for (int member = 0; member < memberCount; member++) {
        int[] positions = index.memberPositions().get(member);
        distances = LongArrays.grow(distances, positions.length, 0);
        selectDistances(index.program(), positions, inputs.get(lane), results.get(lane), distances);
        columnBuffer.clear();
        DistanceCodec.writeDistances(columnBuffer, distances, 0, positions.length);
        memberRecords
            .get(member)
            .putVarLong(firstMember + (long) member)
            .putVarLong(firstSource + (long) lane)
            .putVarLong(columnBuffer.getSize())
            .putBytes(columnBuffer.getArray(), 0, columnBuffer.getSize());
      }
    }
    for (int member = 0; member < memberCount; member++) {
      ByteWriter record = memberRecords.get(member);
      outbox
          .beginRecord(rankOfMember.applyAsInt(firstMember + member, firstSource))
          .putBytes(record.getArray(), 0, record.getSize());
      record.clear();
    }
  }

  private SweepInput takeInput(int group, int source) {
    return new SweepInput(
        upperSearch.takeDistances(group, source),
        upwardSearches.getOrDefault(new ColumnKey(group, source), UpwardSearch.EMPTY));
  }

  private static void selectDistances(
      SweepProgram program,
      int[] positions,
      SweepInput input,
      SweepResult result,
      long[] distances) {
    long[] byPosition = result.targetDistances();
    for (int coreIndex = 0; coreIndex < positions.length; coreIndex++) {
      int position = positions[coreIndex];
      distances[coreIndex] =
          position < byPosition.length
              ? byPosition[position]
              : input.coreDistances()[program.getCoreIndex(position)];
    }
  }

  private void receiveColumns(int senderRank, ByteReader records) {
    while (records.hasRemaining()) {
      columns.put(new ColumnKey(records.getVarInt(), records.getVarInt()), records.getByteArray());
    }
  }
}
