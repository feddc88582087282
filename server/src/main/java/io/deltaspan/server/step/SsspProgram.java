package io.deltaspan.server.step;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.Worker;
import io.deltaspan.engine.sssp.WaveOutput;
import io.deltaspan.engine.sssp.WaveRequest;
import io.deltaspan.engine.sssp.WaveRunner;
import io.deltaspan.server.record.SsspSpec;
import io.deltaspan.server.record.StepOutput;
import java.util.Arrays;
import java.util.List;

/** Computes the next wave of a job's sources. */
final class SsspProgram implements StepProgram {
  private final AssignedSnapshot snapshot;
  private final WaveRequest request;

  SsspProgram(StepContext context) {
    JobRecord job = context.getJob();
    SsspSpec spec = SsspSpec.decode(job);
    List<WaveOutput> waves = StepOutput.decodeDetails(job, WaveOutput.class);
    int doneCount = waves.stream().mapToInt(wave -> wave.sources().size()).sum();
    snapshot = context.assignSnapshot();
    request =
        new WaveRequest(
            Arrays.copyOfRange(spec.sourceAddresses(), doneCount, spec.sourceAddresses().length),
            spec.delta(),
            waves.isEmpty() ? null : waves.getLast(),
            waves.isEmpty() ? 0 : job.steps().getLast().durationMillis());
  }

  @Override
  public Outcome runWorker(Worker worker) {
    WaveOutput wave = WaveRunner.runWave(worker, snapshot, request);
    return new Outcome(
        wave, wave.counters(), wave.sources().size() == request.sourceAddresses().length);
  }
}
