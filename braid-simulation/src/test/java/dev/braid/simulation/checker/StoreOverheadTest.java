package dev.braid.simulation.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.host.TaskHost;
import dev.braid.state.format.SegmentDescriptor;
import dev.braid.state.table.PagedRowTable;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoreOverheadTest {
  @Test
  void allowanceCoversOnlyMeasuredRowsAndSegments() {
    Map<Class<?>, Long> bytesByClass =
        Map.of(PagedRowTable.class, 300L, SegmentDescriptor.class, 20L, TaskHost.class, 4000L);
    assertThat(StoreOverhead.computeAllowedBytes(bytesByClass, 2, 10)).isEqualTo(320);
  }

  @Test
  void rowAllowanceIsLimitedByTaskCount() {
    assertThat(StoreOverhead.computeAllowedBytes(Map.of(PagedRowTable.class, 1L << 30), 2, 10))
        .isEqualTo(2 << 20);
  }

  @Test
  void segmentAllowanceIsLimitedByStoredObjectCount() {
    assertThat(StoreOverhead.computeAllowedBytes(Map.of(SegmentDescriptor.class, 1L << 30), 2, 10))
        .isEqualTo(10 << 10);
  }
}
