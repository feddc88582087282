package io.deltaspan.api;

import io.deltaspan.common.Priority;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Submits the creation, the verification or the restore of a backup.
 *
 * @param location a directory or an s3:// prefix, absolute or relative to the export directory
 * @param snapshots the snapshots to include, with their results; all if absent
 * @param backupId the backup to verify or restore; the latest of the location if absent
 */
public record BackupRequest(
    String location,
    @Nullable List<String> snapshots,
    @Nullable String backupId,
    @Nullable Priority priority)
    implements JobSubmission {}
