package dev.braid.server.api;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.api.RejectionLedger.PartitionRejections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RejectionLedgerTest {
  private static final String KNOWN_ISSUE =
      "`rejected_count` can be wrong after an upgrade of a job with added views";

  @Test
  void sharedRecordsCountOnce() {
    assertThat(countRecords(createEntry(1, 0, 5, 2), createEntry(0, 0, 4, 0))).isEqualTo(7);
  }

  /** The added groups' 200 and 300 records were restored from checkpoints before version 4. */
  @Test
  void eachNewRecordRaisesTheCountByOneAfterAnUpgrade() {
    long initialCount =
        countRecords(
            createEntry(0, 0, 30, 0), createEntry(1, 0, 200, 200), createEntry(2, 0, 300, 300));

    for (int rejectingGroups = 1; rejectingGroups < 8; rejectingGroups++) {
      int first = rejectingGroups & 1;
      int second = (rejectingGroups >> 1) & 1;
      int third = rejectingGroups >> 2;
      long count =
          countRecords(
              createEntry(0, 0, 30L + first, 0),
              createEntry(1, 0, 200L + second, 200L + (second & first)),
              createEntry(2, 0, 300L + third, 300L + (third & (first | second))));
      assertThat(count).as("bit mask %d of groups", rejectingGroups).isEqualTo(initialCount + 1);
    }
  }

  @Test
  void addedGroupSharesNoMoreRecordsThanEarlierGroupsHaveInItsPartition() {
    long count =
        countRecords(createEntry(0, 0, 0, 0), createEntry(0, 1, 7, 0), createEntry(1, 0, 200, 200));

    expectFailure(KNOWN_ISSUE, "but was: 7L", () -> assertThat(count).isEqualTo(207));
  }

  @Test
  void recordsThatTwoAddedGroupsMayShareCountOnce() {
    long count =
        countRecords(
            createEntry(0, 0, 0, 0), createEntry(1, 0, 200, 200), createEntry(2, 0, 201, 200));

    expectFailure(KNOWN_ISSUE, "but was: 1L", () -> assertThat(count).isEqualTo(201));
  }

  private static long countRecords(PartitionRejections... entries) {
    return RejectionLedger.countDistinctRecords(
        List.of(entries), PartitionRejections::count, PartitionRejections::sharedCount);
  }

  private static PartitionRejections createEntry(
      int group, int partition, long count, long sharedCount) {
    return new PartitionRejections(group, partition, count, Map.of(), 0, sharedCount, 0, List.of());
  }
}
