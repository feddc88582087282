package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.InvalidRowException.quoteText;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The user's choices for reading the values of a row.
 *
 * @param decimalComma whether the decimal mark is a comma, or null to detect it in each file
 * @param defaultWeight the weight of a row that has none
 * @param skipsMissingWeights whether a row without a weight is skipped
 */
public record ValueOptions(
    WeightOptions weights,
    @Nullable Boolean decimalComma,
    @Nullable BigDecimal defaultWeight,
    boolean skipsMissingWeights) {
  public static final ValueOptions DEFAULT =
      parse(new WeightOptions(false, null), null, null, false);

  /** Validates the values of the options of the same names. */
  public static ValueOptions parse(
      WeightOptions weights,
      @Nullable String decimalSeparator,
      @Nullable String defaultWeight,
      boolean skipMissingWeights) {
    if (decimalSeparator != null && !decimalSeparator.matches("[.,]")) {
      throw createError(
          "--decimal-separator must be '.' or ',', but is " + quoteText(decimalSeparator));
    }
    if (defaultWeight != null && skipMissingWeights) {
      throw createError("pass only one of --default-weight and --skip-missing-weights");
    }
    return new ValueOptions(
        weights,
        decimalSeparator == null ? null : decimalSeparator.equals(","),
        defaultWeight == null ? null : parseDefaultWeight(defaultWeight),
        skipMissingWeights);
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

  private static DeltaspanException createError(String message) {
    return new DeltaspanException(ErrorCode.INVALID_INPUT, message);
  }
}
