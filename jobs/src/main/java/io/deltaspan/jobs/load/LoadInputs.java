package io.deltaspan.jobs.load;

import io.deltaspan.ingest.input.ImportDirectories;

/** Where this node's loads read from. */
public record LoadInputs(UploadService uploads, ImportDirectories imports) {}
