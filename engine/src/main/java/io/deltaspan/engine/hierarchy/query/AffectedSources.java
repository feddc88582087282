package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.DistanceRows.BLOCK_WIDTH;
import static io.deltaspan.engine.hierarchy.query.LevelDataflow.CELL_LEVEL;

import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.PartSize;
import io.deltaspan.engine.hierarchy.TopGroups.Member;
import io.deltaspan.engine.hierarchy.build.BuiltPart;
import io.deltaspan.engine.hierarchy.query.JoinedCores.Exit;
import io.deltaspan.engine.hierarchy.simd.RowCodec;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.StageNode;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds the sources whose distances may differ from the reference's outside the changed members of
 * the top graph (journal/affected-sources.md). Only these need a search of that graph. The result
 * is a function of the two indexes, so every node finds the same.
 */
final class AffectedSources {
  /** A block of a larger region takes as long as the searches that it saves. */
  private static final double MAX_CHANGED_ARC_SHARE = 0.25;

  /** Per word and arc of the region: its edges, their copies, and the rows of both directions. */
  private static final int BYTES_PER_ARC_WORD = 80;

  /** Per word and vertex of the region: both versions of its distance, and their encodings. */
  private static final int BYTES_PER_VERTEX_WORD = 24;

  /**
   * The result for {@link DistanceRows#BLOCK_WIDTH} sources.
   *
   * @param rowsBySource the encoded rows of each changed member; absent for an affected source
   */
  record Block(List<Optional<List<byte[]>>> rowsBySource) {
    BitSet listAffected() {
      BitSet affected = new BitSet();
      for (int source = 0; source < rowsBySource.size(); source++) {
        affected.set(source, rowsBySource.get(source).isEmpty());
      }
      return affected;
    }
  }

  private final StageNode node;
  private final SnapshotLayout snapshot;
  private final DistanceLayout layout;
  private final PartSource indexParts;
  private final IndexedBatchPlan plan;
  private final LevelDataflow dataflow;
  private final ReferenceRows reference;
  private final ReferenceExits exits;
  private final List<Member> changedMembers;
  private final long changedArcCount;
  private final long changedVertexCount;
  private final int urgency;
  private final FutureCache<Integer, ChangedRegion> region = new FutureCache<>();
  private final FutureCache<Integer, Block> blocks = new FutureCache<>();

  AffectedSources(
      StageNode node,
      SnapshotLayout snapshot,
      PartSource indexParts,
      IndexSummary summary,
      IndexedBatchPlan plan,
      LevelDataflow dataflow,
      ReferenceRows reference) {
    this.node = node;
    this.snapshot = snapshot;
    this.indexParts = indexParts;
    this.plan = plan;
    this.dataflow = dataflow;
    this.reference = reference;
    layout = snapshot.weightFormat().toDistanceLayout();
    exits = new ReferenceExits(node, layout, dataflow, reference);
    changedMembers = listChangedMembers(summary, reference);
    List<PartSize> sizes = changedMembers.stream().map(member -> getSize(summary, member)).toList();
    changedArcCount = sizes.stream().mapToLong(PartSize::arcCount).sum();
    changedVertexCount = sizes.stream().mapToLong(PartSize::vertexCount).sum();
    urgency = LevelDataflow.getUrgency(summary.levels.size());
  }

  /** Returns whether the changed members are few, and the reference has a core of each. */
  static boolean isApplicable(IndexSummary summary, ReferenceRows reference) {
    List<Member> changed = listChangedMembers(summary, reference);
    long arcCount = changed.stream().mapToLong(member -> getSize(summary, member).arcCount()).sum();
    return changed.stream().allMatch(member -> reference.hasRows(member.level(), member.group()))
        && changed.size() < summary.top.members.size()
        && (double) arcCount <= MAX_CHANGED_ARC_SHARE * (double) summary.top.size.arcCount();
  }

  private static List<Member> listChangedMembers(IndexSummary summary, ReferenceRows reference) {
    return summary.top.members.stream()
        .filter(member -> !reference.isShared(member.level(), member.group()))
        .toList();
  }

  private static PartSize getSize(IndexSummary summary, Member member) {
    return summary
        .getUpdate()
        .groupSizes()
        .get(member.partIndex() - summary.levels.getFirst().firstPart());
  }

  /** Returns the index of {@code member} in the rows of a {@link Block}, or -1 if it is shared. */
  int findChangedMember(Member member) {
    return changedMembers.indexOf(member);
  }

  /** Returns the rows of a shared member for a source that is not affected. */
  BlockRows createUnchangedRows() {
    return reference.createUnchangedRows();
  }

  ReferenceExits getExits() {
    return exits;
  }

