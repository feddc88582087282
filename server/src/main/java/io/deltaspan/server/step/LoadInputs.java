package io.deltaspan.server.step;

import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.server.upload.UploadService;

/** Where this node's loads read from. */
public record LoadInputs(UploadService uploads, ImportDirectories imports) {}
