package io.deltaspan.cli;

import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.Snapshot;
import io.deltaspan.tables.schema.IdList;
import io.deltaspan.tables.schema.LocalFile;
import io.deltaspan.tables.schema.PairList;
import io.deltaspan.tables.schema.TableOptions;
import io.deltaspan.tables.validation.SkipLinesOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of the commands that read lists of vertices from files. */
final class ListOptions {
  @Option(
      names = "--id-column",
      paramLabel = "NAME",
      description =
          "The column of the vertex ids in a list of several columns; A|B accepts either.")
  @Nullable String idColumn;

  @Option(
      names = "--target-id-column",
      paramLabel = "NAME",
      description = "--id-column of --targets-file, if that differs.")
  @Nullable String targetIdColumn;

  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      description =
          "Skip the first N lines of each list; of several, not those with their header in these lines.")
  int skipLineCount;

  @Option(
      names = "--keep-totals",
      description = "Read a row of a list that is labelled like a total as an id.")
  boolean keepTotals;

  @Option(names = "--allow-missing-newline", description = InputOptions.MISSING_NEWLINE_DESCRIPTION)
  boolean allowMissingNewline;

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  private @Nullable TableOptions tableOptions;

  /** Returns the same options for all files of the command. */
  private TableOptions getTableOptions() {
    if (tableOptions == null) {
      long fileCount =
          Stream.of("--sources-file", "--targets-file", "--pairs-file")
              .filter(command.commandLine().getParseResult()::hasMatchedOption)
              .count();
      tableOptions =
          new TableOptions(
              new SkipLinesOption(skipLineCount, fileCount > 1), keepTotals, allowMissingNewline);
    }
    return tableOptions;
  }

  /** Returns {@code ids} followed by those in {@code file}, or null if neither is given. */
  @Nullable List<String> collectVertexIds(
      @Nullable List<String> ids,
      @Nullable Path file,
      Supplier<Snapshot> snapshot,
      Console console) {
    return file == null
        ? ids
        : Stream.concat(
                Stream.ofNullable(ids).flatMap(List::stream),
                readIds(file, idColumn, snapshot, console).stream())
            .toList();
  }

  @Nullable List<String> readTargets(
      @Nullable Path file, Supplier<Snapshot> snapshot, Console console) {
    return file == null
        ? null
        : readIds(file, targetIdColumn != null ? targetIdColumn : idColumn, snapshot, console);
  }

  private List<String> readIds(
      Path file, @Nullable String column, Supplier<Snapshot> snapshot, Console console) {
    IdList list =
        IdList.readFile(
            file, column, getTableOptions(), () -> snapshot.get().idType().equals("text"));
    console.printNotes(list.notes());
    return list.ids();
  }

  /** Returns the pairs in {@code file}; {@code columns} has the entries of {@code --columns}. */
  ExportRequest.Pairs readPairs(
      Path file,
      List<String> columns,
      boolean isInbound,
      Supplier<Snapshot> snapshot,
      Console console) {
    PairList.Options options =
        new PairList.Options(
            false, isInbound, LocalFile.isPiped(file), columns, null, getTableOptions());
    PairList list =
        LocalFile.readFile(
            file,
            input ->
                PairList.readFile(
                    file.toString(),
                    input,
                    options,
                    () -> snapshot.get().idType().equals("text"),
                    _ -> {}));
    console.printNotes(list.notes());
    return new ExportRequest.Pairs(
        Arrays.stream(list.sources()).mapToObj(list.ids()::get).toList(),
        Arrays.stream(list.vertices()).mapToObj(list.ids()::get).toList());
  }
}
