package dev.braid.core.record;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The logical types that the schema in a Kafka Connect envelope gives to the declared columns. */
final class ConnectSchema {
  /** One element of a struct's {@code fields}. Only a nested struct has {@code members}. */
  private record FieldSchema(
      FieldIndex.Match match,
      @Nullable LogicalType type,
      @Nullable String scale,
      @Nullable JsonCursor members) {}

  private record Conversion(Field field, LogicalType type, @Nullable String scale) {}

  private final List<Conversion> conversions = new ArrayList<>();

  /** Reads the {@code schema} of a struct whose declared members are {@code fields}. */
  static ConnectSchema parseSchema(JsonCursor schema, @Nullable FieldIndex fields) {
    ConnectSchema result = new ConnectSchema();
    while (fields != null && schema.moveToNext()) {
      if (schema.getName().equals("fields")) {
        result.conversions.clear();
        result.addConversions(schema.openValue(), fields);
      }
    }
    return result;
  }

  /** Replaces the encoded values of the scanned fields by those that they represent. */
  void convertValues() {
    for (Conversion conversion : conversions) {
      conversion.type.convertValue(conversion.field, conversion.scale);
    }
  }

  /** The nesting of the declared columns bounds the recursion. */
  private void addConversions(JsonCursor elements, FieldIndex fields) {
    Map<Field, FieldSchema> schemas = new LinkedHashMap<>();
    while (elements.moveToNext()) {
      FieldSchema schema = parseField(elements.openValue(), fields);
      if (schema != null) {
        schemas.merge(
            schema.match.field(),
            schema,
            (earlier, later) ->
                earlier.match.isExact() && !later.match.isExact() ? earlier : later);
      }
    }
    schemas.forEach(
        (field, schema) -> {
          if (field.members != null && schema.members != null) {
            addConversions(schema.members, field.members);
          } else if (field.members == null && schema.type != null) {
            conversions.add(new Conversion(field, schema.type, schema.scale));
          }
        });
  }

  /** Returns null if {@code fields} does not declare the field. */
  private static @Nullable FieldSchema parseField(JsonCursor schema, FieldIndex fields) {
    FieldIndex.Match match = null;
    LogicalType type = null;
    String scale = null;
    JsonCursor members = null;
    while (schema.moveToNext()) {
      switch (schema.getName()) {
        case "field" -> match = fields.findField(schema.getText());
        case "name" -> type = LogicalType.findByName(schema.getText());
        case "parameters" -> scale = schema.openValue().findText("scale");
        case "fields" -> members = schema.openValue();
        default -> {}
      }
    }
    return match == null ? null : new FieldSchema(match, type, scale, members);
  }
}
