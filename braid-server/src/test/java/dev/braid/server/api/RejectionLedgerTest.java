package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.api.RejectionLedger.PartitionRejections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RejectionLedgerTest {
  @Test
  void sharedRecordsCountOnce() {
    assertThat(countRecords(createEntry(1, 0, 5, 2), createEntry(0, 0, 4, 0))).isEqualTo(7);
  }

  @Test
  void addedGroupSharesNoMoreRecordsThanEarlierGroupsHaveInItsPartition() {
    assertThat(
            countRecords(
                createEntry(0, 0, 0, 0), createEntry(0, 1, 7, 0), createEntry(1, 0, 200, 200)))
        .isEqualTo(207);
  }

  @Test
  void recordsThatTwoAddedGroupsMayShareCountOnce() {
    assertThat(
            countRecords(
                createEntry(0, 0, 0, 0), createEntry(1, 0, 200, 200), createEntry(2, 0, 201, 200)))
        .isEqualTo(201);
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
