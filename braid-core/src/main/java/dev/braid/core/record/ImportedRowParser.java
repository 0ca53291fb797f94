package dev.braid.core.record;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.TimestampUnit;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.state.table.Blobs;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts a view's published columns back into a stored row. An instance is immutable. */
public final class ImportedRowParser {
  /** The highest integer that every JSON parser reads exactly. */
  private static final long MAX_COUNT = (1L << 53) - 1;

  private static final String AMBIGUOUS_TIME =
      "which may not be epoch milliseconds; write the time in ISO 8601 with hyphens, such as 2027-01-06T12:20:00Z";

  private final ViewPlan view;
  private final KeyCodec keyCodec;
  private final List<ImportedColumns.Column> columns;

  /** The key columns, and then {@link #columns}. */
  private final List<String> names = new ArrayList<>();

  private final BitSet requiredKeyColumns = new BitSet();
  private final BitSet statedCounters = new BitSet();
  private final @Nullable TimestampUnit statedUnit;

  /** Throws {@link IllegalArgumentException} with the reason if {@code view} cannot be imported. */
  public ImportedRowParser(ViewPlan view, SourcePlan source) {
    this.view = view;
    keyCodec = new KeyCodec(view);
    columns = ImportedColumns.listColumns(view);
    statedUnit =
        source.timestampUnit() == TimestampUnit.MILLISECONDS ? source.timestampUnit() : null;
    for (int index = 0; index < view.keyColumns().size(); index++) {
      names.add(findKeyName(view, index));
      requiredKeyColumns.set(
          index,
          view.unnests().isEmpty()
              && view.keyColumns().get(index).value() instanceof Expression.ColumnReference column
              && !source.columns().get(column.index()).nullable());
    }
    if (view.window() != null) {
      requiredKeyColumns.set(view.keyColumns().size() - 1);
    }
    for (ImportedColumns.Column column : columns) {
      names.add(column.name());
      if (column.kind() == ImportedColumns.Kind.COUNT) {
        statedCounters.set(column.word());
      }
    }
  }

  /** Throws {@link IllegalArgumentException} with the reason if {@code view} cannot be imported. */
  public static void checkView(ViewPlan view) {
    var unused = ImportedColumns.listColumns(view);
    for (int index = 0; index < view.keyColumns().size(); index++) {
      var unusedName = findKeyName(view, index);
    }
  }

  /** Returns the names of the values that {@link #parseRow} takes. */
  public List<String> listColumnNames() {
    return List.copyOf(names);
  }

  /** Returns the columns that a file may lack, and that {@link DerivedColumnCheck} compares. */
  public List<String> listDerivedNames() {
    return DerivedColumnCheck.listColumns(view, names).stream().map(OutputColumn::name).toList();
  }

  /** Returns whether the value at {@code index} of {@link #listColumnNames} is a VARCHAR. */
  public boolean isText(int index) {
    int keyCount = view.keyColumns().size();
    return ColumnType.VARCHAR
        == (index < keyCount
            ? view.keyColumns().get(index).type()
            : columns.get(index - keyCount).type());
  }

  public boolean isRequiredKey(int index) {
    return requiredKeyColumns.get(index);
  }

  /** Returns the first word of each count and sum that is a column, or else that of the version. */
  public int[] listAdditiveWords() {
    int[] words =
        columns.stream()
            .skip(1)
            .filter(
                column ->
                    column.kind() == ImportedColumns.Kind.COUNT
                        || column.kind() == ImportedColumns.Kind.SUM)
            .mapToInt(ImportedColumns.Column::word)
            .toArray();
    return words.length > 0 ? words : new int[] {RowLayout.VERSION};
  }

  /**
   * Returns the columns that a file may lack, by index, each with the column that then replaces it.
   * That is the version of a view with {@code COUNT(*)}.
   */
  public Map<Integer, Integer> listSubstitutes() {
    int keyCount = view.keyColumns().size();
    for (int index = 1; index < columns.size(); index++) {
      if (columns.get(index).kind() == ImportedColumns.Kind.COUNT
          && columns.get(index).word() == RowLayout.VERSION) {
        return Map.of(keyCount, keyCount + index);
      }
    }
    return Map.of();
  }

