package io.deltaspan.jobs.export;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.jobs.stage.TaskStageProgram;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.runtime.WorkCounters;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** The stage of an export job. The leader commits the export before it commits the stage. */
record ExportProgram(ExportJob type, ExportSpec spec, StageContext context)
    implements TaskStageProgram {
  @Override
  public TaskSet createTasks(StageNode node) {
    return new ExportTasks(
        spec,
        openDirectory(),
        type.rows().get(),
        context.getAssignment().getParticipant(type.address()).threadCount(),
        context.getAssignment().participants().size());
  }

  @Override
  public JobRecord.Progress describeProgress(double fraction) {
    return new JobRecord.Progress("export", fraction);
  }

  @Override
  public StageProgram.Outcome describeResult(List<byte[]> totals, WorkCounters counters) {
    ExportDirectory directory = openDirectory();
    long sizeBytes = ExportTasks.sumSizes(totals);
    List<String> partNames =
        IntStream.range(0, spec.origin().partCount()).mapToObj(spec::formatPartName).toList();
    try {
      if (sizeBytes > spec.maxSizeBytes()) {
        directory.checkSize("takes", sizeBytes, sizeBytes, spec.maxSizeBytes());
      }
      new ExportPublisher(directory, spec.draftId())
          .commitDraft(spec.origin().jobId(), partNames, sizeBytes);
    } catch (IOException failure) {
      throw directory.describeFailure(failure);
    }
    return new StageProgram.Outcome(sizeBytes, counters, true);
  }

  private ExportDirectory openDirectory() {
    return spec.origin().openDirectory(type.getStore());
  }
}
