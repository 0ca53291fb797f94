package dev.braid.core.schema;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.MemoryBudget;
import dev.braid.core.avro.WriterSchema;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored schemas that a worker has used last, of all its jobs. An evicted one is read from the
 * store again. It is thread-safe.
 */
public final class SchemaCache {
  private static final int AREA_DIVISOR = 3;
  private static final int BATCH_DIVISOR = 4;

  private record Key(String uniqueName, int id) {}

  private final Map<Key, WriterSchema> schemas =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final long limitBytes;
  private long usedBytes;

  public SchemaCache(MemoryBudget memory) {
    this(memory.getLimitBytes(MemoryArea.DECODING) / AREA_DIVISOR);
  }

  SchemaCache(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** A batch keeps evicted schemas reachable, so it takes no further id beyond this size. */
  long getBatchLimitBytes() {
    return limitBytes / BATCH_DIVISOR;
  }

  synchronized @Nullable WriterSchema findSchema(String uniqueName, int id) {
    return schemas.get(new Key(uniqueName, id));
  }

  /** Keeps {@code schema} even if it exceeds the limit by itself. */
  synchronized void addSchema(String uniqueName, int id, WriterSchema schema) {
    if (schemas.putIfAbsent(new Key(uniqueName, id), schema) == null) {
      usedBytes += schema.getMemoryBytes();
    }
    Iterator<WriterSchema> oldest = schemas.values().iterator();
    while (usedBytes > limitBytes && schemas.size() > 1) {
      usedBytes -= oldest.next().getMemoryBytes();
      oldest.remove();
    }
  }
}
