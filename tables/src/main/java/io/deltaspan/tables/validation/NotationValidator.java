package io.deltaspan.tables.validation;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.rows.WeightReader;
import io.deltaspan.tables.rows.WeightReader.Notation;
import io.deltaspan.tables.schema.AttributeColumns;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.TableKind;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.values.Separator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Refuses numbers whose notation, over the whole input, leaves their values open.
 *
 * @param label what messages call the numbers of {@code readers}
 */
public record NotationValidator(
    ParsedTable input,
    ValueOptions options,
    String label,
    Function<ParsedChunk, List<WeightReader>> readers) {
  public static final String DECIMAL_SEPARATOR_REMEDY =
      "pass --decimal-separator ',' if 1.250 means 1250, or --decimal-separator '.' if it means 1.25";

  /** Creates the validator of the weights of a table of {@code kind}. */
  public NotationValidator(ParsedTable input, ValueOptions options, TableKind kind) {
    this(input, options, kind.getLabel(ColumnRole.WEIGHT), ParsedChunk::getWeightReaders);
  }

  /** Returns the validator of each attribute. */
  public static List<NotationValidator> listForAttributes(ParsedTable input, ValueOptions options) {
    return IntStream.range(0, options.attributes().names().size())
        .mapToObj(
            attribute ->
                new NotationValidator(
                    input,
                    options,
                    options.attributes().getLabel(attribute),
                    parsed ->
                        parsed.getAttributeColumns()[attribute] == AttributeColumns.NO_COLUMN
                            ? List.of()
                            : List.of(parsed.getAttributeReaders().get(attribute))))
        .toList();
  }

  /**
   * A point may separate thousands in the files that {@code files} selects if no weight in them
   * proves it a decimal mark, and they have one notation of each set in {@code evidence}.
   */
  private record ThousandsRule(Predicate<FileLayout> files, List<Set<Notation>> evidence) {}

  private static final List<Set<Notation>> ZERO_BESIDE_INTEGER =
      List.of(Set.of(Notation.AMBIGUOUS_WITH_ZERO), Set.of(Notation.INTEGER));

  /**
   * Semicolons suggest a locale with a decimal comma. Elsewhere the evidence is 1.250 beside 400,
   * which no decimal format prints. The graph formats define the point as their decimal mark.
   */
  private static final List<ThousandsRule> THOUSANDS_RULES =
      List.of(
          new ThousandsRule(
              layout -> layout.separator() == Separator.SEMICOLON,
              List.of(Set.of(Notation.AMBIGUOUS, Notation.AMBIGUOUS_WITH_ZERO))),
          new ThousandsRule(NotationValidator::mayHaveAnyLocale, ZERO_BESIDE_INTEGER),
          new ThousandsRule(
              layout ->
                  !layout.isGraphFormat()
                      && !mayHaveAnyLocale(layout)
                      && layout.separator() != Separator.SEMICOLON,
              ZERO_BESIDE_INTEGER));

  /** Commas and spaces suggest a decimal point, so their files prove nothing about these. */
  private static boolean mayHaveAnyLocale(FileLayout layout) {
    return layout.separator() == Separator.TAB
        || layout.separator() == Separator.PIPE
        || layout.dialect() == FileLayout.Dialect.PARQUET;
  }

  /** A collective call. */
  void validateNotations(List<String> notes) {
    if (options.decimalComma() == null) {
      THOUSANDS_RULES.forEach(this::refuseThousandsPoints);
    }
    Optional<String> duration = locateNotation(_ -> true, Set.of(Notation.DURATION));
    if (duration.isEmpty()) {
      return;
    }
    Optional<String> number = locatePlainNumber();
    if (number.isPresent()) {
      throw createError(
          "%s has %s of the type duration, but %s has one without a unit; write all %s columns as durations, or all as numbers"
              .formatted(
                  duration.get(),
                  label.equals("weight") ? "a weight" : "a value of the " + label,
                  number.get(),
                  label));
    }
    notes.add(
        (label.equals("weight") ? "the weights" : "the values of the " + label)
            + " are durations, and were converted to seconds");
  }

  /** Names the first row whose column holds numbers without a unit. A collective call. */
  public Optional<String> locatePlainNumber() {
    return input.locateRow(
        (_, parsed) ->
            parsed.getRowCount() > 0
                    && readers.apply(parsed).stream()
                        .anyMatch(reader -> reader.findFirstRow(Notation.DURATION).isEmpty())
                ? OptionalInt.of(0)
                : OptionalInt.empty());
  }

  private void refuseThousandsPoints(ThousandsRule rule) {
    Optional<String> row = locateNotation(rule.files(), rule.evidence().getFirst());
    if (row.isPresent()
        && locateNotation(rule.files(), Set.of(Notation.DECIMAL)).isEmpty()
        && rule.evidence().stream()
            .skip(1)
            .allMatch(notations -> locateNotation(rule.files(), notations).isPresent())) {
      throw createError(
          row.get()
              + ": the %s is ambiguous, because three digits follow every point in the %s; "
                  .formatted(label, label.equals("weight") ? "weights" : "column")
              + DECIMAL_SEPARATOR_REMEDY);
    }
  }

  /** Names the first weight such as 1.250 whose own file proves no decimal point. Collective. */
  public Optional<String> locateUnprovenPoint() {
    long[] proofs =
        input.findMaxByFile(
            parsed -> findFirstRow(parsed, Set.of(Notation.DECIMAL)).isPresent() ? 1 : 0);
    return input.locateRow(
        (partIndex, parsed) ->
            proofs[partIndex] > 0
                ? OptionalInt.empty()
                : findFirstRow(parsed, Set.of(Notation.AMBIGUOUS, Notation.AMBIGUOUS_WITH_ZERO)));
  }

  /** Names the first row whose weight has one of {@code notations}. A collective call. */
  public Optional<String> locateNotation(Notation... notations) {
    return locateNotation(_ -> true, Set.of(notations));
  }

  private Optional<String> locateNotation(Predicate<FileLayout> files, Set<Notation> notations) {
    return input.locateRow(
        (partIndex, parsed) ->
            files.test(input.getParts().get(partIndex).layout())
                ? findFirstRow(parsed, notations)
                : OptionalInt.empty());
  }

  private OptionalInt findFirstRow(ParsedChunk parsed, Set<Notation> notations) {
    return readers.apply(parsed).stream()
        .flatMap(reader -> notations.stream().map(reader::findFirstRow))
        .flatMapToInt(OptionalInt::stream)
        .min();
  }
}
