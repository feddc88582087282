package io.deltaspan.tables.rows;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.schema.AttributeColumns;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.ExportHeader;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.TableKind;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.NullMarkers;
import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.WeightOptions;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;

/**
 * Applies the rules for missing, negative and ambiguous values to a chunk's weight or attribute.
 */
public final class WeightReader {
  /** The forms in which weights were written. The forms of a whole load decide on its errors. */
  public enum Notation {
    /** Text without a point. */
    INTEGER,
    /** Text whose point can only be a decimal mark. */
    DECIMAL,
    /** Text such as 1.234, whose point may separate thousands. */
    AMBIGUOUS,
    /** Ambiguous text that ends with a zero, such as 1.250. */
    AMBIGUOUS_WITH_ZERO,
    /** An Arrow duration, which was converted to seconds. */
    DURATION
  }

  private final TableKind kind;
  private final String label;
  private final boolean isAttribute;
  private final boolean isSigned;
  private final BitSet negativeRows = new BitSet();
  private final ValueOptions options;
  private final boolean decimalComma;
  private final boolean hasReverseWeights;
  private final boolean allowsNegative;
  private final boolean defersMissing;
  private final boolean recordsMissingRows;
  private final BitSet missingRows = new BitSet();
  private final WeightColumn column;
  private final EnumMap<Notation, Integer> firstRowOfNotation = new EnumMap<>(Notation.class);
  private boolean hasNegatives;
  private boolean needsDecimalComma;

  WeightReader(ColumnRole role, FileLayout layout, ValueOptions options, int capacity) {
    kind = layout.kind();
    label = kind.getLabel(role);
    isAttribute = false;
    isSigned = false;
    this.options = options;
    decimalComma = Objects.requireNonNullElse(options.decimalComma(), layout.decimalComma());
    hasReverseWeights = layout.hasColumn(ColumnRole.REVERSE_WEIGHT) || options.allowsAbsentArcs();
    allowsNegative = hasReverseWeights;
    // Only the base snapshot tells an isolated vertex's row from a self-loop that lacks its weight.
    defersMissing = ExportHeader.isUpdate(layout);
    recordsMissingRows =
        !layout.hasColumn(ColumnRole.SOURCE)
            && (defersMissing || layout.hasColumn(ColumnRole.REVERSE_WEIGHT))
            && (role == ColumnRole.WEIGHT || !layout.hasColumn(ColumnRole.WEIGHT));
    column = new WeightColumn(options.weights(), capacity);
  }

  /** Creates the reader of an attribute, which keeps a missing value as {@code NO_ARC}. */
  WeightReader(int attribute, FileLayout layout, ValueOptions tableOptions, int capacity) {
    kind = layout.kind();
    label = tableOptions.attributes().getLabel(attribute);
    isAttribute = true;
    isSigned = tableOptions.attributes().areCoordinates();
    boolean copiesWeight = tableOptions.attributes().copiesWeights();
    allowsNegative = copiesWeight;
    options =
        new ValueOptions(
            new WeightOptions(isSigned, null),
            tableOptions.decimalComma(),
            copiesWeight ? tableOptions.defaultWeight() : null,
            true,
            Map.of(),
            false,
            false,
            AttributeColumns.NONE);
    decimalComma = Objects.requireNonNullElse(options.decimalComma(), layout.decimalComma());
    hasReverseWeights = false;
    defersMissing = false;
    recordsMissingRows = isSigned;
    column = new WeightColumn(options.weights(), capacity);
  }

  /** Returns whether {@link #getColumn} has magnitudes, and {@link #getNegativeRows} the signs. */
  public boolean isSigned() {
    return isSigned;
  }

  /** Removes the values, and returns them in {@code format} with their signs. */
  public long[] takeSignedValues(WeightFormat format) {
    long[] values = column.encodeWeights(format);
    negativeRows.stream().forEach(row -> values[row] |= Long.MIN_VALUE);
    return values;
  }

  public BitSet getNegativeRows() {
    return negativeRows;
  }

  public WeightColumn getColumn() {
    return column;
  }

  public OptionalInt findFirstRow(Notation notation) {
    Integer row = firstRowOfNotation.get(notation);
    return row == null ? OptionalInt.empty() : OptionalInt.of(row);
  }

