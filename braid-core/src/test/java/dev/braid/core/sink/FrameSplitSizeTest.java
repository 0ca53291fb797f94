package dev.braid.core.sink;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FrameSplitSizeTest {
  private static final long FRAME_BYTES = 512 << 10;
  private static final long AREA_BYTES = 32 << 20;

  @Test
  void splitSizesOfManyTasksFitTheirMemoryArea() {
    long taskCount = 64;

    assertThat(taskCount * SinkTask.computeSplitBytes(FRAME_BYTES, AREA_BYTES / (2 * taskCount)))
        .isLessThanOrEqualTo(AREA_BYTES);
  }

  @Test
  void splitSizesOfAThousandTasksFitTheirMemoryArea() {
    long taskCount = 1000;
    long splitBytes = SinkTask.computeSplitBytes(FRAME_BYTES, AREA_BYTES / (2 * taskCount));

    expectFailure(
        "Hundreds of sink tasks on one worker can fill its heap",
        "to be less than or equal to",
        () -> assertThat(taskCount * splitBytes).isLessThanOrEqualTo(AREA_BYTES));
  }

  @Test
  void taskWithEnoughMemorySplitsOnlyFramesWithUnusuallyLargeJson() {
    assertThat(SinkTask.computeSplitBytes(FRAME_BYTES, Long.MAX_VALUE)).isEqualTo(8 * FRAME_BYTES);
  }
}
