package io.deltaspan.api;

import io.deltaspan.common.ErrorCode;

/** The body of every failed request, and the error of a failed job. */
public record ErrorResponse(ErrorCode code, String message) {}
