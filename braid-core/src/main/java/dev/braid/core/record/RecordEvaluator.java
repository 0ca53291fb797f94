package dev.braid.core.record;

import dev.braid.core.plan.JobPlan;
import org.jspecify.annotations.Nullable;

/**
 * Turns a JSON record into at most one delta for each view. The result depends only on the plan and
 * the record's bytes (R1). An instance is not thread-safe.
 */
public final class RecordEvaluator {
  private final RecordDecoder decoder;
  private final ExpressionProgram program;
  private final ViewEvaluator[] views;

  public RecordEvaluator(JobPlan plan) {
    decoder = new RecordDecoder(plan.source());
    program = new ExpressionProgram(decoder);
    views = new ViewEvaluator[plan.views().size()];
    for (int index = 0; index < views.length; index++) {
      views[index] = new ViewEvaluator(index, plan.views().get(index), program);
    }
  }

  /**
   * Emits the record's deltas in the order of the views. No content of {@code value} causes an
   * exception.
   *
   * @return null, or the reason for the rejection, in which case nothing was emitted
   */
  public @Nullable String evaluateRecord(
      byte[] value, int offset, int length, DeltaConsumer deltas) {
    String reason = decoder.decodeRecord(value, offset, length);
    if (reason != null) {
      return reason;
    }
    program.evaluateExpressions();
    for (ViewEvaluator view : views) {
      reason = view.prepareKey();
      if (reason != null) {
        return reason;
      }
    }
    for (ViewEvaluator view : views) {
      view.emitDelta(deltas);
    }
    return null;
  }
}
