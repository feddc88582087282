package io.deltaspan.jobs.load;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.GenerateRequest;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.jobs.Repetition;
import io.deltaspan.jobs.Submission;
import io.deltaspan.tables.generate.GraphGenerator;

/** Creates a snapshot from a graph generator. */
public final class GenerateJob extends SnapshotJob<GenerateRequest> {
  public GenerateJob(LoadInputs inputs) {
    super(inputs);
  }

  @Override
  public Endpoint<GenerateRequest> getEndpoint() {
    return new Endpoint<>(
        "generate", "Generates a snapshot.", GenerateRequest.class, BodyLimit.SMALL);
  }

  @Override
  public JobRequest prepareJob(Submission submission, GenerateRequest request) {
    GraphGenerator generator =
        GraphGenerator.create(
            Submission.requireField("model", request.model()), request.scale(), request.seed());
    return prepareLoad(
        submission,
        request.name(),
        generator.estimateEdgeCount(),
        new LoadSpec(null, request, null, null, null));
  }

  @Override
  public boolean matchesWithoutDigest(Repetition repetition, GenerateRequest request) {
    return repetition.hasSnapshotName(request.name())
        && (repetition.isAbandoned()
            || request.equals(LoadSpec.decode(repetition.earlier().request()).generator()));
  }
}
