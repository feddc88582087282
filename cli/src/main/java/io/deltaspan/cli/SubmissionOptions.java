package io.deltaspan.cli;

import io.deltaspan.api.Job;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code sssp} and {@code mst} share. */
final class SubmissionOptions {
  @Option(names = "--no-wait", description = "Print the job's id as soon as it is accepted.")
  boolean noWait;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description =
          "Reuse the job of an earlier command with this key and the same request, unless it failed or was cancelled.")
  @Nullable String idempotencyKey;

  /**
   * The cluster returns a key's first job whatever the request, so the key that is sent also
   * depends on the request. A failed job's id extends the key to that of its replacement.
   */
  Job submitJob(DeltaspanClient client, String kind, Object request) {
    if (idempotencyKey == null) {
      return client.submitJob(kind, request, UUID.randomUUID().toString());
    }
    List<Object> keyParts = new ArrayList<>(List.of(idempotencyKey, kind, request));
    // Only earlier failures are replaced, so that one command submits at most one job.
    Set<String> failedJobIds =
        client.listJobs().stream()
            .filter(job -> job.hasFinished() && !job.state().equals("complete"))
            .map(Job::jobId)
            .collect(Collectors.toSet());
    while (true) {
      Job job =
          client.submitJob(kind, request, UUID.nameUUIDFromBytes(Json.encode(keyParts)).toString());
      if (!failedJobIds.contains(job.jobId())) {
        return job;
      }
      keyParts.add(job.jobId());
    }
  }
}
