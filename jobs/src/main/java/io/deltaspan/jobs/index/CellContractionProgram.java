package io.deltaspan.jobs.index;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.hierarchy.build.CellContractionTasks;
import io.deltaspan.engine.hierarchy.build.IndexBuilder;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.jobs.stage.TaskStageProgram;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.runtime.WorkCounters;
import java.util.List;

/** The second stage of a large index build, which contracts each cell as a task. */
public record CellContractionProgram(StageContext context) implements TaskStageProgram {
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
  public StageProgram.Outcome describeResult(List<byte[]> totals, WorkCounters counters) {
    return new StageProgram.Outcome(true, counters, false);
  }
}
