package dev.braid.benchmarks.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class CpuAllocationTest {
  @Test
  void aCoreListHasRangesAndSingleCores() {
    assertThat(CpuAllocation.parseCoreList("\t0-2,5,8-9\n")).containsExactly(0, 1, 2, 5, 8, 9);
  }

  @Test
  void nothingIsPinnedIfTheMachineHasTooFewCores() throws IOException {
    assertThat(CpuAllocation.allocateCores(1_000_000).isPinned()).isFalse();
  }
}
