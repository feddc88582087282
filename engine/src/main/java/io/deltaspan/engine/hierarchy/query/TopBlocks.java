package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.BlockRows.NO_BASELINE;
import static io.deltaspan.engine.hierarchy.query.DistanceRows.BLOCK_WIDTH;

import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.TopGraph;
import io.deltaspan.engine.hierarchy.query.LevelDataflow.ValueKey;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.StageNode;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the rows of the top graph's members for a {@link LevelDataflow}. It searches either all
 * sources in blocks, or only the {@link AffectedSources}, each as a value of its own.
 */
final class TopBlocks {
  /** The state and the result of one search of the top graph. */
  static final int SEARCH_BYTES_PER_WORD = 48;

  /** The level of the key of a block's affected sources, a {@link BitSet}. */
  private static final int AFFECTED_LEVEL = -4;

  /** The level of the key of a changed member's rows for one source that is not affected. */
  private static final int REPAIRED_LEVEL = -5;

  /** The same for any member and an affected source, whose rank in its block is the group. */
  private static final int SEARCHED_LEVEL = -6;

  /** The level of an empty value that makes the first searcher of a block load the graph. */
  private static final int PRELOAD_LEVEL = -8;

  /** With at most this many affected sources in a block, idle nodes duplicate their searches. */
  private static final int MAX_DUPLICATED_COUNT = 16;

  /** With more affected sources in a block, searching all of its sources as lanes is faster. */
  private static final int MAX_SEPARATE_COUNT = 24;

  private final StageNode node;
  private final SnapshotLayout snapshot;
  private final PartSource indexParts;
  private final IndexSummary summary;
  private final IndexedBatchPlan plan;
  private final LevelDataflow dataflow;
  private final @Nullable AffectedSources affected;
  private final TopSearchers searchers;
  private final ChunkValues cores;
  private final int topLevel;
  private final int blockWidth;
  private final int blockCount;
  private final LongAdder scannedArcCount = new LongAdder();
  private final FutureCache<Boolean, TopSearch> topGraph = new FutureCache<>();
  private final FutureCache<Integer, byte[]> preloads = new FutureCache<>();
  private final FutureCache<Integer, BitSet> affectedByBlock = new FutureCache<>();
  private final FutureCache<Integer, List<byte[]>> rowsBySource = new FutureCache<>();
  private final FutureCache<ValueKey, byte[]> exitsByKey = new FutureCache<>();

  TopBlocks(
      StageNode node,
      SnapshotLayout snapshot,
      PartSource indexParts,
      IndexSummary summary,
      IndexedBatchPlan plan,
      LevelDataflow dataflow,
      @Nullable ReferenceRows reference) {
    this.node = node;
    this.snapshot = snapshot;
    this.indexParts = indexParts;
    this.summary = summary;
    this.plan = plan;
    this.dataflow = dataflow;
    affected =
        reference != null && AffectedSources.isApplicable(summary, reference)
            ? new AffectedSources(node, snapshot, indexParts, summary, plan, dataflow, reference)
            : null;
    topLevel = summary.levels.size();
    int sourceCount = plan.sourceAddresses().length;
    blockWidth = Math.min(plan.blockWidths()[topLevel], sourceCount);
    blockCount = Math.ceilDiv(sourceCount, blockWidth);
    searchers = TopSearchers.create(node);
    cores =
        new ChunkValues(
            ChunkValues.CORE_LEVEL,
            node.getNodeId(),
            indexParts,
            dataflow.getFetcher(),
            _ -> searchers.listNodeIds(affected != null ? sourceCount : blockCount));
  }

  /** Returns whether the members get their rows from {@link #fetchRows}. */
  boolean searchesOnlyAffected() {
    return affected != null;
  }

