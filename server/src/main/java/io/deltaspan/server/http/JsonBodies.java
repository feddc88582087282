package io.deltaspan.server.http;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.CollectionType;
import io.deltaspan.api.SetByPlan;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Parses request bodies strictly, since a misspelled, repeated or trailing filter must not select
 * everything. Errors name the JSON field, not the Java type.
 */
final class JsonBodies {
  /** An element of a list as packed text, and then as a vertex's key, address and index. */
  private static final int BYTES_PER_ELEMENT = 32;

  /** A field, an object or an array, with its entries in hash tables. */
  private static final int BYTES_PER_CONTAINER = 160;

  private static final ObjectReader READER =
      Json.MAPPER
          .copy()
          .setDefaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .registerModule(new SimpleModule().setDeserializerModifier(new StringListPacker()))
          .reader()
          .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .with(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .without(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

  private static final class StringListPacker extends BeanDeserializerModifier {
    @Override
    public JsonDeserializer<?> modifyCollectionDeserializer(
        DeserializationConfig config,
        CollectionType type,
        BeanDescription description,
        JsonDeserializer<?> deserializer) {
      return type.isTypeOrSubTypeOf(List.class) && type.getContentType().hasRawClass(String.class)
          ? new PackedStrings.Deserializer()
          : deserializer;
    }
  }

  private JsonBodies() {}

  /** Estimates the memory of the parsed body and of its handler, without building the body. */
  static long estimateParsedBytes(InputStream body) throws IOException {
    long sizeBytes = 0;
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        if (token.isScalarValue()) {
          sizeBytes += BYTES_PER_ELEMENT + 3L * parser.getTextLength();
        } else if (!token.isStructEnd()) {
          sizeBytes += BYTES_PER_CONTAINER;
        }
      }
    } catch (JsonProcessingException | CharConversionException _) {
      // Parsing stops at the same token, and names the cause.
    }
    return sizeBytes;
  }

  /** A number in a string field keeps its text, so the id 1.10 does not become 1.1. */
  static <T> T parseObject(InputStream body, Class<T> type) throws IOException {
    try (JsonParser parser = READER.createParser(body)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new DeltaspanException(ErrorCode.INVALID_INPUT, "the body must be a JSON object");
      }
      T value = READER.readValue(parser, type);
      if (parser.nextToken() != null) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT, "the body has more content after the JSON object");
      }
      return value;
    } catch (JsonProcessingException failure) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, describeFailure(failure), failure);
    } catch (CharConversionException failure) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, "the body is not UTF-8 text", failure);
    }
  }

  private static String describeFailure(JsonProcessingException failure) {
    if (failure instanceof UnrecognizedPropertyException unknown) {
      return "unknown field '%s'; the fields are %s"
          .formatted(
              formatPath(unknown),
              unknown.getKnownPropertyIds().stream()
                  .map(String::valueOf)
                  .filter(field -> !isSetByPlan(unknown.getReferringClass(), field))
                  .sorted()
                  .collect(Collectors.joining(", ")));
    }
    if (failure instanceof InvalidNullException element) {
      return "field '%s' must not be null".formatted(formatPath(element));
    }
    if (failure instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null) {
      return "field '%s' must be %s"
          .formatted(formatPath(mismatch), describeType(mismatch.getTargetType()));
    }
    JsonLocation location = Objects.requireNonNullElse(failure.getLocation(), JsonLocation.NA);
    return "malformed JSON at line %d, column %d: %s"
        .formatted(location.getLineNr(), location.getColumnNr(), failure.getOriginalMessage());
  }

  private static boolean isSetByPlan(Class<?> type, String field) {
    return type.isRecord()
        && Arrays.stream(type.getRecordComponents())
            .filter(component -> component.isAnnotationPresent(SetByPlan.class))
            .map(JsonSchemas::getFieldName)
            .anyMatch(field::equals);
  }

  private static String formatPath(JsonMappingException failure) {
    return failure.getPath().stream()
        .map(step -> step.getIndex() >= 0 ? "[" + step.getIndex() + "]" : "." + step.getFieldName())
        .collect(Collectors.joining())
        .replaceFirst("^\\.", "");
  }

  private static String describeType(Class<?> type) {
    if (Collection.class.isAssignableFrom(type) || type.isArray()) {
      return "an array";
    }
    if (type.isEnum()) {
      return "one of " + Arrays.toString(type.getEnumConstants());
    }
    return switch (type.getSimpleName()) {
      case "String" -> "a string";
      case "boolean", "Boolean" -> "true or false";
      case "int", "Integer", "long", "Long" -> "an integer";
      default -> "an object";
    };
  }
}
