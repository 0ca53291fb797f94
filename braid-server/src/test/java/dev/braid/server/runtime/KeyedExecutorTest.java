package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class KeyedExecutorTest {
  @Test
  @Timeout(60)
  void blockedKeyDelaysOnlyItsOwnLatestAction() throws InterruptedException {
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    CompletableFuture<Boolean> response = new CompletableFuture<>();
    try (KeyedExecutor<String> executor = new KeyedExecutor<>("test")) {
      executor.submitAction(
          "blocked",
          () -> {
            events.add("first");
            response.join();
          });
      assertThat(events.take()).isEqualTo("first");

      executor.submitAction("blocked", () -> events.add("replaced"));
      executor.submitAction("blocked", () -> events.add("latest"));
      executor.submitAction("other", () -> events.add("other"));
      assertThat(events.take()).isEqualTo("other");

      response.completeExceptionally(new IllegalStateException("injected"));
      assertThat(events.take()).isEqualTo("latest");
    }
  }
}
