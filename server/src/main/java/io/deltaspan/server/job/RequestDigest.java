package io.deltaspan.server.job;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.Json;
import io.deltaspan.control.model.JobKind;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Tells the repetition of a submission from another request with the same idempotency key. The
 * catalog stores the digest, so a field that is added to a request type must be nullable, which
 * leaves the digest of a request without it unchanged.
 */
final class RequestDigest {
  private RequestDigest() {}

  /** A request means the same with and without these, as long as it is accepted. */
  private static final List<String> PRECONDITION_FIELDS = List.of("snapshot_id", "base_id");

  /** Never returns 0. The order of fields and white space in the user's JSON have no effect. */
  static long digestRequest(JobKind kind, Object request) {
    // Stored digests of a reindex without a priority are those of the snapshot's name.
    JsonNode fields =
        Json.toTree(
            request instanceof ReindexRequest reindex && reindex.priority() == null
                ? reindex.snapshot()
                : request);
    if (fields instanceof ObjectNode object) {
      object.remove(PRECONDITION_FIELDS);
    }
    return ByteBuffer.wrap(Hashing.computeSha256(Json.encode(List.of(kind, fields)))).getLong() | 1;
  }
}
