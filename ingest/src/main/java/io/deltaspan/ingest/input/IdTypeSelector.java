package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;
import static io.deltaspan.tables.values.InvalidRowException.quoteText;

import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Collectives.Proposal;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.rows.EndpointColumns;
import io.deltaspan.tables.rows.EndpointColumns.Name;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.values.IdSpellings;
import io.deltaspan.tables.values.IdType;
import io.deltaspan.tables.values.Lines;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses the one id type of a snapshot from the vertex ids of all workers. */
record IdTypeSelector(Worker worker, ParsedInput input, IdType option, List<String> notes) {
  /** An id and the file and line of its row. */
  private record Located(String line, Name name) {
    String describe() {
      return line + ": " + name.describe();
    }
  }

  /**
   * Converts all ids to integers, and returns null, or to the keys of names. A collective call.
   *
   * @param normalize whether to merge the spellings of an id first
   */
  @Nullable NameDictionary convertIds(boolean normalize, LoadMemory memory) {
    List<EndpointColumns> chunks = prepareChunks(normalize);
    Optional<Located> text =
        option == IdType.AUTO ? locateFirst(EndpointColumns::findText) : Optional.empty();
    if (option != IdType.TEXT && text.isEmpty()) {
      convertToIntegers(chunks);
      return null;
    }
    if (text.isPresent()) {
      refuseStrayRows(this::locateRowWithTextCount);
      notes.add(
          text.get().describe()
              + " is not an integer of 64 bits in plain digits, so all vertex ids are text");
    }
    NameDictionary names = collectNames(chunks, memory);
    names.assignKeys(chunks);
    return names;
  }

  /**
   * Converts all ids to the type of a base snapshot. A collective call.
   *
   * @param table receives the text ids of this worker's rows
   */
  void convertLikeBase(BaseSnapshot base, boolean normalize, LoadMemory memory, ChangeTable table) {
    Long2ObjectMap<String> nameOfKey = table.vertexNames;
    TextIds textIds = base.textIds();
    List<EndpointColumns> chunks = prepareChunks(normalize);
    if (textIds == null) {
      Optional<Located> text = locateFirst(EndpointColumns::findText);
      if (text.isPresent() && option != IdType.INTEGER) {
        throw createError(
            text.get().describe()
                + " is text, but the vertex ids of the base snapshot are integers");
      }
      convertToIntegers(chunks);
      return;
    }
    NameDictionary names = collectNames(chunks, memory);
    table.mayHaveOtherSpellings = !names.isNormalized() || !textIds.normalized();
    for (EndpointColumns chunk : chunks) {
      chunk.forEachName(
          (bytes, start, end) ->
              TextIds.putName(
                  nameOfKey,
                  TextIds.computeKey(textIds.seed(), bytes, start, end),
                  new String(bytes, start, end - start, StandardCharsets.UTF_8)));
    }
    if (table.mayHaveOtherSpellings) {
      new BaseSpellings(worker.getExchange(), base, textIds)
          .findConflict(nameOfKey.values(), normalize)
          .ifPresent(conflict -> reportConflict(conflict, normalize));
    }
    chunks.forEach(chunk -> chunk.convertToKeys(textIds.seed()));
  }

  /**
   * Rows of text ids that no row joins to those of integer ids are titles or footers.
   *
   * @param locator names the input's first row with a given count of text ids
   */
  static void refuseStrayRows(IntFunction<Optional<String>> locator) {
    Optional<String> integerRow = locator.apply(0);
    Optional<String> textRow = locator.apply(2);
    if (integerRow.isPresent() && textRow.isPresent() && locator.apply(1).isEmpty()) {
      throw createError(
          "%s: the ids are text, but those of %s are integers, and no row has both kinds; remove a footer, skip a title with --skip-lines N, or pass --id-type text if all are edges"
              .formatted(textRow.get(), integerRow.get()));
    }
  }

  private Optional<String> locateRowWithTextCount(int textCount) {
    return input.locateFirstRow(
        (_, parsed) -> parsed.getEndpoints().findRowWithTextCount(textCount));
  }

  /** Refuses another spelling of an id of the base, or notes it if the user chose text. */
  private void reportConflict(BaseSpellings.Conflict conflict, boolean normalize) {
    Located added = locateFirst(chunk -> chunk.findName(conflict.addedId()::equals)).orElseThrow();
    String cause =
        "%s and the id %s of the base snapshot may be two spellings of one id"
            .formatted(
                added.describe() + escapeText(conflict.addedId()),
                quoteText(conflict.baseId()) + escapeText(conflict.baseId()));
    if (normalize || option != IdType.TEXT) {
      throw createError(
          cause
              + (normalize
                  ? "; the base's ids are not normalized, so spell the id as the base does and omit --normalize-ids"
                  : "; spell the id as the base does, or pass --id-type text to read them as two"));
    }
    notes.add(cause + ", but are read as two vertices");
  }

  private List<EndpointColumns> prepareChunks(boolean normalize) {
    List<EndpointColumns> chunks =
        input.getOwnChunks().values().stream().map(ParsedChunk::getEndpoints).toList();
    if (normalize) {
      chunks.forEach(EndpointColumns::normalizeNames);
    }
    return chunks;
  }

