package dev.braid.connectors.kafka.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.RequestClass;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.ThrottlingQuotaExceededException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Sends one reader's fetches to the leader, and to a follower while the leader's response is
 * overdue. So a slow broker, link or connection delays the partition by under a second. A follower
 * only supplies intact records that the current leader has written; every error, gap and truncation
 * is the leader's to report. For the client thread only. See journal/slow-sources.md.
 */
final class HedgedFetcher {
  /** How long after its long poll a response of the leader becomes overdue. */
  static final long MIN_OVERDUE_NANOS = MILLISECONDS.toNanos(250);

  /** The time between two fetches from followers that have no records. */
  static final long FOLLOWER_RETRY_NANOS = MILLISECONDS.toNanos(100);

  /** For how long a follower's response time, or a throttle, postpones fetches from followers. */
  static final long HISTORY_NANOS = SECONDS.toNanos(30);

  /**
   * The leader must take this many times as long as a follower did. If both are slow, the cause is
   * on this worker or its link, which two copies of each response would load further.
   */
  private static final int MIN_SLOWDOWN_FACTOR = 4;

  /** The client thread's clock, timers and requests. */
  interface Environment {
    long getNanos();

    void scheduleAction(long delayNanos, Runnable action);

    /** {@code onSend} runs when the fetch has got a connection, and has grown {@code memory}. */
    CompletableFuture<PartitionData> enqueueFetch(
        RequestClass fetchClass,
        Node broker,
        FetchPosition position,
        FetchBudget.Reservation memory,
        Runnable onSend);
  }

  /** {@code broker} has sent {@code data}, which {@code memory} covers. */
  record Response(Node broker, PartitionData data, FetchBudget.Reservation memory) {}

  private record Attempt(
      RequestClass fetchClass, FetchPosition position, CompletableFuture<Response> response) {}

  private final Environment environment;
  private final FetchBudget.Share share;
  private final Supplier<List<Node>> listFollowers;
  private @Nullable Attempt attempt;
  private boolean isFetchingFromLeader;
  private boolean isFetchingFromFollower;

  /** The failure of a fetch from the leader whose attempt a follower had completed. */
  private @Nullable Exception unreportedFailure;

  /** When the request in flight went to the leader, or null without one. */
  private @Nullable Long leaderSendNanos;

  /** How long the leader may hold that request for lack of records. */
  private long longPollNanos;

  private @Nullable Long timerNanos;
  private int followerIndex;
  private long nextFollowerFetchNanos;
  private long followerDurationNanos;
  private long followerDurationExpiryNanos;

  HedgedFetcher(
      Environment environment, FetchBudget.Share share, Supplier<List<Node>> listFollowers) {
    this.environment = environment;
    this.share = share;
    this.listFollowers = listFollowers;
    this.nextFollowerFetchNanos = environment.getNanos();
    this.followerDurationExpiryNanos = nextFollowerFetchNanos;
  }

  /**
   * Returns the leader's response or failure, or a follower's records if they arrive first. The
   * previous call's result must have completed.
   */
  CompletableFuture<Response> fetchPartition(RequestClass fetchClass, FetchPosition position) {
    Exception failure = unreportedFailure;
    if (failure != null) {
      unreportedFailure = null;
      return CompletableFuture.failedFuture(failure);
    }
    Attempt started = new Attempt(fetchClass, position, new CompletableFuture<>());
    attempt = started;
    sendFetches();
    return started.response();
  }

  private void sendFetches() {
    Attempt current = attempt;
    if (current == null) {
      return;
    }
    if (!isFetchingFromLeader) {
      fetchFromLeader(current);
      return;
    }
    FetchPosition position = current.position();
    if (leaderSendNanos == null
        || isFetchingFromFollower
        || position.lastLeaderEpoch() != position.leaderEpoch()) {
      return;
    }
    long nowNanos = environment.getNanos();
    long overdueNanos =
        nowNanos - followerDurationExpiryNanos < 0
            ? Math.max(MIN_OVERDUE_NANOS, MIN_SLOWDOWN_FACTOR * followerDurationNanos)
            : MIN_OVERDUE_NANOS;
    long delayNanos =
        Math.max(
            leaderSendNanos + longPollNanos + overdueNanos - nowNanos,
            nextFollowerFetchNanos - nowNanos);
    List<Node> followers = listFollowers.get();
    if (followers.isEmpty()) {
      return;
    }
    if (delayNanos > 0) {
      startTimer(nowNanos + delayNanos);
    } else {
      fetchFromFollower(current, followers.get(Math.floorMod(followerIndex, followers.size())));
    }
  }

