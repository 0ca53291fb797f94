package dev.braid.state.store;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Reads or lookups that wait for their turn, by priority and then in order of arrival. */
final class FetchQueue<T> {
  /** Has no empty queue. */
  private final TreeMap<LookupPriority, ArrayDeque<T>> queues = new TreeMap<>();

  void addFetch(LookupPriority priority, T fetch) {
    queues.computeIfAbsent(priority, absent -> new ArrayDeque<>()).add(fetch);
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
    Map.Entry<LookupPriority, ArrayDeque<T>> first = Objects.requireNonNull(queues.firstEntry());
    T fetch = first.getValue().remove();
    if (first.getValue().isEmpty()) {
      queues.remove(first.getKey());
    }
    return fetch;
  }
}
