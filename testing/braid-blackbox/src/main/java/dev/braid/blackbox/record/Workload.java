package dev.braid.blackbox.record;

import dev.braid.blackbox.history.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the events, and knows their keys. Thread-safe.
 *
 * <p>Each partition has two hot keys that all partitions share, a hot key of its own, cold keys of
 * both kinds, and keys with a single event. A hot key becomes a cold one when most of its indexes
 * are used, and a new key replaces it.
 */
final class Workload {
  /** Each hot key's share of a partition's events. Braid may not split a key with 15% or less. */
  private static final double HOT_KEY_SHARE = 0.2;

  private static final double LOCAL_COLD_SHARE = 0.1;
  private static final int SHARED_HOT_KEY_COUNT = 2;
  private static final int SHARED_COLD_KEY_COUNT = 400;
  private static final int LOCAL_COLD_KEY_COUNT = 50;
  private static final int HOT_EVENT_COUNT = TrackedJob.MAX_EVENTS_PER_KEY * 9 / 10;
  private static final int WATCHED_COLD_KEY_INTERVAL = 5;
  private static final long WATCH_MILLIS = 60_000;
  private static final double INVALID_SHARE = 0.01;

  private static final class Key {
    final String name;
    final boolean isWatched;
    int eventCount;
    int uncountedEventCount;

    Key(String name, boolean isWatched) {
      this.name = name;
      this.isWatched = isWatched;
    }
  }

  private final SplittableRandom random;
  private final @Nullable EventTimes eventTimes;
  private final List<String> keyNames = new ArrayList<>();
  private final Map<String, List<Key>> pools = new HashMap<>();
  private final Map<String, Long> lastEventMillisOfWatchedKeys = new LinkedHashMap<>();

  Workload(long seed, boolean hasEventTimes) {
    eventTimes = hasEventTimes ? new EventTimes(seed) : null;
    random = new SplittableRandom(seed);
  }

  synchronized PlannedEvent planEvent(List<Integer> partitions, boolean isAborted) {
    int partition = partitions.get(random.nextInt(partitions.size()));
    double draw = random.nextDouble();
    double hotShare = (SHARED_HOT_KEY_COUNT + 1) * HOT_KEY_SHARE;
    Key key;
    if (draw < SHARED_HOT_KEY_COUNT * HOT_KEY_SHARE) {
      key = drawHotKey("all", SHARED_HOT_KEY_COUNT);
    } else if (draw < hotShare) {
      key = drawHotKey("p" + partition, 1);
    } else if (draw < hotShare + LOCAL_COLD_SHARE) {
      key = drawColdKey("p" + partition, LOCAL_COLD_KEY_COUNT);
    } else if (draw < 0.998) {
      key = drawColdKey("all", SHARED_COLD_KEY_COUNT);
    } else {
      key = createKey("once", false);
    }
    if (key.isWatched) {
      lastEventMillisOfWatchedKeys.put(key.name, RecorderClock.getMillis());
    }
    boolean isValid = random.nextDouble() >= INVALID_SHARE;
    // Events that must not be counted take the highest indexes, so that a row has few ranges.
    int index =
        isValid && !isAborted
            ? key.eventCount - key.uncountedEventCount
            : TrackedJob.MAX_EVENTS_PER_KEY - ++key.uncountedEventCount;
    key.eventCount++;
    long timeMillis =
        eventTimes != null && key.isWatched ? eventTimes.drawTimeMillis() : Event.NO_TIME;
    return new PlannedEvent(
        key.name, index, random.nextLong(-1_000_000, 1_000_000), isValid, partition, timeMillis);
  }

  /** Returns the keys that measure freshness: hot keys and some cold ones, with recent events. */
  synchronized List<String> getWatchedKeys() {
    long oldestMillis = RecorderClock.getMillis() - WATCH_MILLIS;
    lastEventMillisOfWatchedKeys.values().removeIf(millis -> millis < oldestMillis);
    return List.copyOf(lastEventMillisOfWatchedKeys.keySet());
  }

  synchronized List<String> getAllKeys() {
    return List.copyOf(keyNames);
  }

  /** Returns any key, or now and then one that never has events. */
  synchronized String drawKeyName(RandomGenerator readerRandom) {
    return keyNames.isEmpty() || readerRandom.nextInt(20) == 0
        ? "unused-" + readerRandom.nextInt(100)
        : keyNames.get(readerRandom.nextInt(keyNames.size()));
  }

  List<String> drawKeyNames(RandomGenerator readerRandom, int keyCount) {
    return Stream.generate(() -> drawKeyName(readerRandom)).limit(keyCount).toList();
  }

  private Key drawHotKey(String scope, int poolSize) {
    List<Key> pool = getPool("hot-" + scope);
    if (pool.size() < poolSize) {
      pool.add(createKey("hot-" + scope, true));
    }
    Key key = pool.get(random.nextInt(pool.size()));
    if (key.eventCount + 1 == HOT_EVENT_COUNT) {
      pool.remove(key);
      getPool("cold-" + scope).add(key);
    }
    return key;
  }

  private Key drawColdKey(String scope, int poolSize) {
    List<Key> pool = getPool("cold-" + scope);
    while (pool.size() < poolSize) {
      pool.add(createKey("cold-" + scope, keyNames.size() % WATCHED_COLD_KEY_INTERVAL == 0));
    }
    Key key = pool.get(random.nextInt(pool.size()));
    if (key.eventCount + 1 == TrackedJob.MAX_EVENTS_PER_KEY) {
      pool.remove(key);
    }
    return key;
  }

  private List<Key> getPool(String poolName) {
    return pools.computeIfAbsent(poolName, unused -> new ArrayList<>());
  }

  private Key createKey(String prefix, boolean isWatched) {
    // Some names need percent-encoding in a path.
    String name = prefix + "-" + keyNames.size() + (keyNames.size() % 7 == 0 ? "/é+ %" : "");
    keyNames.add(name);
    return new Key(name, isWatched);
  }
}
