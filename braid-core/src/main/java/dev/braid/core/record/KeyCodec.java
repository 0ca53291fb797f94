package dev.braid.core.record;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.DistributionPlan;
import dev.braid.core.plan.KeyColumn;
import dev.braid.core.plan.ViewPlan;
import dev.braid.state.table.DistributedKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a view's grouping columns, which is the key in state, in routing and in result
 * topics. An instance is immutable.
 *
 * <ul>
 *   <li>One VARCHAR column is its UTF-8, and NULL is the byte 0xFF, which UTF-8 never contains.
 *   <li>One column of another type is its JSON: {@code 42}, {@code 19.90}, {@code true} or {@code
 *       null}.
 *   <li>Several columns are a JSON array without spaces: {@code ["s-42",7,null]}.
 * </ul>
 *
 * <p>In a distributed view, a {@link DistributedKey} header precedes the array, except in result
 * topics. The prefix is the array up to the comma after the last distributed column.
 */
public final class KeyCodec {
  private static final byte NULL_TEXT = (byte) 0xFF;
  private static final JsonFactory JSON = new JsonFactory();

  private final String viewName;
  private final KeyColumn[] columns;
  private final boolean isPlainText;
  private final @Nullable DistributionPlan distribution;
  private final int headerBytes;

  public KeyCodec(ViewPlan view) {
    viewName = view.name();
    distribution = view.distribution();
    headerBytes = distribution == null ? 0 : DistributedKey.HEADER_BYTES;
    columns = view.keyColumns().toArray(KeyColumn[]::new);
    isPlainText = columns.length == 1 && columns[0].type() == ColumnType.VARCHAR;
  }

  public int getColumnCount() {
    return columns.length;
  }

  /**
   * Encodes a key from the text of each column, or null for NULL.
   *
   * @throws IllegalArgumentException if no record can have this key
   */
  public byte[] encodeKey(List<@Nullable String> columnTexts) {
    if (columnTexts.size() != columns.length) {
      throw new IllegalArgumentException(
          "view %s is grouped by (%s), but the key's column count is %s"
              .formatted(viewName, joinColumnNames(), columnTexts.size()));
    }
    Value[] values = new Value[columns.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = parseColumn(columns[index], columnTexts.get(index));
    }
    ByteWriter key = new ByteWriter();
    if (!writeKey(values, key)) {
      throw new IllegalArgumentException(describeOversizedKey());
    }
    return key.toByteArray();
  }

  /**
   * Returns the bytes with which all keys of a distributed view start that have these first
   * columns.
   *
   * @throws IllegalArgumentException if no record can have such a key
   */
  public byte[] encodePrefix(List<String> columnTexts) {
    if (distribution == null) {
      throw new IllegalArgumentException(
          "view " + viewName + " has no DISTRIBUTED BY clause, which a read by prefix needs");
    }
    if (columnTexts.size() != distribution.columnCount()) {
      throw new IllegalArgumentException(
          "view %s is distributed by the first %s of (%s), but the prefix's column count is %s"
              .formatted(
                  viewName, distribution.columnCount(), joinColumnNames(), columnTexts.size()));
    }
    List<@Nullable String> allTexts = new ArrayList<>(columnTexts);
    allTexts.addAll(Collections.nCopies(columns.length - columnTexts.size(), null));
    byte[] key = encodeKey(allTexts);
    return Arrays.copyOf(key, headerBytes + DistributedKey.getPrefixLength(key, 0, key.length));
  }

  /** Returns how many bytes at the start of each key a result record omits. */
  public int getHeaderBytes() {
    return headerBytes;
  }

  /** Returns the encoded key of a result record, which another producer may have written. */
  public byte[] restoreHeader(byte[] recordKey) {
    if (distribution == null) {
      return recordKey;
    }
    byte[] key = new byte[headerBytes + recordKey.length];
    System.arraycopy(recordKey, 0, key, headerBytes, recordKey.length);
    writeHeader(distribution, key, key.length);
    return key;
  }

  private void writeHeader(DistributionPlan plan, byte[] key, int length) {
    int end = headerBytes;
    for (int index = 0; index < plan.columnCount(); index++) {
      end = findElementEnd(key, end + 1, length);
    }
    DistributedKey.writeHeader(key, plan.bucketCount(), end + 1 - headerBytes);
  }

