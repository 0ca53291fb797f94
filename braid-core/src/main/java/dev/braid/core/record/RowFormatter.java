package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import java.math.BigInteger;
import java.util.Arrays;

/** Writes a view's rows as JSON. Only a sum beyond 64 bits allocates. */
public final class RowFormatter {
  private static final byte[] VERSION_PREFIX = JsonText.encodeUtf8("\"version\":");

  private final KeyCodec keyCodec;
  private final OutputColumn[] columns;

  /** For each column, its quoted name and a colon. */
  private final byte[][] prefixes;

  public RowFormatter(ViewPlan view) {
    keyCodec = new KeyCodec(view);
    columns = view.outputColumns().toArray(OutputColumn[]::new);
    prefixes = Arrays.stream(columns).map(RowFormatter::encodePrefix).toArray(byte[][]::new);
  }

  /** Appends the row's fields without braces, with {@code version} last. */
  public void writeFields(byte[] key, int offset, int length, long[] row, ByteWriter json) {
    for (int index = 0; index < columns.length; index++) {
      JsonText.writeRaw(prefixes[index], json);
      if (columns[index] instanceof OutputColumn.Key column) {
        keyCodec.writeColumnJson(key, offset, length, column.index(), json);
      } else if (columns[index] instanceof OutputColumn.Count count) {
        JsonText.writeInteger(row[count.word()], json);
      } else {
        writeSum((OutputColumn.Sum) columns[index], row, json);
      }
      json.writeByte(',');
    }
    JsonText.writeRaw(VERSION_PREFIX, json);
    JsonText.writeInteger(row[RowLayout.VERSION], json);
  }

  /** Returns the version in the output of {@link #writeFields} within braces, and otherwise -1. */
  public static long parseVersion(byte[] rowJson) {
    int end = rowJson.length - 1;
    if (end < 0 || rowJson[0] != '{' || rowJson[end] != '}') {
      return -1;
    }
    int start = end;
    while (JsonText.isDigit(rowJson[start - 1])) {
      start--;
    }
    int prefix = start - VERSION_PREFIX.length;
    Value version = new Value();
    version.setText(rowJson, start, end - start);
    boolean isValid =
        prefix > 0
            && (prefix == 1 || rowJson[prefix - 1] == ',')
            && Arrays.equals(rowJson, prefix, start, VERSION_PREFIX, 0, VERSION_PREFIX.length)
            && JsonText.parseInteger(version);
    return isValid ? version.number : -1;
  }

  private static void writeSum(OutputColumn.Sum sum, long[] row, ByteWriter json) {
    long low = row[sum.word()];
    long high = row[sum.word() + 1];
    if (row[sum.countWord()] == 0) {
      Long emptyValue = sum.emptyValue();
      if (emptyValue == null) {
        JsonText.writeRaw(JsonText.NULL, json);
      } else {
        JsonText.writeInteger(emptyValue, json);
      }
    } else if (high == 0) {
      JsonText.writeInteger(low, json);
    } else {
      BigInteger value = BigInteger.valueOf(high).shiftLeft(Long.SIZE).add(BigInteger.valueOf(low));
      JsonText.writeRaw(JsonText.encodeUtf8(value.toString()), json);
    }
  }

  private static byte[] encodePrefix(OutputColumn column) {
    byte[] name = JsonText.encodeUtf8(column.name());
    ByteWriter prefix = new ByteWriter();
    JsonText.writeString(name, 0, name.length, prefix);
    prefix.writeByte(':');
    return prefix.toByteArray();
  }
}
