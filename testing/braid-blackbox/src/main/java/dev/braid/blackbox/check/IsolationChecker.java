package dev.braid.blackbox.check;

import dev.braid.blackbox.history.Event;
import dev.braid.blackbox.history.History;
import dev.braid.blackbox.history.KeyPath;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.Row;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * P3: an event off the failed paths reaches the topic and every healthy worker's reader within 2 s
 * of the median without faults. While no task has failed, {@code complete_through} is current. The
 * same limit applies to the pause of a planned move.
 */
final class IsolationChecker {
  private static final long LIMIT_MICROS = 2_000_000;

  /** {@code firstSeenMicros} is when any client first got a row with the event. */
  private record Delay(Event event, String reader, long micros, long firstSeenMicros) {}

  private final History history;
  private final List<FaultWindow> windows;
  private final ClockTolerance clockTolerance;
  private final Findings findings = new Findings("IsolationChecker (P3)");
  private final Map<Integer, String> sourcesByPartition = new HashMap<>();
  private final FreshnessTable freshness;
  private final KafkaStalls kafkaStalls;
  private final List<Delay> longDelays = new ArrayList<>();
  private long maxCompletenessAgeMicros;

  IsolationChecker(History history, List<FaultWindow> windows, ClockTolerance clockTolerance) {
    this.history = history;
    this.windows = windows;
    this.clockTolerance = clockTolerance;
    freshness = new FreshnessTable(windows);
    kafkaStalls = new KafkaStalls(history);
    history.taskSamples().stream()
        .flatMap(sample -> sample.tasks().stream())
        .filter(task -> task.partition() != null)
        // The sources of an added view appear later.
        .forEach(task -> sourcesByPartition.putIfAbsent(task.partition(), task.id()));
  }

  Findings checkKeys(Collection<KeyHistory> keys) {
    for (KeyHistory key : keys) {
      KeyPath path = key.path;
      if (path == null) {
        continue;
      }
      Map<String, List<Observation>> observationsByReader =
          key.observations.stream()
              .filter(read -> read.kind() == Kind.POLL || read.kind() == Kind.TOPIC)
              .collect(
                  Collectors.groupingBy(Observation::reader, HashMap::new, Collectors.toList()));
      observationsByReader.putIfAbsent(Observation.TOPIC_READER, List.of());
      Map<Integer, Long> firstSeenMicros = new HashMap<>();
      key.visitFirstObservations(
          key.observations,
          Event.NEVER,
          (event, micros) -> firstSeenMicros.put(event.index(), micros));
      observationsByReader.forEach(
          (reader, reads) ->
              key.visitFirstObservations(
                  reads,
                  history.ending().endMicros(),
                  (event, seenMicros) ->
                      classifyDelay(
                          path,
                          new Delay(
                              event,
                              reader,
                              Math.max(0, seenMicros - event.acknowledgedMicros()),
                              firstSeenMicros.getOrDefault(event.index(), Event.NEVER)))));
    }
    history.observations().forEach(this::checkCompletenessAge);
    long httpLimitMicros = LIMIT_MICROS + freshness.getNormalMedianMicros(false);
    long topicLimitMicros = LIMIT_MICROS + freshness.getNormalMedianMicros(true);
    for (Delay delay : longDelays) {
      boolean isTopic = delay.reader().equals(Observation.TOPIC_READER);
      long startMicros = delay.event().acknowledgedMicros();
      // Once any client has seen the event, its input partition can no longer delay it.
      long stalledMicros =
          kafkaStalls.sumPartitionStalledMicros(
              delay.event().partition(),
              startMicros,
              Math.min(startMicros + delay.micros(), delay.firstSeenMicros()));
      if (delay.micros() - stalledMicros > (isTopic ? topicLimitMicros : httpLimitMicros)) {
        findings.addViolation(
            "an event off the failed paths is late " + (isTopic ? "in the topic" : "over HTTP"),
            delay,
            Overload.describeStalls(history, startMicros, startMicros + delay.micros()));
      }
    }
    freshness.formatLines().forEach(findings::addFigure);
    findings.addFigure(
        "complete_through was at most %d ms old while no task had failed"
            .formatted(maxCompletenessAgeMicros / 1000));
    long stalledMicros = kafkaStalls.sumStalledMicros(0, Long.MAX_VALUE);
    if (stalledMicros > 0) {
      findings.addFigure("Kafka stalled the producers for " + stalledMicros / 1000 + " ms");
    }
    return findings;
  }

  private void classifyDelay(KeyPath path, Delay delay) {
    long startMicros = delay.event().acknowledgedMicros();
    long endMicros = startMicros + Math.min(delay.micros(), LIMIT_MICROS);
    List<FaultWindow> activeWindows =
        windows.stream().filter(window -> window.overlapsInterval(startMicros, endMicros)).toList();
    if (activeWindows.stream()
        .anyMatch(window -> window.fault().workers().contains(delay.reader()))) {
      return;
    }
    boolean isTopic = delay.reader().equals(Observation.TOPIC_READER);
    String source = sourcesByPartition.getOrDefault(delay.event().partition(), "");
    // A client cannot tell which of a split key's events pass through which partial task.
    List<FaultWindow> windowsOnPath =
        activeWindows.stream()
            .filter(
                window ->
                    window.affectsTask(source)
                        || window.affectsTask(path.owner())
                        || path.partials().stream().anyMatch(window::affectsTask)
                        || (isTopic && window.affectsTask(path.sink())))
            .toList();
    boolean isOnPath = !windowsOnPath.isEmpty();
    // A stall of Kafka must not raise the normal median, on which the limit depends.
    if (!activeWindows.isEmpty() || kafkaStalls.sumStalledMicros(startMicros, endMicros) == 0) {
      freshness.addDelay(
          isOnPath ? windowsOnPath : activeWindows, isOnPath, isTopic, delay.micros());
    }
    if (delay.micros() > LIMIT_MICROS
        && windowsOnPath.stream().allMatch(window -> window.fault().isPlannedMove())) {
      longDelays.add(delay);
    }
  }

  private void checkCompletenessAge(Observation read) {
    Row row = read.row();
    if (row == null
        || read.kind() == Kind.TOPIC
        || windows.stream()
            .anyMatch(
                window ->
                    window.affectsAnyTask()
                        && window.overlapsInterval(read.startMicros(), read.endMicros()))) {
      return;
    }
    if (row.completeThroughMicros() == 0) {
      findings.addViolation("complete_through is null while no task has failed", read);
      return;
    }
    long ageMicros =
        read.startMicros()
            - row.completeThroughMicros()
            - clockTolerance.getMaxBehindMicros(read)
            - kafkaStalls.sumStalledMicros(row.completeThroughMicros(), read.startMicros());
    maxCompletenessAgeMicros = Math.max(maxCompletenessAgeMicros, ageMicros);
    if (ageMicros > LIMIT_MICROS) {
      findings.addViolation(
          "complete_through is over 2 s old while no task has failed",
          read,
          Overload.describeStalls(history, row.completeThroughMicros(), read.endMicros()));
    }
  }
}
