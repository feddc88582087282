package io.deltaspan.ingest.input;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.ingest.input.ChangeTable.ParseSettings;
import io.deltaspan.ingest.input.ParsedInput.KeyedChunk;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.rows.ParsedRows;
import io.deltaspan.tables.schema.AttributeColumns;
import io.deltaspan.tables.schema.BaseColumns;
import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.ExportHeader;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.TableKind;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.values.IdType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Reads the files of a derivation with the parsers and checks of a load, and with the columns and
 * options of the base's load.
 */
public final class ChangeReader {
  /** An added edge is an object with its endpoints, while it is routed and while it is stored. */
  public static final int BYTES_PER_ADDED_EDGE = 400;

  /** The text ids of a row that {@link #BYTES_PER_ADDED_EDGE} includes. */
  private static final int INCLUDED_NAME_BYTES = 64;

  /** A text id is in its parser's table, at the edge's two cells, and in their parts. */
  private static final int ADDED_NAME_COPY_COUNT = 6;

  /** While it is looked up, a declared id is in up to two lists, which have spare capacity. */
  private static final int BYTES_PER_DECLARED_VERTEX = 64;

  private final TableReader reader;
  private final Worker worker;
  private final LoadMemory memory;
  private final BaseSnapshot base;
  private final ChangeTable.Router router;
  private final List<String> notes;

  /** {@code notes} receives what the user should know about how the files were interpreted. */
  public ChangeReader(
      TableReader reader, BaseSnapshot base, ChangeTable.Router router, List<String> notes) {
    this.reader = reader;
    this.base = base;
    this.router = router;
    this.notes = notes;
    worker = reader.worker;
    memory = reader.memory;
  }

  /**
   * Collective: returns the tables that change attributes of the base's edges: that of {@code
   * --update-attributes}, and the new weights in {@code tables} whose column is also an attribute.
   */
  public List<ValueTable> readAttributeUpdates(List<ChangeTable> tables) {
    List<ValueTable> updates = new ArrayList<>();
    List<String> names = base.columns().listAttributeNames();
    if (reader.request.hasChange(Change.UPDATE_ATTRIBUTES)) {
      updates.add(readAttributes(names));
    }
    for (ChangeTable table : tables) {
      if (table.change == Change.UPDATE_WEIGHTS) {
        AttributeColumns copies =
            selectWeightAttributes(
                table,
                names.stream()
                    .filter(name -> updates.stream().noneMatch(update -> update.hasColumn(name)))
                    .toList());
        if (copies.copiesWeights()) {
          updates.add(copyWeights(table, copies));
        }
      }
    }
    return updates;
  }

  /**
   * Returns those of {@code names} that are a weight column of the load, and of a file of {@code
   * table}.
   */
  private AttributeColumns selectWeightAttributes(ChangeTable table, List<String> names) {
    List<String> selected = new ArrayList<>();
    List<ColumnRole> roles = new ArrayList<>();
    for (String name : names) {
      AttributeColumns attribute = new AttributeColumns(List.of(name), false);
      for (ColumnRole role : List.of(ColumnRole.WEIGHT, ColumnRole.REVERSE_WEIGHT)) {
        if (!table.columnNames.containsKey(role)
            || base.schema().columns().listNames(role).stream().noneMatch(attribute::hasName)) {
          continue;
        }
        if (table.hasLayout(layout -> attribute.namesRole(layout, role))) {
          selected.add(name);
          roles.add(role);
        } else {
          notes.add(
              "the attribute %s keeps its values, since the new weights have another column name"
                  .formatted(name));
        }
      }
    }
    return new AttributeColumns(selected, false, roles);
  }

  /** Collective: parses the files of {@code weights} again, for the attributes {@code copies}. */
  private ValueTable copyWeights(ChangeTable weights, AttributeColumns copies) {
    ParseSettings settings = weights.settings;
    ValueOptions options = settings.options().withAttributes(copies);
    // Without a default weight, the row of an isolated vertex has an empty field anyway.
    long[] vertexRowIds =
        options.defaultWeight() == null
            ? new long[0]
            : Collectives.gatherSorted(worker.getExchange(), weights.vertexRowIds.toLongArray());
    ParsedInput input =
        reader.withoutDigester().parseFiles(settings.request(), settings.resolver(), options);
    reader.validateTable(weights.change, input, settings.resolver(), options, new ArrayList<>());
    return collectAttributes(
            input, new ParseSettings(settings.request(), settings.resolver(), options))
        .markAsWeights(vertexRowIds);
  }

