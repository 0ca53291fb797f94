package dev.braid.core.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIllegalArgumentException;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.ComparisonOperator;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.SamplePlans;
import dev.braid.core.plan.ViewPlan;
import dev.braid.testsupport.ExpectedFailure;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProgramSizeCheckTest {
  private static final Expression COLUMN = new Expression.ColumnReference(0);

  @Test
  void longOrChainIsRefusedOnlyWithManySourcesOnAWorker() {
    Expression chain = createOrChain(50_000);

    assertThat(isRefused(chain, 96, 2)).isTrue();
    assertThat(isRefused(chain, 96, 48)).isFalse();
    assertThat(isRefused(chain, 4, 2)).isFalse();
  }

  @Test
  void longTextLiteralCountsWithItsBytes() {
    assertThat(isRefused(new Expression.TextLiteral("é".repeat(900_000)), 96, 2)).isTrue();
  }

  @Test
  void inListAndSmallProgramAreAcceptedForAnyPartitionCount() {
    Expression in = new Expression.In(ColumnType.BIGINT, COLUMN, createLiterals(100_000));

    assertThat(isRefused(in, 1024, 1)).isFalse();
    assertThat(isRefused(createOrChain(1000), 1024, 1)).isFalse();
  }

  /** The programs take about 900 KB each, and 460 MB together. */
  @Test
  void mediumProgramOnHundredsOfSourcesIsRefused() {
    ExpectedFailure.expectFailure(
        "Thousands of expressions in each of hundreds of tasks can fill a heap",
        "the refusal",
        () -> assertThat(isRefused(createOrChain(2700), 512, 1)).as("the refusal").isTrue());
  }

  private static boolean isRefused(Expression filter, int partitionCount, int workerCount) {
    ViewPlan sample = SamplePlans.createMainJob().views().get(0);
    ViewPlan view =
        new ViewPlan(
            sample.name(),
            sample.layout(),
            filter,
            sample.keyColumns(),
            sample.aggregates(),
            sample.outputColumns(),
            null,
            0);
    return catchIllegalArgumentException(
            () -> ProgramSizeCheck.checkViews(List.of(view), partitionCount, workerCount))
        != null;
  }

  private static Expression createOrChain(int valueCount) {
    return new Expression.Or(
        createLiterals(valueCount).stream()
            .<Expression>map(
                literal ->
                    new Expression.Comparison(
                        ComparisonOperator.EQUAL, ColumnType.BIGINT, COLUMN, literal))
            .toList());
  }

  private static List<Expression> createLiterals(int valueCount) {
    return LongStream.range(0, valueCount)
        .<Expression>mapToObj(Expression.NumberLiteral::new)
        .toList();
  }
}
