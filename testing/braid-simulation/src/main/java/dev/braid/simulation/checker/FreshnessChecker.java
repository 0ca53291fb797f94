package dev.braid.simulation.checker;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.InputEvent;
import dev.braid.simulation.workload.KeyHistory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Every event, on a failed path too, is in reads and result topics by the deadline that {@link
 * DelayBounds} gives it. Reads through a worker that a fault has hit are exempt.
 */
public final class FreshnessChecker {
  private final SimulationContext context;
  private final DelayBounds bounds;
  private final KeyRouter router;
  private final long startNanos;
  private final Map<TopicKey, BitSet> publishedEvents = new HashMap<>();

  /** The first violation of each key that is excused if the key turns out to have been split. */
  private final Map<KeyHistory, Violation> violationsUnlessSplit = new LinkedHashMap<>();

  FreshnessChecker(SimulationContext context, DelayBounds bounds, JobTopology topology) {
    this.context = context;
    this.bounds = bounds;
    this.router = new KeyRouter(topology);
    this.startNanos = context.getNanos();
  }

  void checkObservation(Observation observation) {
    BitSet events = observation.row().events();
    if (observation instanceof Observation.Result result) {
      // Every event reaches the topic in the end, so it is enough to check the row that adds it.
      BitSet addedEvents = (BitSet) events.clone();
      addedEvents.andNot(publishedEvents.getOrDefault(result.getTopicKey(), new BitSet()));
      publishedEvents.put(result.getTopicKey(), events);
      context.coverage().countPath("events checked for freshness", addedEvents.cardinality());
      checkEvents(result, addedEvents, context.getNanos());
    } else if (observation instanceof Observation.Read read && !bounds.isFaulty(read.machine())) {
      KeyHistory key = read.key();
      if (read.isAvailable()) {
        checkEvents(
            read,
            read.row().findMissingEvents(key.selectEvents(key::isTimely)),
            read.requestNanos());
      } else if (read.minimumVersion() == 0 && context.getNanos() < key.getExpiryNanos()) {
        checkDelay(read, null, read.requestNanos(), context.getNanos());
      }
    }
  }

  /** No read can tell any more whether {@code key} was split. */
  void recordExpiry(KeyHistory key) {
    violationsUnlessSplit.remove(key);
  }

  /** Call it once every key has been read, which tells whether it was split. */
  void checkUnsplitKeys(Predicate<KeyHistory> isSplit) {
    violationsUnlessSplit.forEach(
        (key, violation) -> {
          if (!isSplit.test(key)) {
            throw violation;
          }
        });
  }

  /** Checks the events with {@code indexes}, which were unpublished until {@code missingNanos}. */
  private void checkEvents(Observation observation, BitSet indexes, long missingNanos) {
    KeyHistory key = observation.key();
    indexes.stream()
        .mapToObj(key.getEvents()::get)
        .filter(key::isTimely)
        .forEach(event -> checkDelay(observation, event, event.getReadableNanos(), missingNanos));
  }

  /** {@code event} is null for a read that has waited for any row since {@code fromNanos}. */
  private void checkDelay(
      Observation observation, @Nullable InputEvent event, long fromNanos, long toNanos) {
    if (fromNanos < startNanos || toNanos - fromNanos <= DelayBounds.MAX_DELAY_NANOS) {
      return;
    }
    KeyHistory key = observation.key();
    TaskId owner = router.getOwner(key.getView(), key.encodeKey());
    List<TaskId> path = new ArrayList<>(List.of(owner));
    if (event != null) {
      path.add(TaskId.ofSource(event.getPartition()));
    }
    if (observation instanceof Observation.Result result) {
      path.add(router.getSinkTask(result.sink(), key.encodeKey()));
    }
    long deadlineNanos = bounds.computeDeadlineNanos(fromNanos, path);
    if (toNanos <= deadlineNanos) {
      return;
    }
    Violation violation =
        new Violation(
            FreshnessChecker.class,
            "%s: %s has waited %d ms from %d ms on the path %s, but the faults permit %d ms"
                .formatted(
                    observation,
                    event == null ? "the request" : event,
                    (toNanos - fromNanos) / MILLISECOND,
                    fromNanos / MILLISECOND,
                    path,
                    (deadlineNanos - fromNanos) / MILLISECOND));
    path.addAll(router.listCandidates(owner));
    if (toNanos > bounds.computeDeadlineNanos(fromNanos, path)) {
      throw violation;
    }
    violationsUnlessSplit.putIfAbsent(key, violation);
  }
}
