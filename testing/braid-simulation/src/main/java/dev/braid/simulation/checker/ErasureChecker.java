package dev.braid.simulation.checker;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.base.runtime.Clock;
import dev.braid.core.plan.SinkPlan;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.KeyHistory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * R18: only an acknowledged record erases a key, the key never returns, and the last record of it
 * in each result topic is its only tombstone.
 */
public final class ErasureChecker {
  private final SimulationContext context;
  private final EventProducer producer;
  private final List<SinkPlan> sinks;
  private final DroppedStages droppedStages;
  private final LongSupplier maxWallErrorMillis;

  /** When a client first learned of each key's erasure. */
  private final Map<KeyHistory, Long> observedNanos = new HashMap<>();

  private final Set<TopicKey> tombstones = new HashSet<>();

  ErasureChecker(
      SimulationContext context,
      EventProducer producer,
      List<SinkPlan> sinks,
      DroppedStages droppedStages,
      LongSupplier maxWallErrorMillis) {
    this.context = context;
    this.producer = producer;
    this.sinks = sinks;
    this.droppedStages = droppedStages;
    this.maxWallErrorMillis = maxWallErrorMillis;
  }

  void checkObservation(Observation observation) {
    KeyHistory key = observation.key();
    if (observation instanceof Observation.Result result
        && tombstones.contains(result.getTopicKey())) {
      throw new Violation(ErasureChecker.class, observation + " follows a tombstone");
    }
    if (observation.row().isErased()) {
      if (!key.mayBeErased()) {
        throw new Violation(ErasureChecker.class, observation + " has no acknowledged erasure");
      }
      observedNanos.putIfAbsent(key, context.getNanos());
      if (observation instanceof Observation.Result result) {
        tombstones.add(result.getTopicKey());
        context.coverage().countPath("tombstone");
      }
    } else if (observation instanceof Observation.Read read && read.isAvailable()) {
      checkUnerasedRead(read);
    }
  }

  /** Returns whether a client has learned of the key's erasure. */
  boolean isErased(KeyHistory key) {
    return observedNanos.containsKey(key);
  }

  /** Declares that the result topics are empty again. */
  void forgetResults() {
    tombstones.clear();
  }

  /** Describes an erasure that {@code reads} or a result topic lack, or returns null. */
  public @Nullable String findPendingErasure(List<Observation.Read> reads) {
    for (KeyHistory key : producer.getKeys()) {
      if (droppedStages.hasView(key.getView())
          || (key.findErasureNanos() == Clock.NEVER && !isErased(key))) {
        continue;
      }
      if (reads.stream().noneMatch(read -> read.key().equals(key) && read.row().isErased())) {
        return "reads lack the erasure of " + key;
      }
      for (int sink = 0; sink < sinks.size(); sink++) {
        if (sinks.get(sink).view() == key.getView()
            && !droppedStages.hasSink(sink)
            && !tombstones.contains(new TopicKey(sink, key))) {
          return "results" + sink + " lacks the tombstone of " + key;
        }
      }
    }
    return null;
  }

  private void checkUnerasedRead(Observation.Read read) {
    if (observedNanos.getOrDefault(read.key(), Clock.NEVER) < read.requestNanos()) {
      throw new Violation(ErasureChecker.class, read + " follows the key's erasure");
    }
    long completeMillis =
        read.result().completeThroughMillis()
            - SimulationContext.START_WALL_MILLIS
            - maxWallErrorMillis.getAsLong();
    if (read.result().completeThroughMillis() > 0
        && read.key().findErasureNanos() < completeMillis * MILLISECOND) {
      throw new Violation(
          ErasureChecker.class, read + " is complete through a time after the key's erasure");
    }
  }
}