  /** Computes the block that begins with the source {@code from} on this node, once. */
  CompletableFuture<Block> getBlock(int from) {
    return blocks.getFuture(from, this::computeBlock);
  }

  private CompletableFuture<Block> computeBlock(int from) {
    int to = Math.min(plan.sourceAddresses().length, from + BLOCK_WIDTH);
    CompletableFuture<ChangedRegion> loaded = region.getFuture(0, _ -> loadRegion());
    CompletableFuture<List<InputRows>> earlierRows =
        FutureCache.collectResults(
            changedMembers.stream()
                .map(member -> reference.fetchRows(member.level(), member.group(), from, to))
                .toList());
    return FutureCache.collectResults(
            IntStream.range(from, to)
                .mapToObj(source -> checkSource(loaded, earlierRows, source))
                .toList())
        .thenApply(Block::new);
  }

  private CompletableFuture<ChangedRegion> loadRegion() {
    // The comparison runs on the worker of the later join.
    return joinCores(reference.getBatch().indexParts())
        .thenCombine(joinCores(indexParts), ChangedRegion::new);
  }

  private CompletableFuture<JoinedCores> joinCores(PartSource index) {
    return readCores(index)
        .thenCompose(
            cores ->
                submitWork(
                    "join changed groups",
                    BYTES_PER_ARC_WORD * changedArcCount,
                    () -> new JoinedCores(cores, layout, snapshot.directed())));
  }

  private CompletableFuture<List<BuiltPart>> readCores(PartSource index) {
    return FutureCache.collectResults(
        changedMembers.stream()
            .map(
                member ->
                    CompletableFuture.supplyAsync(
                        () -> BuiltPart.readPart(index, member.partIndex(), layout.getWordCount()),
                        Thread::startVirtualThread))
            .toList());
  }

  private CompletableFuture<Optional<List<byte[]>>> checkSource(
      CompletableFuture<ChangedRegion> loaded,
      CompletableFuture<List<InputRows>> earlierRows,
      int source) {
    // The reference's source may have another address in such a cell.
    if (!reference.isShared(CELL_LEVEL, dataflow.findGroup(CELL_LEVEL, source))) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CompletableFuture<Exit> earlierExit =
        fetchExit(source, level -> exits.fetchExit(level, source));
    CompletableFuture<Exit> currentExit =
        fetchExit(source, _ -> dataflow.fetchStart(source).thenApply(TopSearch.Start::exit));
    return CompletableFuture.allOf(loaded, earlierRows, earlierExit, currentExit)
        .thenCompose(
            _ ->
                submitWork(
                    "check source",
                    BYTES_PER_VERTEX_WORD * changedVertexCount,
                    () ->
                        loaded
                            .join()
                            .repairDistances(
                                decodeColumns(loaded.join(), earlierRows.join(), source),
                                earlierExit.join(),
                                currentExit.join())
                            .map(repaired -> repaired.stream().map(this::encodeColumn).toList())));
  }

  /** {@code fetcher} is called with the level of the changed member that has the source, if any. */
  private CompletableFuture<Exit> fetchExit(
      int source, IntFunction<CompletableFuture<long[]>> fetcher) {
    for (Member member : changedMembers) {
      if (dataflow.findGroup(member.level(), source) == member.group()) {
        return fetcher
            .apply(member.level())
            .thenApply(distances -> new Exit(findChangedMember(member), distances));
      }
    }
    return CompletableFuture.completedFuture(Exit.NONE);
  }

  private List<long[]> decodeColumns(ChangedRegion changed, List<InputRows> blocks, int source) {
    return IntStream.range(0, blocks.size())
        .mapToObj(
            member -> decodeColumn(blocks.get(member), changed.countEarlierRows(member), source))
        .toList();
  }

  private long[] decodeColumn(InputRows block, int rowCount, int source) {
    DistanceRows rows = new DistanceRows(layout);
    rows.resize(rowCount, 1);
    block.loadRows(new int[] {source % BLOCK_WIDTH}, rows);
    return rows.getArray();
  }

  private byte[] encodeColumn(long[] column) {
    DistanceRows rows = new DistanceRows(layout);
    rows.resize(column.length / layout.getWordCount(), 1);
    rows.setColumn(0, column);
    return new RowCodec().encodeRows(rows, IntStream.range(0, rows.getRowCount()).toArray());
  }

  private <T> CompletableFuture<T> submitWork(String phase, long bytesPerWord, Supplier<T> work) {
    return node.submitWork(
        urgency,
        Math.min(bytesPerWord * layout.getWordCount(), plan.workerMemoryBytes() / 2),
        () -> {
          long startNanos = System.nanoTime();
          T result = work.get();
          node.recordPhase(phase, startNanos);
          return result;
        });
  }

  void close() {
    region.close();
    blocks.close();
  }
}
