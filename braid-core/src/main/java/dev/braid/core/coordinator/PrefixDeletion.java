package dev.braid.core.coordinator;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.state.object.ObjectStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes all objects under some prefixes, which nobody may write any more. */
final class PrefixDeletion {
  private static final Logger LOG = LoggerFactory.getLogger(PrefixDeletion.class);
  private static final int MAX_CONCURRENT_REQUESTS = 16;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ObjectStore store;
  private final Clock clock;
  private final Deque<String> remainingPrefixes;
  private final Deque<String> remainingNames = new ArrayDeque<>();
  private int requestCount;
  private long nextRequestNanos = Long.MIN_VALUE;

  PrefixDeletion(ObjectStore store, Clock clock, List<String> prefixes) {
    this.store = store;
    this.clock = clock;
    this.remainingPrefixes = new ArrayDeque<>(prefixes);
  }

  /** Sends the requests that are due, and returns whether all objects are deleted. */
  boolean pollCompletion() {
    sendRequests();
    return requestCount == 0 && remainingPrefixes.isEmpty() && remainingNames.isEmpty();
  }

  private void sendRequests() {
    while (requestCount < MAX_CONCURRENT_REQUESTS
        && clock.getNanos() >= nextRequestNanos
        && !(remainingNames.isEmpty() && remainingPrefixes.isEmpty())) {
      requestCount++;
      if (remainingNames.isEmpty()) {
        listObjects(remainingPrefixes.remove());
      } else {
        deleteObject(remainingNames.remove());
      }
    }
  }

  private void listObjects(String prefix) {
    store.list(
        prefix,
        Callback.of(
            objects -> {
              objects.forEach(object -> remainingNames.add(object.name()));
              completeRequest();
            },
            failure -> retryLater(remainingPrefixes, prefix, failure)));
  }

  private void deleteObject(String name) {
    store.delete(
        name,
        Callback.of(
            deleted -> completeRequest(), failure -> retryLater(remainingNames, name, failure)));
  }

  private void retryLater(Deque<String> queue, String name, Exception failure) {
    LOG.warn("Cannot delete {}, retrying: {}", name, failure.toString());
    queue.add(name);
    nextRequestNanos = clock.getNanos() + RETRY_DELAY_NANOS;
    completeRequest();
  }

  private void completeRequest() {
    requestCount--;
    sendRequests();
  }
}
