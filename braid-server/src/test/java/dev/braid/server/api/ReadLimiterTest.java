package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.server.http.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadLimiterTest {
  private long nowNanos;
  private final ReadLimiter limiter = new ReadLimiter(1_000, () -> nowNanos);
  private final CompletableFuture<Response> reply = new CompletableFuture<>();
  private final List<CompletableFuture<?>> evictions = new ArrayList<>();

  @Test
  void readsAreRefusedUntilTheRecentOnesEnd() {
    assertThat(startRead(ReadLimiter.estimateHeapBytes(100, 800))).isNotDone();
    assertThatThrownBy(() -> startRead(1_000)).hasMessageContaining("too many reads");

    reply.complete(Response.ofText(""));

    assertThat(startRead(1_000)).isCompleted();
  }

  @Test
  void newReadEvictsOnlyAsManyWaitingOnesAsItMust() {
    assertThat(List.of(startRead(500), startRead(500))).noneMatch(CompletableFuture::isDone);
    nowNanos += ReadLimiter.MIN_EVICTION_AGE_NANOS;

    assertThat(startRead(500)).isNotDone();

    assertThat(evictions).map(CompletableFuture::isDone).containsExactly(true, false, false);
  }

  @Test
  void smallReadsHaveABoundedShareBesideRecentLargeOnes() {
    assertThat(startRead(1_000)).isNotDone();
    for (int index = 0; index < 125; index++) {
      assertThat(startRead(1)).isNotDone();
    }

    assertThatThrownBy(() -> startRead(1)).hasMessageContaining("too many reads");
  }

  private CompletableFuture<Response> startRead(long cost) {
    return limiter.runRead(
        cost,
        eviction -> {
          evictions.add(eviction);
          return reply;
        });
  }
}
