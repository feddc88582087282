package io.deltaspan.ingest.input;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.validation.TableValidator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part in reading the tables of a load or a derivation. Every table is parsed and
 * validated here, whatever its kind. All methods are collective.
 */
public final class TableReader {
  public final Worker worker;
  public final LoadMemory memory;

  /** The validated request, with the files of all tables. */
  public final LoadRequest request;

  private final InputReader.NodeContext context;
  private final TableValidator.Options options;

  public TableReader(
      Worker worker, InputReader.NodeContext context, LoadMemory memory, LoadRequest request) {
    this(
        worker,
        context,
        memory,
        request,
        LoadRequestValidator.createTableOptions(request, request.files().size()));
  }

  private TableReader(
      Worker worker,
      InputReader.NodeContext context,
      LoadMemory memory,
      LoadRequest request,
      TableValidator.Options options) {
    this.worker = worker;
    this.context = context;
    this.memory = memory;
    this.request = request;
    this.options = options;
  }

  /** Returns whether {@code --skip-lines} has skipped a line that could be a row. */
  boolean hasSkippedRow() {
    return options.skipLines().hasSkippedRow();
  }

  /** Returns a reader for a table that is only checked now, and is read again later. */
  TableReader withoutDigester() {
    return new TableReader(worker, context.withDigester(null), memory, request, options);
  }

  /** Parses and validates the files of {@code selected}, the request for one table. */
  ParsedInput readTable(
      @Nullable Change change, LoadRequest selected, ColumnResolver resolver, List<String> notes) {
    ParsedInput input = parseFiles(selected, resolver, resolver.getValues());
    validateTable(change, input, resolver, resolver.getValues(), notes);
    return input;
  }

  void validateTable(
      @Nullable Change change,
      ParsedInput input,
      ColumnResolver resolver,
      ValueOptions values,
      List<String> notes) {
    notes.addAll(
        new TableValidator(input, resolver, values, options)
            .validateTable(change == null ? "" : change + " "));
  }

  ParsedInput parseFiles(LoadRequest selected, ColumnResolver resolver, ValueOptions values) {
    InputScanner.requireFinalNewlines(worker.getExchange(), selected, context);
    ImportListing listing = new ImportListing(worker.getExchange(), selected, context);
    InputDigester digester = context.digester();
    List<SourceFile> sources =
        digester == null ? listing.listFiles() : digester.selectFiles(selected);
    List<FileContent> files = sources.stream().map(file -> file.openContent(context)).toList();
    List<InputDigester.RangeListener> listeners =
        digester == null ? List.of() : sources.stream().map(digester::createListener).toList();
    try (FileInspector inspector =
        new FileInspector(
            worker,
            context.spillDirectory(),
            new FileReaders(context.nodeIdOfRank()),
            options
                .skipLines()
                .createResolver(
                    resolver, files.size(), Boolean.TRUE.equals(request.ignoreFirstThruNode())),
            memory.getMaxSliceBytes())) {
      InputPlan plan =
          new InputPlan(
              files, inspector.inspectFiles(files), context.nodeIdOfRank(), memory.budgetBytes());
      try (ChunkReader reader = new ChunkReader(plan, inspector, values, listeners)) {
        ParsedInput input = new ParallelParser(worker, plan, reader, memory).parseInput();
        // The first weight with a decimal comma may lie beyond the head of its file.
        List<Integer> commaFileIndexes = input.findFilesWithLateDecimalCommas();
        if (!commaFileIndexes.isEmpty()) {
          commaFileIndexes.forEach(plan::markDecimalComma);
          input.discardRows();
          input = new ParallelParser(worker, plan, reader, memory).parseInput();
        }
        // A part that changed after it was read shows that the others may be of either version.
        listing.requireSameFiles(sources);
        input.markPipes(
            selected.files().stream()
                .filter(file -> Boolean.TRUE.equals(file.piped()))
                .map(LoadRequest.InputFile::name)
                .collect(Collectors.toSet()));
        return input;
      }
    }
  }
}