  private void convertToIntegers(List<EndpointColumns> chunks) {
    Optional<Located> id = locateFirst(chunk -> chunk.findNonInteger(option == IdType.INTEGER));
    if (id.isPresent()) {
      throw createError(
          id.get().describe()
              + (option == IdType.INTEGER
                  ? " is not an integer from -2^63 to 2^63 - 1 without leading zeros, as --id-type integer requires"
                  : " may be a missing value, a reformatted integer or text; correct it, or pass"
                      + " --id-type integer to read 1e+05 as 100000, or --id-type text to keep ids as written"));
    }
    chunks.forEach(chunk -> chunk.convertToIntegers(option == IdType.INTEGER));
    new TotalRowValidator(worker.getExchange(), input).refuseTotalRows();
  }

  private void checkMissingValues() {
    Optional<Located> id = locateFirst(chunk -> chunk.findMissingValue(false));
    if (id.isEmpty()) {
      return;
    }
    Optional<Located> refused =
        option == IdType.TEXT
            ? Optional.empty()
            : locateFirst(chunk -> chunk.findMissingValue(true)).or(this::locateUnquotedNa);
    if (refused.isPresent()) {
      throw createError(
          refused.get().describe()
              + " marks a missing value, and as an id it would join all such rows at one vertex; remove these"
              + " rows, or pass --id-type text if it is an id");
    }
    notes.add(
        id.get().describe()
            + " may be a missing value, but is read as one vertex that joins all rows with it");
  }

  /** Finds NA without quotes in a file that quotes all its other text ids. */
  private Optional<Located> locateUnquotedNa() {
    // Per file: 0 without text ids, 1 if all are quoted, and 2 if one is not.
    long[] allQuoting =
        input.findMaxByFile(
            parsed ->
                parsed.getEndpoints().hasUnquotedText()
                    ? 2
                    : parsed.getEndpoints().hasQuotedText() ? 1 : 0);
    return locateFirst(
        chunk -> allQuoting[chunk.fileIndex()] == 1, EndpointColumns::findUnquotedNa);
  }

  /** Refuses two spellings of the id {@code normal}, or notes them if the user chose text. */
  private void reportSpellings(String normal) {
    Predicate<String> isSpelling = name -> IdSpellings.normalizeId(name).equals(normal);
    Located first = locateFirst(chunk -> chunk.findName(isSpelling)).orElseThrow();
    Optional<Located> second =
        locateFirst(
            chunk -> chunk.findName(isSpelling.and(name -> !name.equals(first.name().text()))));
    if (second.isEmpty()) {
      // Only the keys of two normal forms were equal.
      return;
    }
    String cause =
        "%s and %s (%s) may be two spellings of one id"
            .formatted(
                second.get().describe() + escapeText(second.get().name().text()),
                first.name().describe() + escapeText(first.name().text()),
                first.line());
    if (option != IdType.TEXT) {
      throw createError(
          cause
              + "; pass --normalize-ids to read them as one vertex, or --id-type text to read them as two");
    }
    notes.add(cause + ", but are read as two vertices; --normalize-ids merges them");
  }

  /** Shows the code points of an id that is not ASCII, since its spellings may look alike. */
  private static String escapeText(String id) {
    String escaped =
        id.codePoints()
            .mapToObj(code -> code < 0x80 ? Character.toString(code) : "<U+%04X>".formatted(code))
            .collect(Collectors.joining());
    return escaped.equals(id) ? "" : " = " + quoteText(escaped);
  }

  private NameDictionary collectNames(List<EndpointColumns> chunks, LoadMemory memory) {
    // Among text ids, a line such as #12,#13,5 may be a row, and must not vanish.
    input.refuseFirstLine((_, parsed) -> parsed.getFirstCommentedRow(), Lines.COMMENTED_ROW_CAUSE);
    checkMissingValues();
    NameDictionary names = NameDictionary.collectNames(worker, memory, chunks);
    names.findRespelledId().ifPresent(this::reportSpellings);
    return names;
  }

  private Optional<Located> locateFirst(Function<EndpointColumns, Optional<Name>> finder) {
    return locateFirst(_ -> true, finder);
  }

  private Optional<Located> locateFirst(
      Predicate<InputPlan.Chunk> chunks, Function<EndpointColumns, Optional<Name>> finder) {
    List<Proposal<Located>> rows = new ArrayList<>();
    for (Map.Entry<InputPlan.Chunk, ParsedChunk> entry : input.getOwnChunks().entrySet()) {
      Optional<Name> name =
          chunks.test(entry.getKey())
              ? finder.apply(entry.getValue().getEndpoints())
              : Optional.empty();
      if (name.isPresent()) {
        Proposal<String> row = input.proposeRow(entry.getKey(), entry.getValue(), name.get().row());
        rows.add(new Proposal<>(row.order(), new Located(row.value(), name.get())));
        break;
      }
    }
    return Collectives.selectFirst(worker.getExchange(), rows, Located.class).map(Proposal::value);
  }
}
