package io.deltaspan.api;

import io.deltaspan.common.Priority;
import org.jspecify.annotations.Nullable;

/** Submits the load of a generated graph; {@code model} names its shape, such as transport. */
public record GenerateRequest(
    String name, String model, int scale, long seed, @Nullable Priority priority)
    implements JobSubmission {
  public GenerateRequest(String name, String model, int scale, long seed) {
    this(name, model, scale, seed, null);
  }
}
