package io.deltaspan.cli;

import io.deltaspan.api.Snapshot;
import io.deltaspan.tables.schema.IdList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that read lists of vertices from files. */
final class ListOptions {
  @Option(
      names = "--id-column",
      paramLabel = "NAME",
      description =
          "The column of the vertex ids in a list of several columns; A|B accepts either.")
  @Nullable String idColumn;

  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      description = "Skip the first N lines of each list.")
  int skipLineCount;

  @Option(
      names = "--keep-totals",
      description = "Read a row of a list that is labelled like a total as an id.")
  boolean keepTotals;

  /** Returns {@code ids} followed by those in {@code file}, or null if neither is given. */
  @Nullable List<String> collectVertexIds(
      @Nullable List<String> ids,
      @Nullable Path file,
      Supplier<Snapshot> snapshot,
      Console console) {
    if (file == null) {
      return ids;
    }
    IdList list =
        IdList.readFile(
            file,
            new IdList.Options(idColumn, skipLineCount, keepTotals),
            () -> snapshot.get().idType().equals("text"));
    list.notes().forEach(note -> console.printNote("note: " + note));
    List<String> allIds = new ArrayList<>(Objects.requireNonNullElse(ids, List.of()));
    allIds.addAll(list.ids());
    return allIds;
  }
}
