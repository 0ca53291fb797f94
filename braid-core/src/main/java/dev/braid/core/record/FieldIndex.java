package dev.braid.core.record;

import dev.braid.base.bytes.ByteWords;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.SourceColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds a declared field by the bytes of its name: a hash table with linear probing. The hash
 * ignores the case of ASCII letters, so one probe finds the exact name or another spelling.
 */
final class FieldIndex {
  private static final int BUCKETS_PER_FIELD = 16;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** A declared name has at most 128 characters. */
  private static final int MAX_NAME_BYTES = 512;

  /** The bit that distinguishes the cases of an ASCII letter, in each byte. */
  private static final long CASE_BITS = 0x20 * JsonText.LOW_BITS;

  /** A field, and whether the name has the declared letter case. */
  record Match(Field field, boolean isExact) {}

  /** A name of up to 16 bytes is identified by its length and its first and last eight bytes. */
  private record Entry(
      Match exact, Match inexact, byte[] lowerCaseName, long head, long tail, int length) {}

  private final Field[] fields;
  private final @Nullable Entry[] buckets;
  private final MemberPrediction firstMember = new MemberPrediction(0);
  private final boolean ignoresCase;

  /** The entries whose other spellings can have another hash. */
  private final List<Entry> nonAsciiEntries = new ArrayList<>();

  private final Value nameHolder = new Value();
  private final ByteWriter lowerCaseName = new ByteWriter(0);

  /** Indexes the fields of {@code columns} at index {@code level} of their paths. */
  FieldIndex(List<Field> columns, int level, boolean ignoresCase) {
    this.ignoresCase = ignoresCase;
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
      addEntry(field);
    }
  }

  /**
   * Returns the field in which the scanner stores the member {@code name}. If no column declares
   * it, the caller has to mark it as missing before each record.
   */
  Field observeField(String name) {
    Match declared = findField(name);
    if (declared != null) {
      return declared.field;
    }
    Field field = new Field(new SourceColumn(name, ColumnType.VARCHAR, true));
    addEntry(field);
    return field;
  }

  /** Returns whether the current record has a declared field at this level. */
  boolean hasPresentField() {
    for (Field field : fields) {
      if (!field.isMissing()) {
        return true;
      }
    }
    return false;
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
        Field mistyped =
            field.getJsonType() == JsonType.OBJECT
                ? field.members.findMistypedParent()
                : field.isMistyped() ? field : null;
        if (mistyped != null) {
          return mistyped;
        }
      }
    }
    return null;
  }

  Field getFirstField() {
    return fields[0];
  }

  MemberPrediction getFirstMember() {
    return firstMember;
  }

  @Nullable Match findField(String name) {
    byte[] bytes = JsonText.encodeUtf8(name);
    return findField(bytes, 0, bytes.length);
  }

  @Nullable Match findField(byte[] name, int offset, int length) {
    long head = readHead(name, offset, length);
    long tail = readTail(name, offset, length);
    Match inexact = null;
    for (int bucket = computeBucket(head, tail); ; bucket = (bucket + 1) & (buckets.length - 1)) {
      Entry entry = buckets[bucket];
      if (entry == null) {
        return inexact != null || nonAsciiEntries.isEmpty()
            ? inexact
            : findNonAsciiField(name, offset, length);
      }
      long difference = (entry.head ^ head) | (entry.tail ^ tail);
      if (entry.length != length || (difference & ~CASE_BITS) != 0) {
        continue;
      }
      if (difference == 0
          && (length <= 2 * Long.BYTES
              || Arrays.equals(entry.exact.field.name, 0, length, name, offset, offset + length))) {
        return entry.exact;
      }
      if (ignoresCase && hasName(entry, convertToLowerCase(name, offset, length))) {
        inexact = entry.inexact;
      }
    }
  }

  private @Nullable Match findNonAsciiField(byte[] name, int offset, int length) {
    if (length > MAX_NAME_BYTES) {
      return null;
    }
    ByteWriter converted = convertToLowerCase(name, offset, length);
    for (Entry entry : nonAsciiEntries) {
      if (hasName(entry, converted)) {
        return entry.inexact;
      }
    }
    return null;
  }

  private static boolean hasName(Entry entry, ByteWriter lowerCaseName) {
    byte[] expected = entry.lowerCaseName;
    return Arrays.equals(
        expected, 0, expected.length, lowerCaseName.getArray(), 0, lowerCaseName.size());
  }

  /** Returns a writer that the next call reuses. */
  private ByteWriter convertToLowerCase(byte[] name, int offset, int length) {
    nameHolder.setText(name, offset, length);
    lowerCaseName.clear();
    Utf8Text.writeInCase(nameHolder, false, lowerCaseName);
    // The holder must not keep a fetched buffer from being collected.
    nameHolder.setText(JsonText.NULL, 0, 0);
    return lowerCaseName;
  }

  private void addEntry(Field field) {
    int length = field.name.length;
    long head = readHead(field.name, 0, length);
    long tail = readTail(field.name, 0, length);
    byte[] converted = convertToLowerCase(field.name, 0, length).toByteArray();
    Entry entry =
        new Entry(new Match(field, true), new Match(field, false), converted, head, tail, length);
    int bucket = computeBucket(head, tail);
    while (buckets[bucket] != null) {
      bucket = (bucket + 1) & (buckets.length - 1);
    }
    buckets[bucket] = entry;
    if (ignoresCase && Utf8Text.countCodePoints(field.name, 0, length) < length) {
      nonAsciiEntries.add(entry);
    }
  }

  private Field createField(List<Field> columns, int level) {
    Field first = columns.get(0);
    if (first.column.listFieldNames().size() == level + 1) {
      return first;
    }
    FieldIndex members = new FieldIndex(columns, level + 1, ignoresCase);
    Field parent = new Field(first.column, level, members);
    for (Field member : members.fields) {
      member.setParent(parent);
    }
    return parent;
  }

  private int computeBucket(long head, long tail) {
    long hash = ((head | CASE_BITS) + 31 * (tail | CASE_BITS)) * HASH_MULTIPLIER;
    return (int) (hash >>> 48) & (buckets.length - 1);
  }

  private static long readHead(byte[] name, int offset, int length) {
    return ByteWords.readPrefix(name, offset, length);
  }

  private static long readTail(byte[] name, int offset, int length) {
    return length > Long.BYTES ? ByteWords.readWord(name, offset + length - Long.BYTES) : 0;
  }
}
