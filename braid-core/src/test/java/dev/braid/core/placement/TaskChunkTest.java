package dev.braid.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskChunkTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 255, 256, 0x10000, Integer.MAX_VALUE, -1})
  void fieldOfACopyChangesNoOtherValue(int value) {
    TaskChunk original = new TaskChunk(2);
    original.setField(7, 1, 300);

    TaskChunk copy = original.createCopy();
    copy.setField(7, 1, value);

    assertThat(copy.getField(7, 1)).isEqualTo(value);
    assertThat(copy.getField(7, 0)).isZero();
    assertThat(copy.getField(8, 1)).isZero();
    assertThat(original.getField(7, 1)).isEqualTo(300);
  }
}
