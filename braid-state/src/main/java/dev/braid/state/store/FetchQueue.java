package dev.braid.state.store;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Reads or lookups that wait for their turn, by priority, by order and then by arrival. */
final class FetchQueue<T> {
  private record Rank(LookupPriority priority, long order) implements Comparable<Rank> {
    @Override
    public int compareTo(Rank other) {
      return priority == other.priority
          ? Long.compare(order, other.order)
          : priority.compareTo(other.priority);
    }
  }

  /** Has no empty queue. */
  private final TreeMap<Rank, ArrayDeque<T>> queues = new TreeMap<>();

  void addFetch(LookupPriority priority, T fetch) {
    addFetch(priority, 0, fetch);
  }

  /** Within a priority, a lower {@code order} goes first. */
  void addFetch(LookupPriority priority, long order, T fetch) {
    queues.computeIfAbsent(new Rank(priority, order), absent -> new ArrayDeque<>()).add(fetch);
  }

  /** Returns whether there is a fetch whose priority allows it to join the running ones. */
  boolean canStartFetch(int runningFetchCount) {
    return !queues.isEmpty() && runningFetchCount < queues.firstKey().priority().maxRunningFetches;
  }

  boolean isEmpty() {
    return queues.isEmpty();
  }

  boolean hasReaderFetch() {
    return !queues.isEmpty() && queues.firstKey().priority() == LookupPriority.READER;
  }

  T getFirst() {
    return Objects.requireNonNull(queues.firstEntry()).getValue().element();
  }

  T removeFirst() {
    Map.Entry<Rank, ArrayDeque<T>> first = Objects.requireNonNull(queues.firstEntry());
    T fetch = first.getValue().remove();
    if (first.getValue().isEmpty()) {
      queues.remove(first.getKey());
    }
    return fetch;
  }
}
