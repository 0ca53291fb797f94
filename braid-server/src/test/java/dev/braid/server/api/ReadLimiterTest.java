package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.server.http.Response;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadLimiterTest {
  @Test
  void readsAreRefusedUntilTheWaitingOnesEnd() {
    ReadLimiter limiter = new ReadLimiter(1_000);
    CompletableFuture<Response> waiting = new CompletableFuture<>();
    assertThat(limiter.runRead(100, 800, () -> waiting)).isNotDone();
    assertThatThrownBy(() -> limiter.runRead(100, 800, () -> waiting))
        .hasMessageContaining("too many reads");

    waiting.complete(Response.ofText(""));
    assertThat(limiter.runRead(100, 800, () -> waiting)).isCompleted();
  }
}
