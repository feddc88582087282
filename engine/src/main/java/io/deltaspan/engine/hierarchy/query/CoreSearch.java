package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.deltastepping.SeedRouter;
import io.deltaspan.engine.deltastepping.SeedRouter.Seed;
import io.deltaspan.engine.hierarchy.AssignedLevel;
import io.deltaspan.engine.hierarchy.GroupOwners;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.CellGroups;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.WavePart;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
final class CoreSearch implements LevelSearch {

  private record ColumnKey(int group, int source) {}

  private final Worker worker;
  private final Exchange exchange;
  private final IntBinaryOperator rankOfMember;
  private final AssignedLevel level;
  private final LevelSearch upperSearch;
  private final int sourceCount;
  private final CellSweeper sweeper;
  private final DistanceLayout layout;
  private final SeedRouter router = new SeedRouter();
  private final Map<ColumnKey, UpwardSearch> upwardSearches = new HashMap<>();
  private final MemberRows memberRows = new MemberRows();

  /**
   * @param rankOfMember maps a member and a source to a rank; constant within a block of sources
   * @param upperSearch a search of the remaining graph, whose cells are the level's groups
   */
  CoreSearch(
      Worker worker,
      IntBinaryOperator rankOfMember,
      AssignedLevel level,
      LevelSearch upperSearch,
      CellSweeper sweeper,
      int sourceCount) {
    this.worker = worker;
    exchange = worker.getExchange();
    this.rankOfMember = rankOfMember;
    this.level = level;
    this.upperSearch = upperSearch;
    this.sweeper = sweeper;
    layout = sweeper.getLayout();
    this.sourceCount = sourceCount;
  }

  @Override
  public void addSeed(int source, int member, int coreIndex, long[] distance) {
    router.addSeed(source, member, coreIndex, distance);
  }

  @Override
  public WorkCounters runSearch(DoubleConsumer progressListener) {
    routeSeeds()
        .forEach(
            (key, starts) -> {
              UpwardSearch search =
                  UpwardSearch.runSearch(layout, level.getGroup(key.group()).program(), starts);
              search.addSeeds(layout, upperSearch, key.source(), key.group());
              upwardSearches.put(key, search.dropCoreDistances());
            });
    WorkCounters work = upperSearch.runSearch(progressListener);
    long[] sweepWork = exchange.runSuperstep(this::sweepGroups, memberRows, SweepWork.REDUCER);
    return work.add(SweepWork.toCounters(sweepWork, exchange.getWorkerCount()));
  }

  @Override
  public void takeBlock(int member, int firstSource, DistanceRows output) {
    memberRows.takeBlocks(member, firstSource, output);
  }

  MemberRows getMemberRows() {
    return memberRows;
  }

  private Map<ColumnKey, List<UpwardSearch.Start>> routeSeeds() {
    CellGroups groups = level.groups();
    Map<ColumnKey, List<UpwardSearch.Start>> starts = new HashMap<>();
    List<Seed> seeds =
        router.routeSeeds(
            exchange,
            seed -> level.owners().getRank(groups.findGroup(seed.cellIndex()), seed.source()));
    for (Seed seed : seeds) {
      int group = groups.findGroup(seed.cellIndex());
      int[] positions =
          level
              .getGroup(group)
              .memberPositions()
              .get(seed.cellIndex() - groups.firstMembers()[group]);
      starts
          .computeIfAbsent(new ColumnKey(group, seed.source()), _ -> new ArrayList<>())
          .add(new UpwardSearch.Start(positions[seed.localIndex()], seed.distance()));
    }
    return starts;
  }

  /** Sends the members' distances and, on the first level, writes the groups' parts of the wave. */
  private long[] sweepGroups(Exchange.Outbox outbox) {
    DistanceRows coreRows = new DistanceRows(layout);
    DistanceRows groupRows = new DistanceRows(layout);
    SweepWork work = new SweepWork();
    for (int group : level.ownGroups().keySet()) {
      SweepProgram program = level.getGroup(group).program();
      WavePart part = level.owners().level() == 0 ? new WavePart(sourceCount) : null;
      for (int first = 0; first < sourceCount; first += GroupOwners.BLOCK_WIDTH) {
        if (level.owners().getRank(group, first) == exchange.getRank()) {
          exchange.checkAborted();
          int width = Math.min(sourceCount - first, GroupOwners.BLOCK_WIDTH);
          coreRows.resize(program.inputCount(), width);
          upperSearch.takeBlock(group, first, coreRows);
          sweepBlock(group, first, coreRows, groupRows, part);
          sendBlock(outbox, group, first, groupRows);
          work.addSweep(program, width);
        }
      }
      if (part != null) {
        worker.writePart(level.groups().getWavePartIndex(group), part.toByteArray());
      }
    }
    return work.toOperand(exchange);
  }

  /** Gives {@code groupRows} a row for each position, and then for each mirror. */
  private void sweepBlock(
      int group,
      int firstSource,
      DistanceRows coreRows,
      DistanceRows groupRows,
      @Nullable WavePart part) {
    SweepProgram program = level.getGroup(group).program();
    int width = coreRows.getWidth();
    List<UpwardSearch> searches =
        IntStream.range(firstSource, firstSource + width)
            .mapToObj(
                source ->
                    upwardSearches.getOrDefault(new ColumnKey(group, source), UpwardSearch.EMPTY))
            .toList();
    int[] positions = IntStream.range(0, program.getPositionCount()).toArray();
    groupRows.resize(positions.length + program.inputCount() - program.ownedCoreCount(), width);
    groupRows.copyLastRows(coreRows, program.ownedCoreCount());
    List<SweepSummary> summaries =
        sweeper.sweepRows(program, coreRows, searches, positions, groupRows);
    for (int source = 0; part != null && source < width; source++) {
      SweepInput input = new SweepInput(coreRows.copyColumn(source), searches.get(source));
      StoredColumn.appendColumn(layout, part, input, summaries.get(source));
    }
  }

  private void sendBlock(
      Exchange.Outbox outbox, int group, int firstSource, DistanceRows groupRows) {
    int member = level.groups().firstMembers()[group];
    for (int[] positions : level.getGroup(group).memberPositions()) {
      ByteWriter output = outbox.beginRecord(rankOfMember.applyAsInt(member, firstSource));
      memberRows.writeBlock(output, member++, firstSource, groupRows, positions);
    }
  }
}
