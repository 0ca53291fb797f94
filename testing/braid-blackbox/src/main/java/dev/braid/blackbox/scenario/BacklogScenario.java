package dev.braid.blackbox.scenario;

import dev.braid.blackbox.history.TaskSample.Task;
import dev.braid.blackbox.record.JobClient;
import dev.braid.blackbox.record.RecorderClock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The owner of a hot key fails during a backlog: first alone, then together with a source. */
final class BacklogScenario {
  private static final int BACKLOG_EVENT_COUNT = 60_000_000;
  private static final Duration READABLE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration BACKLOG_TIMEOUT = Duration.ofMinutes(10);

  private final LocalRun run;
  private final JobClient job;
  private final BulkEvents events;

  private BacklogScenario(LocalRun run) {
    this.run = run;
    job = run.recorder.getJobClient();
    events = new BulkEvents(run);
  }

  static void failTasksDuringBacklog(LocalRun run) throws Exception {
    run.getInjector()
        .recordFault("backlog", List.of(), List.of(), true, new BacklogScenario(run)::runBacklog);
  }

  private void runBacklog() throws Exception {
    List<Task> sources = run.getInjector().getTasks("source");
    String owner = job.getPath(BulkEvents.HOT_KEY).orElseThrow().owner();
    // Without a majority of the coordinators nothing is processed, so the backlog builds up.
    run.getInjector()
        .pauseNodes(
            run.cluster.getCoordinators().subList(0, 2),
            () -> events.writeEvents(sources.size(), BACKLOG_EVENT_COUNT / sources.size()));
    long finalVersion = events.getHotKeyEventCount();
    long startMillis = RecorderClock.getMillis();
    RecorderClock.waitUntil(BACKLOG_TIMEOUT, () -> events.readHotKeyVersion() > finalVersion / 10);
    measureRecovery(List.of(owner), finalVersion);
    measureRecovery(List.of(sources.get(0).id(), owner), finalVersion);
    RecorderClock.waitUntil(BACKLOG_TIMEOUT, () -> events.readHotKeyVersion() >= finalVersion);
    run.findings.addFigure("the backlog took " + (RecorderClock.getMillis() - startMillis) + " ms");
    events.checkRows();
  }

  private void measureRecovery(List<String> tasks, long finalVersion) throws Exception {
    long oldVersion = events.readHotKeyVersion();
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
          version.set(events.readHotKeyVersion());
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
}
