package dev.braid.core.avro;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The part of an Apache Avro {@link Schema} that decoding needs. It is immutable once {@link
 * #convertSchema} has returned, and a recursive record makes it cyclic.
 */
public final class AvroType {
  private static final AvroType[] NO_CHILDREN = {};

  private final Schema.Type kind;

  /** The fields of a record, the branches of a union, or the one type in an array or a map. */
  private final AvroType[] children;

  private final Schema schema;

  private AvroType(Schema schema, int childCount) {
    this.schema = schema;
    this.kind = schema.getType();
    this.children = childCount == 0 ? NO_CHILDREN : new AvroType[childCount];
  }

  /** Throws {@link IllegalArgumentException} if {@code schema} is nested too deeply. */
  static AvroType convertSchema(Schema schema) {
    return convertSchema(schema, new HashMap<>(), 1);
  }

  public Schema.Type getKind() {
    return kind;
  }

  public int getChildCount() {
    return children.length;
  }

  public AvroType getChild(int index) {
    return children[index];
  }

  public String getFieldName(int index) {
    return schema.getFields().get(index).name();
  }

  public List<String> listFieldAliases(int index) {
    return schema.getFields().get(index).aliases().stream().sorted().toList();
  }

  public List<String> listSymbols() {
    return schema.getEnumSymbols();
  }

  public int getFixedSize() {
    return schema.getFixedSize();
  }

  /** Returns an attribute such as {@code logicalType}, whether or not the library knows it. */
  public @Nullable Object findAttribute(String name) {
    return schema.getObjectProp(name);
  }

  private static AvroType convertSchema(Schema schema, Map<String, AvroType> records, int depth) {
    boolean isRecord = schema.getType() == Schema.Type.RECORD;
    AvroType known = isRecord ? records.get(schema.getFullName()) : null;
    if (known != null) {
      return known;
    }
    if (depth > AvroCursor.MAX_DEPTH) {
      throw new IllegalArgumentException("its nesting exceeds " + AvroCursor.MAX_DEPTH + " levels");
    }
    List<Schema> parts = listParts(schema);
    AvroType type = new AvroType(schema, parts.size());
    if (isRecord) {
      records.put(schema.getFullName(), type);
    }
    for (int index = 0; index < parts.size(); index++) {
      type.children[index] = convertSchema(parts.get(index), records, depth + 1);
    }
    return type;
  }

  private static List<Schema> listParts(Schema schema) {
    return switch (schema.getType()) {
      case RECORD -> schema.getFields().stream().map(Schema.Field::schema).toList();
      case UNION -> new ArrayList<>(schema.getTypes());
      case ARRAY -> List.of(schema.getElementType());
      case MAP -> List.of(schema.getValueType());
      default -> List.of();
    };
  }
}
