package dev.braid.server.runtime;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the actions of one key in sequence, and those of different keys on separate threads. It is
 * thread-safe.
 */
public final class KeyedExecutor<K> implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KeyedExecutor.class);

  private final ExecutorService threads;
  private final Set<K> runningKeys = new HashSet<>();
  private final Map<K, Runnable> waitingActions = new HashMap<>();

  public KeyedExecutor(String name) {
    threads = Executors.newCachedThreadPool(FatalErrors.createThreadFactory(name));
  }

  /** Replaces an action of {@code key} that has not started. It does nothing after the close. */
  public synchronized void submitAction(K key, Runnable action) {
    if (threads.isShutdown()) {
      return;
    }
    waitingActions.put(key, action);
    if (runningKeys.add(key)) {
      threads.execute(() -> runActions(key));
    }
  }

  @Override
  public synchronized void close() {
    waitingActions.clear();
    threads.shutdownNow();
  }

  private void runActions(K key) {
    for (Runnable action = pollAction(key); action != null; action = pollAction(key)) {
      try {
        action.run();
      } catch (RuntimeException failure) {
        FatalErrors.haltOnError(failure);
        if (!threads.isShutdown()) {
          LOG.warn("A periodic action for {} has failed, and will run again", key, failure);
        }
      }
    }
  }

  private synchronized @Nullable Runnable pollAction(K key) {
    Runnable action = waitingActions.remove(key);
    if (action == null) {
      runningKeys.remove(key);
    }
    return action;
  }
}
