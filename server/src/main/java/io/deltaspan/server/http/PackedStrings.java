package io.deltaspan.server.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * An immutable list of strings in two arrays. A million ids as objects would take five times the
 * memory, and lengthen every garbage collection while they live.
 */
final class PackedStrings extends AbstractList<String> implements RandomAccess {
  private final StringBuilder characters = new StringBuilder();
  private final IntArrayList offsets = IntArrayList.of(0);

  @Override
  public String get(int index) {
    return characters.substring(offsets.getInt(index), offsets.getInt(index + 1));
  }

  @Override
  public int size() {
    return offsets.size() - 1;
  }

  /** Reads an array of strings, in which a number keeps its text. */
  static final class Deserializer extends JsonDeserializer<List<String>> {
    @Override
    public List<String> deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (!parser.isExpectedStartArrayToken()) {
        throw MismatchedInputException.from(parser, List.class, "expected an array");
      }
      PackedStrings strings = new PackedStrings();
      for (JsonToken token; (token = parser.nextToken()) != JsonToken.END_ARRAY; ) {
        if (!token.isScalarValue() || token == JsonToken.VALUE_NULL) {
          throw JsonMappingException.wrapWithPath(
              MismatchedInputException.from(parser, String.class, "expected a string"),
              strings,
              strings.size());
        }
        strings.characters.append(
            parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
        strings.offsets.add(strings.characters.length());
      }
      return strings;
    }
  }
}
