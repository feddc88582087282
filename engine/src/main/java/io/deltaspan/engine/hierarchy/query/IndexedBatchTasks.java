package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.query.CellParts.PartEncoder;
import io.deltaspan.engine.strategy.TaskStrategy;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskContext;
import io.deltaspan.runtime.TaskSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes and stores one batch of sources with an index, as one task stage. A task either sweeps
 * one cell for all sources, or writes one part of a group. Both pull their inputs from the {@link
 * LevelDataflow}. With {@link PackedCells}, the cells are values of that dataflow instead of tasks.
 *
 * <p>The sweeps compute every distance, but only one level's rows, the targets' table and the
 * checksums of all distances are stored; a read repeats the sweeps that it needs.
 */
public final class IndexedBatchTasks implements TaskSet {
  private final StageNode node;
  private final SnapshotLayout snapshot;

  private final IndexedBatchPlan plan;
  private final LevelDataflow dataflow;
  private final CellParts cells;
  private final StoredLevels levels;

  /** The first tasks write these, and the others the cells' parts. */
  private final List<GroupPart> groupParts = new ArrayList<>();

  /** By task: what it computes from its prepared inputs. */
  private final FutureCache<Integer, PartEncoder> encoders = new FutureCache<>();

  /** The columns of a group for the sources {@code from} to {@code to}, exclusive. */
  private record GroupPart(int partIndex, int level, int group, int from, int to) {}

  /** The parts also store the distances to {@code targetAddresses}, which are ascending. */
  public IndexedBatchTasks(
      StageNode node,
      SnapshotLayout snapshot,
      PartSource indexParts,
      IndexedBatchPlan plan,
      long[] targetAddresses) {
    this(node, snapshot, indexParts, plan, targetAddresses, null);
  }

  /** Only a {@code plan} with packed cells may have a {@link ReferenceBatch reference}. */
  public IndexedBatchTasks(
      StageNode node,
      SnapshotLayout snapshot,
      PartSource indexParts,
      IndexedBatchPlan plan,
      long[] targetAddresses,
      TaskStrategy.@Nullable Reference reference) {
    this.node = node;
    this.snapshot = snapshot;

    this.plan = plan;
    IndexSummary summary = IndexSummary.load(indexParts, snapshot.countCells());
    BatchMemos memos = new BatchMemos(indexParts, summary, plan, node.getStageId());
    dataflow =
        new LevelDataflow(
            node, snapshot, indexParts, plan, memos, reference, this::computeCellPart);
    cells =
        new CellParts(
            node,
            snapshot,
            plan,
            dataflow,
            memos,
            new CellTargets(targetAddresses, snapshot, plan));
    levels = new StoredLevels(summary, plan.storedLevel());
    int sourceCount = plan.sourceAddresses().length;
    for (int level = plan.storedLevel(); level >= 0; level--) {
      for (int group = 0; group < levels.countGroups(level); group++) {
        int width = Math.min(sourceCount, levels.getPartWidth(level, group));
        for (int from = 0; from < sourceCount && levels.hasParts(level, group); from += width) {
          int partIndex = levels.findPartIndex(level, group, from);
          groupParts.add(
              new GroupPart(partIndex, level, group, from, Math.min(sourceCount, from + width)));
        }
      }
    }
  }

  /** The groups come first, so that their large parts are replicated during the cells' sweeps. */
  @Override
  public List<Task> listTasks() {
    List<Task> tasks = new ArrayList<>();
    for (GroupPart part : groupParts) {
      int homeCell = dataflow.findHomeCell(part.level(), part.group(), part.from());
      // Replicating the distances of a core takes about as long as sweeping a cell.
      long cost =
          snapshot.cellEdgeCounts()[homeCell] / (levels.isRoot(part.level(), part.group()) ? 1 : 8);
      tasks.add(new Task(homeCell, new int[] {part.partIndex()}, 1 + cost));
    }

    for (int cell = 0; cell < snapshot.countCells() && !plan.packsCells(); cell++) {
      tasks.add(Task.forPart(cell, 1L + snapshot.cellEdgeCounts()[cell]));
    }
    return tasks;
  }

