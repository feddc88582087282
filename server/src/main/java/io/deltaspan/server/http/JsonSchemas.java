package io.deltaspan.server.http;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.common.Json;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import org.jspecify.annotations.Nullable;

/** Derives OpenAPI schemas from the API's records, and collects them in {@code components}. */
record JsonSchemas(ObjectNode components) {
  ObjectNode describeType(Type genericType) {
    JavaType type = Json.MAPPER.constructType(genericType);
    Class<?> rawClass = type.getRawClass();
    ObjectNode schema = Json.MAPPER.createObjectNode();
    if (rawClass == byte[].class) {
      return schema.put("type", "string").put("format", "binary");
    } else if (type.isArrayType() || type.isCollectionLikeType()) {
      return schema.put("type", "array").set("items", describeType(type.getContentType()));
    } else if (type.isMapLikeType()) {
      schema.put("type", "object");
      return schema.set("additionalProperties", describeType(type.getContentType()));
    } else if (rawClass.isEnum()) {
      return schema.put("type", "string").set("enum", Json.toTree(rawClass.getEnumConstants()));
    } else if (rawClass.isRecord()) {
      return schema.put("$ref", "#/components/schemas/" + addRecord(rawClass));
    }
    return switch (rawClass.getSimpleName()) {
      case "String" -> schema.put("type", "string");
      case "boolean", "Boolean" -> schema.put("type", "boolean");
      case "int", "Integer" -> schema.put("type", "integer").put("format", "int32");
      case "long", "Long" -> schema.put("type", "integer").put("format", "int64");
      case "double", "Double" -> schema.put("type", "number").put("format", "double");
      default -> throw new IllegalArgumentException("no schema for " + type);
    };
  }

  /**
   * Returns the schema's name. A request refuses unknown fields, and its primitives default to 0.
   */
  private String addRecord(Class<?> type) {
    String name = type.getName().replaceAll(".*\\.|\\$", "");
    if (components.has(name)) {
      return name;
    }
    boolean isRequest = name.contains("Request");
    ObjectNode schema = components.putObject(name).put("type", "object");
    if (isRequest) {
      schema.put("additionalProperties", false);
    }
    for (RecordComponent component : type.getRecordComponents()) {
      String field = getFieldName(component);
      schema.withObjectProperty("properties").set(field, describeType(component.getGenericType()));
      boolean isOptional =
          component.getAnnotatedType().isAnnotationPresent(Nullable.class)
              || (isRequest && component.getType().isPrimitive());
      if (!isOptional) {
        schema.withArrayProperty("required").add(field);
      }
    }
    return name;
  }

  static String getFieldName(RecordComponent component) {
    return PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(component.getName());
  }
}
