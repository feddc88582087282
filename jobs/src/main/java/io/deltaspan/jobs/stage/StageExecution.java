package io.deltaspan.jobs.stage;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StageResult;
import io.deltaspan.engine.VectorSupport;
import io.deltaspan.jobs.trace.StageTrace;
import io.deltaspan.jobs.trace.TracingExchange;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.runtime.CommonSettings;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import io.deltaspan.transport.exchange.ExchangeGroup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one stage on this node: a thread per worker, and the replication of what they write. */
public final class StageExecution implements StageDriver.RunningStage {
  private static final Logger LOG = LoggerFactory.getLogger(StageExecution.class);

  private final ExchangeGroup group;
  private final StageSequence stages;
  private final ObjLongConsumer<Exchange.Counters> workerListener;
  private final int stepIndex;
  private final int threadCount;
  private final List<String> machineOfRank;
  private final Consumer<Runnable> pause;
  private final CompletableFuture<StageResult> result = new CompletableFuture<>();
  private final BlockedWorkerMonitor monitor = new BlockedWorkerMonitor(System::nanoTime);
  private final CompletableFuture<DeltaspanException> firstFailure = new CompletableFuture<>();

  /** The supersteps and abort checks of all workers. Each marks a unit of work, such as a cell. */
  private final LongAdder workCount = new LongAdder();

  private volatile long workerBudgetBytes;
  private volatile boolean hasReducedBudget;
  private volatile int lastStageIndex;
  private volatile JobRecord.Progress progress = JobRecord.Progress.STARTING;

  public StageExecution(
      ExchangeGroup group,
      StageSequence stages,
      ObjLongConsumer<Exchange.Counters> workerListener,
      int stepIndex,
      int threadCount,
      List<String> machineOfRank,
      Consumer<Runnable> pause) {
    this.pause = pause.andThen(_ -> workCount.increment());
    this.group = group;
    this.stages = stages;
    this.workerListener = workerListener;
    this.stepIndex = stepIndex;
    this.threadCount = threadCount;
    this.machineOfRank = machineOfRank;
  }

  /**
   * Precedes {@link #runProgram}. {@code isReduced} if responses hold a part of the stage's share.
   */
  public void setBudget(long budgetBytes, boolean isReduced) {
    workerBudgetBytes = budgetBytes / threadCount;
    hasReducedBudget = isReduced;
  }

  /** Runs {@code action} once the stage has failed or was aborted, even if a worker is stuck. */
  public void addFailureListener(Runnable action) {
    var _ = firstFailure.thenRun(action);
  }

  /** Runs the program to its end. The result completes after all workers have stopped. */
  public void runProgram(Supplier<StageProgram> programFactory, ExecutorService threads) {
    try {
      monitor.registerWorker(() -> false);
      StageProgram program = programFactory.get();
      List<CompletableFuture<StageResult>> workers =
          IntStream.range(0, threadCount)
              .mapToObj(_ -> new CompletableFuture<StageResult>())
              .toList();
      // Worker 0 runs last, on this thread.
      for (int index = threadCount - 1; index >= 0; index--) {
        int threadIndex = index;
        var _ =
            workers
                .get(index)
                .completeAsync(
                    () -> runWorker(program, threadIndex), index == 0 ? Runnable::run : threads);
      }
      CompletableFuture.allOf(workers.toArray(CompletableFuture<?>[]::new)).join();
      StageResult first = workers.getFirst().join();
      result.complete(
          new StageResult(
              stages.awaitWriter(lastStageIndex).awaitDurable(), first.output(), first.lastStep()));
    } catch (RuntimeException | Error failure) {
      result.completeExceptionally(recordFailure(failure));
    } finally {
      monitor.unregisterWorker();
      group.close();
    }
  }

