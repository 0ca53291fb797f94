package dev.braid.core.aggregate;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.plan.Expression;
import dev.braid.core.plan.WindowPlan;
import org.junit.jupiter.api.Test;

class WindowCountsTest {
  @Test
  void countersOfManyWindowsDoNotAllStayInMemory() {
    int windowCount = 200_000;
    WindowCounts counts =
        new WindowCounts(new WindowPlan(new Expression.ColumnReference(0), 1000, 1000, 0, 0), 9);
    for (long index = 1; index <= windowCount; index++) {
      counts.getCounts(1000 * index)[0]++;
    }

    expectFailure(
        "Segment metadata and the counters of split windows can fill a heap",
        "resident windows",
        () -> assertThat(counts.countWindows()).as("resident windows").isLessThan(windowCount));
  }
}
