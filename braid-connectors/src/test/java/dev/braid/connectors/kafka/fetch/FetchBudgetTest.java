package dev.braid.connectors.kafka.fetch;

import static dev.braid.connectors.kafka.client.RequestClass.BACKLOG_FETCH;
import static dev.braid.connectors.kafka.client.RequestClass.LIVE_FETCH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.memory.MemoryPool;
import dev.braid.connectors.kafka.client.RequestClass;
import dev.braid.testsupport.ExpectedFailure;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FetchBudgetTest {
  private static final int FETCH_BYTES = 1_000_000;
  private static final int LARGE_BYTES = 16 * FETCH_BYTES;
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

  @Test
  void largeTransfersShareTheLimitAndEachJobMayExceedItOnce() {
    List<FetchBudget.Share> first = List.of(openShare(1));
    List<FetchBudget.Share> second = List.of(openShare(2));

    assertThat(budget.tryStartTransfer(first, "a", LARGE_BYTES, 0)).isNotNull();
    var transfer = budget.tryStartTransfer(first, "a", LARGE_BYTES, 0);
    assertThat(budget.tryStartTransfer(first, "b", LARGE_BYTES, 0)).isNull();
    transfer.release();
    assertThat(budget.tryStartTransfer(first, "b", LARGE_BYTES, 0)).isNotNull();
    assertThat(budget.tryStartTransfer(List.of(second.get(0), first.get(0)), "a", LARGE_BYTES, 0))
        .isNull();
    assertThat(budget.tryStartTransfer(second, "a", LARGE_BYTES, 0)).isNotNull();
    assertThat(budget.tryStartTransfer(second, "b", LARGE_BYTES, 0)).isNull();
    assertThat(reserveAll(first.get(0), BACKLOG_FETCH)).hasSize(20);
  }

  @Test
  void slowBrokerDelaysTheLargeTransfersOfOthersOnlyBriefly() {
    List<FetchBudget.Share> shares = List.of(openShare(1));
    int sizeBytes = 2 * LARGE_BYTES;
    long idleNanos = FetchBudget.MAX_IDLE_NANOS;

    assertThat(budget.tryStartTransfer(shares, "slow", sizeBytes, 0)).isNotNull();
    assertThat(budget.tryStartTransfer(shares, "a", sizeBytes, idleNanos - 1)).isNull();
    assertThat(budget.tryStartTransfer(shares, "slow", sizeBytes, idleNanos)).isNull();
    assertThat(budget.tryStartTransfer(shares, "a", sizeBytes, idleNanos)).isNotNull();
    assertThat(budget.tryStartTransfer(shares, "b", sizeBytes, 2 * idleNanos)).isNull();
  }

  @Test
  void unreadLargeResponseDelaysTheNextOneButALastBatchDoesNot() {
    FetchBudget.Share share = openShare(1);
    FetchBudget.Reservation response = share.createReservation(LIVE_FETCH);
    response.setSize(LARGE_BYTES);
    share.setLastBatchBytes(LIMIT_BYTES);

    assertThat(budget.tryStartTransfer(List.of(share), "a", LARGE_BYTES, 0)).isNull();
    response.release();
    assertThat(budget.tryStartTransfer(List.of(share), "a", LARGE_BYTES, 0)).isNotNull();
  }

  @Test
  void largeResponsesOfManyJobsFitTheHeap() {
    long admittedCount =
        IntStream.range(0, 20)
            .filter(
                job ->
                    budget.tryStartTransfer(List.of(openShare(job)), "a", LARGE_BYTES, 0) != null)
            .count();

    ExpectedFailure.expectFailure(
        "Large Kafka batches of many jobs can fill a heap",
        "the admitted bytes",
        () ->
            assertThat(admittedCount * LARGE_BYTES).as("the admitted bytes").isLessThan(256 << 20));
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
