package io.deltaspan.jobs.backup;

import io.deltaspan.api.BackupSummary;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.jobs.stage.StageContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads every file that a restore would, and fails with the names of the damaged ones. */
final class VerifyBackupJob extends BackupJob {
  VerifyBackupJob(BackupServices services) {
    super(
        services,
        "verify_backup",
        JobKind.Output.BACKUP,
        "Checks the checksums of a backup's files. The job fails if one is missing or damaged.");
  }

  @Override
  StagePlan planBatch(JobRecord job, Spec spec, @Nullable Detail previous) {
    BackupDirectory.Manifest manifest = getManifest(spec);
    List<ArtifactEntry> order = manifest.contents().artifacts();
    int start = previous == null ? 0 : previous.endPosition();
    int end = start;
    List<PartBatch.Part> parts = new ArrayList<>();
    for (; end < order.size() && parts.size() < PartBatch.MAX_PART_COUNT; end++) {
      int position = end - start;
      PartBatch.streamStoredParts(order.get(end))
          .forEach(index -> parts.add(new PartBatch.Part(position, index, 0)));
    }
    List<ArtifactEntry> artifacts = order.subList(start, end);
    return createPlan(
        List.of(),
        PartBatch.create(
            manifest.sourceId(),
            order,
            start,
            end,
            artifacts,
            PartBatch.cutTasks(parts, artifacts),
            Map.of(),
            null));
  }

  @Override
  PartTasks.Transfer createTransfer(
      StageContext context, BackupDirectory directory, PartBatch batch) {
    return parts -> {
      PartTotals totals = PartTotals.ZERO;
      // Retries take seconds, and a whole location may be unreadable.
      boolean retries = true;
      for (PartBatch.Part part : parts) {
        BackupDirectory.FileAccess<byte[]> read = () -> directory.readPart(batch.getBlobId(part));
        try {
          totals =
              totals.add(
                  PartTotals.countPart(retries ? BackupDirectory.retryAccess(read) : read.run()));
        } catch (IOException damage) {
          retries &= damage instanceof BackupDirectory.DamagedFileException;
          totals =
              totals.add(new PartTotals(0, 0, 1, List.of(String.valueOf(damage.getMessage()))));
        }
      }
      return Json.encode(totals);
    };
  }

  @Override
  BackupSummary finishJob(JobRecord job, Spec spec, BackupDirectory directory, PartTotals totals) {
    if (totals.damagedCount() > 0) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "backup %s lacks %d intact part(s): %s; a new backup copies them again if the damaged files are deleted"
              .formatted(
                  spec.backupId(), totals.damagedCount(), String.join(", ", totals.damage())));
    }
    BackupDirectory.Manifest manifest = getManifest(spec);
    return summarizeBackup(
        spec, spec.backupId(), manifest.createdAtMillis(), manifest.contents(), totals);
  }
}
