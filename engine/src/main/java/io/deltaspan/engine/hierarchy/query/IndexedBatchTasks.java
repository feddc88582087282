package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.LevelDataflow.CELL_LEVEL;

import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.query.BatchMemos.CellResult;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskContext;
import io.deltaspan.runtime.TaskSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * Computes and stores one batch of sources with an index, as one task stage. A task either sweeps
 * one cell for all sources, or writes one part of a group. Both pull their inputs from the {@link
 * LevelDataflow}.
 *
 * <p>The sweeps compute every distance, but only one level's rows, the targets' table and the
 * checksums of all distances are stored; a read repeats the sweeps that it needs.
 */
public final class IndexedBatchTasks implements TaskSet {
  private final SnapshotLayout snapshot;
  private final BatchMemos memos;

  private final IndexedBatchPlan plan;
  private final LevelDataflow dataflow;
  private final CellTargets targets;
  private final StoredLevels levels;

  /** The first tasks write these, and the others the cells' parts. */
  private final List<GroupPart> groupParts = new ArrayList<>();

  private final LongAdder sweptArcCount = new LongAdder();

  /** By cell. */
  private final FutureCache<Integer, CellInputs> cellInputs = new FutureCache<>();

  /** By task: what it computes from its prepared inputs. */
  private final FutureCache<Integer, PartEncoder> encoders = new FutureCache<>();

  /** The columns of a group for the sources {@code from} to {@code to}, exclusive. */
  private record GroupPart(int partIndex, int level, int group, int from, int to) {}

  /** {@code rows} has those of all sources that are pending in {@code memo}. */
  private record CellInputs(InputRows rows, SweepMemo<CellResult> memo) {}

  private interface PartEncoder {
    byte[] encodePart(TaskContext context);
  }

  /** The parts also store the distances to {@code targetAddresses}, which are ascending. */
  public IndexedBatchTasks(
      StageNode node,
      SnapshotLayout snapshot,
      PartSource indexParts,
      IndexedBatchPlan plan,
      long[] targetAddresses) {
    this.snapshot = snapshot;

    this.plan = plan;
    IndexSummary summary = IndexSummary.load(indexParts, snapshot.countCells());
    memos = new BatchMemos(indexParts, summary, plan, node.getStageId());
    dataflow = new LevelDataflow(node, snapshot, indexParts, plan, memos);
    targets = new CellTargets(targetAddresses, snapshot, plan);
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

    for (int cell = 0; cell < snapshot.countCells(); cell++) {
      tasks.add(Task.forPart(cell, 1L + snapshot.cellEdgeCounts()[cell]));
    }
    return tasks;
  }

  @Override
  public long estimateMemoryBytes(int taskIndex) {
    int cell = taskIndex - groupParts.size();
    return cell < 0 ? 0 : plan.computeCellReservation(snapshot, cell) + targets.estimateBytes(cell);
  }

  /** Pulls all inputs at once: a value that is requested later would wait behind a cell. */
  @Override
  public void startStage(int[] ownTasks) {
    for (int taskIndex : ownTasks) {
      var _ =
          taskIndex < groupParts.size()
              ? getEncoder(taskIndex)
              : fetchCellInputs(taskIndex - groupParts.size());
    }
  }

  private CompletableFuture<CellInputs> fetchCellInputs(int cell) {
    return cellInputs.getFuture(
        cell,
        _ -> {
          SweepMemo<CellResult> memo = memos.loadCell(cell, targets.listVertices(cell));
          return dataflow
              .fetchRows(CELL_LEVEL, cell, 0, plan.sourceAddresses().length, memo)
              .thenApply(rows -> new CellInputs(rows, memo));
        });
  }

  @Override
  public CompletableFuture<?> prepareTask(int taskIndex) {
    return getEncoder(taskIndex);
  }

  private CompletableFuture<PartEncoder> getEncoder(int taskIndex) {
    return encoders.getFuture(
        taskIndex, taskIndex < groupParts.size() ? this::prepareGroup : this::prepareCell);
  }

  private CompletableFuture<PartEncoder> prepareGroup(int taskIndex) {
    GroupPart part = groupParts.get(taskIndex);
    return dataflow
        .fetchColumns(part.level(), part.group(), part.from(), part.to())
        .thenApply(
            columns -> _ -> SourceBatchPart.concatenate(columns, new SweepTotals(0).encode()));
  }

  private CompletableFuture<PartEncoder> prepareCell(int taskIndex) {
    int cell = taskIndex - groupParts.size();
    CompletableFuture<CellInputs> rows = fetchCellInputs(cell);
    CompletableFuture<List<UpwardSearch>> searches =
        dataflow.listSearches(CELL_LEVEL, cell, 0, plan.sourceAddresses().length);
    return CompletableFuture.allOf(rows, searches)
        .thenApply(_ -> context -> sweepCell(cell, rows.join(), searches.join(), context));
  }

  /** Holds the program only while the task runs, so an index may be larger than the caches. */
  private byte[] sweepCell(
      int cell, CellInputs rows, List<UpwardSearch> searches, TaskContext context) {
    long startNanos = System.nanoTime();
    DistanceLayout layout = snapshot.weightFormat().toDistanceLayout();
    int[] vertices = targets.listVertices(cell);
    CellSweep sweep = CellSweep.create(rows.rows(), searches, vertices);
    List<SweepMemo.Input> inputs = dataflow.describeInputs(CELL_LEVEL, cell, 0, rows.rows());
    int[] pending = rows.memo().listPendingSources(inputs);
    for (int source = 0; source < searches.size(); source++) {
      if (Arrays.binarySearch(pending, source) < 0) {
        sweep.setResult(source, rows.memo().getResult(source));
      }
    }
    int sweptCount = pending.length;
    if (sweptCount > 0) {
      SweepProgram program = dataflow.loadCell(cell);
      sweptArcCount.add((long) program.inArcs().getArcCount() * sweptCount);
      startNanos = System.nanoTime();
      BatchSweeper.getInstance(layout)
          .sweepCell(program, sweep, plan.workerMemoryBytes(), context::checkCancelled);
    }
    SweepMemo<CellResult> updated =
        memos.isEnabled() ? rows.memo().addResults(inputs, pending, sweep::copyResult) : null;
    if (updated != null) {
      memos.putCell(cell, vertices, updated);
    }
    byte[] part = sweep.encodePart(layout, plan.storedLevel());
    dataflow.recordSweep(CELL_LEVEL, sweptCount, searches.size(), startNanos);
    return part;
  }

  @Override
  public void runTask(int taskIndex, TaskContext context) {
    int partIndex =
        taskIndex < groupParts.size()
            ? groupParts.get(taskIndex).partIndex()
            : taskIndex - groupParts.size();
    context.writePart(partIndex, getEncoder(taskIndex).join().encodePart(context));
  }

  @Override
  public void releaseTask(int taskIndex) {
    cellInputs.removeFuture(taskIndex - groupParts.size());
    encoders.removeFuture(taskIndex);
  }

  @Override
  public CompletableFuture<byte[]> handleRequest(byte[] request) {
    return dataflow.getFetcher().handleRequest(request);
  }

  @Override
  public long countWork() {
    return sweptArcCount.sum() + dataflow.countSweptArcs() + countRelaxations();
  }

  @Override
  public long countRelaxations() {
    return dataflow.countScannedArcs();
  }

  @Override
  public void close() {
    dataflow.close();
    cellInputs.close();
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
