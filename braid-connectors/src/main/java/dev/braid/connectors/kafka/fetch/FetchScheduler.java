package dev.braid.connectors.kafka.fetch;

import static dev.braid.connectors.kafka.client.RequestClass.BACKLOG_FETCH;
import static dev.braid.connectors.kafka.client.RequestClass.CATCH_UP_FETCH;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.RequestClass;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;

/** Combines the fetches of all input readers on one client thread into requests to brokers. */
public final class FetchScheduler {
  /** Readers that wait for memory check this often whether idle readers hold it. */
  private static final long MAX_DELAY_NANOS = FetchBudget.MAX_IDLE_NANOS / 4;

  private record Broker(BrokerFetcher fetcher, LiveDispatcher liveDispatcher) {}

  private final ClientThread thread;
  private final FetchBudget budget;
  private final Runnable onRelease;
  private final Map<String, Broker> brokersByAddress = new HashMap<>();
  private final TreeSet<Long> timerDeadlines = new TreeSet<>();
  private volatile long minLiveIntervalNanos;

  public FetchScheduler(ClientThread thread, FetchBudget budget) {
    this.thread = thread;
    this.budget = budget;
    this.onRelease = () -> thread.execute(() -> scheduleDispatch(0));
  }

  public ClientThread getThread() {
    return thread;
  }

  /** Sets the shortest time between two rounds of live fetches from one broker. Thread-safe. */
  public void setMinLiveInterval(long intervalNanos) {
    minLiveIntervalNanos = intervalNanos;
  }

  FetchBudget getBudget() {
    return budget;
  }

  /** For the client thread only. The fetch of a reader that closes may never complete. */
  void enqueueFetch(RequestClass fetchClass, PendingFetch fetch) {
    String address = ClientThread.formatAddress(fetch.broker());
    Broker broker = brokersByAddress.computeIfAbsent(address, unused -> createBroker());
    broker.fetcher().getPendingFetches(fetchClass).add(fetch);
    scheduleDispatch(0);
  }

  private Broker createBroker() {
    BrokerFetcher fetcher = new BrokerFetcher(thread, () -> scheduleDispatch(0));
    return new Broker(fetcher, new LiveDispatcher(fetcher, onRelease));
  }

  /**
   * Never dispatches inside the call, so that all readers of one response join the next request.
   */
  private void scheduleDispatch(long delayNanos) {
    long deadlineNanos = System.nanoTime() + delayNanos;
    if (timerDeadlines.floor(deadlineNanos) == null) {
      timerDeadlines.add(deadlineNanos);
      thread.scheduleAction(
          delayNanos,
          () -> {
            timerDeadlines.remove(deadlineNanos);
            dispatchFetches();
          });
    }
  }

  private void dispatchFetches() {
    long nowNanos = System.nanoTime();
    long delayNanos = MAX_DELAY_NANOS;
    BacklogRound catchUpRound = new BacklogRound(CATCH_UP_FETCH, budget, onRelease);
    BacklogRound backlogRound = new BacklogRound(BACKLOG_FETCH, budget, onRelease);
    brokersByAddress.values().removeIf(broker -> broker.fetcher().isUnused());
    for (Broker broker : brokersByAddress.values()) {
      broker.fetcher().removeClosedReaders();
      delayNanos =
          Math.min(
              delayNanos, broker.liveDispatcher().dispatchFetches(nowNanos, minLiveIntervalNanos));
      catchUpRound.addBroker(broker.fetcher());
      long backlogDelayNanos = broker.fetcher().computeBacklogDelayNanos();
      if (backlogDelayNanos == 0) {
        backlogRound.addBroker(broker.fetcher());
      } else {
        delayNanos = Math.min(delayNanos, backlogDelayNanos);
      }
    }
    catchUpRound.sendRequests(nowNanos);
    backlogRound.sendRequests(nowNanos);
    if (brokersByAddress.values().stream()
        .anyMatch(broker -> broker.fetcher().hasPendingFetches())) {
      scheduleDispatch(nowNanos + delayNanos - System.nanoTime());
    }
  }
}
