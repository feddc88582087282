package io.deltaspan.api;

import org.jspecify.annotations.Nullable;

/**
 * Asks the nodes to write {@code export} as the directory {@code name} of their export directory.
 */
public record ServerExportRequest(String name, @Nullable ExportRequest export) {}
