package io.deltaspan.control;

import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.runtime.PhaseTime;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The meaning of one task stage's plan, on a node or on the leader. */
public interface TaskProgram {
  /**
   * What one node did in the stage, repeated tasks included.
   *
   * @param busyNanos the time of all its threads in tasks and in their shared work
   */
  record NodeCounters(
      String machine,
      int threadCount,
      long work,
      long relaxationCount,
      long busyNanos,
      long bytesSent,
      long messageCount,
      List<PhaseTime> phases) {}

  /**
   * A stage whose parts are all durable.
   *
   * @param totals results of {@link TaskSet#addTotals}, which together count each part once
   * @param sizeBytes of one copy of all parts
   */
  record Summary(List<byte[]> totals, long sizeBytes, List<NodeCounters> nodes) {}

  /**
   * What the job keeps of the stage, and whether the job is complete with it.
   *
   * @param followUp optional work that the leader submits after the commit, unless it is lost then
   */
  record Outcome(PackedJson output, boolean lastStep, @Nullable JobRequest followUp) {
    public Outcome(PackedJson output, boolean lastStep) {
      this(output, lastStep, null);
    }
  }

  /** Called on each participant. It may block. */
  TaskSet createTasks(StageNode node);

  /** Called on the leader. {@code fraction} of the stage's parts are written. Does not block. */
  JobRecord.Progress describeProgress(double fraction);

  /** Called on the leader. */
  Outcome finishStage(Summary summary);
}
