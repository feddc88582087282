package io.deltaspan.jobs.load;

import io.deltaspan.common.MemoryPool;
import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.ingest.input.SpillDirectory;

/**
 * Where the loads of a node read their files, and where they spill.
 *
 * @param memory the node's pool, for work outside a stage
 */
public record LoadInputs(
    UploadService uploads,
    ImportDirectories imports,
    SpillDirectory spillDirectory,
    MemoryPool memory) {}