  /**
   * Collective: reads the attributes {@code names} from the files of {@code --update-attributes}.
   */
  private ValueTable readAttributes(List<String> names) {
    LoadRequest selected = reader.request.selectChange(Change.UPDATE_ATTRIBUTES);
    // The option may describe the new weights too.
    LoadRequest request =
        selected.withField(
            "columns",
            Stream.ofNullable(selected.columns())
                .flatMap(List::stream)
                .filter(entry -> entry.matches("\\s*(edge_id|row_names)\\s*=.*"))
                .toList());
    ColumnResolver resolver =
        createResolver(Change.UPDATE_ATTRIBUTES, request, base.schema().columns(), names);
    ParsedInput input = reader.readTable(Change.UPDATE_ATTRIBUTES, request, resolver, notes);
    return collectAttributes(input, new ParseSettings(request, resolver, resolver.getValues()));
  }

  private ValueTable collectAttributes(ParsedInput input, ParseSettings settings) {
    new ChangeValidator(base, settings.request(), settings.resolver(), input, settings.options())
        .validateAttributes();
    return ValueTable.collectAttributes(
        worker.getExchange(), input, settings.options(), memory.store());
  }

  /** Returns a table for each change of the edges that has rows. Collective. */
  public List<ChangeTable> readTables() {
    LoadRequest request = reader.request;
    List<ChangeTable> tables = new ArrayList<>();
    InputSchema schema = base.schema();
    for (Change change : Change.OF_EDGES) {
      LoadRequest selected =
          request.selectChange(change).withField("directed", base.layout().directed());
      if (!selected.files().isEmpty()) {
        Optional<ChangeTable> table = readTable(change, selected, schema);
        table.ifPresent(tables::add);
        schema = table.map(schema::adoptColumns).orElse(schema);
      }
    }
    return tables;
  }

  private LoadRequest completeRequest(LoadRequest request, Change change) {
    LoadRequest completed = base.schema().completeRequest(request, change);
    return base.layout().weightFormat().float64() && completed.weightDecimals() == null
        ? completed.withField("weight_type", "float64")
        : completed;
  }

  private ColumnResolver createResolver(
      Change change, LoadRequest request, BaseColumns columns, List<String> attributeNames) {
    LoadRequest completed = completeRequest(request, change);
    // The default weight of a base with a weight column is only for single rows.
    LoadRequest weighted = columns.listNames(ColumnRole.WEIGHT).isEmpty() ? completed : request;
    TableKind kind =
        switch (change) {
          case ADD_EDGES -> TableKind.EDGES;
          case UPDATE_WEIGHTS -> TableKind.WEIGHT_UPDATES;
          case UPDATE_ATTRIBUTES -> TableKind.ATTRIBUTE_UPDATES;
          default -> TableKind.EDGE_IDS;
        };
    return new ColumnResolver(
        kind,
        reader.request.selectColumnOption(change),
        request.columns(),
        parseOptions(change, completed, attributeNames),
        weighted.defaultWeight() != null,
        columns,
        base.layout().directed());
  }

  private Optional<ChangeTable> readTable(
      Change change, LoadRequest ownRequest, InputSchema schema) {
    LoadRequest request = completeRequest(ownRequest, change);
    List<String> attributeNames = base.columns().listAttributeNames();
    ColumnResolver resolver = createResolver(change, ownRequest, schema.columns(), attributeNames);
    Exchange exchange = worker.getExchange();
    ValueOptions options = resolver.getValues();
    ParsedInput input = reader.parseFiles(request, resolver, options);
    if (ownRequest.decimalSeparator() == null
        && Boolean.TRUE.equals(options.decimalComma())
        && hasOtherOrigin(input)) {
      input.discardRows();
      options = parseOptions(change, request.withField("decimal_separator", null), attributeNames);
      input = reader.parseFiles(request, resolver, options);
    }
    reader.validateTable(change, input, resolver, options, notes);
    if (input.getRowCount() == 0) {
      return Optional.empty();
    }
    ChangeValidator validator =
        new ChangeValidator(base.withSchema(schema), ownRequest, resolver, input, options);
    validator.validateDirections(change, InputReader.isOneWayExport(exchange, input));

    validator.validateTable(change);
    WeightFormat format =
        new WeightFormatSelector(exchange, input, options.weights()).selectFormat(notes);
    ChangeTable table =
        new ChangeTable(change, format, input, new ParseSettings(request, resolver, options));
    if (change == Change.ADD_EDGES) {
      collectEdges(request, input, table);
    } else {
      table.hasUnconfirmedReverseWeight =
          input.getColumns().hasLayout(validator::hasUnconfirmedReverseWeight);
      table.setsReverseWeights =
          base.layout().directed()
              && !table.hasUnconfirmedReverseWeight
              && table.columnNames.containsKey(ColumnRole.REVERSE_WEIGHT);
      collectRows(request, input, table);
    }
    // The weights of removals are not read.
    if (change != Change.REMOVE_EDGES) {
      long[] maxima =
          exchange.allReduce(
              new long[] {table.maxWeight, table.vertexRowWeight}, Exchange.Reducer.MAX);
      table.maxWeight = maxima[0];
      table.vertexRowWeight = maxima[1];
    }

    return Optional.of(table);
  }