  /**
   * Returns the row that has {@code values}, in which null stands for NULL.
   *
   * @throws IllegalArgumentException if no events could produce such a row
   */
  public ImportedRow parseRow(@Nullable String[] values, boolean permitsDecimalComma) {
    ImportedRow row =
        new ImportedRow(
            parseKey(values),
            new long[view.layout().getWidth()],
            Blobs.createBlobs(view.layout().getBlobCount()));
    int keyCount = view.keyColumns().size();
    for (int index = 0; index < columns.size(); index++) {
      String text = normalizeText(columns.get(index).type(), values[keyCount + index]);
      try {
        storeValue(index, text, permitsDecimalComma, row);
      } catch (IllegalArgumentException invalid) {
        throw new IllegalArgumentException(
            "%s is %s, %s"
                .formatted(
                    findStatedName(keyCount + index, values),
                    text == null ? "NULL" : "'%.64s'".formatted(text),
                    invalid.getMessage()),
            invalid);
      }
    }
    return row;
  }

  /** A file can lack the column at {@code index}, so an error names a substitute with its value. */
  private String findStatedName(int index, @Nullable String[] values) {
    int substitute = listSubstitutes().getOrDefault(index, index);
    return names.get(Objects.equals(values[index], values[substitute]) ? substitute : index);
  }

  private byte[] parseKey(@Nullable String[] values) {
    List<@Nullable String> texts = new ArrayList<>(view.keyColumns().size());
    for (int index = 0; index < view.keyColumns().size(); index++) {
      ColumnType type = view.keyColumns().get(index).type();
      String text = normalizeText(type, values[index]);
      if (text == null && requiredKeyColumns.get(index)) {
        throw new IllegalArgumentException(
            names.get(index) + " is NULL, but that key column is NOT NULL");
      }
      if (text != null && type == ColumnType.TIMESTAMP && isAmbiguousTime(text)) {
        throw new IllegalArgumentException(
            "%s is '%.64s', %s".formatted(names.get(index), text, AMBIGUOUS_TIME));
      }
      texts.add(text);
    }
    byte[] key = keyCodec.encodeKey(texts);
    WindowPlan window = view.window();
    if (window != null) {
      long startMillis = WindowKey.parseStart(key, 0, key.length);
      if (!WindowKey.isValidTime(startMillis)
          || window.findLatestStart(startMillis) != startMillis) {
        throw new IllegalArgumentException(
            "%s is '%.64s', but no window of view %s starts then"
                .formatted(names.get(texts.size() - 1), values[texts.size() - 1], view.name()));
      }
    }
    return key;
  }

  private void storeValue(
      int index, @Nullable String text, boolean permitsDecimalComma, ImportedRow row) {
    ImportedColumns.Column column = columns.get(index);
    long[] words = row.words();
    int word = column.word();
    int twin = findEarlierTwin(index);
    ImportedRow earlier =
        twin < 0 ? null : new ImportedRow(row.key(), words.clone(), row.blobs().clone());
    switch (column.kind()) {
      case COUNT ->
          words[word] =
              parseCount(
                  text,
                  index == 0 ? MAX_COUNT : words[RowLayout.VERSION],
                  index == 0,
                  permitsDecimalComma);
      case SUM -> storeSum(column, text, permitsDecimalComma, words);
      case MIN, MAX -> {
        long value = text == null ? 0 : parseNumber(column, text, permitsDecimalComma);
        words[word] = text == null ? 0 : 1;
        words[word + 1] =
            text != null && column.kind() == ImportedColumns.Kind.MIN ? ~value : value;
      }
      case TEXT -> row.blobs()[word] = text == null ? null : text.getBytes(StandardCharsets.UTF_8);
    }
    if (earlier != null && !hasEqualValue(column, earlier, row)) {
      throw new IllegalArgumentException("but must equal " + columns.get(twin).name());
    }
  }

  /** Returns the first column with the accumulator of the column at {@code index}, or else -1. */
  private int findEarlierTwin(int index) {
    for (int other = 0; other < index; other++) {
      if (columns.get(other).kind() == columns.get(index).kind()
          && columns.get(other).word() == columns.get(index).word()) {
        return other;
      }
    }
    return -1;
  }

  private static boolean hasEqualValue(
      ImportedColumns.Column column, ImportedRow first, ImportedRow second) {
    int word = column.word();
    int end = word + (column.kind() == ImportedColumns.Kind.COUNT ? 1 : 2);
    return column.kind() == ImportedColumns.Kind.TEXT
        ? Arrays.equals(first.blobs()[word], second.blobs()[word])
        : Arrays.equals(first.words(), word, end, second.words(), word, end);
  }

  private static long parseCount(
      @Nullable String text, long maximum, boolean isVersion, boolean permitsDecimalComma) {
    BigInteger count = ImportedNumbers.parseUnscaled(requireValue(text), 0, permitsDecimalComma);
    if (count.bitLength() >= Long.SIZE
        || count.longValue() < (isVersion ? 1 : 0)
        || count.longValue() > maximum) {
      throw new IllegalArgumentException(
          isVersion
              ? "but must be the row's number of events, from 1 to " + maximum
              : "but a count must be from 0 to the row's version, " + maximum);
    }
    return count.longValue();
  }

