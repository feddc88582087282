package io.deltaspan.tables.values;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.tables.rows.WeightColumn;
import org.jspecify.annotations.Nullable;

/**
 * The user's choices for weights.
 *
 * @param float64 whether to store doubles even where fixed point would be exact
 * @param roundedDecimalCount the decimals to round to, or null to round nothing
 */
public record WeightOptions(boolean float64, @Nullable Integer roundedDecimalCount) {
  /** Validates the values of {@code --weight-type} and {@code --weight-decimals}. */
  public static WeightOptions parse(@Nullable String weightType, @Nullable Integer weightDecimals) {
    boolean float64 = "float64".equalsIgnoreCase(weightType);
    if (weightType != null && !float64 && !weightType.equalsIgnoreCase("auto")) {
      throw createError(
          "--weight-type must be auto or float64, but is "
              + InvalidRowException.quoteText(weightType));
    }
    if (weightDecimals != null
        && (weightDecimals < 0 || weightDecimals > WeightColumn.MAX_DECIMAL_COUNT)) {
      throw createError(
          "--weight-decimals must be from 0 to "
              + WeightColumn.MAX_DECIMAL_COUNT
              + ", but is "
              + weightDecimals);
    }
    if (weightDecimals != null && float64) {
      throw createError(
          "--weight-decimals selects fixed point, so it excludes --weight-type float64");
    }
    return new WeightOptions(float64, weightDecimals);
  }
}
