package dev.braid.simulation.checker;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.host.TaskReport;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.InputEvent;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * After a cancellation with final checkpoints, no task needs an event that any client has seen
 * counted, or an earlier one of its partition. The simulation deletes that input to find out.
 */
public final class FinalCheckpointChecker {
  /** For each partition, the offset after the last event that any observed row has counted. */
  private final Map<Integer, Long> publishedOffsets = new TreeMap<>();

  private final Map<Integer, Long> coveredOffsets = new TreeMap<>();

  void recordObservation(Observation observation) {
    List<InputEvent> events = observation.key().getEvents();
    observation.row().events().stream()
        .filter(index -> index < events.size())
        .mapToObj(events::get)
        .forEach(
            event ->
                publishedOffsets.merge(event.getPartition(), event.getOffset() + 1, Math::max));
  }

  /** Returns, for each partition, the offset below which the cancelled job may need no input. */
  public Map<Integer, Long> recordCancellation() {
    coveredOffsets.putAll(publishedOffsets);
    return Collections.unmodifiableMap(coveredOffsets);
  }

  public void checkReport(String taskName, TaskReport report) {
    Diagnosis diagnosis = report.diagnosis();
    long coveredOffset = coveredOffsets.getOrDefault(diagnosis.partition(), 0L);
    if (diagnosis.kind() == Diagnosis.Kind.DELETED && diagnosis.fromOffset() < coveredOffset) {
      throw new Violation(
          FinalCheckpointChecker.class,
          "%s needs offset %d of partition %d, but the job had published up to %d before it was cancelled"
              .formatted(taskName, diagnosis.fromOffset(), diagnosis.partition(), coveredOffset));
    }
  }
}
