package dev.braid.core.record;

import dev.braid.core.avro.AvroCursor;
import dev.braid.core.avro.AvroType;
import dev.braid.core.avro.MalformedAvroException;
import dev.braid.core.avro.WriterSchema;
import dev.braid.core.avro.WriterSchemas;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.SourceColumn;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Validates a whole Avro record against its writer's schema, and locates the declared fields by
 * their names. It is the counterpart of {@link JsonScanner}. journal/avro.md compares it with
 * Apache Avro's reader.
 */
final class AvroScanner {
  private static final int MAX_CACHED_BINDING_COUNT = 256;

  /** Bindings keep their types reachable, also after the worker's cache has evicted those. */
  private static final int MAX_CACHED_TYPE_BYTES = 1 << 20;

  private final FieldIndex topLevelFields;
  private final AvroContainers containers;

  /** Stands for the record itself. */
  private final Field root;

  private final AvroCursor cursor = new AvroCursor();

  /** By the identity of the type. It affects the speed, never the result. */
  private final Map<AvroType, AvroBinding> bindings = new HashMap<>();

  private long cachedTypeBytes;
  private WriterSchemas schemas = WriterSchemas.NONE;

  AvroScanner(FieldIndex topLevelFields, InputRules rules) {
    this.containers = new AvroContainers(rules);
    this.topLevelFields = topLevelFields;
    root = new Field(new SourceColumn("record", ColumnType.VARCHAR, true), 0, topLevelFields);
  }

  void setSchemas(WriterSchemas newSchemas) {
    schemas = newSchemas;
  }

  void releaseBuffer() {
    cursor.releaseBytes();
  }

  /** Sets the fields of the record in {@code [start, end)}. Returns null, or why it is rejected. */
  @Nullable String scanRecord(byte[] bytes, int start, int end) {
    topLevelFields.markMissing();
    if (!RegistryPrefix.hasSchemaId(bytes, start, end - start)) {
      return "the record does not start with a zero byte and a schema id, as the source's format 'avro' requires";
    }
    int id = RegistryPrefix.readSchemaId(bytes, start);
    WriterSchema schema = schemas.getSchema(id);
    if (schema instanceof WriterSchema.Rejected rejected) {
      return "the record has schema id " + id + ", which " + rejected.reason();
    }
    cursor.startRecord(bytes, start, end);
    try {
      cursor.skipBytes(RegistryPrefix.LENGTH);
      getBinding(((WriterSchema.Parsed) schema).type(), root).readValue(cursor, 1);
      cursor.checkEnd();
    } catch (MalformedAvroException malformed) {
      return "invalid Avro for schema id " + id + ": " + malformed.getMessage();
    }
    return root.getJsonType() == JsonType.OBJECT
        ? null
        : "the value with schema id " + id + " is not an Avro record or map";
  }

  /**
   * Stores the valid value of {@code type} in {@code [start, end)} in the field {@code element}.
   */
  void scanElement(byte[] bytes, int start, int end, AvroType type, Field element) {
    topLevelFields.markMissing();
    cursor.startValidatedValue(bytes, start, end);
    getBinding(type, element).readValue(cursor, 1);
  }

  /** A scanner reads either records or elements, so {@code field} is the same in all calls. */
  private AvroBinding getBinding(AvroType type, Field field) {
    AvroBinding binding = bindings.get(type);
    if (binding == null) {
      if (bindings.size() == MAX_CACHED_BINDING_COUNT || cachedTypeBytes > MAX_CACHED_TYPE_BYTES) {
        bindings.clear();
        cachedTypeBytes = 0;
      }
      cachedTypeBytes += type.getMemoryBytes();
      binding = containers.bindValue(type, field);
      bindings.put(type, binding);
    }
    return binding;
  }
}