  /** Returns whether parsing stopped at the file's first weight with a decimal comma. */
  public boolean needsDecimalComma() {
    return needsDecimalComma;
  }

  public boolean hasDecimalComma() {
    return decimalComma;
  }

  /** Returns whether a negative weight means that the arc does not exist. */
  public boolean allowsNegative() {
    return allowsNegative;
  }

  boolean hasNegatives() {
    return hasNegatives;
  }

  public void markNegative() {
    hasNegatives = true;
  }

  /** Returns whether a missing weight means that the arc does not exist. */
  public boolean skipsMissing() {
    return (hasReverseWeights || defersMissing || options.skipsMissingWeights())
        && options.defaultWeight() == null;
  }

  /** Returns whether each missing weight must be passed to {@link #addMissing}. */
  public boolean recordsMissingRows() {
    return recordsMissingRows;
  }

  public BitSet getMissingRows() {
    return missingRows;
  }

  /** Records the form of the next weight. */
  public void markNotation(Notation notation) {
    if (!firstRowOfNotation.containsKey(notation)) {
      firstRowOfNotation.put(notation, column.getCount());
    }
  }

  public void addText(String field) {
    addText(field, false);
  }

  /** With {@code isPrintedNumber}, a point in {@code field} is known to be a decimal mark. */
  public void addText(String field, boolean isPrintedNumber) {
    if (NullMarkers.isNull(field)) {
      addMissing(field.isEmpty() ? "is empty" : NumberParser.explainSyntax(field, false));
      return;
    }
    BigDecimal weight;
    try {
      weight =
          // No coordinate has a thousands separator.
          isSigned
              ? NumberParser.parseNumber(field.replace(',', '.'), false, false)
              : NumberParser.parseNumber(
                  field, decimalComma && !isPrintedNumber, options.decimalComma() != null);
    } catch (InvalidRowException e) {
      needsDecimalComma =
          !decimalComma
              && options.decimalComma() == null
              && NumberParser.requiresDecimalComma(field);
      throw new InvalidRowException(label + " " + e.getMessage());
    }
    if (weight.signum() < 0) {
      addNegative(isSigned ? weight : field);
      return;
    }
    if (decimalComma || isPrintedNumber || field.indexOf('.') < 0) {
      markNotation(Notation.INTEGER);
    } else if (NumberParser.isAmbiguous(field)) {
      markNotation(field.endsWith("0") ? Notation.AMBIGUOUS_WITH_ZERO : Notation.AMBIGUOUS);
    } else {
      markNotation(Notation.DECIMAL);
    }
    column.addWeight(weight);
  }

  public void addNegative(Object value) {
    if (isSigned) {
      negativeRows.set(column.getCount());
      column.addWeight(new BigDecimal(value.toString()).negate());
      return;
    }
    if (isAttribute && !allowsNegative) {
      throw new InvalidRowException("%s '%s' is negative".formatted(label, value));
    }
    if (!allowsNegative()) {
      throw new InvalidRowException(
          "%s '%s' is negative%s".formatted(label, value, kind.describeNegativeWeightRemedy()));
    }
    markNegative();
    column.addNoArc();
  }

  /** Adds a row without a weight; {@code cause} completes the error after the column's role. */
  public void addMissing(String cause) {
    missingRows.set(column.getCount(), recordsMissingRows);
    if (hasReverseWeights && options.defaultWeight() != null) {
      throw new InvalidRowException(
          label
              + " "
              + cause
              + ", and a default weight does not apply to edges with a reverse_weight column; omit --default-weight");
    } else if (skipsMissing()) {
      column.addNoArc();
    } else if (options.defaultWeight() != null) {
      column.addWeight(options.defaultWeight());
    } else {
      throw new InvalidRowException(label + " " + cause + kind.describeMissingWeightRemedy());
    }
  }

  /**
   * Gives the default weight to all rows of a chunk that has no weight column. A table of changes
   * needs none.
   */
  void addDefaults(int rowCount) {
    column.fillWeights(
        Objects.requireNonNullElse(options.defaultWeight(), BigDecimal.ZERO), rowCount);
  }
}
