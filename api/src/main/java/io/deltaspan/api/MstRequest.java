package io.deltaspan.api;

import io.deltaspan.common.Priority;
import org.jspecify.annotations.Nullable;

/** Submits a minimum spanning forest. */
public record MstRequest(String snapshot, @Nullable Priority priority) implements JobSubmission {
  public MstRequest(String snapshot) {
    this(snapshot, null);
  }
}
