package io.deltaspan.server.step;

import io.deltaspan.server.load.ImportDirectories;
import io.deltaspan.server.load.UploadStore;
import java.util.function.BiConsumer;

/**
 * Where this node's loads read from.
 *
 * @param whenJobEnds runs an action once the job of the given id is terminal
 */
public record LoadInputs(
    UploadStore uploads, ImportDirectories imports, BiConsumer<String, Runnable> whenJobEnds) {}
