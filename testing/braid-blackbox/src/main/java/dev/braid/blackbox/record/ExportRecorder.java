package dev.braid.blackbox.record;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.blackbox.history.HistoryWriter;
import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.Observation.Outcome;
import dev.braid.blackbox.record.NodeClient.Reply;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Exports the main view repeatedly, with each page from a random worker. A row counts as a read
 * during its page's request, and an omitted key as a read of its absence during the whole export.
 */
final class ExportRecorder implements FeatureRecorder {
  private static final long PAGE_INTERVAL_MILLIS = 100;
  private static final int MAX_PAGE_ROW_COUNT = 200;
  private static final int FINAL_PAGE_ROW_COUNT = 10_000;
  private static final long SERVER_TIMEOUT_MILLIS = 300;
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration FINAL_TIMEOUT = Duration.ofMinutes(5);

  private final HistoryWriter history;
  private final Workload workload;
  private final String path;
  private final List<Map.Entry<String, URI>> workers;
  private final SplittableRandom random;
  private final Set<String> exportedKeys = new HashSet<>();
  private long exportStartMicros = RecorderClock.getMicros();
  private @Nullable String cursor;

  ExportRecorder(RecorderSettings settings, HistoryWriter history, Workload workload) {
    this.history = history;
    this.workload = workload;
    path = "/v1/jobs/" + settings.job().name() + "/views/" + TrackedJob.VIEW + "/export";
    workers = List.copyOf(settings.workerUrls().entrySet());
    random = new SplittableRandom(settings.seed());
  }

  @Override
  public void startClients(ClientThreads threads) {
    threads.startLoop(
        "export", PAGE_INTERVAL_MILLIS, () -> recordPage(random.nextInt(MAX_PAGE_ROW_COUNT) + 1));
  }

  @Override
  public boolean hasConverged(InputScan input) {
    return true;
  }

  @Override
  public void finishRecording() throws Exception {
    if (!RecorderClock.waitUntil(FINAL_TIMEOUT, () -> recordPage(FINAL_PAGE_ROW_COUNT))) {
      history.appendEntry(
          createExportRead().createObservation("", Outcome.INVALID, "no page after " + cursor));
    }
  }

  /** Returns whether the page was the last of its export. */
  private boolean recordPage(int limit) throws InterruptedException {
    Map.Entry<String, URI> worker = workers.get(random.nextInt(workers.size()));
    String query =
        "?limit=%d&timeout_ms=%d%s"
            .formatted(limit, SERVER_TIMEOUT_MILLIS, cursor == null ? "" : "&cursor=" + cursor);
    long startMicros = RecorderClock.getMicros();
    Optional<Reply> reply = new NodeClient(worker.getValue()).sendGet(path + query, PAGE_TIMEOUT);
    CompletedRead read = new CompletedRead(Kind.EXPORT, worker.getKey(), startMicros, 0);
    if (reply.isEmpty()) {
      return false;
    }
    if (reply.get().status() != 200) {
      history.appendEntry(read.classifyError("", reply.get()));
      return false;
    }
    JsonNode page = reply.get().parseJson();
    if (page.path("rows").size() > limit) {
      history.appendEntry(read.createObservation("", Outcome.INVALID, "too many rows: " + query));
    }
    page.path("rows").forEach(row -> recordRow(read, row));
    cursor = page.path("next_cursor").textValue();
    if (cursor == null) {
      finishExport();
    }
    return cursor == null;
  }

  private void recordRow(CompletedRead read, JsonNode row) {
    String key = row.path("k").asText();
    if (!exportedKeys.add(key)) {
      history.appendEntry(read.createObservation(key, Outcome.INVALID, "exported twice"));
    } else if (!key.startsWith(TrackedJob.BULK_KEY_PREFIX)) {
      history.appendEntry(read.decodeRow(key, row));
    }
  }

  private void finishExport() {
    CompletedRead read = createExportRead();
    workload.getAllKeys().stream()
        .filter(key -> !exportedKeys.contains(key))
        .forEach(key -> history.appendEntry(read.createObservation(key, Outcome.ABSENT, "")));
    exportedKeys.clear();
    exportStartMicros = RecorderClock.getMicros();
  }

  private CompletedRead createExportRead() {
    return new CompletedRead(Kind.EXPORT, "export", exportStartMicros, 0);
  }
}
