package dev.braid.core.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.RejectedRow;
import org.junit.jupiter.api.Test;

class RejectedKeyLimitTest {
  @Test
  void onlyDistinctKeysCount() {
    RejectedKeyLimit limit = new RejectedKeyLimit("results");
    for (int index = 0; index < 1000; index++) {
      limit.checkRow(createRow(index % 100), 0);
    }

    assertThatThrownBy(() -> limit.checkRow(createRow(100), 0))
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContainingAll("'k100'", "'results'", "100 more", "at least 5000");
  }

  private static RejectedRow createRow(int index) {
    return new RejectedRow(("k" + index).getBytes(UTF_8), 5000);
  }
}