  /**
   * Returns a member's rows for one block of its level. Those that equal the reference's are only
   * named.
   */
  CompletableFuture<InputRows> fetchRows(int member, int from, int to) {
    return affectedByBlock
        .getFuture(
            from - from % BLOCK_WIDTH,
            first ->
                fetchValue(new ValueKey(AFFECTED_LEVEL, 0, first, 0)).thenApply(BitSet::valueOf))
        .thenCompose(
            lanes -> {
              boolean usesBlocks = usesLanes() && lanes.cardinality() > MAX_SEPARATE_COUNT;
              int width = usesBlocks ? plan.blockWidths()[topLevel] : 1;
              return FutureCache.collectResults(
                      IntStream.iterate(from, source -> source < to, source -> source + width)
                          .mapToObj(
                              source ->
                                  usesBlocks
                                      ? fetchValue(new ValueKey(topLevel, 0, source, member))
                                          .thenApply(BlockRows::decode)
                                      : fetchSourceRows(member, source, lanes))
                          .toList())
                  .thenApply(rows -> new InputRows(rows, width, to - from));
            });
  }

  /** Returns whether a value is a result of {@link AffectedSources}, which all groups wait for. */
  static boolean isCheck(ValueKey key) {
    return key.level() == AFFECTED_LEVEL || key.level() == REPAIRED_LEVEL;
  }

  static boolean isSingleSearch(ValueKey key) {
    return key.level() == SEARCHED_LEVEL;
  }

  private boolean usesLanes() {
    return blockWidth > TopSearch.MAX_SCALAR_WIDTH;
  }

  private CompletableFuture<BlockRows> fetchSourceRows(
      int member, int source, BitSet affectedLanes) {
    int lane = source % BLOCK_WIDTH;
    int changedMember = getAffected().findChangedMember(summary.top.members.get(member));
    if (!affectedLanes.get(lane) && changedMember < 0) {
      return CompletableFuture.completedFuture(getAffected().createUnchangedRows());
    }
    CompletableFuture<byte[]> rows =
        affectedLanes.get(lane)
            ? fetchSearchedRows(member, source, affectedLanes)
            : fetchValue(new ValueKey(REPAIRED_LEVEL, 0, source, changedMember));
    return rows.thenApply(content -> BlockRows.createComplete(NO_BASELINE, content));
  }

  /**
   * A node beyond the first of a block has yet to load the graph, and so would a hedge. A second
   * node therefore starts at the same time, under a rank that the block does not use.
   */
  private CompletableFuture<byte[]> fetchSearchedRows(
      int member, int source, BitSet affectedLanes) {
    int rank = affectedLanes.get(0, source % BLOCK_WIDTH).cardinality();
    CompletableFuture<byte[]> rows = fetchValue(new ValueKey(SEARCHED_LEVEL, rank, source, member));
    if (rank < searchers.nodeWorkerCount()
        || affectedLanes.cardinality() > MAX_DUPLICATED_COUNT
        || !searchers.hasWorkersFor(countCheckBlocks() * BLOCK_WIDTH)) {
      return rows;
    }
    return rows.applyToEither(
        fetchValue(new ValueKey(SEARCHED_LEVEL, rank + BLOCK_WIDTH / 2, source, member)),
        content -> content);
  }

  private int countCheckBlocks() {
    return Math.ceilDiv(plan.sourceAddresses().length, BLOCK_WIDTH);
  }

  private CompletableFuture<byte[]> fetchValue(ValueKey key) {
    return dataflow.getFetcher().fetchValue(key.pack());
  }

  private AffectedSources getAffected() {
    return Objects.requireNonNull(affected);
  }

  /** Returns the owners of a block of the top graph, or of a key of {@link #computeValue}. */
  int[] listOwnerIds(ValueKey key) {
    if (key.level() == ChunkValues.CORE_LEVEL) {
      return cores.listOwnerIds(key);
    }
    if (key.level() == ReferenceExits.LEVEL) {
      return getAffected().getExits().listOwnerIds(key);
    }
    if (isCheck(key)) {
      return searchers.listCheckOwnerIds(key.source() / BLOCK_WIDTH, countCheckBlocks());
    }
    if (key.level() != topLevel) {
      return searchers.listRankOwnerIds(
          key.source() / BLOCK_WIDTH, countCheckBlocks(), key.group());
    }
    // A block as wide as those of the last level is searched on a node that needs its rows.
    return plan.blockWidths()[topLevel] == plan.blockWidths()[topLevel - 1]
        ? node.listReplicaNodeIds(dataflow.findHomeCell(topLevel, 0, key.source()))
        : searchers.listBlockOwnerIds(key.source() / blockWidth, blockCount);
  }

