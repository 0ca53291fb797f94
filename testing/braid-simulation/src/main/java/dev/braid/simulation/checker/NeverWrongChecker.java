package dev.braid.simulation.checker;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.base.runtime.Clock;
import dev.braid.core.read.ReadResult;
import dev.braid.simulation.runtime.Scheduler;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.InputEvent;
import dev.braid.simulation.workload.KeyHistory;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * P5: a row covers only acknowledged events, for a key that was never split a prefix of each
 * partition, and every event before its {@code complete_through}. A key that has had a row is never
 * absent or zero.
 */
public final class NeverWrongChecker {
  private final Scheduler scheduler;
  private final LongSupplier maxWallErrorMillis;
  private final Map<KeyHistory, Long> firstRowNanos = new HashMap<>();
  private final Set<KeyHistory> splitKeys = new HashSet<>();

  /** By key and event index, the first row that omitted the event. A later skip may name it. */
  private final Map<KeyHistory, Map<Integer, String>> prefixGaps = new LinkedHashMap<>();

  /**
   * Creates a checker.
   *
   * @param maxWallErrorMillis the most that any worker's wall clock has been ahead so far, which is
   *     the error that {@code complete_through} may have
   */
  public NeverWrongChecker(Scheduler scheduler, LongSupplier maxWallErrorMillis) {
    this.scheduler = scheduler;
    this.maxWallErrorMillis = maxWallErrorMillis;
  }

  public void checkObservation(Observation observation) {
    KeyHistory key = observation.key();
    BitSet unacknowledged = (BitSet) observation.row().events().clone();
    unacknowledged.andNot(key.selectEvents(InputEvent::isAcknowledged));
    if (!unacknowledged.isEmpty()) {
      throw new Violation(
          NeverWrongChecker.class,
          observation + " covers unacknowledged " + key.describeEvents(unacknowledged));
    }
    if (observation instanceof Observation.Read read && read.isAvailable()) {
      checkRead(read);
    }
    if (observation.row().version() > 0) {
      firstRowNanos.putIfAbsent(key, scheduler.getNanos());
      recordPrefixGap(observation);
    }
  }

  /**
   * Checks the prefixes. Call it once every key was read with all its events, because only then is
   * it known which keys were split.
   */
  public void checkPrefixes() {
    prefixGaps.forEach(
        (key, descriptions) ->
            descriptions.forEach(
                (index, description) -> {
                  if (!splitKeys.contains(key) && !key.getLostEvents().get(index)) {
                    throw new Violation(NeverWrongChecker.class, description);
                  }
                }));
  }

  /** No read can tell any more whether {@code key} was split. */
  void recordExpiry(KeyHistory key) {
    prefixGaps.remove(key);
  }

  /** No read can tell any more whether the keys of dropped views were split. */
  void recordDrops(DroppedStages droppedStages) {
    prefixGaps.keySet().removeIf(key -> droppedStages.hasView(key.getView()));
  }

  boolean isSplit(KeyHistory key) {
    return splitKeys.contains(key);
  }

  public int countSplitKeys() {
    return splitKeys.size();
  }

  private void checkRead(Observation.Read read) {
    KeyHistory key = read.key();
    boolean hadRow = firstRowNanos.getOrDefault(key, Clock.NEVER) < read.requestNanos();
    if (read.row().version() == 0 && (hadRow || read.result().status() == ReadResult.Status.OK)) {
      throw new Violation(NeverWrongChecker.class, read + " is neither a row nor unavailable");
    }
    if (read.result().candidateMask() != 0) {
      splitKeys.add(key);
    }
    if (read.result().completeThroughMillis() == 0) {
      return;
    }
    long completeMillis =
        read.result().completeThroughMillis() - SimulationContext.START_WALL_MILLIS;
    long completeNanos = (completeMillis - maxWallErrorMillis.getAsLong()) * MILLISECOND;
    BitSet missing =
        read.row()
            .findMissingEvents(
                key.selectEvents(event -> event.getAcknowledgedNanos() < completeNanos));
    missing.andNot(key.getLostEvents());
    if (!missing.isEmpty() || completeNanos > scheduler.getNanos()) {
      throw new Violation(
          NeverWrongChecker.class,
          "%s is complete through %d ms, but lacks %s"
              .formatted(read, completeMillis, key.describeEvents(missing)));
    }
  }

  private void recordPrefixGap(Observation observation) {
    KeyHistory key = observation.key();
    if (splitKeys.contains(key)) {
      return;
    }
    BitSet covered = observation.row().events();
    BitSet partitionsWithLaterEvent = new BitSet();
    for (int index = covered.length() - 1; index >= 0; index--) {
      InputEvent event = key.getEvents().get(index);
      if (covered.get(index)) {
        partitionsWithLaterEvent.set(event.getPartition());
      } else if (key.isTimely(event) && partitionsWithLaterEvent.get(event.getPartition())) {
        prefixGaps
            .computeIfAbsent(key, absent -> new LinkedHashMap<>())
            .computeIfAbsent(
                index,
                absent ->
                    observation
                        + " covers an event after "
                        + event
                        + ", but not every earlier offset");
      }
    }
  }
}