  private ValueOptions parseOptions(
      Change change, LoadRequest request, List<String> attributeNames) {
    ValueOptions options = LoadRequestValidator.parseValueOptions(request);
    if (change == Change.ADD_EDGES || change == Change.UPDATE_ATTRIBUTES) {
      return options.withAttributes(new AttributeColumns(attributeNames, false));
    }
    return change == Change.UPDATE_WEIGHTS
            && base.schema().hasWeightPerArc(base.layout().directed())
        ? options.allowAbsentArcs()
        : options;
  }

  /**
   * Collective: returns whether a file is an export or names its weight unlike the base's input, so
   * that it need not have that input's decimal commas.
   */
  private boolean hasOtherOrigin(ParsedInput input) {
    BaseColumns columns = base.schema().columns();
    Predicate<FileLayout> isOther =
        layout -> {
          ColumnRole role =
              layout.hasColumn(ColumnRole.WEIGHT) ? ColumnRole.WEIGHT : ColumnRole.REVERSE_WEIGHT;
          String name = layout.getColumnName(role);
          boolean hasBaseName =
              name.isEmpty() ? columns.listNames(role).isEmpty() : columns.hasName(role, name);
          return layout.hasColumn(role) && (!hasBaseName || ExportHeader.isExport(layout));
        };
    return Reductions.matchAny(
        worker.getExchange(),
        input.getOwnChunks().keySet().stream().map(input::getLayout).anyMatch(isOther));
  }

  private void collectRows(LoadRequest request, ParsedInput input, ChangeTable table) {
    boolean directed = base.layout().directed();
    ArcCollector arcs =
        new ArcCollector(worker.getExchange(), input, request, directed, base.schema().columns());
    router.routeRows(
        table,
        sink ->
            input
                .getOwnChunks()
                .forEach(
                    (chunk, parsed) -> {
                      worker.getExchange().checkAborted();
                      ParsedRows rows = parsed.takeChanges(table.format);
                      arcs.inspectRows(chunk, rows, table.format);
                      table.sources.add(
                          new KeyedChunk(chunk, parsed, () -> parsed.getEdgeIds().elements()));
                      table.measureWeights(rows.weights());
                      table.measureWeights(rows.reverseWeights());
                      long[] weights = encodeUpdates(parsed, rows, table);
                      sink.accept(
                          rows.reverseWeights() == null || !directed
                              ? new long[][] {rows.edgeIds(), weights}
                              : new long[][] {rows.edgeIds(), weights, rows.reverseWeights()});
                    }));
    arcs.validateRows();
    table.skipsMissingWeights = Boolean.TRUE.equals(request.skipMissingWeights());
    if (!table.columnNames.containsKey(ColumnRole.WEIGHT)) {
      table.vertexRowWeight = ChangeTable.UNCHANGED;
    }
  }

  /** Returns the weights of {@code rows}, with the special values of {@link ChangeTable}. */
  private long[] encodeUpdates(ParsedChunk parsed, ParsedRows rows, ChangeTable table) {
    long[] weights = rows.weights();
    long[] reverse = rows.reverseWeights();
    if (table.change == Change.REMOVE_EDGES) {
      Arrays.fill(weights, ChangeTable.REMOVED);
      return weights;
    }
    if (!table.columnNames.containsKey(ColumnRole.WEIGHT)) {
      Arrays.fill(weights, ChangeTable.UNCHANGED);
    } else if (reverse != null && !base.layout().directed()) {
      // Negative weights close an undirected edge, but missing ones do not.
      for (int row = 0; row < weights.length; row++) {
        if (weights[row] == EdgeBatch.NO_ARC && !parsed.getMissingRows().get(row)) {
          weights[row] = ChangeTable.CLOSED;
        }
      }
    }
    for (int row : parsed.getVertexRows().stream().toArray()) {
      if (reverse == null || reverse[row] == EdgeBatch.NO_ARC) {
        table.vertexRowWeight = Math.max(table.vertexRowWeight, weights[row]);
        weights[row] = ChangeTable.VERTEX_ROW;
        table.vertexRowIds.add(rows.edgeIds()[row]);
      }
    }
    return weights;
  }

