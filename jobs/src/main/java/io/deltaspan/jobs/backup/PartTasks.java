package io.deltaspan.jobs.backup;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.runtime.TaskContext;
import io.deltaspan.runtime.TaskSet;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/**
 * The tasks of a {@link PartBatch}. Files may hang, so a task accesses them while it is prepared,
 * on a thread of its own, and only stores its one output part when it runs.
 */
final class PartTasks implements TaskSet {
  /** What the tasks of one type of job do. */
  interface Transfer {
    /** Returns the content of the task's output part. */
    byte[] transferParts(List<PartBatch.Part> parts) throws IOException;

    default Task describeTask(int taskIndex, List<PartBatch.Part> parts) {
      return new Task(Task.NO_HOME, new int[] {taskIndex}, Math.max(1, parts.size()));
    }

    default byte[] readTotals(int partId, byte[] content) {
      return content;
    }
  }

  /** The prepared tasks hold about this fraction of a node's memory. */
  private static final int MEMORY_DIVISOR = 16;

  private final String location;
  private final PartBatch batch;
  private final Transfer transfer;
  private final Semaphore slots;
  private final Map<Integer, Preparation> preparations = new ConcurrentHashMap<>();

  private record Preparation(
      CompletableFuture<byte[]> content, CompletableFuture<Boolean> release) {}

  PartTasks(String location, PartBatch batch, Transfer transfer, long memoryBytes) {
    this.location = location;
    this.batch = batch;
    this.transfer = transfer;
    slots =
        new Semaphore(
            Math.clamp(memoryBytes / MEMORY_DIVISOR / (batch.partBytes() + 1), 2, 256), true);
  }

  @Override
  public List<Task> listTasks() {
    return IntStream.range(0, batch.tasks().size())
        .mapToObj(index -> transfer.describeTask(index, batch.tasks().get(index)))
        .toList();
  }

  @Override
  public long estimateMemoryBytes(int taskIndex) {
    return 0;
  }

  @Override
  public CompletableFuture<?> prepareTask(int taskIndex) {
    Preparation preparation = new Preparation(new CompletableFuture<>(), new CompletableFuture<>());
    preparations.put(taskIndex, preparation);
    Thread.ofPlatform().name("backup").daemon().start(() -> transferParts(taskIndex, preparation));
    return preparation.content();
  }

  private void transferParts(int taskIndex, Preparation preparation) {
    slots.acquireUninterruptibly();
    try {
      if (!preparation.release().isDone()) {
        preparation
            .content()
            .complete(
                BackupDirectory.accessFiles(
                    location, () -> transfer.transferParts(batch.tasks().get(taskIndex))));
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      preparation.content().completeExceptionally(failure);
    } finally {
      var _ = preparation.release().thenRun(slots::release);
    }
  }

  @Override
  public void runTask(int taskIndex, TaskContext context) {
    Preparation preparation = preparations.get(taskIndex);
    if (preparation == null || preparation.content().state() != Future.State.SUCCESS) {
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, "task " + taskIndex + " was released");
    }
    context.writePart(
        transfer.describeTask(taskIndex, batch.tasks().get(taskIndex)).outputParts()[0],
        preparation.content().resultNow());
  }

  @Override
  public void releaseTask(int taskIndex) {
    Preparation preparation = preparations.remove(taskIndex);
    if (preparation != null) {
      preparation.release().complete(true);
    }
  }

  @Override
  public void close() {
    preparations.keySet().forEach(this::releaseTask);
  }

  @Override
  public byte[] readTotals(int partIndex, byte[] content) {
    return transfer.readTotals(partIndex, content);
  }

  @Override
  public byte[] addTotals(List<byte[]> operands) {
    return Json.encode(PartTotals.sumEncoded(operands));
  }
}
