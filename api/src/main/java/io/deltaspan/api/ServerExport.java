package io.deltaspan.api;

/**
 * The progress of a server-side export.
 *
 * @param state {@code running}, or {@code complete} once {@code directory} exists with all parts
 * @param sizeBytes of the finished parts
 */
public record ServerExport(
    String state, String directory, int partCount, int finishedPartCount, long sizeBytes) {}
