package dev.braid.core.record;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The logical types that the schema in a Kafka Connect envelope gives to the declared columns. */
final class ConnectSchema {
  /** Only a struct has {@code members}, and only an array has the JSON of its {@code items}. */
  private record FieldSchema(
      @Nullable String fieldName,
      @Nullable LogicalType type,
      @Nullable String scale,
      @Nullable JsonCursor members,
      byte @Nullable [] items) {}

  private final List<Runnable> conversions = new ArrayList<>();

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

  /** Reads the schema of an array's elements, which are scanned into {@code element}. */
  static ConnectSchema parseElementSchema(byte[] json, Field element) {
    ConnectSchema result = new ConnectSchema();
    result.addConversion(element, parseField(new JsonCursor(json, 0, json.length)));
    return result;
  }

  /** Replaces the encoded values of the scanned fields by those that they represent. */
  void convertValues() {
    for (int index = 0; index < conversions.size(); index++) {
      conversions.get(index).run();
    }
  }

  /** The nesting of the declared columns bounds the recursion. */
  private void addConversions(JsonCursor elements, FieldIndex fields) {
    Map<Field, FieldSchema> schemas = new LinkedHashMap<>();
    Set<Field> exactMatches = new HashSet<>();
    while (elements.moveToNext()) {
      FieldSchema schema = parseField(elements.openValue());
      FieldIndex.Match match = schema.fieldName == null ? null : fields.findField(schema.fieldName);
      if (match != null && (match.isExact() || !exactMatches.contains(match.field()))) {
        schemas.put(match.field(), schema);
        if (match.isExact()) {
          exactMatches.add(match.field());
        }
      }
    }
    schemas.forEach(this::addConversion);
  }

  private void addConversion(Field field, FieldSchema schema) {
    JsonArray array = field.value.array;
    byte[] items = schema.items;
    LogicalType type = schema.type;
    if (array != null && items != null) {
      conversions.add(() -> array.applySchema(items));
    } else if (field.members != null && schema.members != null) {
      addConversions(schema.members, field.members);
    } else if (field.members == null && type != null) {
      String scale = schema.scale;
      conversions.add(() -> type.convertValue(field, scale));
    }
  }

  private static FieldSchema parseField(JsonCursor schema) {
    String fieldName = null;
    byte[] items = null;
    LogicalType type = null;
    String scale = null;
    JsonCursor members = null;
    while (schema.moveToNext()) {
      switch (schema.getName()) {
        case "field" -> fieldName = schema.getText();
        case "items" -> items = schema.copyValue();
        case "name" -> type = LogicalType.findByName(schema.getText());
        case "parameters" -> scale = schema.openValue().findText("scale");
        case "fields" -> members = schema.openValue();
        default -> {}
      }
    }
    return new FieldSchema(fieldName, type, scale, members, items);
  }
}
