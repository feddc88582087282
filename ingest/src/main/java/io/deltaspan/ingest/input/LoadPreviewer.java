package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadPreview;
import io.deltaspan.api.LoadPreviewRequest;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.compression.TextDecoder;
import io.deltaspan.tables.parquet.ParquetReader;
import io.deltaspan.tables.rows.EndpointColumns;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.rows.ParsedRows;
import io.deltaspan.tables.rows.WeightRange;
import io.deltaspan.tables.schema.AttributeColumns;
import io.deltaspan.tables.schema.ColumnNames;
import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.FileLayout.Dialect;
import io.deltaspan.tables.schema.HeadLine;
import io.deltaspan.tables.schema.InputNote;
import io.deltaspan.tables.schema.SchemaResolver;
import io.deltaspan.tables.schema.TableKind;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.text.ChunkParser;
import io.deltaspan.tables.validation.LocalTable;
import io.deltaspan.tables.validation.ParsedTable;
import io.deltaspan.tables.validation.TableValidator;
import io.deltaspan.tables.values.IdType;
import io.deltaspan.tables.values.Lines;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the start of the first files of each table of a load, with the resolver and the parsers of
 * the load.
 */
public final class LoadPreviewer {
  private static final int MAX_FILE_COUNT = 3;
  private static final int MAX_EDGE_COUNT = 10;
  private static final int MAX_SKIPPED_LINE_COUNT = 100;
  private static final int MAX_TEXT_LENGTH = 200;
  private static final long MAX_WINDOW_BYTES = 128 << 20;

  /** In Base64, so many bytes fit a request. */
  private static final long MAX_EXCERPT_BYTES = 10 << 20;

  /** A preview runs outside the memory of any job, so it reads no large footer or page. */
  private record BoundedFile(FileContent file) implements FileContent {
    private static final int MAX_READ_BYTES = 32 << 20;

    @Override
    public String getName() {
      return file.getName();
    }

    @Override
    public long getSizeBytes() {
      return file.getSizeBytes();
    }

    @Override
    public void readFully(long offset, ByteBuffer target) {
      file.readFully(offset, target);
    }

    @Override
    public byte[] readRange(long offset, int length) {
      if (length > MAX_READ_BYTES) {
        throw createSizeError(file);
      }
      return file.readRange(offset, length);
    }
  }

  private final IdType idType;
  private final ValueOptions options;
  private final LocalTable table = new LocalTable();
  private final TableValidator validator;

  /** The first row that has each count of text ids. */
  private final Map<Integer, String> rowsByTextCount = new HashMap<>();

  private @Nullable String firstCommentedRow;
  private boolean hasTextIds;
  private int wholeFileCount;
  private long sentBytes;

  private final List<LoadPreview.File> previews = new ArrayList<>();
  private SchemaResolver resolver;

  private LoadPreviewer(
      LoadRequest request, ColumnResolver columns, TableValidator.Options tableOptions) {
    idType = IdType.parse(request.idType());
    options = columns.getValues();
    validator = new TableValidator(table, columns, options, tableOptions);
    resolver =
        tableOptions
            .skipLines()
            .createResolver(columns, 1, Boolean.TRUE.equals(request.ignoreFirstThruNode()));
  }

  /** Throws the error that the load would report for the start of these files. */
  public static LoadPreview previewLoad(LoadPreviewRequest request, ImportDirectories imports) {
    List<? extends FileContent> edgeFiles = openFiles(request, null, imports);
    List<? extends FileContent> vertexFiles = openFiles(request, Change.SET_VERTICES, imports);
    int fileCount = edgeFiles.size() + vertexFiles.size();
    LoadRequest load = request.load();
    TableValidator.Options tableOptions = LoadRequestValidator.createTableOptions(load, fileCount);
    LoadPreviewer edges =
        new LoadPreviewer(load, LoadRequestValidator.createEdgeResolver(load), tableOptions);
    LoadPreview.MissingRange range = edges.previewFiles(edgeFiles);
    List<LoadPreview.File> previews = new ArrayList<>(edges.previews);
    if (range == null && !vertexFiles.isEmpty()) {
      LoadPreviewer vertices =
          new LoadPreviewer(
              load,
              LoadRequestValidator.createVertexResolver(
                  load, edges.hasTextIds || edges.idType == IdType.TEXT),
              tableOptions);
      vertices.sentBytes = edges.sentBytes;
      range = vertices.previewFiles(vertexFiles);
      previews.addAll(vertices.previews);
    }
    return new LoadPreview(fileCount, range == null ? previews : List.of(), range);
  }

