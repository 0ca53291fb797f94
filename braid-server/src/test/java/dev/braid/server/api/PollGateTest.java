package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PollGateTest {
  private final PollGate gate = new PollGate(Duration.ofMillis(10));

  @Test
  void overdueRequestContinuesAndIsTheOnlyOneToItsNode() {
    CompletableFuture<String> overdue = new CompletableFuture<>();

    assertThat(gate.pollNode("slow", () -> overdue).join()).isEmpty();

    assertThat(overdue).isNotDone();
    assertThat(gate.pollNode("slow", PollGateTest::createReply).join()).isEmpty();
    assertThat(gate.pollNode("other", PollGateTest::createReply).join()).contains("reply");

    overdue.complete("late");

    assertThat(gate.pollNode("slow", PollGateTest::createReply).join()).contains("reply");
  }

  private static CompletableFuture<String> createReply() {
    return CompletableFuture.completedFuture("reply");
  }
}
