package dev.braid.core.avro;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/** An immutable map from schema ids to schemas. */
public final class WriterSchemas {
  public static final WriterSchemas NONE = new WriterSchemas(new Int2ObjectOpenHashMap<>());

  private final Int2ObjectOpenHashMap<WriterSchema> schemasById;

  private WriterSchemas(Int2ObjectOpenHashMap<WriterSchema> schemasById) {
    this.schemasById = schemasById;
  }

  public WriterSchemas withSchema(int id, WriterSchema schema) {
    Int2ObjectOpenHashMap<WriterSchema> copy = new Int2ObjectOpenHashMap<>(schemasById);
    copy.put(id, schema);
    return new WriterSchemas(copy);
  }

  public int size() {
    return schemasById.size();
  }

  public boolean hasSchema(int id) {
    return schemasById.containsKey(id);
  }

  /** A missing schema is a bug. Rejecting its record would let a replay differ (R1). */
  public WriterSchema getSchema(int id) {
    WriterSchema schema = schemasById.get(id);
    if (schema == null) {
      throw new IllegalStateException("schema id " + id + " has not been resolved");
    }
    return schema;
  }
}