  /** A counter that no column states only tells whether the sum has values, so 1 stands for all. */
  private void storeSum(
      ImportedColumns.Column column,
      @Nullable String text,
      boolean permitsDecimalComma,
      long[] words) {
    Long emptyValue = column.emptyValue();
    BigInteger sum =
        text == null && emptyValue == null
            ? null
            : ImportedNumbers.parseUnscaled(
                requireValue(text), column.scale(), permitsDecimalComma);
    boolean isEmptyValue =
        sum == null || (emptyValue != null && sum.equals(BigInteger.valueOf(emptyValue)));
    if (!statedCounters.get(column.countWord())) {
      if (sum != null && isEmptyValue) {
        throw new IllegalArgumentException(
            "which is also its value without events; add the COUNT of its values as a column");
      }
      words[column.countWord()] |= sum == null ? 0 : 1;
    }
    boolean hasValues = words[column.countWord()] > 0;
    if (hasValues ? sum == null : !isEmptyValue) {
      throw new IllegalArgumentException(
          hasValues ? "but the row counts values for it" : "but the row counts no value for it");
    }
    if (sum != null && hasValues) {
      words[column.word()] = sum.longValue();
      words[column.word() + 1] =
          sum.bitLength() < Long.SIZE
              ? 0
              : toLong(sum.subtract(BigInteger.valueOf(sum.longValue())).shiftRight(Long.SIZE));
    }
  }

  /** Returns whether {@code text} is a whole number that is not clearly epoch milliseconds. */
  private boolean isAmbiguousTime(String text) {
    Value value = new Value();
    value.setText(text);
    if (!JsonText.parseInteger(value)) {
      return false;
    }
    long number = value.number;
    TimestampUnit detectedUnit = EpochNumbers.detectUnit(number);
    if (detectedUnit != null) {
      return detectedUnit != TimestampUnit.MILLISECONDS;
    }
    return new EpochReader().readTime(value, statedUnit, /* isString= */ false) != null
        || value.number != number;
  }

  private long parseNumber(
      ImportedColumns.Column column, String text, boolean permitsDecimalComma) {
    if (column.type() == ColumnType.BIGINT || column.type() == ColumnType.DECIMAL) {
      return toLong(ImportedNumbers.parseUnscaled(text, column.scale(), permitsDecimalComma));
    }
    if (column.type() == ColumnType.TIMESTAMP && isAmbiguousTime(text)) {
      throw new IllegalArgumentException(AMBIGUOUS_TIME);
    }
    Value value = new Value();
    value.setText(text);
    if (column.type() == ColumnType.TIMESTAMP
        && (JsonText.parseInteger(value) || TimestampParser.parseTimestamp(value))) {
      return value.number;
    }
    if (column.type() == ColumnType.BOOLEAN && (text.equals("true") || text.equals("false"))) {
      return text.equals("true") ? 1 : 0;
    }
    throw new IllegalArgumentException(
        column.type() == ColumnType.BOOLEAN
            ? "but must be true or false"
            : "but must be epoch milliseconds or an ISO 8601 time");
  }

  private static @Nullable String normalizeText(ColumnType type, @Nullable String text) {
    if (text == null || type == ColumnType.VARCHAR) {
      return text;
    }
    if (text.isBlank()) {
      return null;
    }
    return type == ColumnType.BOOLEAN ? text.strip().toLowerCase(Locale.ROOT) : text.strip();
  }

  private static long toLong(BigInteger number) {
    if (number.bitLength() >= Long.SIZE) {
      throw new IllegalArgumentException("which exceeds the range of the column");
    }
    return number.longValue();
  }

  private static String requireValue(@Nullable String text) {
    if (text == null) {
      throw new IllegalArgumentException("but that column always has a number");
    }
    return text;
  }

  private static String findKeyName(ViewPlan view, int keyIndex) {
    for (OutputColumn output : view.outputColumns()) {
      if (output instanceof OutputColumn.Key key && key.index() == keyIndex) {
        return output.name();
      }
    }
    String name = view.keyColumns().get(keyIndex).name();
    if (view.outputColumns().stream().map(OutputColumn::name).anyMatch(name::equalsIgnoreCase)) {
      throw new IllegalArgumentException(
          "cannot import view %s, because its column %s is not the grouping column of that name; group by that column's expression, or select the grouping column under another name"
              .formatted(view.name(), name));
    }
    return name;
  }
}
