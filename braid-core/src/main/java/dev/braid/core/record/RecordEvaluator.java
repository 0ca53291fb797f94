package dev.braid.core.record;

import dev.braid.core.avro.WriterSchemas;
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
 * Turns a record into the deltas of each view. The result depends only on the plan, the rules and
 * the record's bytes and schema (R1). An instance is not thread-safe.
 */
public final class RecordEvaluator {
  private final RecordDecoder decoder;
  private final ExpressionProgram program;
  private final ViewEvaluator[] views;

  /** The {@link #views}, followed by the plan's checked views. Views with UNNEST have no entry. */
  private final ViewEvaluator[] evaluatedViews;

  private final DeltaEvaluator[] deltaEvaluators;
  private final FailureCheck[] failureChecks;
  private final UnnestedViews unnestedViews;
  private final boolean hasUnnest;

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
    failureChecks = new FailureCheck[plans.size()];
    for (int index = 0; index < plans.size(); index++) {
      ViewPlan view = plans.get(index);
      if (!view.unnests().isEmpty()) {
        continue;
      }
      DeltaEvaluator delta =
          deltasByAggregates.computeIfAbsent(
              view.aggregates(), unused -> new DeltaEvaluator(view, program));
      evaluatedViews[index] = new ViewEvaluator(index, view, program, delta);
      failureChecks[index] = new FailureCheck(view, program);
    }
    System.arraycopy(evaluatedViews, 0, views, 0, views.length);
    deltaEvaluators = deltasByAggregates.values().toArray(DeltaEvaluator[]::new);
    unnestedViews = new UnnestedViews(plans, program);
    hasUnnest = !unnestedViews.isEmpty();
  }

  /** Supplies the schemas of all following Avro records. */
  public void setSchemas(WriterSchemas schemas) {
    decoder.setSchemas(schemas);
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
    boolean hasFailure = program.evaluateExpressions() || decoder.hasInvalidValue();
    if (hasFailure || hasUnnest) {
      return evaluateViewsSeparately(hasFailure, deltas);
    }
    for (ViewEvaluator view : evaluatedViews) {
      if (view.prepareKey() != null) {
        return evaluateViewsSeparately(false, deltas);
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
    unnestedViews.releaseArrays();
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

  /**
   * Expands arrays, and finds the views that a failure concerns. Other records pay nothing for it.
   */
  private @Nullable String evaluateViewsSeparately(boolean hasFailure, DeltaConsumer deltas) {
    unnestedViews.expandRecord(hasFailure);
    String reason = null;
    rejectingViews = 0;
    for (int index = 0; index < evaluatedViews.length; index++) {
      String failure = findFailure(index, hasFailure);
      if (failure != null) {
        rejectingViews |= 1L << index;
        reason = reason != null ? reason : failure;
      }
    }
    for (int index = 0; index < evaluatedViews.length; index++) {
      boolean needsKey = !isRejecting(index) && unnestedViews.findView(index) == null;
      String failure = !needsKey ? null : evaluatedViews[index].prepareKey();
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
        emitDeltas(index, deltas);
      }
    }
    return reason;
  }

  private @Nullable String findFailure(int view, boolean hasFailure) {
    UnnestedView unnested = unnestedViews.findView(view);
    if (unnested != null) {
      return unnested.getRejection();
    }
    return hasFailure ? failureChecks[view].findFailure() : null;
  }

  private void emitDeltas(int view, DeltaConsumer deltas) {
    UnnestedView unnested = unnestedViews.findView(view);
    if (unnested != null) {
      unnested.emitDeltas(deltas);
    } else {
      views[view].emitDelta(deltas);
    }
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
