package io.deltaspan.common;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.zip.InflaterInputStream;

/**
 * An immutable JSON value, held deflated: about a tenth of the size of its tree. Inside another
 * document it is a base64 string. Any other value there is read as the content itself, which is how
 * version 1 of the catalog stored it.
 */
@JsonDeserialize(using = PackedJson.Deserializer.class)
public final class PackedJson {
  public static final PackedJson EMPTY_OBJECT = pack(Map.of());

  private final byte[] deflated;
  private volatile long jsonBytes;

  private PackedJson(byte[] deflated) {
    this.deflated = deflated;
  }

  public static PackedJson pack(Object value) {
    return deflate(Json.encode(value));
  }

  /** Wraps the result of {@link #getDeflated} without copying it. */
  public static PackedJson wrapDeflated(byte[] deflated) {
    return new PackedJson(deflated);
  }

  /** Ignores unknown fields. */
  public <T> T unpack(Class<T> type) {
    return parseWith(Json.MAPPER, type);
  }

  /** Fails with {@code INVALID_INPUT} at a field that {@code type} lacks. */
  public <T> T unpackStrictly(Class<T> type) {
    return parseWith(Json.STRICT_MAPPER, type);
  }

  /**
   * Returns this value with other integers in the fields, or their arrays, that {@code isSelected}.
   */
  public PackedJson replaceIntegers(Predicate<String> isSelected, LongUnaryOperator replacement) {
    try (JsonParser parser = Json.MAPPER.createParser(openJson())) {
      parser.nextToken();
      return copyValue(parser, isSelected, replacement);
    } catch (IOException failure) {
      throw Json.describeMalformed(failure);
    }
  }

  private static PackedJson copyValue(
      JsonParser parser, Predicate<String> isSelected, LongUnaryOperator replacement)
      throws IOException {
    ByteArrayOutputStream json = new ByteArrayOutputStream();
    try (JsonGenerator generator = Json.MAPPER.createGenerator(json)) {
      int depth = 0;
      boolean replaces = false;
      do {
        JsonToken token = parser.currentToken();
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        if (token == JsonToken.FIELD_NAME) {
          replaces = isSelected.test(parser.currentName());
        }
        if (replaces && token == JsonToken.VALUE_NUMBER_INT) {
          generator.writeNumber(replacement.applyAsLong(parser.getLongValue()));
        } else if (token.isNumeric()) {
          // A plain copy would round a decimal to a double.
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
      } while (depth > 0 && parser.nextToken() != null);
    }
    return deflate(json.toByteArray());
  }

  /** Returns the size of the inflated text. */
  public long countJsonBytes() {
    if (jsonBytes == 0) {
      try (InputStream input = openJson()) {
        jsonBytes = input.transferTo(OutputStream.nullOutputStream());
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    return jsonBytes;
  }

  public int getSizeBytes() {
    return deflated.length;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PackedJson packed && Arrays.equals(deflated, packed.deflated);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(deflated);
  }

  /** Returns the internal array, which must not be modified. */
  @JsonValue
  public byte[] getDeflated() {
    return deflated;
  }

  private static PackedJson deflate(byte[] json) {
    return new PackedJson(Deflate.compressBytes(json));
  }

  /** Streams the text, so that a field that {@code type} ignores takes no memory. */
  private <T> T parseWith(ObjectMapper mapper, Class<T> type) {
    try (InputStream input = openJson()) {
      return mapper.readValue(input, type);
    } catch (IOException failure) {
      throw Json.describeMalformed(failure);
    }
  }

  private InputStream openJson() {
    return new InflaterInputStream(new ByteArrayInputStream(deflated));
  }

  static final class Deserializer extends JsonDeserializer<PackedJson> {
    @Override
    public PackedJson deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (parser.hasToken(JsonToken.VALUE_STRING)
          || parser.hasToken(JsonToken.VALUE_EMBEDDED_OBJECT)) {
        return new PackedJson(parser.getBinaryValue());
      }
      return copyValue(parser, _ -> false, LongUnaryOperator.identity());
    }
  }
}
