package dev.braid.core.schema;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.MemoryBudget;
import dev.braid.core.avro.WriterSchema;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The stored schemas that a worker has used last, of all its jobs. An evicted one is read from the
 * store again. It is thread-safe.
 */
public final class SchemaCache {
  private static final int AREA_DIVISOR = 3;
  private static final int BATCH_DIVISOR = 4;

  /** An evicted schema makes its records wait for the store, so a few always have room. */
  private static final long MIN_LIMIT_BYTES = 1 << 20;

  private record Key(String uniqueName, int id) {}

  private record Entry(WriterSchema schema, AtomicLong lastUse) {}

  /** Each addition replaces the map, so that event loops share it without a lock. */
  private final AtomicReference<Map<Key, Entry>> entries = new AtomicReference<>(Map.of());

  private final AtomicLong useCount = new AtomicLong();
  private final long limitBytes;

  public SchemaCache(MemoryBudget memory) {
    this(Math.max(MIN_LIMIT_BYTES, memory.getLimitBytes(MemoryArea.DECODING) / AREA_DIVISOR));
  }

  SchemaCache(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** A batch keeps evicted schemas reachable, so it takes no further id beyond this size. */
  long getBatchLimitBytes() {
    return limitBytes / BATCH_DIVISOR;
  }

  @Nullable WriterSchema findSchema(String uniqueName, int id) {
    Entry entry = getEntries().get(new Key(uniqueName, id));
    if (entry == null) {
      return null;
    }
    entry.lastUse.set(useCount.incrementAndGet());
    return entry.schema;
  }

  /** Keeps {@code schema} even if it exceeds the limit by itself. */
  void addSchema(String uniqueName, int id, WriterSchema schema) {
    Entry added = new Entry(schema, new AtomicLong(useCount.incrementAndGet()));
    entries.updateAndGet(previous -> copyWithEntry(previous, new Key(uniqueName, id), added));
  }

  /** Unlike {@link #findSchema}, this does not count as a use. */
  boolean hasSchema(String uniqueName, int id) {
    return getEntries().containsKey(new Key(uniqueName, id));
  }

  /** Returns whether schemas that no record has needed yet may take further memory. */
  boolean hasSpareRoom() {
    return sumBytes(getEntries()) < limitBytes / 2;
  }

  /** Adds {@code schema} as the first to be evicted, unless it would evict another. */
  void offerSchema(String uniqueName, int id, WriterSchema schema) {
    Key key = new Key(uniqueName, id);
    Entry added = new Entry(schema, new AtomicLong());
    entries.updateAndGet(
        previous ->
            previous.containsKey(key) || sumBytes(previous) + schema.getMemoryBytes() > limitBytes
                ? previous
                : copyWithEntry(previous, key, added));
  }

  private static long sumBytes(Map<Key, Entry> schemas) {
    return schemas.values().stream().mapToLong(entry -> entry.schema.getMemoryBytes()).sum();
  }

  private Map<Key, Entry> getEntries() {
    return Objects.requireNonNull(entries.get());
  }

  private Map<Key, Entry> copyWithEntry(Map<Key, Entry> previous, Key key, Entry added) {
    Map<Key, Entry> copy = new HashMap<>(previous);
    copy.remove(key);
    long usedBytes = added.schema.getMemoryBytes() + sumBytes(copy);
    while (usedBytes > limitBytes && !copy.isEmpty()) {
      Map.Entry<Key, Entry> oldest =
          Collections.min(
              copy.entrySet(), Comparator.comparingLong(each -> each.getValue().lastUse.get()));
      usedBytes -= oldest.getValue().schema.getMemoryBytes();
      copy.remove(oldest.getKey());
    }
    copy.put(key, added);
    return copy;
  }
}
