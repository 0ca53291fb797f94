package dev.braid.core.record;

import dev.braid.core.plan.Expression;
import dev.braid.core.plan.ViewPlan;
import org.jspecify.annotations.Nullable;

/** Collects one view's deltas for all rows that its UNNEST produces from the current record. */
final class UnnestedView {
  private final String reasonPrefix;
  private final int windowCount;
  private final DeltaEvaluator delta;
  private final ViewEvaluator evaluator;
  private final FailureCheck failureCheck;
  private final DeltaBuffer buffer;

  /** The conjuncts of WHERE that depend on no element. A record that fails one needs no array. */
  private final Node[] recordConditions;

  private boolean needsRows;
  private @Nullable String rejection;

  UnnestedView(int viewIndex, ViewPlan view, ExpressionProgram program) {
    reasonPrefix = "in view " + view.name() + ": ";
    windowCount = view.window() == null ? 1 : view.window().countWindowsPerEvent();
    delta = new DeltaEvaluator(view, program);
    evaluator = new ViewEvaluator(viewIndex, view, program, delta);
    failureCheck = new FailureCheck(view, program);
    buffer = new DeltaBuffer(view);
    recordConditions =
        Expression.streamConjuncts(view.filter())
            .filter(
                condition ->
                    !Expression.containsPart(condition, Expression.Ordinal.class::isInstance))
            .map(program::addExpression)
            .toArray(Node[]::new);
  }

  void startRecord() {
    buffer.clearDeltas();
    rejection = null;
    needsRows = true;
    for (Node condition : recordConditions) {
      needsRows &= condition.value.isTrue() || condition.findFailure() != null;
    }
  }

  boolean needsRows() {
    return needsRows;
  }

  /** Adds the row whose values the programs hold. {@code hasFailure} is true if any has failed. */
  void addRow(boolean hasFailure) {
    if (!needsRows) {
      return;
    }
    rejection = hasFailure ? failureCheck.findFailure() : null;
    if (rejection == null) {
      rejection = evaluator.prepareKey();
    }
    if (rejection != null) {
      needsRows = false;
      return;
    }
    delta.evaluateDelta();
    evaluator.emitDelta(buffer);
    if (buffer.getDeltaCount() > 1
        && buffer.getSizeBytes() * windowCount > RecordLimits.MAX_DELTA_BYTES) {
      rejectRecord(
          "the keys and values of the record's rows from UNNEST exceed the limit of %s bytes"
              .formatted(RecordLimits.MAX_DELTA_BYTES));
    }
  }

  /** Has no effect if WHERE excludes the whole record, or if it is already rejected. */
  void rejectRecord(String reason) {
    if (needsRows) {
      rejection = reasonPrefix + reason;
      needsRows = false;
    }
  }

  @Nullable String getRejection() {
    return rejection;
  }

  void emitDeltas(DeltaConsumer deltas) {
    buffer.emitDeltas(evaluator, deltas);
  }

  void releaseArrays() {
    buffer.releaseArrays();
  }
}
