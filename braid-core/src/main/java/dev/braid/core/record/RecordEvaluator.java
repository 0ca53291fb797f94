package dev.braid.core.record;

import dev.braid.core.plan.Aggregate;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.ViewPlan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns a JSON record into at most one delta for each view. The result depends only on the plan,
 * the rules and the record's bytes (R1). An instance is not thread-safe.
 */
public final class RecordEvaluator {
  private final RecordDecoder decoder;
  private final ExpressionProgram program;
  private final ViewEvaluator[] views;
  private final DeltaEvaluator[] deltaEvaluators;
  private final FailureCheck[] failureChecks;

  public RecordEvaluator(JobPlan plan, InputRules rules) {
    decoder = new RecordDecoder(plan.source(), rules);
    program = new ExpressionProgram(decoder);
    views = new ViewEvaluator[plan.views().size()];
    // Views that differ only in their keys and filters share a delta.
    Map<List<Aggregate>, DeltaEvaluator> deltasByAggregates = new LinkedHashMap<>();
    for (int index = 0; index < views.length; index++) {
      ViewPlan view = plan.views().get(index);
      DeltaEvaluator delta =
          deltasByAggregates.computeIfAbsent(
              view.aggregates(), unused -> new DeltaEvaluator(view, program));
      views[index] = new ViewEvaluator(index, view, program, delta);
    }
    deltaEvaluators = deltasByAggregates.values().toArray(DeltaEvaluator[]::new);
    failureChecks =
        plan.views().stream()
            .map(view -> new FailureCheck(view, program))
            .toArray(FailureCheck[]::new);
  }

  /**
   * Emits the record's deltas in the order of the views. No content of {@code value} causes an
   * exception, unless a user-defined function throws an {@link Error}.
   *
   * @return null, or the reason for the rejection, in which case nothing was emitted
   */
  public @Nullable String evaluateRecord(
      byte[] value, int offset, int length, DeltaConsumer deltas) {
    String reason = decoder.decodeRecord(value, offset, length);
    if (reason != null) {
      return reason;
    }
    if (program.evaluateExpressions()) {
      for (FailureCheck check : failureChecks) {
        reason = check.findFailure();
        if (reason != null) {
          return reason;
        }
      }
    }
    for (ViewEvaluator view : views) {
      reason = view.prepareKey();
      if (reason != null) {
        return reason;
      }
    }
    for (DeltaEvaluator delta : deltaEvaluators) {
      delta.evaluateDelta();
    }
    for (ViewEvaluator view : views) {
      view.emitDelta(deltas);
    }
    return null;
  }
}
