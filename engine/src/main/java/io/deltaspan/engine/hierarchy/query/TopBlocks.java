package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.TopGraph;
import io.deltaspan.engine.hierarchy.query.LevelDataflow.Key;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.StageNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Computes the blocks of the top graph for a {@link LevelDataflow}. */
final class TopBlocks {
  /** The state and the result of one search of the top graph. */
  static final int SEARCH_BYTES_PER_WORD = 48;

  private final StageNode node;
  private final SnapshotLayout snapshot;
  private final PartSource indexParts;
  private final IndexSummary summary;
  private final IndexedBatchPlan plan;
  private final ChunkValues cores;
  private final TopSearchers searchers;
  private final int topLevel;
  private final int blockWidth;
  private final int blockCount;
  private final LevelDataflow dataflow;
  private final LongAdder scannedArcCount = new LongAdder();
  private final FutureCache<Integer, TopSearch> topGraph = new FutureCache<>();

  TopBlocks(
      StageNode node,
      SnapshotLayout snapshot,
      PartSource indexParts,
      IndexSummary summary,
      IndexedBatchPlan plan,
      LevelDataflow dataflow) {
    this.node = node;
    this.snapshot = snapshot;
    this.indexParts = indexParts;
    this.summary = summary;
    this.plan = plan;
    this.dataflow = dataflow;
    topLevel = summary.levels.size();
    blockWidth = Math.min(plan.blockWidths()[topLevel], plan.sourceAddresses().length);
    blockCount = Math.ceilDiv(plan.sourceAddresses().length, blockWidth);
    searchers = TopSearchers.create(node);
    cores =
        new ChunkValues(
            ChunkValues.CORE_LEVEL,
            node.getNodeId(),
            indexParts,
            dataflow.getFetcher(),
            _ -> searchers.listNodeIds(blockCount));
  }

  /** Returns the owners of a block of the top graph, or of a key of {@link #computeValue}. */
  int[] listOwnerIds(Key key) {
    if (key.level() == ChunkValues.CORE_LEVEL) {
      return cores.listOwnerIds(key);
    }
    // A block as wide as those of the last level is searched on a node that needs its rows.
    return plan.blockWidths()[topLevel] == plan.blockWidths()[topLevel - 1]
        ? node.listReplicaNodeIds(dataflow.findHomeCell(topLevel, 0, key.source()))
        : searchers.listBlockOwnerIds(key.source() / blockWidth, blockCount);
  }

  CompletableFuture<byte[]> computeValue(Key key) {
    return cores.computeValue(key);
  }

  /** Completes {@code block} for the sources {@code from} to {@code to}, exclusive. */
  CompletableFuture<GroupBlock> computeBlock(GroupBlock block, int from, int to) {
    CompletableFuture<List<TopSearch.Start>> starts =
        FutureCache.collectResults(
            IntStream.range(from, to).mapToObj(dataflow::fetchStart).toList());
    CompletableFuture<TopSearch> search =
        topGraph.getFuture(0, _ -> LevelDataflow.loadPart(this::loadSearch));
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
                      block.completeSearch(result.memberRows());
                      node.recordPhase("search top", startNanos);
                      return block;
                    }));
  }

  private TopSearch loadSearch() {
    long startNanos = System.nanoTime();
    TopSearch search =
        TopSearch.load(
            new TopGraph(summary, indexParts, cores.getBroadcast()),
            snapshot.weightFormat(),
            blockWidth);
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
  }
}
