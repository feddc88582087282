package io.deltaspan.api;

/**
 * What a job has backed up, verified or restored.
 *
 * @param partCount the parts that these snapshots and jobs have, of which a shared one counts once
 * @param transferredBytes the size of those that the job has written or read
 */
public record BackupSummary(
    String location,
    String backupId,
    String createdAt,
    int snapshotCount,
    int jobCount,
    long partCount,
    long transferredPartCount,
    long transferredBytes) {}
