package dev.braid.blackbox.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LocalRecoveryCheckerTest {
  private final HistoryFixture history = new HistoryFixture();

  @Test
  void acceptsTheRestartOfAFailedWorkersTask() {
    history.setRestart("owner", 51);
    history.addFault(50, 52, List.of("on-owner"), List.of());
    assertThat(history.findViolatedRules()).isEmpty();
  }

  @Test
  void findsTheRestartOfAnotherTask() {
    history.setRestart("sink", 51);
    history.addFault(50, 52, List.of(), List.of("owner"));
    assertThat(history.findViolatedRules())
        .containsExactly("a task restarted that no fault had hit");
  }

  @Test
  void findsARestartLongAfterTheFault() {
    history.setRestart("owner", 70);
    history.addFault(50, 52, List.of(), List.of("owner"));
    assertThat(history.findViolatedRules())
        .containsExactly("a task restarted that no fault had hit");
  }
}
