package io.deltaspan.system;

import io.deltaspan.api.ServerExportRequest;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.Json;
import io.deltaspan.control.model.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Prepares the draft that a server-side export will use, so that a test can obstruct it. */
final class ExportDrafts {
  private ExportDrafts() {}

  /** Returns the directory of the draft's parts, which has those of another export of the rows. */
  static Path createDraft(DeltaspanClient client, String jobId, ServerExportRequest request)
      throws IOException {
    ServerExportRequest other = new ServerExportRequest(request.name() + "-0", request.export());
    Path parts = Path.of(client.exportOnServer(jobId, other, ProgressListener.NONE).directory());
    Path manifest = parts.resolve("_manifest.json");
    String fingerprint = Json.MAPPER.readTree(manifest.toFile()).get("fingerprint").asText();
    Files.delete(manifest);
    Files.delete(parts.resolve("_SUCCESS"));
    Path draft =
        parts.resolveSibling(
            ".draft-%016x_%d_test"
                .formatted(
                    JobStatus.computeFilesDigest(request.name(), fingerprint),
                    System.currentTimeMillis()));
    return Files.move(parts, Files.createDirectory(draft).resolve(request.name()));
  }
}