  CompletableFuture<byte[]> computeValue(ValueKey key) {
    int lane = key.source() % BLOCK_WIDTH;
    return switch (key.level()) {
      case AFFECTED_LEVEL -> {
        // A cluster that needs lanes has too few workers to load the graph in vain.
        if (!usesLanes()) {
          var _ =
              preloads.getFuture(
                  key.source(), first -> fetchValue(new ValueKey(PRELOAD_LEVEL, 0, first, 0)));
        }
        yield getAffected()
            .getBlock(key.source())
            .thenApply(block -> block.listAffected().toByteArray());
      }
      case PRELOAD_LEVEL -> {
        var _ = getSearch(false);
        yield CompletableFuture.completedFuture(new byte[0]);
      }
      case REPAIRED_LEVEL ->
          getAffected()
              .getBlock(key.source() - lane)
              .thenApply(block -> block.rowsBySource().get(lane).orElseThrow().get(key.output()));
      case SEARCHED_LEVEL ->
          rowsBySource
              .getFuture(
                  key.source(), source -> searchSources(source, source + 1, false, rows -> rows))
              .thenApply(rows -> rows.get(key.output()));
      case ReferenceExits.LEVEL ->
          exitsByKey.getFuture(key, getAffected().getExits()::computeValue);
      default -> cores.computeValue(key);
    };
  }

  /** Completes {@code block} for the sources {@code from} to {@code to}, exclusive. */
  CompletableFuture<GroupBlock> computeBlock(GroupBlock block, int from, int to) {
    return searchSources(
        from,
        to,
        usesLanes(),
        rows -> {
          block.completeSearch(rows);
          return block;
        });
  }

  /** Applies {@code finisher} to the encoded rows of each member, on the search's worker. */
  private <T> CompletableFuture<T> searchSources(
      int from, int to, boolean asLanes, Function<List<byte[]>, T> finisher) {
    CompletableFuture<List<TopSearch.Start>> starts =
        FutureCache.collectResults(
            IntStream.range(from, to).mapToObj(dataflow::fetchStart).toList());
    CompletableFuture<TopSearch> search = getSearch(asLanes);
    long wordCount =
        summary.top.size.vertexCount() * snapshot.weightFormat().toDistanceLayout().getWordCount();
    return CompletableFuture.allOf(starts, search)
        .thenCompose(
            _ ->
                node.submitWork(
                    LevelDataflow.getUrgency(topLevel),
                    limitReservation(
                        wordCount
                            * (SEARCH_BYTES_PER_WORD + TopSearch.BYTES_PER_WORD * (to - from))),
                    () -> {
                      long startNanos = System.nanoTime();
                      TopSearch.Result result = search.join().searchBlock(starts.join());
                      scannedArcCount.add(result.scannedArcCount());
                      T finished = finisher.apply(result.memberRows());
                      node.recordPhase("search top", startNanos);
                      return finished;
                    }));
  }

  private CompletableFuture<TopSearch> getSearch(boolean asLanes) {
    return topGraph.getFuture(
        asLanes, _ -> LevelDataflow.loadPart(() -> loadSearch(asLanes ? blockWidth : 1)));
  }

  private TopSearch loadSearch(int width) {
    long startNanos = System.nanoTime();
    TopSearch search =
        TopSearch.load(
            new TopGraph(summary, indexParts, cores.getBroadcast()),
            snapshot.weightFormat(),
            width);
    node.recordPhase("load top", startNanos);
    return search;
  }

  /** An estimate is an upper bound, so it must not exclude work that was admitted. */
  private long limitReservation(long bytes) {
    return Math.min(bytes, plan.workerMemoryBytes() / 2);
  }

  long countScannedArcs() {
    return scannedArcCount.sum();
  }

  void close() {
    cores.close();
    topGraph.close();
    preloads.close();
    affectedByBlock.close();
    rowsBySource.close();
    exitsByKey.close();
    if (affected != null) {
      affected.close();
    }
  }
}
