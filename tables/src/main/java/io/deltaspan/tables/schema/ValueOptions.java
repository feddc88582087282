package io.deltaspan.tables.schema;

import static io.deltaspan.tables.values.InvalidRowException.createError;
import static io.deltaspan.tables.values.InvalidRowException.quoteText;

import io.deltaspan.tables.values.Direction;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.WeightOptions;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The user's choices for reading the values of a row.
 *
 * @param decimalComma whether the decimal mark is a comma, or null to detect it in each file
 * @param defaultWeight the weight of a row that has none
 * @param skipsMissingWeights whether a row without a weight is skipped
 * @param directionValues the meanings that the user gave to lower-case values of a direction column
 * @param allowsAbsentArcs whether weights are read as if the file had a reverse_weight column
 * @param keepsTotals whether a row that looks like a summary of others is data
 */
public record ValueOptions(
    WeightOptions weights,
    @Nullable Boolean decimalComma,
    @Nullable BigDecimal defaultWeight,
    boolean skipsMissingWeights,
    Map<String, Direction> directionValues,
    boolean allowsAbsentArcs,
    boolean keepsTotals,
    AttributeColumns attributes) {
  private static final Pattern DIRECTION_ENTRY =
      Pattern.compile("(?i)(.*)=\\s*(forward|backward|both|none)\\s*");

  public static final ValueOptions DEFAULT =
      parse(new WeightOptions(false, null), null, null, false, null, false);

  /** Validates the values of the options of the same names. */
  public static ValueOptions parse(
      WeightOptions weights,
      @Nullable String decimalSeparator,
      @Nullable String defaultWeight,
      boolean skipMissingWeights,
      @Nullable List<String> directionValues,
      boolean keepTotals) {
    Boolean decimalComma = parseDecimalComma(decimalSeparator);
    if (defaultWeight != null && skipMissingWeights) {
      throw createError("pass only one of --default-weight and --skip-missing-weights");
    }
    return new ValueOptions(
        weights,
        decimalComma,
        defaultWeight == null ? null : parseDefaultWeight(defaultWeight),
        skipMissingWeights,
        directionValues == null ? Map.of() : parseDirectionValues(directionValues),
        false,
        keepTotals,
        AttributeColumns.NONE);
  }

  /** Returns whether {@code --decimal-separator} is a comma, or null without the option. */
  static @Nullable Boolean parseDecimalComma(@Nullable String decimalSeparator) {
    if (decimalSeparator != null && !decimalSeparator.matches("[.,]")) {
      throw createError(
          "--decimal-separator must be '.' or ',', but is " + quoteText(decimalSeparator));
    }
    return decimalSeparator == null ? null : decimalSeparator.equals(",");
  }

  /** Returns the options of a table that has no weights. */
  public static ValueOptions withoutWeights(boolean keepTotals) {
    return parse(DEFAULT.weights, null, null, false, null, keepTotals);
  }

  public ValueOptions allowAbsentArcs() {
    return new ValueOptions(
        weights,
        decimalComma,
        defaultWeight,
        skipsMissingWeights,
        directionValues,
        true,
        keepsTotals,
        attributes);
  }

  public ValueOptions withAttributes(AttributeColumns newAttributes) {
    return new ValueOptions(
        weights,
        decimalComma,
        defaultWeight,
        skipsMissingWeights,
        directionValues,
        allowsAbsentArcs,
        keepsTotals,
        newAttributes);
  }

  private static Map<String, Direction> parseDirectionValues(List<String> entries) {
    Map<String, Direction> directions = new HashMap<>();
    for (String entry : entries) {
      Matcher parts = DIRECTION_ENTRY.matcher(String.valueOf(entry));
      if (!parts.matches()
          || directions.put(
                  DirectionReader.normalizeValue(parts.group(1)).toLowerCase(Locale.ROOT),
                  Direction.valueOf(parts.group(2).toUpperCase(Locale.ROOT)))
              != null) {
        throw createError(
            "--direction-values needs VALUE=MEANING entries with distinct values and the meanings forward, backward, both or none, but has "
                + quoteText(String.valueOf(entry)));
      }
    }
    return directions;
  }

  private static BigDecimal parseDefaultWeight(String text) {
    String message =
        "--default-weight must be a non-negative number such as 1 or 0.5, but is "
            + quoteText(text);
    try {
      BigDecimal weight = NumberParser.parseNumber(text, false, false);
      if (weight.signum() < 0) {
        throw createError(message);
      }
      return weight;
    } catch (InvalidRowException _) {
      throw createError(message);
    }
  }
}
