package io.deltaspan.ingest.input;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.rows.WeightReader.Notation;
import io.deltaspan.tables.schema.BaseColumns;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.TableKind;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.validation.InputColumns;
import io.deltaspan.tables.validation.NotationValidator;
import io.deltaspan.tables.values.IdType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of a load: turns files into chunks of edges spread over the workers. Bad or lost
 * input makes all workers throw the same exception.
 */
public final class InputReader {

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
    public NodeContext withDigester(@Nullable InputDigester newDigester) {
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
    TableReader reader = new TableReader(worker, context, memory, wholeRequest);
    List<String> notes = new ArrayList<>();
    ParsedInput input =
        reader.readTable(null, request, LoadRequestValidator.createEdgeResolver(request), notes);
    input.requireRows(request.expectedEdgeCount());
    InputColumns columns = input.getColumns();
    memory.reserveCapacity(0, input.getRowCount());
    boolean directed = input.resolveDirected(request.directed());
    if (columns.hasEdgeIds()) {
      new EdgeIdValidator(exchange, input).validateUniqueness();
    }
    boolean hasDurations =
        new NotationValidator(input, options, TableKind.EDGES)
            .locateNotation(Notation.DURATION)
            .isPresent();
    List<String> durationAttributes = ValueTable.listDurationAttributes(input, options);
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
            .convertIds(Boolean.TRUE.equals(request.normalizeIds()), memory);

    if (reader.hasSkippedRow() && wholeRequest.hasChange(Change.SET_VERTICES)) {
      // The option may be meant for the vertices, which are read after the edges' checkpoint.
      ValueTable.parseVertices(reader.withoutDigester(), names != null, new ArrayList<>())
          .discardRows();
    }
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

    InputSchema schema =
        new InputSchema(
            marksOnlyVertices ? baseColumns.removeRole(ColumnRole.REVERSE_WEIGHT) : baseColumns,
            InputSchema.Options.fromRequest(request),
            hasDurations,
            hasDecimalCommas,
            rows.maxEdgeId(),
            attributes == null ? null : durationAttributes);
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
}
