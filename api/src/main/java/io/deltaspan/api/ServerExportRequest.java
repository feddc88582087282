package io.deltaspan.api;

import org.jspecify.annotations.Nullable;

/**
 * Asks the nodes to write {@code export} as the directory {@code name} of their export directory.
 *
 * @param maxSizeBytes a larger export is refused; 256 GiB by default
 * @param start false in a repeated request, which then never starts a cancelled export again
 */
public record ServerExportRequest(
    String name,
    @Nullable ExportRequest export,
    @Nullable Long maxSizeBytes,
    @Nullable Boolean start) {
  public ServerExportRequest(String name, @Nullable ExportRequest export) {
    this(name, export, null, null);
  }

  public ServerExportRequest withStart(boolean newStart) {
    return new ServerExportRequest(name, export, maxSizeBytes, newStart);
  }
}
