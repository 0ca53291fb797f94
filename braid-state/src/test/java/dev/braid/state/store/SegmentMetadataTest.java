package dev.braid.state.store;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SegmentMetadataTest {
  private static final long BUDGET_BYTES = 4096;

  @Test
  void metadataOfALargeStateFitsTheMemoryBudget() {
    TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
    worker.storeKeys(40_000);
    worker.replaceMachine(new StoreSettings(BUDGET_BYTES, 2048, 128, TestLoop.SECOND));

    worker.restoreTask();
    worker.loop.runFor(60 * TestLoop.SECOND);

    long metadataBytes = worker.resources.segmentCount.get() * Segment.METADATA_BYTES;
    expectFailure(
        "Segment metadata and the counters of split windows can fill a heap",
        "resident metadata",
        () -> assertThat(metadataBytes).as("resident metadata").isLessThan(BUDGET_BYTES));
  }
}
