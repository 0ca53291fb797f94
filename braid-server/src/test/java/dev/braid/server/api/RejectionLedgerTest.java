package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.api.RejectionLedger.DistinctCount;
import dev.braid.server.api.RejectionLedger.PartitionRejections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RejectionLedgerTest {
  @Test
  void sharedRecordsCountOnce() {
    List<PartitionRejections> entries = List.of(createEntry(1, 0, 5, 2), createEntry(0, 0, 4, 0));

    assertThat(RejectionLedger.countRejectedRecords(entries).findExactCount()).isEqualTo(7);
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
  void uncertainRecordsLeaveOnlyALowerBound() {
    List<PartitionRejections> entries =
        List.of(createEntry(0, 0, 0, 0), createEntry(0, 1, 7, 0), createUpgradedEntry(1, 200));

    DistinctCount count = RejectionLedger.countRejectedRecords(entries);

    assertThat(count.findExactCount()).isNull();
    assertThat(count.lowerBound()).isEqualTo(7);
    assertThat(RejectionLedger.countUnmatchedRecords(entries).findExactCount()).isZero();
  }

  @Test
  void recordsThatTwoAddedGroupsMayShareMakeTheCountUnknown() {
    List<PartitionRejections> entries =
        List.of(createEntry(0, 0, 0, 0), createUpgradedEntry(1, 200), createUpgradedEntry(2, 201));

    assertThat(RejectionLedger.countRejectedRecords(entries))
        .isEqualTo(new DistinctCount(1, false));
  }

  private static long countRecords(PartitionRejections... entries) {
    return RejectionLedger.countRejectedRecords(List.of(entries)).lowerBound();
  }

  /** 200 of the records were restored from a checkpoint before version 4. */
  private static PartitionRejections createUpgradedEntry(int group, long count) {
    return new PartitionRejections(group, 0, count, Map.of(), 0, 200, 0, 200, 0, List.of());
  }

  private static PartitionRejections createEntry(
      int group, int partition, long count, long sharedCount) {
    return new PartitionRejections(
        group, partition, count, Map.of(), 0, sharedCount, 0, 0, 0, List.of());
  }
}
