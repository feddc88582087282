package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskContext;
import io.deltaspan.runtime.TaskSet;
import java.util.ArrayList;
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
  /**
   * A narrower batch, such as an analyst's single source, must not displace a depot run's sweep.
   */
  private static final int MIN_MEMOIZED_SOURCE_COUNT = 32;

  private final SnapshotLayout snapshot;
  private final PartSource indexParts;
  private final IndexSummary summary;

  private final IndexedBatchPlan plan;
  private final LevelDataflow dataflow;
  private final CellTargets targets;

  /** The first tasks write these, and the others the cells' parts. */
  private final List<GroupPart> groupParts = new ArrayList<>();

  private final LongAdder sweptArcCount = new LongAdder();

  /** By task: a cell's rows or a group's columns, for each block of sources. */
  private final FutureCache<Integer, List<byte[]>> inputs = new FutureCache<>();

  /** By task: what it computes from its prepared inputs. */
  private final FutureCache<Integer, PartEncoder> encoders = new FutureCache<>();

  /** The columns of a group for the sources {@code from} to {@code to}, exclusive. */
  private record GroupPart(int partIndex, int level, int group, int from, int to) {}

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

    this.indexParts = indexParts;
    this.plan = plan;
    summary = IndexSummary.load(indexParts, snapshot.countCells());
    dataflow = new LevelDataflow(node, snapshot, indexParts, plan);
    targets = new CellTargets(targetAddresses, snapshot, plan);
    StoredLevels levels = new StoredLevels(summary, plan.storedLevel());
    int sourceCount = plan.sourceAddresses().length;
    for (int level = plan.storedLevel(); level >= 0; level--) {
      int width = Math.min(sourceCount, levels.getPartWidth(level));
      for (int from = 0; from < sourceCount; from += width) {
        for (int group = 0; group < levels.countGroups(level); group++) {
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
          snapshot.cellEdgeCounts()[homeCell] / (part.level() == plan.storedLevel() ? 1 : 8);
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
      var _ = fetchInputs(taskIndex);
    }
  }

  private CompletableFuture<List<byte[]>> fetchInputs(int taskIndex) {
    return inputs.getFuture(
        taskIndex,
        _ -> {
          if (taskIndex >= groupParts.size()) {
            return dataflow.fetchCellRows(taskIndex - groupParts.size());
          }
          GroupPart part = groupParts.get(taskIndex);
          return dataflow.fetchColumns(part.level(), part.group(), part.from(), part.to());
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
    return fetchInputs(taskIndex)
        .thenApply(
            columns -> _ -> SourceBatchPart.concatenate(columns, new SweepTotals(0).encode()));
  }

  private CompletableFuture<PartEncoder> prepareCell(int taskIndex) {
    int cell = taskIndex - groupParts.size();
    CompletableFuture<List<byte[]>> rows = fetchInputs(taskIndex);
    CompletableFuture<List<UpwardSearch>> searches =
        dataflow.listSearches(LevelDataflow.CELL_LEVEL, cell, 0, plan.sourceAddresses().length);
    return CompletableFuture.allOf(rows, searches)
        .thenApply(_ -> context -> sweepCell(cell, rows.join(), searches.join(), context));
  }

  /** Holds the program only while the task runs, so an index may be larger than the caches. */
  private byte[] sweepCell(
      int cell, List<byte[]> rows, List<UpwardSearch> searches, TaskContext context) {
    long startNanos = System.nanoTime();
    DistanceLayout layout = snapshot.weightFormat().toDistanceLayout();
    CellSweep sweep = CellSweep.create(rows, searches, targets.listVertices(cell));
    SweepMemo.Entry entry = new SweepMemo.Entry(summary, plan.sourceAddresses(), sweep);
    SweepMemo memo =
        searches.size() < MIN_MEMOIZED_SOURCE_COUNT
            ? null
            : SweepMemo.load(indexParts, cell, sweep);
    if (memo != null) {
      memo.copyResults(entry, layout.getWordCount());
    }
    int sweptCount = sweep.listPendingSources().length;
    if (sweptCount > 0) {
      SweepProgram program = dataflow.loadCell(cell);
      sweptArcCount.add((long) program.inArcs().getArcCount() * sweptCount);
      startNanos = System.nanoTime();
      BatchSweeper.getInstance(layout)
          .sweepCell(program, sweep, plan.workerMemoryBytes(), context::checkCancelled);
    }
    if (memo != null) {
      memo.offerEntry(entry, sweptCount);
    }
    byte[] part = sweep.encodePart(layout, plan.storedLevel());
    String cause =
        sweptCount == 0 ? "reuse" : sweptCount < searches.size() ? "partly reuse" : "sweep";
    dataflow.recordPhase(cause, LevelDataflow.CELL_LEVEL, startNanos);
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
    inputs.removeFuture(taskIndex);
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
    inputs.close();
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
