package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.BlockRows.NO_BASELINE;

import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.query.BatchSweeper.Storage;
import io.deltaspan.engine.hierarchy.query.BatchSweeper.StoredSweep;
import io.deltaspan.engine.hierarchy.query.LevelDataflow.ValueKey;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.result.SourceBatchPart.ColumnReference;
import io.deltaspan.runtime.StageNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of the groups in a batch that has a {@link ReferenceBatch}
 * (journal/result-differences.md). A group that the reference shares sweeps only the sources whose
 * rows have changed, and a shared member gets only its differences from the reference. Unlike a
 * {@link GroupBlock}, a block on a node without caches has the same outputs, so it causes no sweep
 * below it.
 */
final class DifferenceBlocks {
  /**
   * The outputs of a block, before they are joined with the reference's.
   *
   * @param sources the swept ones, which have the columns of {@code seedPart}
   * @param inputs the rows of those sources, if the group is a root
   */
  private record Block(
      List<byte[]> memberRows, int[] sources, byte[] seedPart, @Nullable InputRows inputs) {}

  private final StageNode node;
  private final DistanceLayout layout;
  private final IndexedBatchPlan plan;
  private final StoredLevels levels;
  private final LevelDataflow dataflow;
  private final ReferenceRows reference;
  private final byte[] unchangedRows;
  private final LongAdder sweptArcCount = new LongAdder();
  private final FutureCache<ValueKey, Block> blocks = new FutureCache<>();
  private final FutureCache<ValueKey, byte[]> columns = new FutureCache<>();

  DifferenceBlocks(
      StageNode node,
      DistanceLayout layout,
      IndexedBatchPlan plan,
      StoredLevels levels,
      LevelDataflow dataflow,
      ReferenceRows reference) {
    this.node = node;
    this.layout = layout;
    this.plan = plan;
    this.levels = levels;
    this.dataflow = dataflow;
    this.reference = reference;
    unchangedRows = reference.createUnchangedRows().encode();
  }

  /** Returns a member's encoded rows, or the block's stored columns. */
  CompletableFuture<byte[]> computeValue(ValueKey key) {
    ValueKey blockKey = new ValueKey(key.level(), key.group(), key.source(), 0);
    CompletableFuture<Block> block = blocks.getFuture(blockKey, this::computeBlock);
    return key.output() < dataflow.countMembers(key.level(), key.group())
        ? block.thenApply(done -> done.memberRows().get(key.output()))
        : columns.getFuture(blockKey, _ -> computeColumns(blockKey, block));
  }

  private CompletableFuture<Block> computeBlock(ValueKey key) {
    int from = key.source();
    int to = dataflow.findEnd(key);
    CompletableFuture<InputRows> rows =
        dataflow.fetchRows(key.level(), key.group(), from, to, each -> listSources(key, each));
    dataflow.markRunnable(key, rows);
    // These start before the rows arrive, and only a sweep waits for them.
    CompletableFuture<List<@Nullable RowBaseline>> baselines = reference.fetchBaselines(key);
    CompletableFuture<GroupIndex> group = dataflow.loadGroup(key.level(), key.group());
    CompletableFuture<List<UpwardSearch>> seeds =
        dataflow.listSearches(key.level(), key.group(), from, to);
    return rows.thenCompose(
        inputs -> {
          int[] sources = listSources(key, inputs);
          if (sources.length == 0) {
            dataflow.recordSweep(key.level(), 0, to - from, System.nanoTime());
            int memberCount = dataflow.countMembers(key.level(), key.group());
            return CompletableFuture.completedFuture(
                new Block(
                    Collections.nCopies(memberCount, unchangedRows), sources, new byte[0], inputs));
          }
          return CompletableFuture.allOf(baselines, group, seeds)
              .thenCompose(
                  _ ->
                      node.submitWork(
                          LevelDataflow.getUrgency(key.level()),
                          plan.computeReservation(
                              BatchSweeper.estimateGroupBytes(group.join().program())),
                          () ->
                              sweepBlock(
                                  key, group.join(), inputs, seeds.join(), baselines.join())));
        });
  }

  /** Returns the sources of a block that must be swept. */
  private int[] listSources(ValueKey key, InputRows rows) {
    return reference.isShared(key.level(), key.group())
        ? rows.listSourcesOutside(reference.getId())
        : IntStream.range(0, rows.sourceCount()).toArray();
  }

  private Block sweepBlock(
      ValueKey key,
      GroupIndex group,
      InputRows rows,
      List<UpwardSearch> seeds,
      List<@Nullable RowBaseline> baselines) {
    long startNanos = System.nanoTime();
    int[] sources = listSources(key, rows);
    int width = rows.sourceCount();
    sweptArcCount.add((long) group.program().inArcs().getArcCount() * sources.length);
    StoredSweep swept =
        BatchSweeper.getInstance(layout)
            .sweepGroup(
                group,
                coreRows -> rows.loadRows(sources, coreRows),
                Arrays.stream(sources).mapToObj(seeds::get).toList(),
                levels.hasParts(key.level(), key.group()) ? Storage.SEEDS : Storage.NONE,
                plan.storedLevel() > 0);
    List<byte[]> memberRows = new ArrayList<>();
    for (byte[] encoded : swept.memberRows()) {
      RowBaseline baseline = baselines.get(memberRows.size());
      // A group with a member that is not shared has swept all sources.
      BlockRows differences =
          baseline == null
              ? null
              : baseline.subtractFrom(encoded, sources, width, layout.getWordCount());
      memberRows.add(
          differences == null || differences.changedSources().length == width
              ? BlockRows.createComplete(NO_BASELINE, encoded).encode()
              : differences.encode());
    }
    dataflow.recordSweep(key.level(), sources.length, width, startNanos);
    return new Block(memberRows, sources, swept.seedPart(), isRoot(key) ? rows : null);
  }

  private CompletableFuture<byte[]> computeColumns(ValueKey key, CompletableFuture<Block> block) {
    CompletableFuture<List<ColumnReference>> earlier =
        reference.isShared(key.level(), key.group())
            ? reference.fetchSeedColumns(key)
            : CompletableFuture.completedFuture(List.of());
    CompletableFuture<byte[]> seeds = block.thenCombine(earlier, DifferenceBlocks::joinSeeds);
    if (!isRoot(key)) {
      return seeds;
    }
    CoreDifferences cores = new CoreDifferences(node, layout, plan, dataflow, reference);
    return seeds.thenCombine(
        block.thenCompose(done -> cores.computeCores(key, Objects.requireNonNull(done.inputs()))),
        CoreDifferences::interleaveColumns);
  }

  private static byte[] joinSeeds(Block block, List<ColumnReference> earlier) {
    if (earlier.isEmpty()) {
      return block.seedPart();
    }
    List<ColumnReference> joined = new ArrayList<>(earlier);
    for (int lane = 0; lane < block.sources().length; lane++) {
      joined.set(block.sources()[lane], new ColumnReference(block.seedPart(), lane));
    }
    return SourceBatchPart.joinColumns(new byte[0], joined, new byte[0]);
  }

  private boolean isRoot(ValueKey key) {
    return levels.selectStorage(key.level(), key.group()) == Storage.CORE_AND_SEEDS;
  }

  long countSweptArcs() {
    return sweptArcCount.sum();
  }

  void close() {
    blocks.close();
    columns.close();
  }
}
