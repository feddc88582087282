package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Submits the load of edge lists. Each file was uploaded in chunks or lies in an import directory.
 *
 * @param directed may be absent only if the format states it
 * @param columns the {@code --columns} option
 * @param weightType auto (the default) or float64
 * @param weightDecimals rounds weights to this many decimals
 * @param idType auto (the default), integer or text
 */
public record LoadRequest(
    String name,
    @Nullable Boolean directed,
    List<InputFile> files,
    @Nullable List<String> columns,
    @Nullable String weightType,
    @Nullable Integer weightDecimals,
    @Nullable String idType) {

  /**
   * One input file.
   *
   * @param name the name for error messages or, without {@code chunks}, the path to import
   * @param chunks the file's uploaded pieces in order, cut at any offsets
   */
  public record InputFile(String name, @Nullable List<UploadedChunk> chunks) {}
}
