package dev.braid.blackbox.record;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.blackbox.history.ExpiredCountSample;
import dev.braid.blackbox.history.HistoryWriter;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.TrackedWindow;
import dev.braid.blackbox.history.ViewObservation;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** Reads the windowed view through every worker and from its result topic. */
final class WindowRecorder implements FeatureRecorder {
  /** Spans live windows, windows about to expire, and expired ones. */
  private static final int LAST_WINDOW_COUNT = 12;

  private static final long READ_INTERVAL_MILLIS = 50;
  private static final long STATUS_INTERVAL_MILLIS = 500;

  private final RecorderSettings settings;
  private final HistoryWriter history;
  private final JobClient jobClient;
  private final Workload workload;
  private final List<WorkerReader> readers;
  private final ResultConsumer consumer;
  private volatile long expiredCount;

  WindowRecorder(
      RecorderSettings settings, HistoryWriter history, JobClient jobClient, Workload workload) {
    this.settings = settings;
    this.history = history;
    this.jobClient = jobClient;
    this.workload = workload;
    readers = WorkerReader.createReaders(settings, TrackedWindow.VIEW);
    consumer = new ResultConsumer(settings.job(), settings.job().getTopic(TrackedWindow.VIEW));
  }

  @Override
  public void startClients(ClientThreads threads) {
    SplittableRandom seeds = new SplittableRandom(settings.seed());
    for (WorkerReader reader : readers) {
      SplittableRandom random = seeds.split();
      threads.startLoop("windows", READ_INTERVAL_MILLIS, () -> recordReads(reader, random));
    }
    threads.startLoop(
        "window-results", 0, () -> consumer.pollRows().forEach(this::recordObservation));
    threads.startLoop("expired-count", STATUS_INTERVAL_MILLIS, this::recordExpiredCount);
  }

  @Override
  public boolean hasConverged(InputScan input) {
    return consumer.sumLastVersions() + expiredCount
        >= input.timedCount() * TrackedWindow.WINDOWS_PER_EVENT;
  }

  @Override
  public void finishRecording() throws InterruptedException {
    consumer.close();
    for (WorkerReader reader : readers) {
      reader.readFinalRows(consumer.listKeys()).forEach(this::recordObservation);
    }
  }

  private void recordReads(WorkerReader reader, SplittableRandom random)
      throws InterruptedException {
    List<String> keys = workload.getWatchedKeys();
    if (keys.isEmpty()) {
      return;
    }
    // Skewed, so that some windows are read many times around their expiry.
    String key = keys.get((int) (Math.pow(random.nextDouble(), 3) * keys.size()));
    long nowMillis = RecorderClock.getMillis();
    reader.readLastWindows(key, nowMillis, LAST_WINDOW_COUNT).forEach(this::recordObservation);
    List<TrackedWindow> windows = TrackedWindow.listWindows(key, nowMillis, LAST_WINDOW_COUNT);
    recordObservation(reader.readWindow(windows.get(random.nextInt(windows.size()))));
  }

  private void recordExpiredCount() throws InterruptedException {
    Optional<JsonNode> count =
        jobClient
            .getStatus()
            .map(status -> status.path("expired_count"))
            .filter(JsonNode::isNumber);
    if (count.isPresent()) {
      history.appendEntry(new ExpiredCountSample(RecorderClock.getMicros(), count.get().asLong()));
      expiredCount = count.get().asLong();
    }
  }

  private void recordObservation(Observation observation) {
    history.appendEntry(new ViewObservation(TrackedWindow.VIEW, observation));
  }
}
