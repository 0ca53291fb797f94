package dev.braid.simulation.checker;

import dev.braid.simulation.runtime.Scheduler;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.KeyHistory;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * P2: a key's rows form a chain of supersets. A read covers every row that any client had received
 * before it was sent, and the versions in a result topic strictly increase.
 */
public final class ForwardOnlyChecker {
  private static final class PublishedRows {
    final NavigableMap<Long, Observation> observationsByVersion = new TreeMap<>();

    /** Has an entry for each time at which the highest version that a client had seen rose. */
    final NavigableMap<Long, Observation> newestByNanos = new TreeMap<>();

    final Map<Integer, Long> resultVersionsBySink = new HashMap<>();
  }

  private final Scheduler scheduler;
  private final Map<KeyHistory, PublishedRows> rowsByKey = new HashMap<>();

  public ForwardOnlyChecker(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void checkObservation(Observation observation) {
    PublishedRows rows = rowsByKey.computeIfAbsent(observation.key(), key -> new PublishedRows());
    long version = observation.row().version();
    if (observation instanceof Observation.Read read) {
      if (!read.isAvailable()) {
        return;
      }
      checkSuperset(read, getValue(rows.newestByNanos.lowerEntry(read.requestNanos())));
      if (version < read.minimumVersion()) {
        throw new Violation(
            ForwardOnlyChecker.class, read + " is below minimumVersion " + read.minimumVersion());
      }
    } else if (observation instanceof Observation.Result result) {
      long previousVersion = rows.resultVersionsBySink.getOrDefault(result.sink(), 0L);
      if (version <= previousVersion) {
        throw new Violation(
            ForwardOnlyChecker.class, observation + " follows version " + previousVersion);
      }
      rows.resultVersionsBySink.put(result.sink(), version);
    }
    checkSuperset(observation, getValue(rows.observationsByVersion.floorEntry(version)));
    Observation higher = getValue(rows.observationsByVersion.higherEntry(version));
    if (higher == null) {
      if (rows.observationsByVersion.putIfAbsent(version, observation) == null) {
        rows.newestByNanos.put(scheduler.getNanos(), observation);
      }
    } else {
      checkSuperset(higher, observation);
      rows.observationsByVersion.putIfAbsent(version, observation);
    }
  }

  /** Declares that the result topics are empty again. */
  public void forgetResults() {
    rowsByKey.values().forEach(rows -> rows.resultVersionsBySink.clear());
  }

  /** Returns the highest version of {@code key} that any client has seen. */
  public long getHighestVersion(KeyHistory key) {
    PublishedRows rows = rowsByKey.get(key);
    return rows == null || rows.observationsByVersion.isEmpty()
        ? 0
        : rows.observationsByVersion.lastKey();
  }

  /** Returns whether any client has seen a row of {@code key} with one of {@code events}. */
  public boolean hasPublishedAny(KeyHistory key, BitSet events) {
    return containsAny(key, getHighestVersion(key), events);
  }

  /** Like {@link #hasPublishedAny}, for the rows in a result topic. */
  public boolean hasCommittedAny(KeyHistory key, BitSet events) {
    PublishedRows rows = rowsByKey.get(key);
    return rows != null
        && rows.resultVersionsBySink.values().stream()
            .anyMatch(version -> containsAny(key, version, events));
  }

  private boolean containsAny(KeyHistory key, long version, BitSet events) {
    PublishedRows rows = rowsByKey.get(key);
    Observation observation = rows == null ? null : rows.observationsByVersion.get(version);
    return observation != null && observation.row().events().intersects(events);
  }

  private static void checkSuperset(Observation later, @Nullable Observation earlier) {
    if (earlier == null) {
      return;
    }
    BitSet missing = later.row().findMissingEvents(earlier.row().events());
    if (!missing.isEmpty()) {
      throw new Violation(
          ForwardOnlyChecker.class,
          later + " lacks " + later.key().describeEvents(missing) + " of the " + earlier);
    }
  }

  private static @Nullable Observation getValue(Map.@Nullable Entry<Long, Observation> entry) {
    return entry == null ? null : entry.getValue();
  }
}
