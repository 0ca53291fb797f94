package dev.braid.core.record;

import dev.braid.base.bytes.ByteWords;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a declared field by the bytes of its name: a hash table with linear probing. */
final class FieldIndex {
  private static final int BUCKETS_PER_FIELD = 16;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** A name of up to 16 bytes is identified by its length and its first and last eight bytes. */
  private record Entry(Field field, long head, long tail, int length) {}

  private final Field[] fields;
  private final @Nullable Entry[] buckets;
  private final MemberPrediction firstMember = new MemberPrediction(0);

  /** Indexes the fields of {@code columns} at index {@code level} of their paths. */
  FieldIndex(List<Field> columns, int level) {
    Map<String, List<Field>> columnsByName =
        columns.stream()
            .collect(
                Collectors.groupingBy(
                    field -> field.column.listFieldNames().get(level),
                    LinkedHashMap::new,
                    Collectors.toList()));
    fields =
        columnsByName.values().stream()
            .map(group -> createField(group, level))
            .toArray(Field[]::new);
    buckets = new Entry[Integer.highestOneBit(BUCKETS_PER_FIELD * (fields.length + 1))];
    for (Field field : fields) {
      int length = field.name.length;
      long head = readHead(field.name, 0, length);
      long tail = readTail(field.name, 0, length);
      int bucket = computeBucket(head, tail);
      while (buckets[bucket] != null) {
        bucket = (bucket + 1) & (buckets.length - 1);
      }
      buckets[bucket] = new Entry(field, head, tail, length);
    }
  }

  /** Marks all fields as missing, at all levels. */
  void markMissing() {
    for (Field field : fields) {
      field.markMissing();
      if (field.members != null) {
        field.members.markMissing();
      }
    }
  }

  /** Returns the first enclosing field, at any level, that holds neither an object nor null. */
  @Nullable Field findMistypedParent() {
    for (Field field : fields) {
      if (field.members != null) {
        JsonType type = field.getJsonType();
        Field mistyped =
            type == JsonType.OBJECT
                ? field.members.findMistypedParent()
                : type == JsonType.MISSING || type == JsonType.NULL ? null : field;
        if (mistyped != null) {
          return mistyped;
        }
      }
    }
    return null;
  }

  MemberPrediction getFirstMember() {
    return firstMember;
  }

  @Nullable Field findField(byte[] name, int offset, int length) {
    long head = readHead(name, offset, length);
    long tail = readTail(name, offset, length);
    for (int bucket = computeBucket(head, tail); ; bucket = (bucket + 1) & (buckets.length - 1)) {
      Entry entry = buckets[bucket];
      if (entry == null) {
        return null;
      }
      if (entry.head == head
          && entry.tail == tail
          && entry.length == length
          && (length <= 2 * Long.BYTES
              || Arrays.equals(entry.field.name, 0, length, name, offset, offset + length))) {
        return entry.field;
      }
    }
  }

  private static Field createField(List<Field> columns, int level) {
    Field first = columns.get(0);
    return first.column.listFieldNames().size() == level + 1
        ? first
        : new Field(first.column, level, new FieldIndex(columns, level + 1));
  }

  private int computeBucket(long head, long tail) {
    return (int) (((head + 31 * tail) * HASH_MULTIPLIER) >>> 48) & (buckets.length - 1);
  }

  private static long readHead(byte[] name, int offset, int length) {
    return ByteWords.readPrefix(name, offset, length);
  }

  private static long readTail(byte[] name, int offset, int length) {
    return length > Long.BYTES ? ByteWords.readWord(name, offset + length - Long.BYTES) : 0;
  }
}
