package dev.braid.blackbox.check;

import dev.braid.blackbox.history.Event;
import dev.braid.blackbox.history.KeyPath;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.Observation.Kind;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds from the clients' rows alone, and not from task states, when tasks publish again. */
final class FirstPublications {
  private FirstPublications() {}

  /**
   * Returns when every source, owner and sink had published an event that was acknowledged after
   * {@code fromMicros}, or {@link Event#NEVER}. A split key's event counts for its partial tasks.
   */
  static long findLastMicros(Collection<KeyHistory> keys, long fromMicros) {
    Map<String, Long> microsByTask = new HashMap<>();
    for (KeyHistory key : keys) {
      KeyPath path = key.path;
      if (path == null) {
        continue;
      }
      for (boolean isTopic : List.of(false, true)) {
        List<Observation> observations =
            key.observations.stream()
                .filter(read -> (read.kind() == Kind.TOPIC) == isTopic)
                .toList();
        key.visitFirstObservations(
            observations,
            Event.NEVER,
            (event, seenMicros) -> {
              if (event.acknowledgedMicros() > fromMicros) {
                microsByTask.merge("partition " + event.partition(), seenMicros, Math::min);
                microsByTask.merge(path.owner(), seenMicros, Math::min);
                path.partials().forEach(task -> microsByTask.merge(task, seenMicros, Math::min));
                if (isTopic) {
                  microsByTask.merge(path.sink(), seenMicros, Math::min);
                }
              }
            });
      }
    }
    return microsByTask.values().stream().max(Long::compare).orElse(Event.NEVER);
  }
}
