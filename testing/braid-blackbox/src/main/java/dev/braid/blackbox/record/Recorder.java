package dev.braid.blackbox.record;

import dev.braid.blackbox.history.Ending;
import dev.braid.blackbox.history.Fault;
import dev.braid.blackbox.history.HistoryWriter;
import dev.braid.blackbox.history.Observation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/** Submits the job, runs all clients, and writes the history. It injects no fault. */
public final class Recorder {
  private static final long WARM_UP_MILLIS = 3000;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final long SINGLE_READ_INTERVAL_MILLIS = 20;
  private static final long RANDOM_BATCH_INTERVAL_MILLIS = 500;
  private static final int RANDOM_BATCH_SIZE = 20;
  private static final long STATUS_INTERVAL_MILLIS = 250;
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(2);
  private static final int PATH_THREAD_COUNT = 16;
  private static final Duration PATH_TIMEOUT = Duration.ofSeconds(30);
  private static final long LATE_DUPLICATE_MILLIS = 2000;

  private final RecorderSettings settings;
  private final HistoryWriter history;
  private final JobClient jobClient;
  private final Workload workload;
  private final List<WorkerReader> readers;
  private final List<FeatureRecorder> features;
  private final Map<String, Long> highestVersions = new ConcurrentHashMap<>();
  private final ClientThreads threads = new ClientThreads();
  private final ResultConsumer resultConsumer;
  private final Load load;

  /** Creates the input topic, submits the job, and returns when the clients have warmed up. */
  public static Recorder startRecording(RecorderSettings settings, Path directory)
      throws Exception {
    HistoryWriter history = new HistoryWriter(directory);
    try (Admin admin = KafkaClients.createAdmin(settings.job())) {
      NewTopic topic =
          new NewTopic(
              settings.job().getInputTopic(),
              Optional.of(settings.partitionCount()),
              Optional.empty());
      admin.createTopics(List.of(topic)).all().get();
    }
    JobClient jobClient = new JobClient(settings);
    jobClient.submitJob();
    long startMillis = RecorderClock.getMillis();
    Recorder recorder = new Recorder(settings, history, jobClient);
    recorder.startReaders();
    Thread.sleep(WARM_UP_MILLIS);
    history.appendEntry(
        new Fault("warm-up", startMillis, RecorderClock.getMillis(), List.of(), List.of(), true));
    return recorder;
  }

  private Recorder(RecorderSettings settings, HistoryWriter history, JobClient jobClient) {
    this.settings = settings;
    this.history = history;
    this.jobClient = jobClient;
    workload = new Workload(settings.seed(), settings.job().features().contains(Feature.WINDOWS));
    readers = WorkerReader.createReaders(settings, TrackedJob.VIEW);
    resultConsumer = new ResultConsumer(settings.job(), settings.job().getResultTopic());
    features = settings.job().features().stream().map(this::createFeatureRecorder).toList();
    load = new Load(settings, workload, history);
  }

  public TrackedJob getJob() {
    return settings.job();
  }

  public JobClient getJobClient() {
    return jobClient;
  }

  public Load getLoad() {
    return load;
  }

  public void recordFault(Fault fault) {
    history.appendEntry(fault);
  }

  /** Stops the load, lets the job converge if it is expected to, and completes the history. */
  public void finishRecording(boolean expectsConvergence) throws Exception {
    load.stopLoad();
    if (expectsConvergence) {
      InputScan input = InputScan.scanTopic(settings.job(), history);
      // The checker reports what is missing after a timeout.
      RecorderClock.waitUntil(CONVERGENCE_TIMEOUT, () -> hasConverged(input));
    }
    Thread.sleep(LATE_DUPLICATE_MILLIS);
    for (WorkerReader reader : readers) {
      reader.readFinalRows(workload.getAllKeys()).forEach(this::recordObservation);
    }
    threads.stopLoops();
    resultConsumer.close();
    long endMicros = RecorderClock.getMicros();
    for (FeatureRecorder feature : features) {
      feature.finishRecording();
    }
    recordPaths();
    history.appendEntry(new Ending(endMicros, expectsConvergence));
    history.close();
  }

  private FeatureRecorder createFeatureRecorder(Feature feature) {
    return switch (feature) {
      case WINDOWS -> new WindowRecorder(settings, history, jobClient, workload);
      case EXPORT -> new ExportRecorder(settings, history, workload);
      case ADDED_VIEW, ADDED_SINK ->
          new UpdateRecorder(feature, settings, history, jobClient, workload);
    };
  }

