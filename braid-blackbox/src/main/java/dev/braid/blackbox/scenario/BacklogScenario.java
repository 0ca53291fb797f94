package dev.braid.blackbox.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.blackbox.cluster.Node;
import dev.braid.blackbox.history.TaskSample.Task;
import dev.braid.blackbox.record.JobClient;
import dev.braid.blackbox.record.NodeClient.Reply;
import dev.braid.blackbox.record.RecorderClock;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** The owner of a hot key fails during a backlog: first alone, then together with a source. */
final class BacklogScenario {
  private static final int BACKLOG_EVENT_COUNT = 60_000_000;
  private static final Duration READABLE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration BACKLOG_TIMEOUT = Duration.ofMinutes(10);
  private static final String HOT_KEY = BulkEvents.formatKey(0);

  private final LocalRun run;
  private final JobClient job;

  private BacklogScenario(LocalRun run) {
    this.run = run;
    job = run.recorder.getJobClient();
  }

  static void failTasksDuringBacklog(LocalRun run) throws Exception {
    run.getInjector()
        .recordFault("backlog", List.of(), List.of(), true, new BacklogScenario(run)::runBacklog);
  }

  private void runBacklog() throws Exception {
    List<Task> sources = run.getInjector().getTasks("source");
    String owner = job.getPath(HOT_KEY).orElseThrow().owner();
    AtomicReference<BulkEvents> written = new AtomicReference<>();
    // Without a majority of the coordinators nothing is processed, so the backlog builds up.
    List<Node> majority = run.cluster.getCoordinators().subList(0, 2);
    run.getInjector()
        .pauseNodes(
            majority,
            () ->
                written.set(
                    BulkEvents.writeEvents(
                        run.recorder.getJob(),
                        sources.size(),
                        BACKLOG_EVENT_COUNT / sources.size())));
    BulkEvents events = Objects.requireNonNull(written.get());
    long finalVersion = events.eventCounts().get(0);
    long startMillis = RecorderClock.getMillis();
    run.checkFigure(
        RecorderClock.waitUntil(BACKLOG_TIMEOUT, () -> readVersion() > finalVersion / 10),
        "the job must start on the backlog of " + BACKLOG_EVENT_COUNT + " events");
    measureRecovery(List.of(owner), finalVersion);
    measureRecovery(List.of(sources.get(0).id(), owner), finalVersion);
    RecorderClock.waitUntil(BACKLOG_TIMEOUT, () -> readVersion() >= finalVersion);
    run.findings.addFigure("the backlog took " + (RecorderClock.getMillis() - startMillis) + " ms");
    run.checkFigure(
        RecorderClock.waitUntil(Duration.ofMinutes(1), () -> areRowsExact(events)),
        "the counts and checksums of its " + BulkEvents.KEY_COUNT + " keys must be exact");
  }

  private void measureRecovery(List<String> tasks, long finalVersion) throws Exception {
    long oldVersion = readVersion();
    long startMillis = RecorderClock.getMillis();
    for (String task : tasks) {
      if (!job.restartTask(task, 0)) {
        run.findings.addViolation("a restart was not confirmed", task);
      }
    }
    AtomicLong version = new AtomicLong();
    RecorderClock.waitUntil(
        BACKLOG_TIMEOUT,
        () -> {
          version.set(readVersion());
          return version.get() > 0;
        });
    long recoveryMillis = RecorderClock.getMillis() - startMillis;
    run.checkFigure(
        recoveryMillis <= READABLE_TIMEOUT.toMillis()
            && version.get() >= oldVersion
            && version.get() < finalVersion,
        "%s failed at %d%% of the backlog; the key was readable after %d ms, at %d%%"
            .formatted(
                tasks,
                100 * oldVersion / finalVersion,
                recoveryMillis,
                100 * version.get() / finalVersion));
  }

  private boolean areRowsExact(BulkEvents events) throws InterruptedException {
    for (int keyIndex = 0; keyIndex < BulkEvents.KEY_COUNT; keyIndex++) {
      Optional<JsonNode> row = readRow(BulkEvents.formatKey(keyIndex));
      if (row.isEmpty()
          || row.get().path("version").asLong() != events.eventCounts().get(keyIndex)
          || row.get().path("total").asLong() != events.amounts().get(keyIndex)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the hot key's version, or 0 without a row. */
  private long readVersion() throws InterruptedException {
    return readRow(HOT_KEY).map(row -> row.path("version").asLong()).orElse(0L);
  }

  private Optional<JsonNode> readRow(String key) throws InterruptedException {
    return job.readRow(key).filter(reply -> reply.status() == 200).map(Reply::parseJson);
  }
}
