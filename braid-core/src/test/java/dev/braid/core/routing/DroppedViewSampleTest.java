package dev.braid.core.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.plan.InputRules;
import org.junit.jupiter.api.Test;

/** A chunk that is decoded after a drop samples fewer views than the block before it had. */
class DroppedViewSampleTest {
  private static final int BLOCK_SIZE = 8;
  private static final long HOT_HASH = 7;

  @Test
  void detectorsMayDisagreeOnlyOnDroppedViews() {
    HotKeyDetector beforeDrop = sampleFirstBlock(0, 1);
    HotKeyDetector afterDrop = sampleFirstBlock(0);
    assertThat(beforeDrop.getHistory().getHotSet(1).contains(1, HOT_HASH)).isTrue();

    beforeDrop.appendBlocks(afterDrop, 1, 1, /* droppedViewMask= */ 0b10);
    assertThatThrownBy(() -> beforeDrop.appendBlocks(afterDrop, 1, 1, /* droppedViewMask= */ 0b01))
        .hasMessageContaining("disagree");
  }

  private static HotKeyDetector sampleFirstBlock(int... views) {
    HotKeyDetector detector =
        new HotKeyDetector(new HotKeyThreshold(new HotKeyPolicy(BLOCK_SIZE, 1, 30, 3), 2), 2, 0);
    for (int view : views) {
      for (int index = 0; index < BLOCK_SIZE; index++) {
        detector.addSample(view, HOT_HASH);
      }
    }
    detector.addTimestamps(new long[BLOCK_SIZE], BLOCK_SIZE);
    detector.completeBlock(0, InputRules.V4);
    return detector;
  }
}
