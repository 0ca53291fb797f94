package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SinkPreparationTest {
  private static final List<Integer> SINKS = List.of(0, 1, 2, 3, 4, 5, 6, 7, 8);

  private final List<Integer> preparedSinks = new CopyOnWriteArrayList<>();

  @Test
  void laterSinksDoNotWaitForEachOther() {
    Phaser barrier = new Phaser(SINKS.size() - 1);

    JobSubmitter.runForEachSink(
        SINKS,
        sink -> {
          if (sink > 0) {
            barrier.arriveAndAwaitAdvance();
          }
          preparedSinks.add(sink);
        });

    assertThat(preparedSinks).startsWith(0).containsExactlyInAnyOrderElementsOf(SINKS);
  }

  @Test
  void refusalOfTheFirstSinkTouchesNoOtherTopic() {
    assertThatThrownBy(
            () ->
                JobSubmitter.runForEachSink(
                    SINKS,
                    sink -> {
                      preparedSinks.add(sink);
                      throw new IllegalStateException("reserved");
                    }))
        .hasMessage("reserved");
    assertThat(preparedSinks).containsExactly(0);
  }
}