  private StageResult runWorker(StageProgram program, int threadIndex) {
    try {
      monitor.registerWorker(() -> group.isWorkerWaiting(threadIndex));
      NodeWorker worker =
          new NodeWorker(
              new TracingExchange(group.getExchange(threadIndex), stepIndex, pause),
              threadIndex == 0);
      StageProgram.Outcome outcome =
          new CommonSettings(Optimization.listEnabled(), VectorSupport.HAS_INTRINSICS)
              .callWithCommon(worker.exchange, () -> program.runWorker(worker));
      lastStageIndex = worker.stageIndex;
      long sizeBytes = Reductions.sumValue(worker.exchange, worker.writtenBytes);
      StageTrace trace = worker.exchange.collectTrace();
      workerListener.accept(worker.exchange.getCounters(), worker.writtenBytes);
      PackedJson output =
          worker.exchange.getRank() == 0
              ? StageOutput.encode(
                  sizeBytes,
                  trace.replaceTraffic(outcome.counters()),
                  trace.withMachines(machineOfRank).encode(),
                  outcome.detail())
              : PackedJson.EMPTY_OBJECT;
      return new StageResult(List.of(), output, outcome.lastStep());
    } catch (RuntimeException | Error failure) {
      throw recordFailure(failure);
    } finally {
      monitor.unregisterWorker();
    }
  }

  /** Stops all workers, and returns the first failure, of which later ones are consequences. */
  private DeltaspanException recordFailure(Throwable failure) {
    DeltaspanException coded = DeltaspanException.from(failure);
    if (hasReducedBudget && coded.getCode() == ErrorCode.INSUFFICIENT_CAPACITY) {
      coded =
          new DeltaspanException(
              ErrorCode.BUSY,
              "exports hold a part of a node's memory, and " + coded.getMessage(),
              coded);
    }
    if (firstFailure.complete(coded)) {
      LOG.warn("step failed: {}", coded.getMessage(), coded.getCause());
      group.abort(coded);
      stages.abort(coded);
    }
    return firstFailure.join();
  }

  /**
   * Returns the result of the open stage: a checkpoint, or else {@code result}, which cannot
   * complete before the last stage is open.
   */
  @Override
  public CompletableFuture<StageResult> getResult() {
    return stages.getCheckpointResult().applyToEither(result, first -> first);
  }

  @Override
  public void continueStage(StageAssignment next) {
    stages.openStage(next);
  }

  @Override
  public JobRecord.Progress getProgress() {
    return progress.withWorkCount(workCount.sum());
  }

  @Override
  public Duration measureBlockedTime() {
    return monitor.measureBlockedTime();
  }

  @Override
  public void abort() {
    if (!result.isDone()) {
      var _ = recordFailure(new DeltaspanException(ErrorCode.UNAVAILABLE, "the step was aborted"));
    }
  }

  private final class NodeWorker implements Worker {
    private final TracingExchange exchange;
    private final boolean reportsProgress;
    private int stageIndex;
    private long writtenBytes;
    private double stepShare = 1;

    NodeWorker(TracingExchange exchange, boolean reportsProgress) {
      this.exchange = exchange;
      this.reportsProgress = reportsProgress;
    }

    @Override
    public Exchange getExchange() {
      return exchange;
    }

    @Override
    public long getMemoryBudgetBytes() {
      return workerBudgetBytes;
    }

    @Override
    public int countNodeWorkers() {
      return threadCount;
    }

    @Override
    public void reportProgress(String phase, double fraction) {
      if (reportsProgress) {
        progress = new JobRecord.Progress(phase, fraction * stepShare);
      }
    }

    @Override
    public void reportStepShare(double share) {
      stepShare = share;
    }

    @Override
    public void finishCheckpoint(Object detail) {
      long sizeBytes = Reductions.sumValue(exchange, writtenBytes);
      writtenBytes = 0;
      PackedJson output =
          exchange.getRank() == 0
              ? StageOutput.encode(sizeBytes, WorkCounters.ZERO, new byte[0], detail)
              : null;
      var _ =
          stages
              .finishCheckpoint(stageIndex++, threadCount, output)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      var _ = recordFailure(failure);
                    }
                  });
    }

    @Override
    public void writePart(int partIndex, byte[] content) {
      stages.awaitWriter(stageIndex).writePart(partIndex, content);
      writtenBytes += content.length;
    }
  }
}
