package dev.braid.core.record;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.KeyColumn;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import java.util.List;
import org.junit.jupiter.api.Test;

class FarFutureWindowTest {
  @Test
  void viewWithARetentionRejectsAWindowThatWouldNeverExpire() {
    SourceColumn time = new SourceColumn("ts", ColumnType.TIMESTAMP, true);
    ViewPlan view =
        new ViewPlan(
            "minutes",
            new RowLayout(1, 0),
            Expression.TRUE,
            List.of(
                new KeyColumn(
                    "window_start", ColumnType.TIMESTAMP, new Expression.WindowStart(), 0)),
            List.of(),
            List.of(),
            new WindowPlan(new Expression.ColumnReference(0), 60_000, 60_000, 0, 60_000),
            ViewPlan.V5_RULES_LANGUAGE_VERSION);
    JobPlan plan =
        new JobPlan(
            new SourcePlan("s", "h:1", "t", List.of(time), false), List.of(view), List.of());
    byte[] record = "{\"ts\":\"9999-01-01T00:00:00Z\"}".getBytes(UTF_8);

    String rejection =
        new RecordEvaluator(plan, InputRules.V2)
            .evaluateRecord(
                record, 0, record.length, (index, key, offset, length, words, blobs) -> {});

    expectFailure(
        "A window in the far future stops all deletion in its result topic",
        "rejection",
        () -> assertThat(rejection).as("rejection").isNotNull());
  }
}
