package dev.braid.core.record;

import dev.braid.api.SqlType;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fails the steps of the {@link ExpressionProgram} of one UNNEST that exceed {@link
 * RecordLimits#MAX_EXPRESSION_WORK_BYTES} in a record. Each step has its own count, because views
 * share steps, and no view may affect another's rejections. The estimates decide rejections, so
 * they are part of the stored format (R1).
 */
final class WorkLimit {
  static final String FAILURE =
      "an expression exceeds the limit of %s bytes that it may read for one record"
          .formatted(RecordLimits.MAX_EXPRESSION_WORK_BYTES);

  private final LongArrayList usedBytes = new LongArrayList(0);

  void startRecord() {
    Arrays.fill(usedBytes.elements(), 0);
  }

  /** Returns a predicate that counts the bytes of one step, and is false beyond the limit. */
  LongPredicate createCounter() {
    int index = usedBytes.size();
    usedBytes.add(0);
    return byteCount ->
        (usedBytes.elements()[index] += byteCount) <= RecordLimits.MAX_EXPRESSION_WORK_BYTES;
  }

  /** Returns whether literals bound the work of one evaluation, whatever the record contains. */
  static boolean isBoundedByLiterals(Expression expression) {
    if (expression instanceof Expression.In in) {
      return in.indexCandidates().getComputedCandidates().isEmpty();
    }
    return expression instanceof Expression.Comparison
        && expression.listOperands().stream().anyMatch(Expression.TextLiteral.class::isInstance);
  }

  /**
   * Returns the bytes of one evaluation on the current {@code operands}, or null if it has none.
   */
  static @Nullable LongSupplier createEstimator(Expression expression, Value[] operands) {
    Value[] texts = selectTexts(expression, operands);
    if (texts.length == 0) {
      return null;
    }
    if (expression instanceof Expression.Comparison) {
      return () -> Math.min(measureText(texts[0]), measureText(texts[1]));
    }
    return () -> measureTexts(texts);
  }

  /** The length in the holder of a number can be that of an earlier record. */
  private static Value[] selectTexts(Expression expression, Value[] operands) {
    if (expression instanceof Expression.UserCall call) {
      List<SqlType> types = call.function().resolveSignature().argumentTypes();
      return IntStream.range(0, operands.length)
          .filter(index -> types.get(index).kind() == SqlType.Kind.VARCHAR)
          .mapToObj(index -> operands[index])
          .toArray(Value[]::new);
    }
    if (expression instanceof Expression.Call call) {
      return Arrays.copyOf(operands, countLeadingTexts(call));
    }
    boolean comparesTexts =
        (expression instanceof Expression.Comparison comparison
                && comparison.operandType() == ColumnType.VARCHAR)
            || (expression instanceof Expression.In in && in.operandType() == ColumnType.VARCHAR)
            || (expression instanceof Expression.Extremum extremum
                && extremum.operandType() == ColumnType.VARCHAR);
    return comparesTexts ? operands : new Value[0];
  }

  private static int countLeadingTexts(Expression.Call call) {
    return switch (call.operation()) {
      case CONCAT, STRPOS, STARTS_WITH, REPLACE, LIKE -> call.arguments().size();
      case SPLIT_PART -> 2;
      case LOWER, UPPER, LENGTH, LTRIM, RTRIM, SUBSTRING, LEFT, RIGHT, TRIM_WHITESPACE -> 1;
      case PARSE_INTEGER, PARSE_SIGNED_INTEGER, PARSE_DECIMAL, PARSE_TIMESTAMP -> 1;
      case STORE_TEXT, STORE_TIMED_TEXT, SKETCH_TEXT -> 1;
      default -> 0;
    };
  }

  private static long measureTexts(Value[] texts) {
    long byteCount = 0;
    for (Value text : texts) {
      byteCount += measureText(text);
    }
    return byteCount;
  }

  private static long measureText(Value text) {
    return text.isNull ? 0 : text.length;
  }
}
