package dev.braid.blackbox.record;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.blackbox.history.KeyPath;
import dev.braid.blackbox.history.TaskSample;
import dev.braid.blackbox.record.NodeClient.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** The job's routes, through any worker. A getter is empty if the current worker gave no 200. */
public final class JobClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SUBMIT_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(15);
  private static final TypeReference<List<TaskSample.Task>> TASK_LIST = new TypeReference<>() {};
  private static final TypeReference<List<String>> STRING_LIST = new TypeReference<>() {};

  private interface Request {
    Optional<Reply> sendTo(NodeClient worker) throws InterruptedException;
  }

  private final RecorderSettings settings;
  private final String jobPath;
  private final List<NodeClient> workers;
  private final AtomicInteger failureCount = new AtomicInteger();
  private final CopyOnWriteArrayList<Feature> additions = new CopyOnWriteArrayList<>();
  private final Set<Feature> confirmedAdditions = ConcurrentHashMap.newKeySet();

  JobClient(RecorderSettings settings) {
    this.settings = settings;
    jobPath = "/v1/jobs/" + settings.job().name();
    workers = settings.workerUrls().values().stream().map(NodeClient::new).toList();
  }

  /** Starts or resumes the job, and returns when it runs. */
  public void submitJob() throws Exception {
    TrackedJob job = settings.job();
    // A request may take effect after a 503 or a timeout, so the job's state decides.
    RecorderClock.waitUntil(
        SUBMIT_TIMEOUT,
        () -> {
          Optional<Reply> reply =
              getWorker()
                  .sendPost("/v1/jobs", createSubmission(listStoredAdditions()), SUBMIT_TIMEOUT);
          if (reply.filter(value -> value.status() == 400).isPresent()) {
            throw new IOException("Job '" + job.name() + "' was refused: " + reply.get().body());
          }
          return hasState("starting", "running", "recovering", "degraded");
        });
    if (!waitUntilRunning(SUBMIT_TIMEOUT)) {
      throw new IOException("Job '" + job.name() + "' does not run: " + getStatus());
    }
  }

  /** Returns whether the job has {@code addition} now. Otherwise the caller must try again. */
  boolean updateJob(Feature addition) throws IOException, InterruptedException {
    additions.addIfAbsent(addition);
    Optional<Reply> reply =
        sendRequest(
            worker -> worker.sendJson("PUT", jobPath, createSubmission(additions), UPDATE_TIMEOUT));
    if (reply.filter(value -> value.status() == 400).isPresent()) {
      throw new IOException("The update " + addition + " was refused: " + reply.get().body());
    }
    boolean isConfirmed = reply.filter(value -> value.status() == 200).isPresent();
    if (isConfirmed) {
      confirmedAdditions.add(addition);
    }
    return isConfirmed;
  }

  /** Stops the job, and keeps its state. */
  public void cancelJob() throws Exception {
    boolean isCancelled =
        RecorderClock.waitUntil(
            SUBMIT_TIMEOUT,
            () -> {
              getWorker().sendDelete(jobPath, SUBMIT_TIMEOUT);
              return hasState("cancelled");
            });
    if (!isCancelled) {
      throw new IOException("Job '" + settings.job().name() + "' is not cancelled: " + getStatus());
    }
  }

  public boolean waitUntilRunning(Duration timeout) throws Exception {
    return RecorderClock.waitUntil(
        timeout, () -> getTasks().filter(TaskSample::areAllRunning).isPresent());
  }

  public Optional<JsonNode> getStatus() throws InterruptedException {
    return getJson(jobPath);
  }

  public Optional<TaskSample> getTasks() throws InterruptedException {
    long startMicros = RecorderClock.getMicros();
    return getTaskDetails()
        .map(tasks -> NodeClient.JSON.convertValue(tasks, TASK_LIST))
        .map(tasks -> new TaskSample(startMicros, RecorderClock.getMicros(), tasks));
  }

  public Optional<KeyPath> getPath(String key) throws InterruptedException {
    return getJson(formatKeyPath("paths", key))
        .map(
            reply ->
                new KeyPath(
                    key,
                    reply.path("owner").asText(),
                    NodeClient.JSON.convertValue(reply.path("partials"), STRING_LIST),
                    reply.path("sink").asText()));
  }

  /** Returns the reply of any status, for keys that the history does not track. */
  public Optional<Reply> readRow(String key) throws InterruptedException {
    return sendGet(formatKeyPath("rows", key) + "?timeout_ms=100");
  }

  /** Returns the batch's results, for keys that the history does not track. */
  public Optional<JsonNode> readRows(List<String> keys) throws InterruptedException {
    String path = jobPath + "/views/" + TrackedJob.VIEW + "/batch-get";
    return sendRequest(
            worker -> worker.sendPost(path, Map.of("keys", keys, "timeout_ms", 1000), TIMEOUT))
        .filter(reply -> reply.status() == 200)
        .map(reply -> reply.parseJson().path("results"));
  }

  /** Returns the task list with all its fields. */
  public Optional<JsonNode> getTaskDetails() throws InterruptedException {
    return getJson(jobPath + "/tasks").map(reply -> reply.path("tasks"));
  }

  /** Returns whether the restart was confirmed. An unconfirmed one may still happen. */
  public boolean restartTask(String task, long holdMillis) throws InterruptedException {
    return sendCommand(jobPath + "/tasks/" + task + "/restart?hold_ms=" + holdMillis);
  }

  /** Returns whether the request was confirmed. An unconfirmed one may still take effect. */
  public boolean drainWorker(String workerId) throws InterruptedException {
    return sendCommand("/v1/workers/" + workerId + "/drain");
  }

  /** Returns whether a repair without loss was confirmed. */
  public boolean repairJob() throws InterruptedException {
    return sendCommand(jobPath + "/repair");
  }

  /**
   * A job resumes only with its stored SQL, which lacks the updates that its cancellation overtook.
   * A confirmed update counts whatever the status says, so a job that has lost one cannot resume.
   */
  private List<Feature> listStoredAdditions() throws InterruptedException {
    List<String> topics =
        getStatus().map(status -> status.path("sinks").findValuesAsText("topic")).orElse(List.of());
    return additions.stream()
        .filter(
            addition ->
                confirmedAdditions.contains(addition)
                    || topics.contains(settings.job().getTopic(addition.toString())))
        .toList();
  }

  private Map<String, Object> createSubmission(List<Feature> includedAdditions) {
    TrackedJob job = settings.job();
    return Map.of(
        "name", job.name(),
        "sql", job.formatSql(includedAdditions),
        "parameters", Map.of("kafka", job.bootstrapServers()),
        "parallelism", settings.parallelism());
  }

  private boolean sendCommand(String path) throws InterruptedException {
    return getWorker()
        .sendPost(path, Map.of(), TIMEOUT)
        .filter(reply -> reply.status() == 202)
        .isPresent();
  }

  public boolean hasState(String... states) throws InterruptedException {
    return getStatus()
        .filter(status -> List.of(states).contains(status.path("state").asText()))
        .isPresent();
  }

  private String formatKeyPath(String route, String key) {
    return "%s/views/%s/%s/%s"
        .formatted(jobPath, TrackedJob.VIEW, route, NodeClient.encodeSegment(key));
  }

  private Optional<JsonNode> getJson(String path) throws InterruptedException {
    return sendGet(path).filter(reply -> reply.status() == 200).map(Reply::parseJson);
  }

  private Optional<Reply> sendGet(String path) throws InterruptedException {
    return sendRequest(worker -> worker.sendGet(path, TIMEOUT));
  }

  private Optional<Reply> sendRequest(Request request) throws InterruptedException {
    int oldFailureCount = failureCount.get();
    Optional<Reply> reply = request.sendTo(getWorker());
    if (reply.isEmpty() || reply.get().status() == 503) {
      failureCount.compareAndSet(oldFailureCount, oldFailureCount + 1);
    }
    return reply;
  }

  private NodeClient getWorker() {
    return workers.get(failureCount.get() % workers.size());
  }
}
