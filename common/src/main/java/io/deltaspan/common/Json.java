package io.deltaspan.common;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The one JSON mapping: snake_case names, nulls omitted, unknown fields ignored, exact decimals.
 */
public final class Json {
  /** The exact sum of doubles has up to about 1,400 digits. */
  private static final int MAX_NUMBER_LENGTH = 2000;

  public static final ObjectMapper MAPPER =
      new ObjectMapper(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNumberLength(MAX_NUMBER_LENGTH).build())
                  .build())
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** For log entries and job specifications, where an ignored field would change the effect. */
  public static final ObjectMapper STRICT_MAPPER =
      MAPPER.copy().enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private Json() {}

  public static byte[] encode(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Parses {@code content}; malformed JSON fails with {@code INVALID_INPUT}. */
  public static <T> T decode(byte[] content, Class<T> type) {
    return decodeWith(MAPPER, content, type);
  }

  /** Like {@link #decode}, but also fails at a field that {@code type} lacks. */
  public static <T> T decodeStrictly(byte[] content, Class<T> type) {
    return decodeWith(STRICT_MAPPER, content, type);
  }

  private static <T> T decodeWith(ObjectMapper mapper, byte[] content, Class<T> type) {
    try {
      return mapper.readValue(content, type);
    } catch (IOException failure) {
      throw describeMalformed(failure);
    }
  }

  static DeltaspanException describeMalformed(IOException failure) {
    return new DeltaspanException(
        ErrorCode.INVALID_INPUT, "malformed JSON: " + failure.getMessage(), failure);
  }

  public static JsonNode toTree(Object value) {
    return MAPPER.valueToTree(value);
  }

  public static <T> T fromTree(JsonNode tree, Class<T> type) {
    return MAPPER.convertValue(tree, type);
  }
}