  @Override
  public long estimateMemoryBytes(int taskIndex) {
    int cell = taskIndex - groupParts.size();
    return cell < 0 ? 0 : cells.estimateMemoryBytes(cell);
  }

  /** Pulls all inputs at once: a value that is requested later would wait behind a cell. */
  @Override
  public void startStage(int[] ownTasks) {
    for (int taskIndex : ownTasks) {
      if (taskIndex < groupParts.size()) {
        var _ = getEncoder(taskIndex);
      } else {
        cells.prefetchRows(taskIndex - groupParts.size());
      }
    }
  }

  @Override
  public CompletableFuture<?> prepareTask(int taskIndex) {
    return getEncoder(taskIndex);
  }

  private CompletableFuture<PartEncoder> getEncoder(int taskIndex) {
    return encoders.getFuture(
        taskIndex,
        _ ->
            taskIndex < groupParts.size()
                ? prepareGroup(groupParts.get(taskIndex))
                : cells.preparePart(taskIndex - groupParts.size()));
  }

  private CompletableFuture<PartEncoder> prepareGroup(GroupPart part) {
    int[] firstCells = dataflow.getGroups(0).firstMembers();
    IntStream packedCells =
        plan.packsCells() && part.level() == 0 && part.from() == 0
            ? IntStream.range(firstCells[part.group()], firstCells[part.group() + 1])
            : IntStream.empty();
    return dataflow
        .fetchColumns(part.level(), part.group(), part.from(), part.to())
        .thenCombine(
            FutureCache.collectResults(packedCells.mapToObj(dataflow::fetchCellPart).toList()),
            (columns, cellParts) -> _ -> encodeGroup(columns, cellParts));
  }

  private byte[] encodeGroup(List<byte[]> columns, List<byte[]> cellParts) {
    return SourceBatchPart.concatenate(
        PackedCells.encodePack(cellParts),
        columns,
        cellParts.isEmpty()
            ? new SweepTotals(0).encode()
            : addTotals(cellParts.stream().map(SourceBatchPart::readTrailer).toList()));
  }

  private CompletableFuture<byte[]> computeCellPart(int cell) {
    return cells
        .preparePart(cell)
        .thenCompose(
            encoder ->
                node.submitWork(
                    cells.estimateMemoryBytes(cell), () -> encoder.encodePart(() -> {})))
        .whenComplete((_, _) -> cells.releaseRows(cell));
  }

  @Override
  public void runTask(int taskIndex, TaskContext context) {
    int partIndex =
        taskIndex < groupParts.size()
            ? groupParts.get(taskIndex).partIndex()
            : taskIndex - groupParts.size();
    context.writePart(partIndex, getEncoder(taskIndex).join().encodePart(context::checkCancelled));
  }

  @Override
  public void releaseTask(int taskIndex) {
    cells.releaseRows(taskIndex - groupParts.size());
    encoders.removeFuture(taskIndex);
  }

  @Override
  public CompletableFuture<byte[]> handleRequest(byte[] request) {
    return dataflow.getFetcher().handleRequest(request);
  }

  @Override
  public long countWork() {
    return cells.countSweptArcs() + dataflow.countSweptArcs() + countRelaxations();
  }

  @Override
  public long countRelaxations() {
    return dataflow.countScannedArcs();
  }

  @Override
  public void close() {
    dataflow.close();
    cells.close();
    encoders.close();
  }

  @Override
  public byte[] readTotals(int partIndex, byte[] content) {
    return SourceBatchPart.readTrailer(content);
  }

  @Override
  public byte[] addTotals(List<byte[]> operands) {
    return SweepTotals.addEncoded(plan.sourceAddresses().length, operands).encode();
  }
}