  /** Returns the inverse of {@link #encodeKey}. A TIMESTAMP is given in epoch milliseconds. */
  public List<@Nullable String> decodeKey(byte[] key) {
    List<@Nullable String> columnTexts = new ArrayList<>();
    if (isPlainText) {
      columnTexts.add(
          isNullText(key, 0, key.length) ? null : new String(key, StandardCharsets.UTF_8));
      return columnTexts;
    }
    try (JsonParser parser = JSON.createParser(key, headerBytes, key.length - headerBytes)) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        if (token.isScalarValue()) {
          columnTexts.add(parser.getValueAsString());
        }
      }
    } catch (IOException exception) {
      throw new IllegalArgumentException("not an encoded key of view " + viewName, exception);
    }
    return columnTexts;
  }

  /**
   * Returns whether the text of {@code firstValue} is the whole encoded key, and within the limit.
   */
  boolean isOwnEncoding(Value firstValue) {
    return isPlainText && !firstValue.isNull && firstValue.length <= RecordLimits.MAX_KEY_BYTES;
  }

  /** Stores the columns of an encoded key in {@code values}. */
  void readValues(byte[] key, Value[] values) {
    List<@Nullable String> columnTexts = decodeKey(key);
    for (int index = 0; index < values.length; index++) {
      values[index].copyFrom(parseColumn(columns[index], columnTexts.get(index)));
    }
  }

  /** Writes the key to the empty {@code target}. Returns false if it exceeds the limit. */
  boolean writeKey(Value[] values, ByteWriter target) {
    if (distribution != null) {
      target.writeInt(0);
    }
    for (int index = 0; index < columns.length; index++) {
      if (columns.length > 1) {
        target.writeByte(index == 0 ? '[' : ',');
      }
      Value value = values[index];
      if (value.isNull) {
        writeNull(target);
      } else if (columns[index].type() != ColumnType.VARCHAR) {
        writeNumber(columns[index].type(), columns[index].scale(), value, target);
      } else if (value.length > RecordLimits.MAX_KEY_BYTES) {
        return false;
      } else if (isPlainText) {
        target.writeBytes(value.bytes, value.offset, value.length);
      } else {
        JsonText.writeString(value.bytes, value.offset, value.length, target);
      }
    }
    if (columns.length > 1) {
      target.writeByte(']');
    }
    if (distribution != null) {
      writeHeader(distribution, target.getArray(), target.size());
    }
    return target.size() <= RecordLimits.MAX_KEY_BYTES;
  }

  String describeOversizedKey() {
    return "the key (%s) of view %s exceeds the limit of %s bytes"
        .formatted(joinColumnNames(), viewName, RecordLimits.MAX_KEY_BYTES);
  }

  /** Writes the JSON value of the grouping column at {@code column} in an encoded key. */
  void writeColumnJson(byte[] key, int offset, int length, int column, ByteWriter json) {
    if (columns.length > 1) {
      int end = offset + headerBytes;
      int start = end;
      for (int index = 0; index <= column; index++) {
        start = end + 1;
        end = findElementEnd(key, start, offset + length);
      }
      json.writeBytes(key, start, end - start);
    } else if (!isPlainText) {
      json.writeBytes(key, offset, length);
    } else if (isNullText(key, offset, length)) {
      JsonText.writeRaw(JsonText.NULL, json);
    } else {
      JsonText.writeString(key, offset, length, json);
    }
  }

  private void writeNull(ByteWriter target) {
    if (isPlainText) {
      target.writeByte(NULL_TEXT);
    } else {
      JsonText.writeRaw(JsonText.NULL, target);
    }
  }

  /** Writes the JSON of a value that is neither NULL nor a VARCHAR. */
  static void writeNumber(ColumnType type, int scale, Value value, ByteWriter target) {
    if (type == ColumnType.BOOLEAN) {
      JsonText.writeRaw(value.isTrue() ? JsonText.TRUE : JsonText.FALSE, target);
    } else {
      DecimalText.writeDecimal(value, scale, target);
    }
  }

  private static int findElementEnd(byte[] key, int start, int keyEnd) {
    boolean isInString = false;
    int position = start;
    while (position < keyEnd && (isInString || (key[position] != ',' && key[position] != ']'))) {
      isInString ^= key[position] == '"';
      position += key[position] == '\\' ? 2 : 1;
    }
    return position;
  }

  private static Value parseColumn(KeyColumn column, @Nullable String text) {
    Value value = new Value();
    if (text == null) {
      return value;
    }
    value.setText(text);
    boolean isValid =
        switch (column.type()) {
          // Encoding replaces an unpaired surrogate, which would select another key.
          case VARCHAR ->
              !hasSurrogate(text) || StandardCharsets.UTF_8.newEncoder().canEncode(text);
          case BIGINT -> JsonText.parseInteger(value);
          case ARRAY -> false;
          case DECIMAL -> DecimalText.parseExact(value, column.scale());
          case TIMESTAMP -> JsonText.parseInteger(value) || TimestampParser.parseTimestamp(value);
          case BOOLEAN -> {
            value.setBoolean(text.equals("true"));
            yield value.isTrue() || text.equals("false");
          }
        };
    if (!isValid) {
      throw new IllegalArgumentException(
          "key column %s is %s, but got '%.64s'".formatted(column.name(), column.type(), text));
    }
    return value;
  }

  private static boolean hasSurrogate(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isNullText(byte[] key, int offset, int length) {
    return length == 1 && key[offset] == NULL_TEXT;
  }

  private String joinColumnNames() {
    return List.of(columns).stream().map(KeyColumn::name).collect(Collectors.joining(", "));
  }
}
