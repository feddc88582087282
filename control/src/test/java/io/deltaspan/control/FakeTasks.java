package io.deltaspan.control;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskContext;
import io.deltaspan.runtime.TaskSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The stage of a job of {@link #USER}: each task writes the part of its index, whose content and
 * total is one number. The stage's output is their sum.
 */
record FakeTasks(StageAssignment assignment, String address, Supplier<Hook> hook)
    implements TaskProgram {
  /** Runs in each task. It may throw, or block until the task is cancelled. */
  interface Hook {
    void interceptTask(StageAssignment assignment, int nodeIndex, int task, TaskContext context);

    default CompletableFuture<?> fetchInputs(int task) {
      return CompletableFuture.completedFuture(true);
    }

    default CompletableFuture<?> fetchInputs(StageAssignment assignment, int task) {
      return fetchInputs(task);
    }

    default CompletableFuture<?> fetchInputs(StageAssignment assignment, int nodeIndex, int task) {
      return fetchInputs(assignment, task);
    }

    default boolean movesTasksEarly() {
      return false;
    }

    /** Runs while the node creates the stage's tasks. It may block. */
    default void interceptStart(int nodeIndex) {}

    default void interceptClose(StageNode node) {}

    default int getOutputPart(int task) {
      return task;
    }
  }

  static final String USER = "tasks";
  static final int TASK_COUNT = 40;

  /** No other combination of the parts' totals has this sum. */
  static final long TOTAL = (1L << TASK_COUNT) - 1;

  static byte[] encodeNumber(long value) {
    return new ByteWriter().putLong(value).toByteArray();
  }

  private static long addNumbers(List<byte[]> operands) {
    return operands.stream().mapToLong(operand -> new ByteReader(operand).getLong()).sum();
  }

  @Override
  public TaskSet createTasks(StageNode node) {
    hook.get().interceptStart(ControlCluster.getIndex(address));
    return new TaskSet() {
      @Override
      public List<Task> listTasks() {
        return IntStream.range(0, TASK_COUNT)
            .mapToObj(task -> Task.forPart(hook.get().getOutputPart(task), 1))
            .toList();
      }

      @Override
      public boolean movesTasksEarly() {
        return hook.get().movesTasksEarly();
      }

      @Override
      public long estimateMemoryBytes(int taskIndex) {
        return 0;
      }

      @Override
      public CompletableFuture<?> prepareTask(int taskIndex) {
        return hook.get().fetchInputs(assignment, ControlCluster.getIndex(address), taskIndex);
      }

      @Override
      public void runTask(int taskIndex, TaskContext context) {
        hook.get().interceptTask(assignment, ControlCluster.getIndex(address), taskIndex, context);
        context.writePart(hook.get().getOutputPart(taskIndex), encodeNumber(1L << taskIndex));
      }

      @Override
      public void close() {
        hook.get().interceptClose(node);
      }

      @Override
      public byte[] readTotals(int partIndex, byte[] content) {
        return content;
      }

      @Override
      public byte[] addTotals(List<byte[]> operands) {
        return encodeNumber(addNumbers(operands));
      }
    };
  }

  @Override
  public JobRecord.Progress describeProgress(double fraction) {
    return new JobRecord.Progress("tasks", fraction);
  }

  @Override
  public Outcome finishStage(Summary summary) {
    return new Outcome(
        PackedJson.pack(addNumbers(summary.totals())),
        assignment.job().steps().size() + 1
            >= assignment.job().request().spec().unpack(Integer.class));
  }
}
