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
  private final List<ReadLimiter.Eviction> evictions = new ArrayList<>();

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
  void queuedReadIsNotEvictedHoweverOld() {
    assertThat(List.of(startRead(500), startRead(500))).noneMatch(CompletableFuture::isDone);
    evictions.forEach(eviction -> eviction.setAllowed(false));
    nowNanos += 10 * ReadLimiter.MIN_EVICTION_AGE_NANOS;
    assertThatThrownBy(() -> startRead(500)).hasMessageContaining("too many reads");

    evictions.get(1).setAllowed(true);
    nowNanos += ReadLimiter.MIN_EVICTION_AGE_NANOS;

    assertThat(startRead(500)).isNotDone();
    assertThat(evictions).map(CompletableFuture::isDone).containsExactly(false, true, false);
  }

  @Test
  void checkRoomRefusesAndEvictsLikeAReadButReservesNothing() {
    limiter.checkRoom(1_000);
    assertThat(startRead(1_000)).isNotDone();
    assertThatThrownBy(() -> limiter.checkRoom(500)).hasMessageContaining("too many reads");
    nowNanos += ReadLimiter.MIN_EVICTION_AGE_NANOS;

    limiter.checkRoom(500);

    assertThat(evictions).map(CompletableFuture::isDone).containsExactly(true);
  }

  @Test
  void smallReadsHaveABoundedShareBesideRecentLargeOnes() {
    assertThat(startRead(1_000)).isNotDone();
    for (int index = 0; index < 125; index++) {
      assertThat(startRead(1)).isNotDone();
    }

    assertThatThrownBy(() -> startRead(1)).hasMessageContaining("too many reads");
  }

  @Test
  void grownReservationsEvictTheOldestReadAndAreReleased() {
    assertThat(List.of(startRead(10), startRead(10))).noneMatch(CompletableFuture::isDone);
    assertThat(evictions).allMatch(eviction -> eviction.tryReserveBytes(600));
    assertThatThrownBy(() -> startRead(10)).hasMessageContaining("too many reads");
    assertThat(evictions.get(1).tryReserveBytes(100)).isFalse();
    assertThat(evictions.get(1).formatFailure("").status().code()).isEqualTo(503);
    nowNanos += ReadLimiter.MIN_EVICTION_AGE_NANOS;

    assertThat(evictions.get(1).tryReserveBytes(100)).isTrue();

    assertThat(evictions).map(CompletableFuture::isDone).containsExactly(true, false);
    assertThat(evictions.get(0).tryReserveBytes(1)).isFalse();
    reply.complete(Response.ofText(""));
    assertThat(startRead(999)).isCompleted();
  }

  @Test
  void readThatAloneExceedsTheLimitGetsAConflict() {
    assertThat(startRead(10)).isNotDone();

    assertThat(evictions.get(0).tryReserveBytes(1_000)).isFalse();

    assertThat(evictions.get(0).formatFailure("").status().code()).isEqualTo(409);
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
