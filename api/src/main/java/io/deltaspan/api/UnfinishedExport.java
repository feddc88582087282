package io.deltaspan.api;

/**
 * A server-side export that has started and is not complete.
 *
 * @param state {@code running}, or {@code interrupted} if its job has failed
 * @param sizeBytes of the finished parts
 */
public record UnfinishedExport(
    String name,
    String state,
    String jobId,
    String user,
    String startedAt,
    int partCount,
    int finishedPartCount,
    long sizeBytes) {}
