package dev.braid.core.record;

import dev.braid.core.avro.WriterSchemas;
import dev.braid.core.plan.Aggregate;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a record into the deltas of each view. The result depends only on the plan, the rules and
 * the record's bytes and schema (R1). An instance is not thread-safe.
 */
public final class RecordEvaluator {
  private record DeltaDefinition(RowLayout layout, List<Aggregate> aggregates) {}

  private final RecordDecoder decoder;
  private final ExpressionProgram program;
  private final int viewCount;
  private final long droppedViews;

  /** The dropped views that are not evaluated, because they cannot affect the other ones. */
  private final long omittedViews;

  /** The elements of {@link #evaluatedViews} that are not null, and those that emit deltas. */
  private final ViewEvaluator[] keyedViews;

  private final ViewEvaluator[] emittingViews;

  /**
   * The plan's views, followed by its checked views. Omitted views and those with UNNEST have no
   * entry.
   */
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
    viewCount = plan.views().size();
    allViews = -1L >>> (Long.SIZE - viewCount);
    droppedViews = plan.computeDroppedViewMask();
    // Before V4, a rejection for all views depends on whether some view reads the column.
    omittedViews =
        decoder.rejectsPerView() && decoder.getRules().isAtLeast(InputRules.V4) ? droppedViews : 0;
    // Views that differ only in their keys and filters share a delta.
    Map<DeltaDefinition, DeltaEvaluator> deltasByAggregates = new LinkedHashMap<>();
    List<ViewPlan> plans =
        Stream.concat(plan.views().stream(), plan.checkedViews().stream()).toList();
    evaluatedViews = new ViewEvaluator[plans.size()];
    failureChecks = new FailureCheck[plans.size()];
    for (int index = 0; index < plans.size(); index++) {
      ViewPlan view = plans.get(index);
      if (!view.unnests().isEmpty() || isOmitted(index)) {
        continue;
      }
      DeltaEvaluator delta =
          deltasByAggregates.computeIfAbsent(
              new DeltaDefinition(view.layout(), view.aggregates()),
              unused -> new DeltaEvaluator(view, program));
      evaluatedViews[index] = new ViewEvaluator(index, view, program, delta);
      failureChecks[index] = new FailureCheck(view, program);
      program.addViewWork(index, view);
    }
    keyedViews =
        Arrays.stream(evaluatedViews).filter(Objects::nonNull).toArray(ViewEvaluator[]::new);
    emittingViews =
        plan.listActiveViews().stream()
            .map(view -> evaluatedViews[view])
            .filter(Objects::nonNull)
            .toArray(ViewEvaluator[]::new);
    deltaEvaluators = deltasByAggregates.values().toArray(DeltaEvaluator[]::new);
    unnestedViews = new UnnestedViews(plans, this::isOmitted, program);
    hasUnnest = !unnestedViews.isEmpty();
  }

  /** Supplies the schemas of all following Avro records. */
  public void setSchemas(WriterSchemas schemas) {
    decoder.setSchemas(schemas);
  }

  /**
   * Emits the record's deltas, in the order of the views unless an UNNEST has many rows. No content
   * of {@code value} causes an exception, unless a user-defined function throws an {@link Error}.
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
    if (hasFailure || hasUnnest || program.getRecordWork().getExceededViews() != 0) {
      return evaluateViewsSeparately(hasFailure, deltas);
    }
    for (ViewEvaluator view : keyedViews) {
      if (view.prepareKey() != null) {
        return evaluateViewsSeparately(false, deltas);
      }
    }
    rejectingViews = 0;
    evaluateDeltas();
    for (ViewEvaluator view : emittingViews) {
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

  /** Returns whether one small record can take as long as thousands of others. */
  public boolean hasUnnest() {
    return hasUnnest;
  }

  /** Returns whether the last record has taken as long as hundreds of usual ones. */
  public boolean isLastRecordCostly() {
    return program.getRecordWork().isCostly();
  }

  /** {@code listener} runs every few milliseconds during the evaluation of a costly record. */
  public void setProgressListener(Runnable listener) {
    program.getRecordWork().setProgressListener(listener);
  }

  /** Adds the epoch numbers of all records so far. {@code scope} names the plan in a message. */
  public void collectEpochCounts(String scope, EpochUnitCheck check) {
    decoder.collectEpochCounts(check);
    program.collectEpochCounts(scope, check);
  }

  /**
   * Expands arrays, and finds the views that a failure concerns. Other records pay nothing for it.
   */
  private @Nullable String evaluateViewsSeparately(boolean hasFailure, DeltaConsumer deltas) {
    unnestedViews.expandRecord(hasFailure);
    String reason = null;
    rejectingViews = 0;
    for (int index = 0; index < evaluatedViews.length; index++) {
      String failure = isOmitted(index) ? null : findFailure(index, hasFailure);
      if (failure != null) {
        rejectingViews |= 1L << index;
        reason = reason != null ? reason : failure;
      }
    }
    for (int index = 0; index < evaluatedViews.length; index++) {
      boolean needsKey = !isRejecting(index) && evaluatedViews[index] != null;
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
    for (int index = 0; index < viewCount; index++) {
      if (((rejectingViews | droppedViews) & (1L << index)) == 0) {
        emitDeltas(index, deltas);
      }
    }
    unnestedViews.emitUnbufferedDeltas(hasFailure);
    return reason;
  }

  private @Nullable String findFailure(int view, boolean hasFailure) {
    UnnestedView unnested = unnestedViews.findView(view);
    if (unnested != null) {
      return unnested.getRejection();
    }
    if ((program.getRecordWork().getExceededViews() & (1L << view)) != 0) {
      return failureChecks[view].formatReason(RecordWork.FAILURE);
    }
    return hasFailure ? failureChecks[view].findFailure() : null;
  }

  private void emitDeltas(int view, DeltaConsumer deltas) {
    UnnestedView unnested = unnestedViews.findView(view);
    if (unnested != null) {
      unnested.emitDeltas(deltas);
    } else {
      evaluatedViews[view].emitDelta(deltas);
    }
  }

  private boolean isOmitted(int view) {
    return (omittedViews & (1L << view)) != 0;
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
