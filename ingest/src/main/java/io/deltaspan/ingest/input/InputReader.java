package io.deltaspan.ingest.input;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.rows.WeightReader.Notation;
import io.deltaspan.tables.schema.BaseColumns;
import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.values.IdType;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of a load: turns files into chunks of edges spread over the workers. Bad or lost
 * input makes all workers throw the same exception.
 */
public final class InputReader {

  static final int MAX_NOTED_FILE_COUNT = 5;

  /**
   * What a worker needs from its node, and the node of every worker of the step.
   *
   * @param digester receives the text that the worker parses
   */
  public record NodeContext(
      SpillDirectory spillDirectory,
      UploadedFile.UploadReader uploadReader,
      ImportDirectories importDirectories,
      int[] nodeIdOfRank,
      ImportVersions importVersions,
      @Nullable InputDigester digester) {

    /** Creates the context of one attempt at a load. */
    public NodeContext(
        SpillDirectory spillDirectory,
        UploadedFile.UploadReader uploadReader,
        ImportDirectories importDirectories,
        int[] nodeIdOfRank) {
      this(
          spillDirectory,
          uploadReader,
          importDirectories,
          nodeIdOfRank,
          new ImportVersions(),
          null);
    }

    /** Returns the context of the one worker that has {@code newDigester}. */
    public NodeContext withDigester(InputDigester newDigester) {
      return new NodeContext(
          spillDirectory,
          uploadReader,
          importDirectories,
          nodeIdOfRank,
          importVersions,
          newDigester);
    }
  }

  private InputReader() {}

  /** Parses the edge lists of a validated request. A collective call. */
  public static LoadedEdges readEdges(
      Worker worker, LoadRequest wholeRequest, NodeContext context, LoadMemory memory) {
    Exchange exchange = worker.getExchange();
    LoadRequest request = wholeRequest.selectChange(null);
    ValueOptions options = LoadRequestValidator.parseValueOptions(request);
    InputScanner.requireFinalNewlines(exchange, request, context);
    ColumnResolver resolver = new ColumnResolver(request.columns(), options);
    ParsedInput input = parseFiles(worker, request, resolver, options, context, memory);
    input.validateRows(request.expectedEdgeCount());
    input.requireRows();
    InputColumns columns = input.getColumns();
    columns.validateAgreement(resolver);
    memory.reserveCapacity(0, input.getRowCount());
    boolean directed = input.resolveDirected(request.directed());
    columns.validatePartitions(request, resolver, directed);
    if (columns.hasEdgeIds()) {
      new EdgeIdValidator(exchange, input).validateUniqueness();
    }
    List<String> notes = input.listLayoutNotes(MAX_NOTED_FILE_COUNT);
    NotationValidator notations = new NotationValidator(input, options);
    notations.validateNotations(notes);
    boolean hasDurations = notations.locateNotation(Notation.DURATION).isPresent();
    boolean hasDecimalCommas =
        Reductions.matchAny(
            exchange,
            input.getOwnChunks().keySet().stream()
                .anyMatch(chunk -> input.getLayout(chunk).decimalComma()));
    WeightFormat format =
        new WeightFormatSelector(exchange, input, options.weights()).selectLoadFormat(notes);
    boolean roundsSums = options.weights().float64();
    if (roundsSums) {
      notes.replaceAll(note -> note.replace(WeightFormatSelector.EXACT_SUM_NOTE, ""));
    }
    NameDictionary names =
        new IdTypeSelector(worker, input, IdType.parse(request.idType()), notes)
            .convertIds(Boolean.TRUE.equals(request.normalizeIds()), memory.store());

    VertexRange declaredVertices =
        new DeclaredVertices(exchange, input).selectRange(names != null, () -> false, notes);
    boolean marksOnlyVertices = marksOnlyVertices(exchange, input);
    BaseColumns baseColumns =
        columns.describeBase(Objects.requireNonNullElse(request.columns(), List.of()));
    ValueTable attributes = ValueTable.fromEdges(exchange, input, options, memory.store());
    WeightSpan span = new WeightSpan();
    ArcCollector.Result rows =
        new ArcCollector(exchange, input, request, directed, null)
            .collectEdges(format, memory.store(), span, notes);
    if (format.float64() && !roundsSums) {
      format = WeightFormatSelector.selectExactSums(exchange, span, notes);
    }
    EdgeBalancer.balanceEdges(exchange, rows.chunks(), memory.store());
    notes.add(columns.describeColumns(options.attributes()));
    InputSchema schema =
        new InputSchema(
            marksOnlyVertices ? baseColumns.removeRole(ColumnRole.REVERSE_WEIGHT) : baseColumns,
            InputSchema.Options.fromRequest(request),
            hasDurations,
            hasDecimalCommas,
            rows.maxEdgeId());
    return new LoadedEdges(
        rows.chunks(),
        rows.skippedRows(),
        declaredVertices,
        format,
        directed,
        names,
        List.copyOf(notes),
        columns.listNames(),
        schema,
        attributes);
  }

  /**
   * Collective: returns whether the input is an export that has an empty reverse_weight column only
   * for its isolated vertices, and else one weight per row.
   */
  private static boolean marksOnlyVertices(Exchange exchange, ParsedInput input) {
    return isOneWayExport(exchange, input)
        && Reductions.matchAny(
            exchange, input.getOwnChunks().values().stream().anyMatch(ParsedChunk::hasVertexRow));
  }

  /** Collective: returns whether the input is an export with an empty reverse_weight column. */
  static boolean isOneWayExport(Exchange exchange, ParsedInput input) {
    Collection<ParsedChunk> chunks = input.getOwnChunks().values();
    return input.getColumns().areExports()
        && input.getColumns().listNames().containsKey(ColumnRole.REVERSE_WEIGHT)
        && !Reductions.matchAny(exchange, chunks.stream().anyMatch(ParsedChunk::hasReverseValues));
  }

  static ParsedInput parseFiles(
      Worker worker,
      LoadRequest request,
      ColumnResolver resolver,
      ValueOptions options,
      NodeContext context,
      LoadMemory memory) {
    List<SourceFile> sources =
        new ImportListing(worker.getExchange(), request, context).listFiles();
    List<FileContent> files = sources.stream().map(file -> file.openContent(context)).toList();
    InputDigester digester = context.digester();
    List<InputDigester.RangeListener> listeners =
        digester == null ? List.of() : sources.stream().map(digester::createListener).toList();
    try (FileInspector inspector =
        new FileInspector(
            worker,
            context.spillDirectory(),
            new FileReaders(context.nodeIdOfRank()),
            LoadRequestValidator.createSchemaResolver(request, resolver))) {
      InputPlan plan =
          new InputPlan(
              files, inspector.inspectFiles(files), context.nodeIdOfRank(), memory.budgetBytes());
      try (ChunkReader reader = new ChunkReader(plan, inspector, options, listeners)) {
        ParsedInput input = new ParallelParser(worker, plan, reader, memory).parseInput();
        // The first weight with a decimal comma may lie beyond the head of its file.
        List<Integer> commaFileIndexes = input.findFilesWithLateDecimalCommas();
        if (!commaFileIndexes.isEmpty()) {
          commaFileIndexes.forEach(plan::markDecimalComma);
          input.getOwnChunks().values().forEach(ParsedChunk::discardRows);
          input = new ParallelParser(worker, plan, reader, memory).parseInput();
        }
        // A part that changed after it was read shows that the others may be of either version.
        var _ = new ImportListing(worker.getExchange(), request, context).listFiles();
        InputScanner.requireDecodedNewlines(request, input);
        return input;
      }
    }
  }
}
