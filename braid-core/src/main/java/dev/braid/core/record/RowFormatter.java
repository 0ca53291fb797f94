package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes a view's rows as JSON. An instance is not thread-safe. */
public final class RowFormatter {
  private static final byte[] VERSION_PREFIX = JsonText.encodeUtf8("\"version\":");

  private final KeyCodec keyCodec;
  private final OutputColumn[] columns;
  private final Value sumValue = new Value();

  /** Null if the view has no computed column. */
  private final @Nullable OutputProgram program;

  /**
   * For each column and then the version: a comma unless it is the first, the quoted name and a
   * colon. The padding at the end lets {@link ByteWriter#writeBytes} copy whole words.
   */
  private final byte[] prefixes;

  private final int[] prefixOffsets;

  public RowFormatter(ViewPlan view) {
    this(view, null);
  }

  /** Returns a formatter for merged windows, whose keys have the start of the oldest. */
  public static RowFormatter ofMergedWindows(ViewPlan view, long endMillis) {
    Value windowEnd = new Value();
    windowEnd.setNumber(endMillis);
    return new RowFormatter(view, windowEnd);
  }

  private RowFormatter(ViewPlan view, @Nullable Value windowEnd) {
    keyCodec = new KeyCodec(view);
    columns = view.outputColumns().toArray(OutputColumn[]::new);
    prefixOffsets = new int[columns.length + 2];
    ByteWriter prefixWriter = new ByteWriter();
    for (int index = 0; index < columns.length; index++) {
      byte[] name = JsonText.encodeUtf8(columns[index].name());
      JsonText.writeString(name, 0, name.length, prefixWriter);
      prefixWriter.writeByte(':');
      prefixOffsets[index + 1] = prefixWriter.size();
      prefixWriter.writeByte(',');
    }
    JsonText.writeRaw(VERSION_PREFIX, prefixWriter);
    prefixOffsets[columns.length + 1] = prefixWriter.size();
    prefixes =
        Arrays.copyOf(prefixWriter.getArray(), prefixWriter.size() + ByteWriter.SHORT_COPY_BYTES);
    boolean hasComputed = Arrays.stream(columns).anyMatch(OutputColumn.Computed.class::isInstance);
    program = hasComputed ? new OutputProgram(view, keyCodec, windowEnd) : null;
  }

  /**
   * Appends the row's fields without braces, with {@code version} last.
   *
   * @param blobs after {@link RowLayout#computeResults}
   */
  public void writeFields(
      byte[] key, int offset, int length, long[] row, byte[][] blobs, ByteWriter json) {
    if (program != null) {
      program.evaluateRow(key, offset, length, row, blobs);
    }
    for (int index = 0; index < columns.length; index++) {
      writePrefix(index, json);
      if (columns[index] instanceof OutputColumn.Key column) {
        keyCodec.writeColumnJson(key, offset, length, column.index(), json);
      } else if (columns[index] instanceof OutputColumn.Count count) {
        JsonText.writeInteger(row[count.word()], json);
      } else if (columns[index] instanceof OutputColumn.Sum sum) {
        writeSum(sum, row, json);
      } else {
        Objects.requireNonNull(program)
            .writeColumn(index, (OutputColumn.Computed) columns[index], json);
      }
    }
    writePrefix(columns.length, json);
    JsonText.writeInteger(row[RowLayout.VERSION], json);
  }

  /** Returns the version of a JSON object with the fields of {@link #writeFields}, or else 0. */
  public static long parseVersion(byte[] json) {
    int start = json.length - 1;
    long version = 0;
    for (long factor = 1;
        start > 0 && json[start - 1] >= '0' && json[start - 1] <= '9';
        factor *= 10) {
      version += factor * (json[--start] - '0');
    }
    int prefixStart = start - VERSION_PREFIX.length;
    return prefixStart >= 0
            && Arrays.equals(json, prefixStart, start, VERSION_PREFIX, 0, VERSION_PREFIX.length)
        ? version
        : 0;
  }

  private void writeSum(OutputColumn.Sum sum, long[] row, ByteWriter json) {
    if (row[sum.countWord()] == 0) {
      Long emptyValue = sum.emptyValue();
      if (emptyValue == null) {
        JsonText.writeRaw(JsonText.NULL, json);
      } else {
        JsonText.writeInteger(emptyValue, json);
      }
    } else if (row[sum.word() + 1] == 0) {
      JsonText.writeInteger(row[sum.word()], json);
    } else {
      sumValue.setSum(row[sum.word()], row[sum.word() + 1]);
      DecimalText.writeDecimal(sumValue, 0, json);
    }
  }

  private void writePrefix(int index, ByteWriter json) {
    json.writeBytes(
        prefixes, prefixOffsets[index], prefixOffsets[index + 1] - prefixOffsets[index]);
  }
}
