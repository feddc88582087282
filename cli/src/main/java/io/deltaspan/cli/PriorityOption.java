package io.deltaspan.cli;

import io.deltaspan.common.Priority;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of every command that submits a job. */
final class PriorityOption {
  @Option(
      names = "--priority",
      paramLabel = "PRIORITY",
      description = "low, normal (default) or high. Jobs of a lower priority yield to this one.")
  @Nullable Priority value;
}
