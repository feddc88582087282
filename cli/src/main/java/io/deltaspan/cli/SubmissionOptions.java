package io.deltaspan.cli;

import io.deltaspan.api.Job;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.DeletedJobConflict;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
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
          "Reuse the job of an earlier command with this key and the same request, unless it failed, was cancelled or has been deleted.")
  @Nullable String idempotencyKey;

  /**
   * The cluster refuses a key with another request, so the key that is sent also depends on the
   * request. The id of a failed, cancelled or deleted job extends the key to that of its
   * replacement.
   */
  Job submitJob(DeltaspanClient client, String kind, Object request) {
    if (idempotencyKey == null) {
      return client.submitJob(kind, request, UUID.randomUUID().toString());
    }
    List<Object> keyParts = new ArrayList<>(List.of(idempotencyKey, kind, request));
    // A new job is returned as queued, also to a retry, so only earlier commands' jobs are
    // replaced.
    while (true) {
      try {
        Job job =
            client.submitJob(
                kind, request, UUID.nameUUIDFromBytes(Json.encode(keyParts)).toString());
        if (!job.hasFinished() || job.state().equals("complete")) {
          return job;
        }
        keyParts.add(job.jobId());
      } catch (DeltaspanException refusal) {
        keyParts.add(DeletedJobConflict.findJobId(refusal).orElseThrow(() -> refusal));
      }
    }
  }
}
