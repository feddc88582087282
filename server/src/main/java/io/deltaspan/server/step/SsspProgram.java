package io.deltaspan.server.step;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.deltastepping.WaveOutput;
import io.deltaspan.engine.deltastepping.WaveRequest;
import io.deltaspan.engine.deltastepping.WaveRunner;
import io.deltaspan.engine.hierarchy.query.CoreWaveRunner;
import io.deltaspan.runtime.Remedy;
import io.deltaspan.runtime.Worker;
import io.deltaspan.server.artifact.ArtifactReader;
import io.deltaspan.server.record.IndexState;
import io.deltaspan.server.record.SsspDetail;
import io.deltaspan.server.record.SsspSpec;
import io.deltaspan.server.record.StepOutput;
import java.util.Arrays;

/**
 * Computes the next wave of a job's sources as a collective step: without an index, or with one
 * whose top graph is too large for the {@link IndexedWaveProgram}.
 */
final class SsspProgram implements StepProgram {
  private final AssignedSnapshot snapshot;
  private final AssignedSnapshot interleavedSnapshot;
  private final ArtifactReader artifacts;
  private final long indexArtifactId;
  private final boolean indexMissing;
  private final WaveRequest request;

  SsspProgram(StepContext context) {
    JobRecord job = context.getJob();
    SsspSpec spec = SsspSpec.decode(job);
    snapshot = context.assignSnapshot();
    artifacts = context.getReader();
    indexArtifactId = spec.noIndex() ? 0 : IndexState.findUsableIndex(context.getSnapshot());
    indexMissing = !spec.noIndex() && IndexState.lacksIndex(context.getSnapshot());
    interleavedSnapshot =
        indexArtifactId == 0 ? context.assignSnapshot(CellAssigner.Order.INTERLEAVED) : snapshot;
    long[] remaining = listRemainingSources(job);
    SsspDetail previous =
        remaining.length == spec.sourceAddresses().length
            ? null
            : StepOutput.decodeDetail(job.steps().getLast(), SsspDetail.class);
    request =
        previous == null || previous.indexArtifactId() != indexArtifactId
            ? new WaveRequest(remaining, spec.delta(), null, 0)
            : new WaveRequest(
                remaining, spec.delta(), previous.wave(), job.steps().getLast().durationMillis());
  }

  static long[] listRemainingSources(JobRecord job) {
    long[] addresses = SsspSpec.decode(job).sourceAddresses();
    return Arrays.copyOfRange(addresses, SsspDetail.listSourceTotals(job).size(), addresses.length);
  }

  @Override
  public Outcome runWorker(Worker worker) {
    WaveOutput wave =
        indexArtifactId == 0
            ? runPlainWave(worker)
            : CoreWaveRunner.runWave(
                worker, snapshot, artifacts.openArtifact(indexArtifactId), request);
    boolean lastStep = wave.sources().size() == request.sourceAddresses().length;
    return new Outcome(
        new SsspDetail(wave, indexArtifactId, indexMissing), wave.counters(), lastStep);
  }

  private WaveOutput runPlainWave(Worker worker) {
    boolean interleaved =
        Remedy.collectEnabled(worker.getExchange()).contains(Remedy.INTERLEAVED_CELLS);
    return WaveRunner.runWave(worker, interleaved ? interleavedSnapshot : snapshot, request);
  }
}
