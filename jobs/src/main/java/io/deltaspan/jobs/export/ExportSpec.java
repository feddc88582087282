package io.deltaspan.jobs.export;

import io.deltaspan.api.ExportPlan;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.tables.TableFormat;
import java.util.List;

/**
 * What an export job writes.
 *
 * @param draftId that of a failed job of the same export, if this one resumes it
 * @param inputJobBytes the size of the details of the exported job
 */
record ExportSpec(
    Origin origin, String draftId, ExportPlan plan, long maxSizeBytes, long inputJobBytes) {
  /** The key of the {@link Origin} in a draft, since the catalog drops the spec of a failed job. */
  static final String ORIGIN_KEY = "_origin.json";

  static final int SPLITS_PER_PART = 16;

  /** Describes an export of the job {@code jobId}. */
  record Origin(String name, String fingerprint, String jobId, int partCount) {
    ExportDirectory openDirectory(FileStore store) {
      return new ExportDirectory(store, name, fingerprint);
    }
  }

  static ExportSpec decode(JobRequest request) {
    return request.spec().unpack(ExportSpec.class);
  }

  String formatPartName(int partIndex) {
    return ExportDirectory.formatPartName(
        partIndex, TableFormat.parse(plan.export().format()).getExtension());
  }

  /** Returns {@code plan} without the addresses of nodes, which only clients need. */
  static ExportPlan removeAddresses(ExportPlan plan) {
    return new ExportPlan(
        plan.export(),
        plan.cells().stream()
            .map(
                cell ->
                    new ExportPlan.CellPieces(
                        cell.cell(),
                        cell.pieceCount(),
                        cell.vertexIndexes(),
                        List.of(),
                        cell.batch(),
                        cell.block()))
            .toList(),
        plan.pieceSizeBytes(),
        plan.notes());
  }
}
