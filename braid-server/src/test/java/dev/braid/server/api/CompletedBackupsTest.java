package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CompletedBackupsTest {
  private final CompletedBackups completed = new CompletedBackups();

  @Test
  void taskThatRestartsStaysCompleteOnlyForItsJobAndRequest() {
    var unused = completed.addReplies(1, 7, List.of(new int[] {10, 11}));

    assertThat(completed.addReplies(1, 7, List.of(new int[] {11}, new int[] {12})).toIntArray())
        .containsExactlyInAnyOrder(10, 11, 12);
    assertThat(completed.addReplies(1, 8, List.of()).toIntArray()).isEmpty();
    assertThat(completed.addReplies(2, 7, List.of()).toIntArray()).isEmpty();
  }
}
