package io.deltaspan.jobs.stage;

import io.deltaspan.control.TaskProgram;
import io.deltaspan.jobs.trace.StageTrace;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.runtime.WorkCounters;
import java.util.List;

/** A task stage whose output is stored like that of a collective stage. */
public interface TaskStageProgram extends TaskProgram {
  /**
   * Returns the stage's result, on the leader.
   *
   * @param totals partial sums, which together count each part once
   * @param counters the traffic and the work of the nodes
   */
  StageProgram.Outcome describeResult(List<byte[]> totals, WorkCounters counters);

  @Override
  default Outcome finishStage(Summary summary) {
    List<NodeCounters> nodes = summary.nodes();
    WorkCounters counters =
        new WorkCounters(
            0,
            nodes.stream().mapToLong(NodeCounters::bytesSent).sum(),
            nodes.stream().mapToLong(NodeCounters::messageCount).sum(),
            nodes.stream()
                .mapToDouble(node -> (double) node.work() / node.threadCount())
                .max()
                .orElse(0),
            (double) nodes.stream().mapToLong(NodeCounters::work).sum()
                / nodes.stream().mapToInt(NodeCounters::threadCount).sum(),
            nodes.stream().mapToLong(NodeCounters::relaxationCount).sum(),
            0,
            0);
    StageProgram.Outcome result = describeResult(summary.totals(), counters);
    byte[] trace = StageTrace.describeTasks(nodes).encode();
    return new Outcome(
        StageOutput.encode(summary.sizeBytes(), result.counters(), trace, result.detail()),
        result.lastStep());
  }
}
