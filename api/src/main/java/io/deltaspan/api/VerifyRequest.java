package io.deltaspan.api;

import io.deltaspan.common.Priority;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Submits a certificate check of a job's result; of all its sources if none are listed. */
public record VerifyRequest(
    String jobId, @Nullable List<String> sources, @Nullable Priority priority)
    implements JobSubmission {
  public VerifyRequest(String jobId, @Nullable List<String> sources) {
    this(jobId, sources, null);
  }
}