  private void startReaders() {
    SplittableRandom seeds = new SplittableRandom(settings.seed());
    readers.forEach(reader -> startWorkerReader(reader, seeds));
    features.forEach(feature -> feature.startClients(threads));
    threads.startLoop(
        "results", 0, () -> resultConsumer.pollRows().forEach(this::recordObservation));
    threads.startLoop(
        "tasks",
        STATUS_INTERVAL_MILLIS,
        () -> jobClient.getTasks().ifPresent(history::appendEntry));
    threads.startLoop(
        "status", STATUS_INTERVAL_MILLIS, new StatusPoller(jobClient, history)::recordStatus);
    threads.startLoop("stalls", 0, () -> history.appendEntry(StallMonitor.measureStall()));
  }

  private void startWorkerReader(WorkerReader reader, SplittableRandom seeds) {
    String id = reader.getWorkerId();
    SplittableRandom singleRandom = seeds.split();
    SplittableRandom batchRandom = seeds.split();
    threads.startLoop(
        "poll-" + id,
        POLL_INTERVAL_MILLIS,
        () -> reader.pollKeys(workload.getWatchedKeys()).forEach(this::recordObservation));
    if (settings.batchTimeout().compareTo(RecorderSettings.DEFAULT_BATCH_TIMEOUT) > 0) {
      // A longer timeout must not leave fewer reads of a recovery for the safety checkers.
      threads.startLoop(
          "extra-poll-" + id,
          POLL_INTERVAL_MILLIS,
          () -> {
            if (reader.isPollWaiting()) {
              recordBatch(reader, workload.getWatchedKeys());
            }
          });
    }
    threads.startLoop(
        "batch-" + id,
        RANDOM_BATCH_INTERVAL_MILLIS,
        () -> recordBatch(reader, workload.drawKeyNames(batchRandom, RANDOM_BATCH_SIZE)));
    threads.startLoop(
        "single-" + id, SINGLE_READ_INTERVAL_MILLIS, () -> recordSingleRead(reader, singleRandom));
  }

  private void recordBatch(WorkerReader reader, List<String> keys) throws InterruptedException {
    reader.readBatch(keys).forEach(this::recordObservation);
  }

  /** One read in five asks for the highest version that any client has seen, or the next one. */
  private void recordSingleRead(WorkerReader reader, SplittableRandom random)
      throws InterruptedException {
    String key = workload.drawKeyName(random);
    long seenVersion = highestVersions.getOrDefault(key, 0L);
    long minVersion =
        seenVersion > 0 && random.nextInt(5) == 0 ? seenVersion + random.nextInt(2) : 0;
    recordObservation(reader.readRow(key, minVersion));
  }

  private void recordObservation(Observation observation) {
    history.appendEntry(observation);
    highestVersions.merge(observation.key(), observation.getVersion(), Math::max);
  }

  private void recordPaths() throws Exception {
    Queue<String> remainingKeys = new ConcurrentLinkedQueue<>(workload.getAllKeys());
    Callable<Boolean> requester =
        () -> RecorderClock.waitUntil(PATH_TIMEOUT, () -> tryRecordPaths(remainingKeys));
    ExecutorService executor = Executors.newFixedThreadPool(PATH_THREAD_COUNT);
    try {
      for (Future<Boolean> outcome :
          executor.invokeAll(Collections.nCopies(PATH_THREAD_COUNT, requester))) {
        outcome.get();
      }
    } finally {
      executor.shutdownNow();
    }
  }

  /** Returns false after a failed request, whose key then stays in {@code remainingKeys}. */
  private boolean tryRecordPaths(Queue<String> remainingKeys) throws InterruptedException {
    for (String key = remainingKeys.poll(); key != null; key = remainingKeys.poll()) {
      var path = jobClient.getPath(key);
      if (path.isEmpty()) {
        remainingKeys.add(key);
        return false;
      }
      history.appendEntry(path.get());
    }
    return true;
  }

  private boolean hasConverged(InputScan input) throws InterruptedException {
    boolean isJobComplete =
        jobClient
            .getStatus()
            .filter(status -> status.path("state").asText().equals("running"))
            .filter(status -> status.path("rejected_count").asLong() >= input.invalidCount())
            .isPresent();
    if (!isJobComplete || !resultConsumer.coversInput(input)) {
      return false;
    }
    for (FeatureRecorder feature : features) {
      if (!feature.hasConverged(input)) {
        return false;
      }
    }
    for (WorkerReader reader : readers) {
      if (reader.readFinalRows(workload.getAllKeys()).stream()
          .anyMatch(read -> !read.hasValue() && read.outcome() != Observation.Outcome.FAILED)) {
        return false;
      }
    }
    return true;
  }
}
