package io.deltaspan.jobs.load;

import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.ingest.input.SpillDirectory;

/** Where the loads of a node read their files, and where they spill. */
public record LoadInputs(
    UploadService uploads, ImportDirectories imports, SpillDirectory spillDirectory) {}
