package dev.braid.core.record;

import dev.braid.base.bytes.ByteWords;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The bytes between the values of one valid JSON object. A record that has the same bytes there,
 * and values of the same kinds, is valid too and has the same fields. Matching it is one loop
 * without a look-up. A record that matches is one that {@link RecordDecoder} accepts without a
 * failure, so a template affects only the speed, never the result.
 */
final class RecordTemplate {
  /** {@link #matchRecord} reads up to this far beyond a record's end. */
  static final int PADDING_BYTES = 48;

  private static final int MAX_LITERAL_BYTES = 2 * Long.BYTES;
  private static final int MAX_SEGMENT_COUNT = 128;

  /** The kind of the value after a literal. */
  private enum Kind {
    /** The next literal follows at once. */
    NONE,
    /** The content of a string of printable ASCII without escapes. Its quotes are literals. */
    TEXT,
    INTEGER,
    /** Any value of a field that no column needs. */
    OTHER
  }

  /** A literal of up to 16 bytes, and the value after it. */
  private record Segment(
      long firstWord,
      long secondWord,
      long firstMask,
      long secondMask,
      int literalLength,
      Kind kind,
      @Nullable RangeColumn column) {}

  private final Segment[] segments;
  private final RangeColumn[] missingColumns;
  private final JsonScanner scanner;

  private RecordTemplate(
      List<Segment> segments, List<RangeColumn> missingColumns, JsonScanner scanner) {
    this.segments = segments.toArray(Segment[]::new);
    this.missingColumns = missingColumns.toArray(RangeColumn[]::new);
    this.scanner = scanner;
  }

  /**
   * Returns the template of the record in {@code [start, end)}, or null if the record is invalid or
   * needs more than a template can check.
   *
   * @param columns has each field that the decoder validates or converts
   */
  static @Nullable RecordTemplate learnTemplate(
      byte[] bytes, int start, int end, FieldIndex fields, Map<Field, RangeColumn> columns) {
    JsonScanner scanner = new JsonScanner(new FieldIndex(List.of(), 0, /* ignoresCase= */ false));
    if (bytes[start] != '{' || scanner.scanRecord(bytes, start, start, end) != null) {
      return null;
    }
    List<Segment> segments = new ArrayList<>();
    Set<Field> presentFields = new HashSet<>();
    int literalStart = start;
    for (JsonCursor members = new JsonCursor(bytes, start, end); members.moveToNext(); ) {
      String name = members.getName();
      FieldIndex.Match match = fields.findField(name);
      if (ConnectEnvelope.mayBeSchemaName(name)
          || members.hasEscapedName()
          || (match != null && !(match.isExact() && presentFields.add(match.field())))
          || members.getValueStart() - literalStart > MAX_SEGMENT_COUNT * MAX_LITERAL_BYTES
          || segments.size() >= MAX_SEGMENT_COUNT) {
        return null;
      }
      RangeColumn column = match == null ? null : columns.get(match.field());
      Kind kind = classifyValue(bytes, members.getValueStart(), members.getValueEnd());
      if (column != null && kind != (column.isText() ? Kind.TEXT : Kind.INTEGER)) {
        return null;
      }
      int quoteBytes = kind == Kind.TEXT ? 1 : 0;
      addSegments(
          bytes, literalStart, members.getValueStart() + quoteBytes, kind, column, segments);
      literalStart = members.getValueEnd() - quoteBytes;
    }
    List<RangeColumn> missingColumns =
        columns.entrySet().stream()
            .filter(entry -> !presentFields.contains(entry.getKey()))
            .map(Map.Entry::getValue)
            .toList();
    if (end - literalStart > MAX_LITERAL_BYTES
        || missingColumns.stream().anyMatch(RangeColumn::isRequired)) {
      return null;
    }
    addSegments(bytes, literalStart, end, Kind.NONE, null, segments);
    return new RecordTemplate(segments, missingColumns, scanner);
  }

  /**
   * Returns whether the record in {@code [start, end)} matches, and then has stored the ranges of
   * its values at {@code row} of their columns. {@link #PADDING_BYTES} must follow the record.
   */
  boolean matchRecord(byte[] bytes, int start, int end, int row) {
    int position = start;
    for (Segment segment : segments) {
      if (position >= end
          || (((ByteWords.readWholeWord(bytes, position) & segment.firstMask) ^ segment.firstWord)
                  | ((ByteWords.readWholeWord(bytes, position + Long.BYTES) & segment.secondMask)
                      ^ segment.secondWord))
              != 0) {
        return false;
      }
      position += segment.literalLength;
      int valueStart = position;
      if (segment.kind == Kind.TEXT) {
        long stops = JsonStrings.findStopBits(ByteWords.readWholeWord(bytes, position));
        while (stops == 0) {
          position += Long.BYTES;
          if (position >= end) {
            return false;
          }
          stops = JsonStrings.findStopBits(ByteWords.readWholeWord(bytes, position));
        }
        // The next literal starts with the quote, so any other stop fails there.
        position += Long.numberOfTrailingZeros(stops) >>> 3;
      } else if (segment.kind == Kind.INTEGER) {
        position = skipInteger(bytes, position);
      } else if (segment.kind == Kind.OTHER) {
        position = scanner.skipMemberValue(bytes, position, end);
      }
      RangeColumn column = segment.column;
      if (position < 0 || (column != null && !column.trySetRange(row, valueStart, position))) {
        return false;
      }
    }
    for (RangeColumn column : missingColumns) {
      column.setMissing(row);
    }
    return position == end;
  }

  /**
   * Returns the position after up to 24 digits and their sign, or -1. No literal starts with a
   * digit, a point or an exponent, so the next one fails if the number continues.
   */
  private static int skipInteger(byte[] bytes, int start) {
    int digits = start + (bytes[start] == '-' ? 1 : 0);
    long word = ByteWords.readWholeWord(bytes, digits);
    int count = JsonText.countLeadingDigits(word);
    if (count == Long.BYTES) {
      count += JsonText.countLeadingDigits(ByteWords.readWholeWord(bytes, digits + count));
      if (count == 2 * Long.BYTES) {
        count += JsonText.countLeadingDigits(ByteWords.readWholeWord(bytes, digits + count));
      }
    }
    return count == 0 || ((byte) word == '0' && count > 1) ? -1 : digits + count;
  }

  private static Kind classifyValue(byte[] bytes, int start, int end) {
    if (bytes[start] == '"') {
      return JsonStrings.skipPlainAscii(bytes, start + 1, end) == end - 1 ? Kind.TEXT : Kind.OTHER;
    }
    return skipInteger(bytes, start) == end ? Kind.INTEGER : Kind.OTHER;
  }

  private static void addSegments(
      byte[] bytes,
      int literalStart,
      int literalEnd,
      Kind kind,
      @Nullable RangeColumn column,
      List<Segment> segments) {
    for (int start = literalStart; start < literalEnd; start += MAX_LITERAL_BYTES) {
      int length = Math.min(MAX_LITERAL_BYTES, literalEnd - start);
      boolean isLast = start + length == literalEnd;
      segments.add(
          new Segment(
              ByteWords.readPrefix(bytes, start, length),
              ByteWords.readPrefix(bytes, start + Long.BYTES, length - Long.BYTES),
              ByteWords.createByteMask(length),
              ByteWords.createByteMask(length - Long.BYTES),
              length,
              isLast ? kind : Kind.NONE,
              isLast ? column : null));
    }
  }
}
