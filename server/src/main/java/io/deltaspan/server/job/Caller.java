package io.deltaspan.server.job;

/** Who submits a job, and the key under which a repeated submission returns the same job. */
public record Caller(String user, String idempotencyKey) {}
