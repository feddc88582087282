package io.deltaspan.server.job;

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

  /** Never returns 0. The order of fields and white space in the user's JSON have no effect. */
  static long digestRequest(JobKind kind, Object request) {
    return ByteBuffer.wrap(Hashing.computeSha256(Json.encode(List.of(kind, request)))).getLong()
        | 1;
  }
}
