package dev.braid.simulation.checker;

import dev.braid.base.runtime.Clock;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.plan.SinkPlan;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.InputEvent;
import dev.braid.simulation.workload.KeyHistory;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * R13: a window expires only after its retention, for good, and with its last row in every result
 * topic. Each event is either in that row or counted once as expired.
 */
public final class ExpiryChecker {
  private record TaskValue(TaskId task, TaskMetric metric) {}

  private final SimulationContext context;
  private final EventProducer producer;
  private final List<SinkPlan> sinks;
  private final LateSinks lateSinks;
  private final DroppedStages droppedStages;
  private final Map<KeyHistory, Long> expiredNanos = new HashMap<>();
  private final Map<KeyHistory, Long> highestVersions = new HashMap<>();
  private final Map<TopicKey, Long> resultVersions = new HashMap<>();
  private final Map<TaskValue, Long> reportedValues = new HashMap<>();
  private final BitSet viewsWithLostCount = new BitSet();

  ExpiryChecker(
      SimulationContext context,
      EventProducer producer,
      List<SinkPlan> sinks,
      LateSinks lateSinks,
      DroppedStages droppedStages) {
    this.droppedStages = droppedStages;
    this.lateSinks = lateSinks;
    this.context = context;
    this.producer = producer;
    this.sinks = sinks;
  }

  /** Declares that {@code view} has lost events, or its count of expired ones. */
  public void permitLostCount(int view) {
    viewsWithLostCount.set(view);
  }

  /**
   * Declares that the first child of a split replaces {@code parent}, and passes a part of its
   * count on.
   */
  public void recordSplit(TaskId parent) {
    reportedValues.remove(new TaskValue(parent, TaskMetric.EXPIRED_EVENTS));
  }

  public void checkObservation(Observation observation) {
    KeyHistory key = observation.key();
    long startNanos = context.getNanos();
    if (observation instanceof Observation.Read read) {
      if (read.isExpired()) {
        checkExpiredRead(read);
      }
      if (read.isExpired() || !read.isAvailable()) {
        return;
      }
      startNanos = read.requestNanos();
    } else if (observation instanceof Observation.Result result) {
      if (result.row().version() <= resultVersions.getOrDefault(result.getTopicKey(), 0L)) {
        // The topic is being read again, or the ForwardOnlyChecker reports the row.
        return;
      }
      Long previousVersion = resultVersions.put(result.getTopicKey(), result.row().version());
      if (previousVersion == null
          && lateSinks.mayOmit(result.sink(), key)
          && result.row().version() >= highestVersions.getOrDefault(key, 0L)) {
        // After a crash, a fill starts at the stored horizon, which may precede the last one.
        startNanos = Long.MIN_VALUE;
      }
      if (droppedStages.hasSink(result.sink())) {
        // The owner no longer waits for the last transaction of a dropped sink.
        startNanos = Long.MIN_VALUE;
      }
    }
    if (expiredNanos.getOrDefault(key, Clock.NEVER) < startNanos) {
      throw new Violation(ExpiryChecker.class, observation + " follows the window's expiry");
    }
    highestVersions.merge(key, observation.row().version(), Math::max);
  }

  /** Checks that neither the horizon nor the count of a task's newest epoch has fallen. */
  public void checkStatistics(TaskStatistics statistics) {
    for (TaskMetric metric : List.of(TaskMetric.EXPIRY_HORIZON_MILLIS, TaskMetric.EXPIRED_EVENTS)) {
      Long value = statistics.values().get(metric);
      if (value == null) {
        continue;
      }
      Long previous = reportedValues.put(new TaskValue(statistics.task(), metric), value);
      boolean isExempt =
          metric == TaskMetric.EXPIRED_EVENTS && viewsWithLostCount.get(statistics.task().stage());
      if (!isExempt && previous != null && value < previous) {
        throw new Violation(
            ExpiryChecker.class,
            "%s of %s fell from %d to %d".formatted(metric, statistics.task(), previous, value));
      }
    }
  }

  /**
   * Describes a view whose count of expired events does not match its rows, or returns null.
   *
   * @param expiredCounts the count that each aggregate task reports, or -1
   */
  public @Nullable String findMiscount(JobTopology topology, ToLongFunction<TaskId> expiredCounts) {
    for (int view = 0; view < topology.plan().views().size(); view++) {
      if (viewsWithLostCount.get(view)
          || droppedStages.hasView(view)
          || topology.plan().views().get(view).findExpiringWindow().isEmpty()) {
        continue;
      }
      long reportedCount = 0;
      for (int index = 0; index < topology.parallelism().aggregateCount(); index++) {
        TaskId owner = new TaskId(TaskKind.AGGREGATE, view, index);
        if (expiredCounts.applyAsLong(owner) < 0) {
          return owner + " reports no count of expired events";
        }
        reportedCount += expiredCounts.applyAsLong(owner);
      }
      long unpublishedCount = countUnpublishedEvents(view);
      // Without a result topic, a window's last row may never have been read.
      if (hasSink(view) ? reportedCount != unpublishedCount : reportedCount > unpublishedCount) {
        return "view%d counts %d expired events, but its rows lack %d"
            .formatted(view, reportedCount, unpublishedCount);
      }
    }
    return null;
  }

  private void checkExpiredRead(Observation.Read read) {
    KeyHistory key = read.key();
    if (context.getNanos() < key.getExpiryNanos()) {
      throw new Violation(ExpiryChecker.class, read + " within the retention");
    }
    // A row that has lost events may have a lower version than an earlier read.
    for (int sink = 0; sink < sinks.size() && key.getLostEvents().isEmpty(); sink++) {
      if (sinks.get(sink).view() == key.getView()
          && !droppedStages.hasSink(sink)
          && (!lateSinks.mayOmit(sink, key) || resultVersions.containsKey(new TopicKey(sink, key)))
          && resultVersions.getOrDefault(new TopicKey(sink, key), 0L)
              < highestVersions.getOrDefault(key, 0L)) {
        throw new Violation(
            ExpiryChecker.class, read + ", but results" + sink + " lacks its last row");
      }
    }
    expiredNanos.putIfAbsent(key, context.getNanos());
  }

  private boolean hasSink(int view) {
    return IntStream.range(0, sinks.size())
        .anyMatch(
            sink ->
                sinks.get(sink).view() == view
                    && !lateSinks.isLate(sink)
                    && !droppedStages.hasSink(sink));
  }

  private long countUnpublishedEvents(int view) {
    return producer.getKeys().stream()
        .filter(key -> key.getView() == view)
        .mapToLong(
            key ->
                key.selectEvents(InputEvent::isAcknowledged).cardinality()
                    - highestVersions.getOrDefault(key, 0L))
        .sum();
  }
}