  private void collectEdges(LoadRequest request, ParsedInput input, ChangeTable table) {
    long nameBytes =
        Reductions.sumValue(
            worker.getExchange(),
            input.getOwnChunks().values().stream()
                .mapToLong(parsed -> parsed.getEndpoints().getNameBytes())
                .sum());
    table.bytesPerAddedEdge +=
        ADDED_NAME_COPY_COUNT * Math.max(0, nameBytes / table.rowCount - INCLUDED_NAME_BYTES);
    requireCapacity(
        table,
        "added edges",
        table.rowCount,
        memory.budgetBytes() * worker.getExchange().getWorkerCount());
    boolean directed = input.resolveDirected(request.directed());
    IdType idType = IdType.parse(request.idType());
    new IdTypeSelector(worker, input, idType, notes)
        .convertLikeBase(base, Boolean.TRUE.equals(request.normalizeIds()), memory, table);

    addDeclaredVertices(input, table);
    table.attributes =
        ValueTable.fromEdges(
            worker.getExchange(),
            input,
            parseOptions(table.change, request, base.columns().listAttributeNames()),
            memory.store());
    if (input.getColumns().hasEdgeIds()) {
      input
          .getOwnChunks()
          .forEach(
              (chunk, parsed) ->
                  table.sources.add(
                      new KeyedChunk(
                          chunk,
                          parsed,
                          memory.store().storeLongs(parsed.getEdgeIds().toLongArray())
                              ::readLongs)));
    }
    ArcCollector.Result rows =
        new ArcCollector(worker.getExchange(), input, request, directed, base.schema().columns())
            .collectEdges(table.format, memory.store(), new WeightSpan(), notes);
    rows.chunks().forEach(chunk -> table.addedEdges.add(chunk.takeBatch()));
    for (EdgeBatch batch : table.addedEdges) {
      table.measureWeights(batch.listWeights(false));
      table.measureWeights(batch.listWeights(true));
    }
    rows.skippedRows().stream()
        .flatMap(chunk -> chunk.columns().stream())
        .forEach(column -> table.skippedEndpoints.addAll(LongArrayList.wrap(column.takeLongs())));
    table.maxEdgeId = rows.maxEdgeId();
    if (input.getColumns().hasEdgeIds()) {
      routeAddedIds(table);
    }
  }

  /** Collective: sends the id of each added row to the cells that may already have it. */
  private void routeAddedIds(ChangeTable table) {
    LongSet storedIds = new LongOpenHashSet();
    table.addedEdges.forEach(batch -> storedIds.addAll(LongArrayList.wrap(batch.edgeIds())));
    router.routeRows(
        table,
        sink -> {
          for (KeyedChunk source : table.sources) {
            long[] edgeIds = source.keys().get();
            long[] weights = new long[edgeIds.length];
            Arrays.setAll(
                weights,
                row -> storedIds.contains(edgeIds[row]) ? ChangeTable.ADDED : ChangeTable.SKIPPED);
            sink.accept(new long[][] {edgeIds, weights});
          }
        });
  }

  /** The vertices that a DIMACS or Matrix Market file declares are added like those of a row. */
  private void addDeclaredVertices(ParsedInput input, ChangeTable table) {
    Exchange exchange = worker.getExchange();
    VertexRange range =
        new DeclaredVertices(exchange, input)
            .selectRange(base.textIds() != null, () -> base.hasVertex(0), notes);
    String subject = "or more new vertices that a problem or size line declares";
    long budgetBytes = memory.budgetBytes() * exchange.getWorkerCount();
    requireCapacity(table, subject, range.vertexCount() - base.layout().vertexCount(), budgetBytes);
    long batchLength = Math.max(1, memory.budgetBytes() / BYTES_PER_DECLARED_VERTEX);
    long newCount = 0;
    for (long offset = 0; offset < range.vertexCount(); offset += batchLength) {
      VertexRange batch =
          new VertexRange(
              range.firstId() + offset, Math.min(batchLength, range.vertexCount() - offset));
      LongArrayList newIds = base.listAbsentVertices(exchange, batch);
      newCount += Reductions.sumValue(exchange, newIds.size());
      requireCapacity(table, subject, newCount, budgetBytes);
      table.skippedEndpoints.addAll(newIds);
    }
  }

  /**
   * Throws {@code INSUFFICIENT_CAPACITY} if so many edges of {@code table} exceed {@code
   * budgetBytes}.
   */
  public static void requireCapacity(
      ChangeTable table, String subject, long edgeCount, long budgetBytes) {
    if (edgeCount > budgetBytes / table.bytesPerAddedEdge) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "the derivation has %d %s, and the memory allows %d; add them in several derivations, or load the changed edge list"
              .formatted(edgeCount, subject, budgetBytes / table.bytesPerAddedEdge));
    }
  }
}
