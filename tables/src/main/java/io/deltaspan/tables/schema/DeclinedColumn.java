package io.deltaspan.tables.schema;

import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.Separator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * A column that is named like an edge id or a direction, but is ignored because its first value is
 * text or a compass point. A later value of the other kind is an error, so that the order of the
 * rows does not decide the graph.
 */
public final class DeclinedColumn {
  private static final int MAX_CACHED_COUNT = 32;

  private final ColumnRole role;
  private final String name;
  private final ValueOptions options;
  private final List<byte[]> acceptedValues = new ArrayList<>();

  public DeclinedColumn(ColumnRole role, String name, ValueOptions options) {
    this.role = role;
    this.name = name;
    this.options = options;
  }

  /** Returns whether a column with {@code value} holds something else than {@code role}. */
  static boolean declinesRole(ColumnRole role, String value, ValueOptions options) {
    if (role == ColumnRole.EDGE_ID) {
      return !NumberParser.isNumeric(Separator.trimField(value));
    }
    String normal = DirectionReader.normalizeValue(value);
    return !options.directionValues().containsKey(normal.toLowerCase(Locale.ROOT))
        && (normal.isEmpty() || ColumnNames.matchesName(ColumnNames.COMPASS_DIRECTION, normal));
  }

  /**
   * Returns whether all values between two bounds are accepted. If both start with ASCII above the
   * digits, none is a number, whether the bytes are ordered with or without a sign.
   */
  public boolean acceptsRange(byte[] minValue, byte[] maxValue) {
    return role == ColumnRole.EDGE_ID
        && Stream.of(minValue, maxValue).allMatch(bound -> bound.length > 0 && bound[0] > '9');
  }

  public boolean acceptsValue(byte[] bytes, int start, int end) {
    if (role == ColumnRole.EDGE_ID && NumberParser.hasWordCharacter(bytes, start, end)) {
      return true;
    }
    for (int index = 0; index < acceptedValues.size(); index++) {
      byte[] value = acceptedValues.get(index);
      if (Arrays.equals(bytes, start, end, value, 0, value.length)) {
        return true;
      }
    }
    boolean isAccepted =
        declinesRole(role, new String(bytes, start, end - start, StandardCharsets.UTF_8), options);
    if (isAccepted && role == ColumnRole.DIRECTION && acceptedValues.size() < MAX_CACHED_COUNT) {
      acceptedValues.add(Arrays.copyOfRange(bytes, start, end));
    }
    return isAccepted;
  }

  public void validateValue(byte[] bytes, int start, int end) {
    if (!acceptsValue(bytes, start, end)) {
      throw new InvalidRowException(
          "the column %s has the value %s, but its first is %s; make all its values one kind%s, or ignore it with --columns %s=-"
              .formatted(
                  InvalidRowException.quoteText(name),
                  InvalidRowException.quoteText(Lines.decodeText(bytes, start, end)),
                  role == ColumnRole.EDGE_ID ? "text or missing" : "a compass point or missing",
                  role == ColumnRole.EDGE_ID
                      ? ""
                      : ", give the others a meaning with --direction-values",
                  role.getName()));
    }
  }
}
