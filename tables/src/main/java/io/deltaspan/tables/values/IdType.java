package io.deltaspan.tables.values;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The values of {@code --id-type}. */
public enum IdType {
  /** Text if any vertex id is text, else integers. */
  AUTO,
  /** Integers, which may be written as {@code 1e+05}. */
  INTEGER,
  TEXT;

  public static IdType parse(@Nullable String text) {
    return Arrays.stream(values())
        .filter(type -> type.name().equalsIgnoreCase(Objects.requireNonNullElse(text, "auto")))
        .findFirst()
        .orElseThrow(
            () ->
                createError(
                    "--id-type must be auto, integer or text, but is "
                        + InvalidRowException.quoteText(String.valueOf(text))));
  }
}
