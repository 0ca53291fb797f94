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
  private final RecordWork work;
  private final long viewBit;

  /** The conjuncts of WHERE that depend on no element. A record that fails one needs no array. */
  private final Node[] recordConditions;

  private boolean needsRows;
  private @Nullable String rejection;

  /** Takes the rows of a second pass, which follows if {@link #buffer} could not hold them. */
  private @Nullable DeltaConsumer secondPassDeltas;

  UnnestedView(int viewIndex, ViewPlan view, ExpressionProgram program, int maxBufferBytes) {
    reasonPrefix = "in view " + view.name() + ": ";
    windowCount = view.window() == null ? 1 : view.window().countWindowsPerEvent();
    delta = new DeltaEvaluator(view, program);
    evaluator = new ViewEvaluator(viewIndex, view, program, delta);
    failureCheck = new FailureCheck(view, program);
    program.addViewWork(viewIndex, view);
    work = program.getRecordWork();
    viewBit = 1L << viewIndex;
    buffer = new DeltaBuffer(view, maxBufferBytes);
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
    secondPassDeltas = null;
    needsRows = true;
    // The conditions have no defined value if the record's own program has exceeded the limit.
    checkWork();
    for (Node condition : recordConditions) {
      needsRows &= condition.value.isTrue() || condition.findFailure() != null;
    }
  }

  /**
   * Selects this view for a second pass over the record if {@link #emitDeltas} has asked for one.
   */
  void startSecondPass() {
    needsRows = secondPassDeltas != null;
  }

  boolean needsRows() {
    return needsRows;
  }

  /** Adds the row whose values the programs hold. {@code hasFailure} is true if any has failed. */
  void addRow(boolean hasFailure) {
    checkWork();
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
    if (secondPassDeltas != null) {
      evaluator.emitDelta(secondPassDeltas);
      return;
    }
    evaluator.emitDelta(buffer);
    if (buffer.getDeltaCount() > 1
        && buffer.getSizeBytes() * windowCount > RecordLimits.MAX_DELTA_BYTES) {
      rejectRecord(
          "the keys and values of the record's rows from UNNEST exceed the limit of %s bytes"
              .formatted(RecordLimits.MAX_DELTA_BYTES));
    }
  }

  /** Rejects the record if this view has exceeded its limit on work. */
  void checkWork() {
    if ((work.getExceededViews() & viewBit) != 0) {
      rejectRecord(RecordWork.FAILURE);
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

  /** Emits the deltas now if the buffer has them, and otherwise in the second pass. */
  void emitDeltas(DeltaConsumer deltas) {
    if (buffer.hasAllDeltas()) {
      buffer.emitDeltas(evaluator, deltas);
    } else {
      secondPassDeltas = deltas;
    }
  }

  void releaseArrays() {
    buffer.releaseArrays();
  }
}
