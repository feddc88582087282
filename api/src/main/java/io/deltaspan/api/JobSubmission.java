package io.deltaspan.api;

import io.deltaspan.common.Priority;
import org.jspecify.annotations.Nullable;

/** The body of a request that submits a job. */
public interface JobSubmission {
  /** Returns the job's priority, or null for {@code normal}. */
  @Nullable Priority priority();
}
