package io.deltaspan.jobs.backup;

import io.deltaspan.control.leader.BackupCatalog;
import io.deltaspan.filestore.FileLocations;
import io.deltaspan.jobs.JobType;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What the job types of backups need of their node.
 *
 * @param catalog fails unless the node leads
 */
public record BackupServices(
    FileLocations locations, String address, Supplier<BackupCatalog> catalog) {
  public Stream<JobType<?>> createJobTypes() {
    return Stream.of(new CreateBackupJob(this), new VerifyBackupJob(this), new RestoreJob(this));
  }
}
