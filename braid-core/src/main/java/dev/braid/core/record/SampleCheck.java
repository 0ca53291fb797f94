package dev.braid.core.record;

import dev.braid.core.avro.WriterSchemas;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.Operation;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.plan.SourcePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates a plan on a sample of its input, and describes where the two do not fit. */
public final class SampleCheck {
  private static final int MAX_LISTED_COLUMN_COUNT = 20;

  /** Evaluates one view alone, so that each reason is that view's own. */
  private static final class Probe {
    private final RecordEvaluator evaluator;
    private final String subject;
    private int rejectedCount;
    private @Nullable String lastReason;

    Probe(JobPlan plan, String subject) {
      this.evaluator = new RecordEvaluator(plan, InputRules.V2);
      this.subject = subject;
    }

    void evaluateRecord(byte[] value) {
      String reason =
          evaluator.evaluateRecord(
              value, 0, value.length, (view, key, offset, length, delta, blobs) -> {});
      evaluator.releaseRecords();
      if (reason != null) {
        rejectedCount++;
        lastReason = reason;
      }
    }
  }

  private final JobPlan plan;
  private final Probe sourceProbe;
  private final List<Probe> viewProbes;
  private final RecordDecoder columnDecoder;
  private final MatchedColumns matchedColumns;
  private int recordCount;
  private int unmatchedCount;

  /** Views with user-defined functions are left out, because only workers may run those. */
  public SampleCheck(JobPlan plan) {
    this.plan = plan;
    sourceProbe = new Probe(new JobPlan(plan.source(), List.of(), List.of()), "all views");
    columnDecoder =
        new RecordDecoder(new JobPlan(plan.source(), List.of(), List.of()), InputRules.V2);
    matchedColumns = new MatchedColumns(plan.source().columns(), columnDecoder);
    viewProbes =
        plan.views().stream()
            .filter(view -> view.listFunctions().isEmpty())
            .map(
                view ->
                    new Probe(
                        new JobPlan(plan.source(), List.of(view), List.of()),
                        "view " + view.name()))
            .toList();
  }

  /** See {@link RecordEvaluator#setSchemas}. */
  public void setSchemas(WriterSchemas schemas) {
    sourceProbe.evaluator.setSchemas(schemas);
    columnDecoder.setSchemas(schemas);
    viewProbes.forEach(probe -> probe.evaluator.setSchemas(schemas));
  }

  public void addRecord(byte[] value) {
    recordCount++;
    sourceProbe.evaluateRecord(value);
    viewProbes.forEach(probe -> probe.evaluateRecord(value));
    unmatchedCount += sourceProbe.evaluator.isUnmatched() ? 1 : 0;
    matchedColumns.addRow(columnDecoder.decodeRecord(value, 0, value.length) == null);
    columnDecoder.clearValues();
  }

  /** Returns whether a view detects the unit of a time, so that a sample can refuse the plan. */
  public static boolean detectsTimeUnits(JobPlan plan) {
    return plan.views().stream()
        .flatMap(view -> view.listRecordExpressions().stream())
        .anyMatch(
            input -> Expression.containsPart(input, part -> detectsTimeUnit(part, plan.source())));
  }

  private static boolean detectsTimeUnit(Expression expression, SourcePlan source) {
    return expression instanceof Expression.ColumnReference column
        ? source.timestampUnit() == null && containsTimestamp(source.columns().get(column.index()))
        : expression instanceof Expression.Call call && call.operation() == Operation.CONVERT_EPOCH;
  }

  private static boolean containsTimestamp(SourceColumn column) {
    return column.type() == ColumnType.TIMESTAMP
        || column.elementColumns().stream().anyMatch(SampleCheck::containsTimestamp);
  }

  /** Returns the reason to refuse the plan, if the sample shows that it would misread times. */
  public Optional<String> findRefusal(long nowMillis) {
    EpochUnitCheck check = new EpochUnitCheck();
    sourceProbe.evaluator.collectEpochCounts(sourceProbe.subject, check);
    viewProbes.forEach(probe -> probe.evaluator.collectEpochCounts(probe.subject, check));
    return check.findConflict().or(() -> check.findDistantSeconds(nowMillis));
  }

  /** Returns one sentence for each finding. An empty sample has none. */
  public List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    String sample =
        "%s sampled records of %s".formatted(recordCount, plan.source().describeTopics());
    for (Probe probe : isMajority(sourceProbe.rejectedCount) ? List.of(sourceProbe) : viewProbes) {
      if (isMajority(probe.rejectedCount)) {
        warnings.add(
            "%s of %s are rejected for %s; the last reason: %s"
                .formatted(probe.rejectedCount, sample, probe.subject, probe.lastReason));
      }
    }
    if (isMajority(unmatchedCount)) {
      warnings.add("%s of %s have none of the declared fields".formatted(unmatchedCount, sample));
    }
    List<String> missingNames = listMissingColumns();
    if (recordCount > 0 && !missingNames.isEmpty()) {
      warnings.add(
          "none of %s has a field for column%s %s"
              .formatted(
                  sample, missingNames.size() > 1 ? "s" : "", String.join(", ", missingNames)));
    }
    return warnings;
  }

  private List<String> listMissingColumns() {
    List<String> names = matchedColumns.listMissingNames();
    return names.size() <= MAX_LISTED_COLUMN_COUNT
        ? names
        : Stream.concat(names.stream().limit(MAX_LISTED_COLUMN_COUNT), Stream.of("and more"))
            .toList();
  }

  private boolean isMajority(int count) {
    return 2 * count > recordCount;
  }
}
