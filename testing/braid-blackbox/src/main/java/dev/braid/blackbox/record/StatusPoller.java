package dev.braid.blackbox.record;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.blackbox.history.Fault;
import dev.braid.blackbox.history.HistoryWriter;
import dev.braid.blackbox.history.RejectedCountSample;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/** Records {@code rejected_count}, and each planned move as a fault of the tasks that it moves. */
final class StatusPoller {
  /** The polled coordinator may learn of a move this long after it has begun. */
  private static final long NOTICE_MILLIS = 1000;

  private final JobClient jobClient;
  private final HistoryWriter history;
  private final Map<String, NavigableSet<Long>> moveMillisByTask = new HashMap<>();
  private long previousStartMillis = RecorderClock.getMillis();

  StatusPoller(JobClient jobClient, HistoryWriter history) {
    this.jobClient = jobClient;
    this.history = history;
  }

  void recordStatus() throws InterruptedException {
    long startMillis = RecorderClock.getMillis();
    Optional<JsonNode> status = jobClient.getStatus();
    if (status.isEmpty()) {
      return;
    }
    history.appendEntry(
        new RejectedCountSample(
            RecorderClock.getMicros(), status.get().path("rejected_count").asLong()));
    List<String> movedTasks = new ArrayList<>();
    for (JsonNode recovery : status.get().path("recoveries")) {
      if (recovery.path("cause").asText().equals("planned_move")) {
        long moveMillis = Instant.parse(recovery.path("started_at").asText()).toEpochMilli();
        recovery
            .path("tasks")
            .valueStream()
            .map(JsonNode::asText)
            .filter(task -> addMove(task, moveMillis))
            .forEach(movedTasks::add);
      }
    }
    if (!movedTasks.isEmpty()) {
      // started_at is on a coordinator's clock, so the time between two polls stands for it.
      history.appendEntry(
          Fault.ofPlannedMove(
              previousStartMillis - NOTICE_MILLIS, RecorderClock.getMillis(), movedTasks));
    }
    previousStartMillis = startMillis;
  }

  /** Returns false for a known move, which each coordinator reports with a time of its own. */
  private boolean addMove(String task, long moveMillis) {
    NavigableSet<Long> knownMillis =
        moveMillisByTask.computeIfAbsent(task, unused -> new TreeSet<>());
    return knownMillis.subSet(moveMillis - NOTICE_MILLIS, moveMillis + NOTICE_MILLIS).isEmpty()
        && knownMillis.add(moveMillis);
  }
}
