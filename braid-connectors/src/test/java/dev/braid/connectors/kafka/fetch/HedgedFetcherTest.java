package dev.braid.connectors.kafka.fetch;

import static dev.braid.connectors.kafka.client.RequestClass.BACKLOG_FETCH;
import static dev.braid.connectors.kafka.client.RequestClass.CATCH_UP_FETCH;
import static dev.braid.connectors.kafka.client.RequestClass.LIVE_FETCH;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.memory.MemoryPool;
import dev.braid.connectors.kafka.client.RequestClass;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.ThrottlingQuotaExceededException;
import org.apache.kafka.common.message.FetchResponseData.EpochEndOffset;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class HedgedFetcherTest implements HedgedFetcher.Environment {
  private static final Node LEADER = new Node(0, "leader", 1);
  private static final Node FIRST_FOLLOWER = new Node(1, "first", 1);
  private static final Node SECOND_FOLLOWER = new Node(2, "second", 1);
  private static final int LEADER_EPOCH = 7;
  private static final int FETCH_BYTES = 1000;

  private record Timer(long deadlineNanos, Runnable action) {}

  private record Fetch(
      RequestClass fetchClass, Node broker, long offset, CompletableFuture<PartitionData> data) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::deadlineNanos));
  private final List<Fetch> fetches = new ArrayList<>();
  private final MemoryPool memory = new MemoryPool(1 << 20);
  private final HedgedFetcher fetcher =
      new HedgedFetcher(
          this,
          new FetchBudget(memory).openShare(1, () -> {}),
          () -> List.of(FIRST_FOLLOWER, SECOND_FOLLOWER));
  private long nowNanos;

  @Test
  void sendsNothingToFollowersWhileLongPollsEndInTime() {
    for (int poll = 0; poll < 10; poll++) {
      CompletableFuture<HedgedFetcher.Response> response = startFetch(LIVE_FETCH, 0);
      advanceMillis(749);
      answerLastFetch(new PartitionData());
      response.join().memory().release();
    }

    assertThat(fetches).hasSize(10).extracting(Fetch::broker).containsOnly(LEADER);
  }

  @Test
  void readsFromAFollowerUntilTheOverdueLeaderAnswers() {
    CompletableFuture<HedgedFetcher.Response> first = startFetch(LIVE_FETCH, 0);
    advanceMillis(750);
    answerLastFetch(createData(0, LEADER_EPOCH));
    CompletableFuture<HedgedFetcher.Response> second = startFetch(BACKLOG_FETCH, 1);
    answerLastFetch(createData(1, LEADER_EPOCH));
    CompletableFuture<HedgedFetcher.Response> third = startFetch(BACKLOG_FETCH, 2);

    fetches.get(0).data().complete(createData(0, LEADER_EPOCH));
    assertThat(third).as("after the leader's response for offset 0").isNotDone();
    answerLastFetch(createData(2, LEADER_EPOCH));
    fetches.get(3).data().complete(createData(2, LEADER_EPOCH));

    assertThat(fetches)
        .extracting(fetch -> fetch.broker().host() + " " + fetch.offset())
        .containsExactly("leader 0", "first 0", "first 1", "first 2", "leader 2");
    assertThat(fetches.subList(1, 3))
        .extracting(Fetch::fetchClass)
        .containsExactly(CATCH_UP_FETCH, BACKLOG_FETCH);
    assertThat(Stream.of(first, second, third).map(response -> response.join().broker()))
        .containsExactly(FIRST_FOLLOWER, FIRST_FOLLOWER, LEADER);
    assertThat(memory.getUsedBytes()).as("of the returned responses").isEqualTo(3 * FETCH_BYTES);
  }

  @Test
  void allowsNoLongPollForARequestWhoseRecordsAFollowerHasSent() {
    var unused = startFetch(LIVE_FETCH, 0);
    advanceMillis(750);
    answerLastFetch(createData(0, LEADER_EPOCH));
    unused = startFetch(LIVE_FETCH, 1);
    fetches.get(0).data().complete(createData(0, LEADER_EPOCH));
    fetches.get(2).data().complete(createData(1, LEADER_EPOCH));

    unused = startFetch(LIVE_FETCH, 2);
    advanceMillis(249);
    assertThat(fetches).hasSize(4);
    advanceMillis(1);

    assertThat(fetches).hasSize(5).last().extracting(Fetch::broker).isEqualTo(FIRST_FOLLOWER);
  }

  static Stream<PartitionData> listUnusableResponses() {
    PartitionData corrupt = createData(5, LEADER_EPOCH);
    ByteBuffer bytes = ((MemoryRecords) corrupt.records()).buffer();
    bytes.put(bytes.limit() - 2, (byte) 1);
    return Stream.of(
        new PartitionData(),
        new PartitionData().setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code()),
        createData(5, LEADER_EPOCH)
            .setDivergingEpoch(new EpochEndOffset().setEpoch(6).setEndOffset(3)),
        createData(5, LEADER_EPOCH - 1),
        createData(6, LEADER_EPOCH),
        corrupt);
  }

  @ParameterizedTest
  @MethodSource("listUnusableResponses")
  void triesTheNextFollowerAfterAnUnusableResponse(PartitionData unusable) {
    CompletableFuture<HedgedFetcher.Response> response = startFetch(BACKLOG_FETCH, 5);
    advanceMillis(250);

    answerLastFetch(unusable);
    advanceMillis(99);

    assertThat(response).isNotDone();
    assertThat(fetches).hasSize(2);
    assertThat(memory.getUsedBytes()).isEqualTo(FETCH_BYTES);
    advanceMillis(1);
    answerLastFetch(createData(5, LEADER_EPOCH));
    assertThat(response.join().broker()).isEqualTo(SECOND_FOLLOWER);
  }

  @Test
  void waitsForTheLeaderUntilItHasReadARecordOfItsEpoch() {
    var unused =
        fetcher.fetchPartition(
            BACKLOG_FETCH,
            new FetchPosition(LEADER, Uuid.ONE_UUID, 0, 5, LEADER_EPOCH, LEADER_EPOCH - 1));

    advanceMillis(5000);

    assertThat(fetches).hasSize(1);
  }

  @Test
  void reportsTheLeadersFailureAlthoughAFollowerHasAnswered() {
    CompletableFuture<HedgedFetcher.Response> first = startFetch(BACKLOG_FETCH, 0);
    advanceMillis(250);
    answerLastFetch(createData(0, LEADER_EPOCH));
    first.join().memory().release();

    fetches.get(0).data().completeExceptionally(new DisconnectException());

    assertThat(startFetch(BACKLOG_FETCH, 1)).isCompletedExceptionally();
    assertThat(memory.getUsedBytes()).isZero();
    assertThat(startFetch(BACKLOG_FETCH, 1)).isNotDone();
  }

  @Test
  void stopsFetchingTwiceWhenFollowersAreAsSlowAsTheLeader() {
    for (int offset = 0; offset < 10; offset++) {
      var unused = startFetch(BACKLOG_FETCH, offset);
      advanceMillis(1000);
      for (Fetch fetch : fetches) {
        fetch.data().complete(createData(fetch.offset(), LEADER_EPOCH));
      }
    }

    assertThat(fetches).filteredOn(fetch -> !fetch.broker().equals(LEADER)).hasSize(1);
  }

  @Test
  void doesNotEvadeTheLeadersQuota() {
    var unused = startFetch(BACKLOG_FETCH, 0);
    fetches.get(0).data().completeExceptionally(new ThrottlingQuotaExceededException(9000, ""));

    unused = startFetch(BACKLOG_FETCH, 0);
    advanceMillis(9000);

    assertThat(fetches).extracting(Fetch::broker).containsExactly(LEADER, LEADER);
  }

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public void scheduleAction(long delayNanos, Runnable action) {
    timers.add(new Timer(nowNanos + delayNanos, action));
  }

  @Override
  public CompletableFuture<PartitionData> enqueueFetch(
      RequestClass fetchClass,
      Node broker,
      FetchPosition position,
      FetchBudget.Reservation reservation,
      Runnable onSend) {
    Fetch fetch = new Fetch(fetchClass, broker, position.offset(), new CompletableFuture<>());
    fetches.add(fetch);
    reservation.setSize(FETCH_BYTES);
    onSend.run();
    return fetch.data();
  }

  private CompletableFuture<HedgedFetcher.Response> startFetch(
      RequestClass fetchClass, long offset) {
    return fetcher.fetchPartition(
        fetchClass,
        new FetchPosition(LEADER, Uuid.ONE_UUID, 0, offset, LEADER_EPOCH, LEADER_EPOCH));
  }

  private void answerLastFetch(PartitionData data) {
    fetches.get(fetches.size() - 1).data().complete(data);
  }

  private void advanceMillis(long millis) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(millis);
    while (!timers.isEmpty() && timers.element().deadlineNanos() <= endNanos) {
      Timer timer = timers.remove();
      nowNanos = timer.deadlineNanos();
      timer.action().run();
    }
    nowNanos = endNanos;
  }

  private static PartitionData createData(long offset, int leaderEpoch) {
    return new PartitionData()
        .setLastStableOffset(offset + 1)
        .setRecords(
            MemoryRecords.withRecords(
                offset, Compression.NONE, leaderEpoch, new SimpleRecord(new byte[10])));
  }
}