  /** Reads and validates the first files, or returns the bytes that it lacks for that. */
  private LoadPreview.@Nullable MissingRange previewFiles(List<? extends FileContent> files) {
    for (FileContent file :
        files.stream().filter(each -> each.getSizeBytes() > 0).limit(MAX_FILE_COUNT).toList()) {
      sentBytes += file instanceof ExcerptFile excerpt ? excerpt.countReceivedBytes() : 0;
      try {
        previewFile(file);
      } catch (DeltaspanException failure) {
        LoadPreview.MissingRange range =
            file instanceof ExcerptFile excerpt ? excerpt.getMissingRange() : null;
        if (range != null && sentBytes + range.sizeBytes() <= MAX_EXCERPT_BYTES) {
          return range;
        } else if (range == null && failure.getCode() != ErrorCode.TOO_LARGE) {
          throw failure;
        } else if (previews.isEmpty()) {
          throw createSizeError(file);
        }
        break;
      }
    }
    validateFiles(files);
    return null;
  }

  /** Compares the files that were read. A row that was not read may settle their id type. */
  private void validateFiles(List<? extends FileContent> files) {
    boolean isWhole =
        wholeFileCount == files.stream().filter(file -> file.getSizeBytes() > 0).count();
    if (isWhole) {
      var _ = validator.validateTable("");
    } else {
      var _ = validator.validateColumns();
    }
    if (validator.columns().getKind() != TableKind.EDGES) {
      return;
    }
    if (isWhole && table.getParts().stream().noneMatch(ParsedTable.Part::hasRows)) {
      throw ParsedInput.createEmptyError(files.size() == 1 ? files.getFirst().getName() : null);
    }
    if (isWhole && hasTextIds) {
      IdTypeSelector.refuseStrayRows(count -> Optional.ofNullable(rowsByTextCount.get(count)));
    }
    if (firstCommentedRow != null && (hasTextIds || idType == IdType.TEXT)) {
      throw createError(firstCommentedRow + ": " + Lines.COMMENTED_ROW_CAUSE);
    }
  }

  private static DeltaspanException createSizeError(FileContent file) {
    return new DeltaspanException(
        ErrorCode.TOO_LARGE,
        file.getName()
            + ": its footer or first pages are too large for a dry run; use a smaller file with the same columns");
  }

  private static List<? extends FileContent> openFiles(
      LoadPreviewRequest request, @Nullable Change change, ImportDirectories imports) {
    LoadRequest load = request.load();
    List<LoadPreviewRequest.Excerpt> excerpts = request.excerpts();
    LoadRequestValidator.requireInput(
        load != null && load.base() == null, "a preview needs a load without a base");
    if (excerpts != null) {
      LoadRequestValidator.validateOptions(load);
      return IntStream.range(0, excerpts.size())
          .mapToObj(index -> new ExcerptFile(index, excerpts.get(index)))
          .filter(file -> file.getChange() == change)
          .toList();
    }
    var _ = LoadRequestValidator.validateRequest(load, imports);
    LoadRequestValidator.requireInput(
        load.files().stream().allMatch(file -> file.chunks() == null),
        "a preview takes excerpts instead of uploaded chunks");
    return SourceFile.listFiles(load.selectChange(change), imports).stream()
        .map(file -> new ImportedFile(file, imports))
        .toList();
  }

  private void previewFile(FileContent file) {
    byte[] head = file.readRange(0, SchemaResolver.HEAD_SIZE_BYTES);
    if (ParquetReader.isParquet(head)) {
      previewParquet(file);
      return;
    }
    byte[] text =
        TextDecoder.isEncoded(head)
            ? TextDecoder.decodeHead(file, SchemaResolver.HEAD_SIZE_BYTES, MAX_WINDOW_BYTES)
            : head;
    boolean isWhole = text.length < SchemaResolver.HEAD_SIZE_BYTES;
    FileLayout layout = resolver.detectLayout(file.getName(), text);
    resolver = previews.isEmpty() ? resolver.withFirstPart(layout) : resolver;
    ParsedChunk rows =
        new ChunkParser(
                Arrays.copyOfRange(text, layout.dataOffset(), text.length),
                isWhole,
                layout,
                options)
            .parseChunk();
    int firstRowLine = layout.preambleLineCount();
    List<HeadLine> lines = HeadLine.splitLines(text, isWhole);
    List<LoadPreview.SkippedLine> skippedLines =
        IntStream.concat(
                IntStream.range(0, firstRowLine),
                rows.getFirstSkippedLines().intStream().map(index -> firstRowLine + index))
            .limit(MAX_SKIPPED_LINE_COUNT)
            .mapToObj(index -> describeLine(lines.get(index), layout))
            .toList();
    previews.add(describeFile(file, layout, skippedLines, listEdges(file, layout, rows)));
    wholeFileCount += isWhole ? 1 : 0;
  }

  private void previewParquet(FileContent file) {
    try (ParquetReader reader = new ParquetReader(new BoundedFile(file))) {
      FileLayout layout = reader.detectLayout(resolver.columns());
      // The columns are known even if the pages are too large.
      previews.add(describeFile(file, layout, List.of(), List.of()));
      reader
          .findFirstSlice(MAX_EDGE_COUNT)
          .map(slice -> listEdges(file, layout, reader.readSlice(slice, layout, options)))
          .ifPresent(
              edges ->
                  previews.set(previews.size() - 1, describeFile(file, layout, List.of(), edges)));
    }
  }

