package dev.braid.core.record;

import dev.braid.core.plan.Aggregate;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.ViewPlan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a JSON record into at most one delta for each view. The result depends only on the plan,
 * the rules and the record's bytes (R1). An instance is not thread-safe.
 */
public final class RecordEvaluator {
  private final RecordDecoder decoder;
  private final ExpressionProgram program;
  private final ViewEvaluator[] views;

  /** The {@link #views}, followed by the plan's checked views. */
  private final ViewEvaluator[] evaluatedViews;

  private final DeltaEvaluator[] deltaEvaluators;
  private final FailureCheck[] failureChecks;

  /** A job has at most 64 views, so a set of views is one word. */
  private final long allViews;

  private long rejectingViews;

  public RecordEvaluator(JobPlan plan, InputRules rules) {
    decoder = new RecordDecoder(plan, rules);
    program = new ExpressionProgram(decoder);
    views = new ViewEvaluator[plan.views().size()];
    allViews = -1L >>> (Long.SIZE - views.length);
    // Views that differ only in their keys and filters share a delta.
    Map<List<Aggregate>, DeltaEvaluator> deltasByAggregates = new LinkedHashMap<>();
    List<ViewPlan> plans =
        Stream.concat(plan.views().stream(), plan.checkedViews().stream()).toList();
    evaluatedViews = new ViewEvaluator[plans.size()];
    for (int index = 0; index < plans.size(); index++) {
      ViewPlan view = plans.get(index);
      DeltaEvaluator delta =
          deltasByAggregates.computeIfAbsent(
              view.aggregates(), unused -> new DeltaEvaluator(view, program));
      evaluatedViews[index] = new ViewEvaluator(index, view, program, delta);
    }
    System.arraycopy(evaluatedViews, 0, views, 0, views.length);
    deltaEvaluators = deltasByAggregates.values().toArray(DeltaEvaluator[]::new);
    failureChecks =
        plans.stream().map(view -> new FailureCheck(view, program)).toArray(FailureCheck[]::new);
  }

  /**
   * Emits the record's deltas in the order of the views. No content of {@code value} causes an
   * exception, unless a user-defined function throws an {@link Error}.
   *
   * @return null, or the reason why the first of {@link #getRejectingViews} has rejected the
   *     record. Those views got no delta.
   */
  public @Nullable String evaluateRecord(
      byte[] value, int offset, int length, DeltaConsumer deltas) {
    String reason = decoder.decodeRecord(value, offset, length);
    if (reason != null) {
      rejectingViews = allViews;
      return reason;
    }
    if (program.evaluateExpressions() || decoder.hasInvalidValue()) {
      return evaluateAfterFailure(deltas);
    }
    for (ViewEvaluator view : evaluatedViews) {
      if (view.prepareKey() != null) {
        return evaluateAfterFailure(deltas);
      }
    }
    rejectingViews = 0;
    evaluateDeltas();
    for (ViewEvaluator view : views) {
      view.emitDelta(deltas);
    }
    return null;
  }

  /**
   * Returns the views that have rejected the last record, with bit {@code i} for view {@code i}.
   */
  public long getRejectingViews() {
    return rejectingViews;
  }

  /**
   * Returns whether the last record had none of the declared fields, and reached the views with
   * NULL in every column. A NOT NULL column rejects such a record instead.
   */
  public boolean isUnmatched() {
    return decoder.isUnmatched();
  }

  /**
   * Drops the references to the records so far. Each column would otherwise retain the whole fetch
   * response in which it last occurred.
   */
  public void releaseRecords() {
    decoder.clearValues();
    program.clearComputedValues();
  }

  /** Adds the epoch numbers of all records so far. {@code scope} names the plan in a message. */
  public void collectEpochCounts(String scope, EpochUnitCheck check) {
    decoder.collectEpochCounts(check);
    program.collectEpochCounts(scope, check);
  }

  /** Returns whether the last scanned record had a field for the source's {@code column}. */
  boolean hasField(int column) {
    return decoder.hasField(column);
  }

  /** Finds the views that a failure concerns. It is separate so that other records pay nothing. */
  private @Nullable String evaluateAfterFailure(DeltaConsumer deltas) {
    String reason = null;
    rejectingViews = 0;
    for (int index = 0; index < evaluatedViews.length; index++) {
      String failure = failureChecks[index].findFailure();
      if (failure != null) {
        rejectingViews |= 1L << index;
        reason = reason != null ? reason : failure;
      }
    }
    for (int index = 0; index < evaluatedViews.length; index++) {
      String failure = isRejecting(index) ? null : evaluatedViews[index].prepareKey();
      if (failure != null) {
        rejectingViews |= 1L << index;
        reason = reason != null ? reason : failure;
      }
    }
    if (reason != null && !decoder.rejectsPerView()) {
      rejectingViews = allViews;
      return reason;
    }
    evaluateDeltas();
    for (int index = 0; index < views.length; index++) {
      if (!isRejecting(index)) {
        views[index].emitDelta(deltas);
      }
    }
    return reason;
  }

  private boolean isRejecting(int view) {
    return (rejectingViews & (1L << view)) != 0;
  }

  private void evaluateDeltas() {
    for (DeltaEvaluator delta : deltaEvaluators) {
      delta.evaluateDelta();
    }
  }
}
