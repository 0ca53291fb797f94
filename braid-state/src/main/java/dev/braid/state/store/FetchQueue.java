package dev.braid.state.store;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads or lookups that wait for their turn, by priority and then in order of arrival. */
final class FetchQueue<T> {
  /** Has no empty queue. */
  private final TreeMap<LookupPriority, Queue<T>> queues = new TreeMap<>();

  private final @Nullable Comparator<T> unpublishedOrder;

  FetchQueue() {
    this(null);
  }

  /**
   * {@code unpublishedOrder} replaces the order of arrival for {@link LookupPriority#UNPUBLISHED}.
   */
  FetchQueue(@Nullable Comparator<T> unpublishedOrder) {
    this.unpublishedOrder = unpublishedOrder;
  }

  void addFetch(LookupPriority priority, T fetch) {
    queues
        .computeIfAbsent(
            priority,
            absent ->
                absent == LookupPriority.UNPUBLISHED && unpublishedOrder != null
                    ? new PriorityQueue<>(unpublishedOrder)
                    : new ArrayDeque<>())
        .add(fetch);
  }

  /** Returns whether there is a fetch whose priority allows it to join the running ones. */
  boolean canStartFetch(int runningFetchCount) {
    return !queues.isEmpty() && runningFetchCount < queues.firstKey().maxRunningFetches;
  }

  boolean isEmpty() {
    return queues.isEmpty();
  }

  boolean hasReaderFetch() {
    return queues.containsKey(LookupPriority.READER);
  }

  T getFirst() {
    return Objects.requireNonNull(queues.firstEntry()).getValue().element();
  }

  T removeFirst() {
    Map.Entry<LookupPriority, Queue<T>> first = Objects.requireNonNull(queues.firstEntry());
    T fetch = first.getValue().remove();
    if (first.getValue().isEmpty()) {
      queues.remove(first.getKey());
    }
    return fetch;
  }
}