  private LoadPreview.File describeFile(
      FileContent file,
      FileLayout layout,
      List<LoadPreview.SkippedLine> skippedLines,
      List<LoadPreview.Edge> edges) {
    return new LoadPreview.File(
        file.getName(),
        layout.dialect().name().toLowerCase(Locale.ROOT),
        layout.dialect() == Dialect.EDGE_LIST
            ? layout.separator().name().toLowerCase(Locale.ROOT)
            : null,
        IntStream.range(0, layout.roles().size())
            .mapToObj(
                index ->
                    new LoadPreview.Column(
                        layout.header().isEmpty() ? null : layout.header().get(index),
                        describeRole(layout, index)))
            .toList(),
        skippedLines,
        edges,
        layout.formatNotes(file.getName()));
  }

  private String describeRole(FileLayout layout, int index) {
    AttributeColumns attributes = options.attributes();
    if (!layout.isAttribute(index, attributes)) {
      return layout.kind().getLabel(layout.roles().get(index));
    }
    int axis =
        Arrays.stream(attributes.findColumns(layout.header())).boxed().toList().indexOf(index);
    return attributes.areCoordinates() ? attributes.getLabel(axis) : "attribute";
  }

  private static LoadPreview.SkippedLine describeLine(HeadLine line, FileLayout layout) {
    String text = line.text();
    List<String> fields = layout.separator().splitLeniently(text);
    String reason;
    if (layout.hasNote(InputNote.Kind.SKIPPED_BY_OPTION, line.index())) {
      reason = "skip_lines";
    } else if ((Lines.isComment(text) && !ColumnNames.repeatsHeader(fields, layout.header()))
        || (layout.dialect() == Dialect.DIMACS && SchemaResolver.isDimacsComment(text))
        || (layout.dialect() == Dialect.TNTP && text.stripLeading().startsWith("~"))) {
      reason = "comment";
    } else if (fields.stream().allMatch(String::isEmpty)) {
      reason = "empty";
    } else {
      reason = layout.hasNote(InputNote.Kind.TITLE, line.index()) ? "title" : "header";
    }
    return new LoadPreview.SkippedLine(
        line.index() + 1L, reason, text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH)));
  }

  /** Validates {@code chunk}, records it for {@link #validateFiles}, and converts its ids. */
  private void inspectRows(FileContent file, FileLayout layout, ParsedChunk chunk) {
    table.addPart(file.getName(), layout, false);
    table.addChunk(chunk);
    validator.validateRows();
    IntFunction<String> locator =
        row -> layout.describeLine(file.getName(), chunk.getLineIndex(row));
    if (firstCommentedRow == null && chunk.getFirstCommentedRow().isPresent()) {
      firstCommentedRow =
          layout.describeLine(file.getName(), chunk.getFirstCommentedRow().getAsInt());
    }

    EndpointColumns endpoints = chunk.getEndpoints();
    IntStream.rangeClosed(0, 2)
        .forEach(
            count ->
                endpoints
                    .findRowWithTextCount(count)
                    .ifPresent(row -> rowsByTextCount.putIfAbsent(count, locator.apply(row))));
    hasTextIds |= idType == IdType.AUTO && endpoints.findText().isPresent();
    boolean anyNotation = idType == IdType.INTEGER;
    if (idType != IdType.TEXT && !hasTextIds && endpoints.findNonInteger(anyNotation).isEmpty()) {
      endpoints.convertToIntegers(anyNotation);
    }
  }

  private List<LoadPreview.Edge> listEdges(FileContent file, FileLayout layout, ParsedChunk chunk) {
    inspectRows(file, layout, chunk);
    if (layout.kind() != TableKind.EDGES) {
      return List.of();
    }
    WeightRange range = chunk.getWeightRange();
    WeightFormat format =
        range.fitsFixedPoint(options.weights(), 1)
            ? new WeightFormat(false, range.getMaxDecimalCount())
            : WeightFormat.FLOAT64;
    ParsedRows rows = chunk.takeBatch(format, 0);
    long[] reverseWeights = rows.reverseWeights();
    return IntStream.range(0, Math.min(MAX_EDGE_COUNT, rows.edgeIds().length))
        .mapToObj(
            row ->
                new LoadPreview.Edge(
                    layout.hasEdgeIds() ? Long.toString(rows.edgeIds()[row]) : null,
                    chunk.getEndpoints().formatId(rows.sources()[row]),
                    chunk.getEndpoints().formatId(rows.targets()[row]),
                    formatWeight(rows.weights()[row], format),
                    reverseWeights == null ? null : formatWeight(reverseWeights[row], format)))
        .toList();
  }

  private static @Nullable String formatWeight(long weight, WeightFormat format) {
    return weight == EdgeBatch.NO_ARC ? null : format.format(weight);
  }
}
