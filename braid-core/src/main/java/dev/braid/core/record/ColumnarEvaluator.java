package dev.braid.core.record;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.plan.ViewPlan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The fast path of a job whose views are all {@link ColumnarView}s. It collects a group of records
 * that match a {@link RecordTemplate}, and then evaluates each filter in one loop over the group.
 * It takes only records that {@link RecordEvaluator} accepts for every view, and derives the same
 * deltas. The caller passes all others to that. See journal/columnar-evaluation.md.
 */
public final class ColumnarEvaluator {
  /** The most records in a group. */
  public static final int CAPACITY = 256;

  /** A record with a longer key takes the general path. */
  public static final int MAX_KEY_BYTES = RangeColumn.MAX_KEY_BYTES;

  /** Learning runs too rarely to be compiled, and would slow input with a random field order. */
  private static final int MAX_MISSES_BEFORE_LEARNING = 1 << 16;

  private static final byte[] NO_BYTES = {};

  private final FieldIndex fields;
  private final Map<Field, RangeColumn> columns;
  private final RowSelection allRows;
  private final List<ColumnarView> views;
  private final long memoryBytes;
  private @Nullable RecordTemplate template;
  private byte[] array = NO_BYTES;
  private int consecutiveMissCount;
  private int missesBeforeLearning = 1;

  private ColumnarEvaluator(
      FieldIndex fields,
      Map<Field, RangeColumn> columns,
      RowSelection allRows,
      List<ColumnarView> views) {
    this.fields = fields;
    this.columns = columns;
    this.allRows = allRows;
    this.views = views;
    long intCount = 2L * columns.size() + allRows.countSelections() + views.size();
    this.memoryBytes = intCount * Integer.BYTES * CAPACITY;
  }

  /** Returns null if the source or a view of {@code plan} needs the general path. */
  public static @Nullable ColumnarEvaluator tryCreate(JobPlan plan, InputRules rules) {
    if (plan.source().readsAvro()
        || !plan.checkedViews().isEmpty()
        || plan.source().columns().stream().anyMatch(column -> !column.path().isEmpty())) {
      return null;
    }
    RecordDecoder decoder = new RecordDecoder(plan, rules);
    Map<Field, RangeColumn> columns = new LinkedHashMap<>();
    RowSelection allRows = new RowSelection();
    List<ColumnarView> views = new ArrayList<>();
    for (ViewPlan plannedView : plan.views()) {
      ColumnarView view =
          ColumnarView.tryCompile(
              plannedView, allRows, index -> tryAddColumn(decoder.getField(index), columns));
      if (view == null) {
        return null;
      }
      views.add(view);
    }
    // No view has marked a column of this decoder as used, so it needs only those that it
    // validates.
    for (Field field : decoder.listNeededFields()) {
      if (tryAddColumn(field, columns) == null) {
        if (field.column.type() != ColumnType.TIMESTAMP || field.isUsed()) {
          return null;
        }
        columns.put(field, new RangeColumn(field.column));
      }
    }
    return new ColumnarEvaluator(decoder.getTopLevelFields(), columns, allRows, views);
  }

  private static @Nullable RangeColumn tryAddColumn(Field field, Map<Field, RangeColumn> columns) {
    SourceColumn column = field.column;
    return column.type() == ColumnType.VARCHAR || column.type() == ColumnType.BIGINT
        ? columns.computeIfAbsent(field, unused -> new RangeColumn(column))
        : null;
  }

  public long getMemoryBytes() {
    return memoryBytes;
  }

  public int getRecordCount() {
    return allRows.count;
  }

  /** Returns the array that holds all records of the group. */
  public byte[] getArray() {
    return array;
  }

  /** Returns whether the group has to be cleared before it can take a record in {@code bytes}. */
  public boolean isFull(byte[] bytes) {
    return allRows.count == CAPACITY || (bytes != array && allRows.count > 0);
  }

  /** Adds the record to the group, or returns false if it needs the general path. */
  public boolean tryAddRecord(byte[] bytes, int offset, int length) {
    int end = offset + length;
    if (length <= 0
        || length > RecordLimits.MAX_RECORD_BYTES
        || end > bytes.length - RecordTemplate.PADDING_BYTES) {
      return false;
    }
    if (template == null || !template.matchRecord(bytes, offset, end, allRows.count)) {
      if (++consecutiveMissCount >= missesBeforeLearning) {
        learnTemplate(bytes, offset, end);
      }
      return false;
    }
    if (array != bytes) {
      array = bytes;
    }
    consecutiveMissCount = 0;
    allRows.count++;
    return true;
  }

  /** Makes the views describe the group's records. */
  public void evaluateFilters() {
    allRows.updateSubsets(array);
  }

  public ColumnarView getView(int view) {
    return views.get(view);
  }

  /** Empties the group, and drops the references to its records. */
  public void clearRecords() {
    allRows.count = 0;
    array = NO_BYTES;
    columns.values().forEach(RangeColumn::releaseRecords);
  }

  /** The growing interval lets the most frequent of several shapes stay. */
  private void learnTemplate(byte[] bytes, int start, int end) {
    consecutiveMissCount = 0;
    missesBeforeLearning = Math.min(2 * missesBeforeLearning, MAX_MISSES_BEFORE_LEARNING);
    RecordTemplate learned = RecordTemplate.learnTemplate(bytes, start, end, fields, columns);
    if (learned != null) {
      template = learned;
    }
  }
}
