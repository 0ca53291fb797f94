package dev.braid.connectors.kafka.fetch;

import static dev.braid.connectors.kafka.client.RequestClass.BACKLOG_FETCH;
import static dev.braid.connectors.kafka.client.RequestClass.LIVE_FETCH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.memory.MemoryPool;
import dev.braid.connectors.kafka.client.RequestClass;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FetchBudgetTest {
  private static final int FETCH_BYTES = 1_000_000;
  private static final long LIMIT_BYTES = 40 * FETCH_BYTES;

  private final MemoryPool pool = new MemoryPool(LIMIT_BYTES);
  private final FetchBudget budget = new FetchBudget(pool);

  @Test
  void backlogLeavesMemoryForLiveReaders() {
    FetchBudget.Share share = openShare(1);

    assertThat(reserveAll(share, BACKLOG_FETCH)).hasSize(20);
    assertThat(reserveAll(share, LIVE_FETCH)).hasSize(6);
  }

  @Test
  void jobsConvergeToEqualSharesAlthoughTheLargerOneAlwaysAsksFirst() {
    FetchBudget.Share first = openShare(1);
    FetchBudget.Share second = openShare(2);
    Queue<FetchBudget.Reservation> firstFetches = reserveAll(first, BACKLOG_FETCH);
    Queue<FetchBudget.Reservation> secondFetches = new ArrayDeque<>();

    for (int round = 0; round < 40; round++) {
      firstFetches.remove().release();
      firstFetches.addAll(reserveAll(first, BACKLOG_FETCH));
      secondFetches.addAll(reserveAll(second, BACKLOG_FETCH));
    }

    assertThat(firstFetches).hasSizeBetween(12, 14);
    assertThat(secondFetches).hasSizeBetween(10, 12);
  }

  @Test
  void emptyAccountGetsOneFetchAfterAnOversizedBatchOfAnotherJob() {
    openShare(1).createReservation(BACKLOG_FETCH).setSize(2 * LIMIT_BYTES);

    assertThat(reserveAll(openShare(2), BACKLOG_FETCH)).hasSize(1);
  }

  @Test
  void releaseNotifiesARefusedFetchOnce() {
    FetchBudget.Share share = openShare(1);
    Queue<FetchBudget.Reservation> fetches = reserveAll(share, BACKLOG_FETCH);
    AtomicInteger notificationCount = new AtomicInteger();

    assertThat(
            share
                .createReservation(BACKLOG_FETCH)
                .tryGrow(FETCH_BYTES, notificationCount::incrementAndGet))
        .isFalse();
    fetches.forEach(FetchBudget.Reservation::release);

    assertThat(notificationCount).hasValue(1);
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void oneBusyReaderGetsFullBatchesAndAllTogetherAQuarterOfTheBudget() {
    var shares = IntStream.range(0, 500).mapToObj(index -> openShare(1)).toList();

    assertThat(shares.get(0).computeMaxBatchBytes()).isEqualTo(1 << 20);
    shares.forEach(share -> share.setLastBatchBytes(share.computeMaxBatchBytes()));

    assertThat(pool.getUsedBytes()).isLessThanOrEqualTo(LIMIT_BYTES / 4);
  }

  private FetchBudget.Share openShare(int jobId) {
    return budget.openShare(jobId, () -> {});
  }

  private static Queue<FetchBudget.Reservation> reserveAll(
      FetchBudget.Share share, RequestClass fetchClass) {
    Queue<FetchBudget.Reservation> granted = new ArrayDeque<>();
    FetchBudget.Reservation next = share.createReservation(fetchClass);
    while (next.tryGrow(FETCH_BYTES, () -> {})) {
      granted.add(next);
      next = share.createReservation(fetchClass);
    }
    return granted;
  }
}
