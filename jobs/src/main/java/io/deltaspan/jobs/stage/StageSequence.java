package io.deltaspan.jobs.stage;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Futures;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StageResult;
import io.deltaspan.storage.ArtifactWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The stages that one run of a node's workers writes: any checkpoints, and then the last. The
 * workers may be ahead of the leader, and wait for it only to write a part. Thread-safe.
 */
public final class StageSequence {
  private static final class Stage {
    final CompletableFuture<ArtifactWriter> writer = new CompletableFuture<>();
    final CompletableFuture<StageResult> result = new CompletableFuture<>();
    PackedJson output = PackedJson.EMPTY_OBJECT;
    int finishedWorkerCount;
  }

  private final Function<StageAssignment, ArtifactWriter> writerFactory;
  private final List<Stage> stages = new ArrayList<>();
  private int openedCount;
  private @Nullable DeltaspanException failure;

  public StageSequence(Function<StageAssignment, ArtifactWriter> writerFactory) {
    this.writerFactory = writerFactory;
  }

  /** Opens the next stage. */
  public synchronized void openStage(StageAssignment assignment) {
    getStage(openedCount++).writer.complete(writerFactory.apply(assignment));
  }

  /** Returns the result of the latest open stage, if it is a checkpoint that the workers pass. */
  synchronized CompletableFuture<StageResult> getCheckpointResult() {
    return getStage(openedCount - 1).result;
  }

  /** Blocks until the stage is open. */
  ArtifactWriter awaitWriter(int stageIndex) {
    return Futures.awaitResult(getStage(stageIndex).writer);
  }

  /**
   * Records that one of {@code workerCount} workers has passed a checkpoint. After the last, the
   * result completes once the parts are durable; a failure of that completes the returned future.
   */
  synchronized CompletableFuture<?> finishCheckpoint(
      int stageIndex, int workerCount, @Nullable PackedJson output) {
    Stage stage = getStage(stageIndex);
    stage.output = output != null ? output : stage.output;
    if (++stage.finishedWorkerCount < workerCount) {
      return CompletableFuture.completedFuture(null);
    }
    return stage.writer.thenAcceptAsync(
        writer ->
            stage.result.complete(
                new StageResult(writer.awaitDurable(), stage.output, false, true)),
        Thread::startVirtualThread);
  }

  /** Makes waiting and later writes throw {@code cause}. */
  synchronized void abort(DeltaspanException cause) {
    failure = cause;
    for (Stage stage : stages) {
      stage.writer.completeExceptionally(cause);
      var _ = stage.writer.thenAccept(writer -> writer.abort(cause));
    }
  }

  private synchronized Stage getStage(int stageIndex) {
    while (stages.size() <= stageIndex) {
      stages.add(new Stage());
      if (failure != null) {
        stages.getLast().writer.completeExceptionally(failure);
      }
    }
    return stages.get(stageIndex);
  }
}
