package dev.braid.core.avro;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The part of an Apache Avro {@link Schema} that decoding needs. It keeps no reference to that,
 * which takes ten times its text. It is immutable once {@link #convertSchema} has returned, and a
 * recursive record makes it cyclic.
 */
public final class AvroType {
  private static final AvroType[] NO_CHILDREN = {};
  private static final List<String> ATTRIBUTE_NAMES =
      List.of("logicalType", "connect.name", "precision", "scale");
  private static final int OBJECT_BYTES = 64;

  /** What a type has besides its children. {@code names} are those of fields or symbols. */
  private record Details(
      Schema.Type kind, int fixedSize, NameList names, Map<String, Object> attributes) {}

  /** Types other than records and enums are shared within a schema if they have equal keys. */
  private record SharingKey(Details details, List<AvroType> children) {}

  private final Schema.Type kind;

  /** The fields of a record, the branches of a union, or the one type in an array or a map. */
  private final AvroType[] children;

  private final Details details;
  private final Map<Integer, List<String>> aliasesByField = new HashMap<>(0);
  private long memoryBytes;

  private AvroType(Details details, int childCount) {
    this.details = details;
    this.kind = details.kind;
    this.children = childCount == 0 ? NO_CHILDREN : new AvroType[childCount];
  }

  /** Throws {@link IllegalArgumentException} if {@code schema} is nested too deeply. */
  static AvroType convertSchema(Schema schema) {
    return new Conversion().convertSchema(schema, 1);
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
    return details.names.get(index);
  }

  public List<String> listFieldAliases(int index) {
    return aliasesByField.getOrDefault(index, List.of());
  }

  public List<String> listSymbols() {
    return details.names;
  }

  public int getFixedSize() {
    return details.fixedSize;
  }

  /** Returns one of {@link #ATTRIBUTE_NAMES}, whether or not the library accepts its value. */
  public @Nullable Object findAttribute(String name) {
    return details.attributes.get(name);
  }

  /** Estimates the heap of this type and of those that were first used inside it. */
  public long getMemoryBytes() {
    return memoryBytes;
  }

  /**
   * Returns whether all bytes give the same fields and values under both types. The names of types,
   * aliases, defaults and documentation may differ.
   */
  boolean hasSameEncoding(AvroType other) {
    Set<List<AvroType>> visitedPairs = new HashSet<>();
    ArrayDeque<List<AvroType>> pendingPairs = new ArrayDeque<>(List.of(List.of(this, other)));
    for (List<AvroType> pair; (pair = pendingPairs.poll()) != null; ) {
      AvroType first = pair.get(0);
      AvroType second = pair.get(1);
      if (visitedPairs.add(pair)) {
        if (!first.details.equals(second.details)
            || first.children.length != second.children.length) {
          return false;
        }
        IntStream.range(0, first.children.length)
            .forEach(
                index -> pendingPairs.add(List.of(first.children[index], second.children[index])));
      }
    }
    return true;
  }

  private static final class Conversion {
    private final Map<String, AvroType> namedTypes = new HashMap<>();
    private final Map<SharingKey, AvroType> sharedTypes = new HashMap<>();
    private long totalBytes;

    AvroType convertSchema(Schema schema, int depth) {
      AvroType known = hasNames(schema) ? namedTypes.get(schema.getFullName()) : null;
      if (known != null) {
        return known;
      }
      if (depth > AvroCursor.MAX_DEPTH) {
        throw new IllegalArgumentException(
            "its nesting exceeds " + AvroCursor.MAX_DEPTH + " levels");
      }
      long previousBytes = totalBytes;
      List<Schema> parts = listParts(schema);
      AvroType type = new AvroType(copyDetails(schema), parts.size());
      if (hasNames(schema)) {
        namedTypes.put(schema.getFullName(), type);
      }
      if (type.kind == Schema.Type.RECORD) {
        copyAliases(schema, type);
      }
      Arrays.setAll(type.children, index -> convertSchema(parts.get(index), depth + 1));
      AvroType shared =
          hasNames(schema)
              ? null
              : sharedTypes.putIfAbsent(new SharingKey(type.details, List.of(type.children)), type);
      if (shared != null) {
        return shared;
      }
      totalBytes += 4L * OBJECT_BYTES + 4L * parts.size() + type.details.names.getMemoryBytes();
      type.details.attributes.values().forEach(this::countObject);
      type.memoryBytes = totalBytes - previousBytes;
      return type;
    }

    private void copyAliases(Schema record, AvroType type) {
      for (Schema.Field field : record.getFields()) {
        if (!field.aliases().isEmpty()) {
          type.aliasesByField.put(field.pos(), field.aliases().stream().sorted().toList());
          field.aliases().forEach(this::countObject);
        }
      }
    }

    private void countObject(Object value) {
      totalBytes += 2L * OBJECT_BYTES + value.toString().length();
    }

    private static boolean hasNames(Schema schema) {
      return schema.getType() == Schema.Type.RECORD || schema.getType() == Schema.Type.ENUM;
    }

    private static Details copyDetails(Schema schema) {
      Schema.Type kind = schema.getType();
      List<String> names =
          switch (kind) {
            case RECORD -> schema.getFields().stream().map(Schema.Field::name).toList();
            case ENUM -> schema.getEnumSymbols();
            default -> List.of();
          };
      Map<String, Object> attributes = new HashMap<>();
      if (!hasNames(schema)) {
        ATTRIBUTE_NAMES.forEach(name -> attributes.computeIfAbsent(name, schema::getObjectProp));
      }
      return new Details(
          kind,
          kind == Schema.Type.FIXED ? schema.getFixedSize() : 0,
          new NameList(names),
          Map.copyOf(attributes));
    }

    private static List<Schema> listParts(Schema schema) {
      return switch (schema.getType()) {
        case RECORD -> schema.getFields().stream().map(Schema.Field::schema).toList();
        case UNION -> schema.getTypes();
        case ARRAY -> List.of(schema.getElementType());
        case MAP -> List.of(schema.getValueType());
        default -> List.of();
      };
    }
  }
}
