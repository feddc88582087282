package io.deltaspan.common;

/** Stable error codes, with the HTTP status and the process exit code of each. */
public enum ErrorCode {
  /** A malformed request, option or input file. */
  INVALID_INPUT(400, 2),
  UNAUTHORIZED(401, 2),
  /** A valid token whose user may not make the request. */
  FORBIDDEN(403, 2),
  NOT_FOUND(404, 2),
  /** A name that is already bound, or an object whose state forbids the request. */
  CONFLICT(409, 2),
  TOO_LARGE(413, 2),
  /** A final distance does not fit in 64 bits. */
  DISTANCE_OVERFLOW(422, 1),
  /** Capacity is short now; the same request can succeed later. */
  BUSY(429, 3),
  /** The request needs more memory or disk than the cluster has. */
  INSUFFICIENT_CAPACITY(507, 3),
  /** A node, link or leader is missing; the same request can succeed later. */
  UNAVAILABLE(503, 4),
  /** Uploaded input was lost with its node; the client uploads it again. */
  INPUT_LOST(410, 1),
  /** No readable copy of stored data exists. */
  DATA_LOST(500, 1),
  CANCELLED(409, 1),
  INTERNAL(500, 1);

  private final int httpStatus;
  private final int exitCode;

  ErrorCode(int httpStatus, int exitCode) {
    this.httpStatus = httpStatus;
    this.exitCode = exitCode;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  public int getExitCode() {
    return exitCode;
  }
}
