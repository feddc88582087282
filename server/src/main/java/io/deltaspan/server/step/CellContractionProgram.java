package io.deltaspan.server.step;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.hierarchy.build.CellContractionTasks;
import io.deltaspan.engine.hierarchy.build.IndexBuilder;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.server.record.LoadDetail;
import java.util.List;

/** The second stage of a large index build, which contracts each cell as a task. */
record CellContractionProgram(StepContext context) implements TaskStageProgram {
  @Override
  public TaskSet createTasks(StageNode node) {
    return new CellContractionTasks(
        LoadDetail.decodeLayout(context.getSnapshot()),
        context.getReader().openArtifact(context.getSnapshot().load().artifactId()),
        context.getReader().openArtifact(context.listCheckpoints().getFirst().artifactId()),
        context.getOutputCache());
  }

  @Override
  public JobRecord.Progress describeProgress(double fraction) {
    return new JobRecord.Progress("contract", IndexBuilder.CELL_PROGRESS_SHARE * fraction);
  }

  @Override
  public StepProgram.Outcome describeResult(List<byte[]> totals, WorkCounters counters) {
    return new StepProgram.Outcome(true, counters, false);
  }
}
