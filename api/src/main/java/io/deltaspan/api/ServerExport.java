package io.deltaspan.api;

import java.util.List;

/**
 * The progress of a server-side export.
 *
 * @param state {@code running}, or {@code complete} once {@code directory} exists with all parts
 * @param sizeBytes of the finished parts
 * @param notes those of the {@link ExportPlan}, in the responses that wait for the export
 */
public record ServerExport(
    String state,
    String directory,
    int partCount,
    int finishedPartCount,
    long sizeBytes,
    List<String> notes) {}