  /** An earlier timer serves later requests too, so a live reader has one or two a second. */
  private void startTimer(long deadlineNanos) {
    if (timerNanos == null || deadlineNanos - timerNanos < 0) {
      timerNanos = deadlineNanos;
      environment.scheduleAction(
          deadlineNanos - environment.getNanos(),
          () -> {
            if (timerNanos != null && timerNanos == deadlineNanos) {
              timerNanos = null;
              sendFetches();
            }
          });
    }
  }

  private void fetchFromLeader(Attempt current) {
    isFetchingFromLeader = true;
    FetchBudget.Reservation memory = share.createReservation(current.fetchClass());
    longPollNanos =
        current.fetchClass() == RequestClass.LIVE_FETCH
            ? MILLISECONDS.toNanos(LiveDispatcher.LONG_POLL_MILLIS)
            : 0;
    Futures.handleOutcome(
        environment.enqueueFetch(
            current.fetchClass(),
            current.position().leader(),
            current.position(),
            memory,
            () -> {
              leaderSendNanos = environment.getNanos();
              startTimer(leaderSendNanos + longPollNanos + MIN_OVERDUE_NANOS);
            }),
        data -> {
          endLeaderFetch();
          completeAttempt(current, new Response(current.position().leader(), data, memory));
        },
        failure -> {
          endLeaderFetch();
          memory.release();
          recordThrottle(failure);
          failAttempt(failure);
        });
  }

  private void endLeaderFetch() {
    isFetchingFromLeader = false;
    leaderSendNanos = null;
  }

  private void fetchFromFollower(Attempt current, Node follower) {
    isFetchingFromFollower = true;
    // A live fetch would wait for its round, and a backlog must keep taking turns.
    RequestClass fetchClass =
        current.fetchClass() == RequestClass.LIVE_FETCH
            ? RequestClass.CATCH_UP_FETCH
            : current.fetchClass();
    FetchBudget.Reservation memory = share.createReservation(fetchClass);
    long startNanos = environment.getNanos();
    Futures.handleOutcome(
        environment.enqueueFetch(fetchClass, follower, current.position(), memory, () -> {}),
        data -> {
          if (!hasUsableRecords(data, current.position())) {
            endUnusableFetch(memory);
            return;
          }
          isFetchingFromFollower = false;
          followerDurationNanos = environment.getNanos() - startNanos;
          followerDurationExpiryNanos = environment.getNanos() + HISTORY_NANOS;
          followerIndex += followerDurationNanos >= MIN_OVERDUE_NANOS ? 1 : 0;
          if (!current.response().isDone()) {
            // There are records at the offset of the leader's request, so it has no reason to wait.
            longPollNanos = 0;
          }
          completeAttempt(current, new Response(follower, data, memory));
        },
        failure -> {
          recordThrottle(failure);
          endUnusableFetch(memory);
        });
  }

  private void endUnusableFetch(FetchBudget.Reservation memory) {
    isFetchingFromFollower = false;
    memory.release();
    followerIndex++;
    postponeFollowerFetches(FOLLOWER_RETRY_NANOS);
    sendFetches();
  }

  /** A quota is meant to slow this reader down. */
  private void recordThrottle(Exception failure) {
    if (failure instanceof ThrottlingQuotaExceededException) {
      postponeFollowerFetches(HISTORY_NANOS);
    }
  }

  private void postponeFollowerFetches(long delayNanos) {
    long nowNanos = environment.getNanos();
    nextFollowerFetchNanos = nowNanos + Math.max(delayNanos, nextFollowerFetchNanos - nowNanos);
  }

  private void completeAttempt(Attempt answered, Response response) {
    if (answered.response().isDone()) {
      response.memory().release();
      sendFetches();
    } else {
      attempt = null;
      answered.response().complete(response);
    }
  }

  /** The caller must learn of each failure, since the leader may have restarted on another log. */
  private void failAttempt(Exception failure) {
    Attempt failed = attempt;
    attempt = null;
    if (failed == null) {
      unreportedFailure = failure;
    } else {
      failed.response().completeExceptionally(failure);
    }
  }

  /**
   * A follower that has yet to truncate may return batches of an earlier leader epoch that the
   * leader lacks. Those of the current epoch are copies of the leader's.
   */
  private static boolean hasUsableRecords(PartitionData data, FetchPosition position) {
    if (data.errorCode() != Errors.NONE.code() || FetchResponse.isDivergingEpoch(data)) {
      return false;
    }
    try {
      FetchedRecords records =
          FetchedRecords.parseResponse(data, position.offset(), /* isolatesLosses= */ true);
      return records.toOffset() > position.offset()
          && !records.hasMissingOffsets()
          && records.lastLeaderEpoch() == position.leaderEpoch();
    } catch (PermanentFailureException | KafkaException unreadable) {
      return false;
    }
  }
}
