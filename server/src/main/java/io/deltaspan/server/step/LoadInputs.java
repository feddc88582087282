package io.deltaspan.server.step;

import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.server.upload.UploadService;
import java.util.function.BiConsumer;

/**
 * Where this node's loads read from.
 *
 * @param whenJobEnds runs an action once the job of the given id is terminal
 */
public record LoadInputs(
    UploadService uploads, ImportDirectories imports, BiConsumer<String, Runnable> whenJobEnds) {}
