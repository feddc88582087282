package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks how a load would read the start of its files: {@code --dry-run}.
 *
 * @param load its files are those to import, and none if there are {@code excerpts}
 * @param excerpts the client's own files
 */
public record LoadPreviewRequest(LoadRequest load, @Nullable List<Excerpt> excerpts) {
  /**
   * A file, with those of its bytes that earlier responses asked for.
   *
   * @param change set_vertices for a table of vertices; absent for an edge list
   */
  public record Excerpt(
      String name, long sizeBytes, @Nullable List<Range> ranges, @Nullable Change change) {}

  /** {@code content} is in Base64. */
  public record Range(long offset, String content) {}
}
