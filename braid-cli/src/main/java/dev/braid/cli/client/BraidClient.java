package dev.braid.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.Json;
import dev.braid.core.schema.StoredSchema;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A blocking, thread-safe client of the HTTP API. Failed requests throw {@link ApiException}. */
public final class BraidClient {
  private static final int MAX_BATCH_KEY_COUNT = 10_000;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** Covers a node's own timeouts for Kafka and the object store. */
  private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(2);

  private final FailoverTransport transport;
  private final Credentials credentials;

  /** Creates a client that tries {@code urls} in order. Only workers answer row reads. */
  public BraidClient(List<URI> urls) {
    this(urls, Credentials.ofEnvironment());
  }

  public BraidClient(List<URI> urls, Credentials credentials) {
    this.credentials = credentials;
    transport = new FailoverTransport(urls, credentials);
  }

  /** Returns whether {@code node} answers {@code probePath}, such as /readyz, with success. */
  public static boolean probeNode(URI node, String probePath) {
    try {
      ApiRequest probe = ApiRequest.ofGet(probePath, Duration.ofSeconds(1));
      return probe.sendTo(node, Credentials.ofEnvironment()).statusCode()
          == HttpURLConnection.HTTP_OK;
    } catch (IOException e) {
      if (e.getCause() instanceof CertificateException) {
        throw new CommandException(
            "the certificate of "
                + node
                + " is not trusted; set BRAID_CA_FILE to a file with the output of `braid ca-certificate`",
            e);
      }
      return false;
    }
  }

  /** Stores a job and returns its status, without waiting for its tasks. */
  public JsonNode submitJob(
      String name, String sql, Map<String, String> parameters, @Nullable Integer parallelism) {
    return submitJob(name, sql, parameters, parallelism, Map.of());
  }

  /** {@code originFields} are the request's fields for a start from another job's state. */
  public JsonNode submitJob(
      String name,
      String sql,
      Map<String, String> parameters,
      @Nullable Integer parallelism,
      Map<String, Object> originFields) {
    ObjectNode fields = formatJob(name, sql, parameters, parallelism);
    originFields.forEach((field, value) -> fields.set(field, Json.MAPPER.valueToTree(value)));
    String body = fields.toString();
    return transport.sendRequest(new ApiRequest("POST", "/v1/jobs", body, false, CHANGE_TIMEOUT));
  }

  /** Adds the new views and sinks of {@code sql} to a job, without waiting for their tasks. */
  public JsonNode updateJob(
      String name, String sql, Map<String, String> parameters, @Nullable Integer parallelism) {
    return updateJob(name, sql, parameters, parallelism, /* allowsDrop= */ false);
  }

  /** With {@code allowsDrop}, it also drops the views and sinks that {@code sql} lacks. */
  public JsonNode updateJob(
      String name,
      String sql,
      Map<String, String> parameters,
      @Nullable Integer parallelism,
      boolean allowsDrop) {
    String body =
        formatJob(name, sql, parameters, parallelism).put("allow_drop", allowsDrop).toString();
    return transport.sendRequest(
        new ApiRequest(
            "PUT",
            formatJobPath(name) + formatQuery(findInstance(name)),
            body,
            true,
            CHANGE_TIMEOUT));
  }

  private static ObjectNode formatJob(
      String name, String sql, Map<String, String> parameters, @Nullable Integer parallelism) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("name", name).put("sql", sql);
    body.put("parallelism", parallelism).set("parameters", Json.MAPPER.valueToTree(parameters));
    return body;
  }

  /** Returns the job's status once every task runs. Throws as soon as the job cannot run. */
  public JsonNode waitUntilRunning(String job, Duration timeout) {
    return waitUntilRunning(job, 0, timeout, progress -> {});
  }

  /**
   * Passes {@code onProgress} a clause, such as "its state is starting", after each poll. A status
   * with fewer than {@code minTaskCount} tasks is from before an update, and does not count.
   */
  public JsonNode waitUntilRunning(
      String job, int minTaskCount, Duration timeout, Consumer<String> onProgress) {
    return waitUntilRunning(job, minTaskCount, timeout, onProgress, status -> {});
  }

  /** Also passes each status to {@code statusCheck}, which may throw. */
  public JsonNode waitUntilRunning(
      String job,
      int minTaskCount,
      Duration timeout,
      Consumer<String> onProgress,
      Consumer<JsonNode> statusCheck) {
    Deadline deadline = new Deadline(timeout);
    String progress;
    do {
      try {
        JsonNode status = getJob(job);
        statusCheck.accept(status);
        String state = status.path("state").asText();
        int taskCount = status.path("task_count").asInt();
        boolean isEveryTaskRunning =
            state.equals("running")
                || (state.equals("degraded")
                    && status.path("running_task_count").asInt() == taskCount);
        if (isEveryTaskRunning && taskCount >= minTaskCount) {
          return status;
        }
        if (state.equals("failed")) {
          throw new CommandException("job " + job + " has failed:" + formatFailures(status));
        }
        progress =
            "its state is %s, and %s of %s tasks run"
                .formatted(state, status.path("running_task_count"), status.path("task_count"));
        if (status.at("/origin/state").asText().equals("copying")) {
          progress =
              status.at("/origin/kind").asText("job").equals("job")
                  ? "its tasks copy the state of job " + status.at("/origin/job").asText()
                  : "its tasks wait for their uploaded state, and verify it";
        }
        if (!status.path("problems").isEmpty()) {
          progress += ". " + status.at("/problems/0/message").asText();
        }
      } catch (ApiException e) {
        // A node learns of a new job shortly after it is stored.
        if (e.getStatusCode() == ApiException.UNREACHABLE) {
          throw e;
        }
        progress = e.getMessage();
      }
      onProgress.accept(progress);
    } while (deadline.waitForRetry());
    throw new CommandException(
        "job " + job + " is not running after " + timeout.toSeconds() + " s: " + progress);
  }

  public JsonNode getJob(String job) {
    return getJson(formatJobPath(job));
  }

  /** Begins to multiply the aggregate tasks of each view, and returns the job's status. */
  public JsonNode rescaleJob(String job, String instance, int parallelism) {
    String target =
        formatJobPath(job)
            + "/rescale?parallelism="
            + parallelism
            + "&instance="
            + encodeSegment(instance);
    return transport.sendRequest(new ApiRequest("POST", target, "", true, CHANGE_TIMEOUT));
  }

  public JsonNode listJobs() {
    return getJson("/v1/jobs");
  }

  public JsonNode getCluster() {
    return getJson("/v1/cluster");
  }

  /** Declares that all replaced coordinators have ended, and returns the admitted replacements. */
  public JsonNode fenceCluster() {
    return transport.sendRequest(
        new ApiRequest("POST", "/v1/cluster/fence", "", true, CHANGE_TIMEOUT));
  }

  /** Starts to drain a worker unless it is draining, and returns its id and remaining tasks. */
  public JsonNode drainWorker(String worker) {
    return sendDrainRequest(worker, "");
  }

  /** Like {@link #drainWorker}, but does not drain a worker that has restarted since. */
  public JsonNode pollDrain(String worker) {
    try {
      return sendDrainRequest(worker, "?poll=true");
    } catch (ApiException e) {
      if (!String.valueOf(e.getMessage()).startsWith("unknown query parameter")) {
        throw e;
      }
      // Nodes before 0.4.0 have no parameter `poll`.
      return drainWorker(worker);
    }
  }

  private JsonNode sendDrainRequest(String worker, String query) {
    String target = "/v1/workers/" + encodeSegment(worker) + "/drain" + query;
    return transport.sendRequest(new ApiRequest("POST", target, "", true, CHANGE_TIMEOUT));
  }

  /** Stops a job. Unless its state is deleted, submitting it again resumes it. */
  public JsonNode cancelJob(String job, boolean deleteState) {
    return cancelJob(job, getJob(job), deleteState, false, null);
  }

  /**
   * Stops the job unless it was replaced or resumed after {@code status}. {@code isForced} skips
   * the final checkpoints.
   */
  public JsonNode cancelJob(
      String job,
      JsonNode status,
      boolean deleteState,
      boolean isForced,
      @Nullable Deadline deadline) {
    String target =
        formatJobPath(job)
            + formatQuery(findInstance(status), "delete_state=" + deleteState, "force=" + isForced)
            + (status.has("resume_count")
                ? "&resume_count=" + status.path("resume_count").asInt()
                : "");
    // Without a body, HttpURLConnection repeats a request whose connection breaks.
    return transport.sendRequest(
        new ApiRequest("DELETE", target, "", !deleteState && !isForced, CHANGE_TIMEOUT), deadline);
  }

  /** Returns what tells the job from others with its name. Nodes before 0.4.0 do not report it. */
  public Optional<String> findInstance(String job) {
    return findInstance(getJob(job));
  }

  private static Optional<String> findInstance(JsonNode status) {
    return Optional.ofNullable(status.path("instance").textValue());
  }

  public JsonNode getOverview(String job) {
    return getJson(formatJobPath(job) + "/overview");
  }

  /**
   * Returns the listing that {@link #listTasks} parses, with all of its fields. It has no pages,
   * because the nodes of an earlier release refuse {@code limit} during an upgrade.
   */
  public JsonNode getTasks(String job) {
    return getJson(formatJobPath(job) + "/tasks");
  }

  /** Returns at most {@code limit} tasks, from the {@code next_cursor} of the previous page on. */
  public JsonNode getTaskPage(String job, int limit, @Nullable String cursor) {
    return getJson(
        formatJobPath(job)
            + "/tasks?limit="
            + limit
            + (cursor == null ? "" : "&cursor=" + encodeSegment(cursor)));
  }

  public List<TaskInfo> listTasks(String job) {
    return List.of(Json.MAPPER.convertValue(getTasks(job).path("tasks"), TaskInfo[].class));
  }

  /** Discards a task's memory, and returns the epoch that was stopped. */
  public int restartTask(String job, String task, Duration hold) {
    String target =
        formatJobPath(job)
            + "/tasks/"
            + encodeSegment(task)
            + "/restart?hold_ms="
            + hold.toMillis();
    ApiRequest request = new ApiRequest("POST", target, "", false, REQUEST_TIMEOUT);
    return transport.sendRequest(request).path("epoch").asInt();
  }

  /** Starts the repair of the job's failed tasks, and returns the route's response. */
  public JsonNode repairJob(
      String job, boolean acceptsLoss, boolean takesOver, @Nullable String resumeFrom) {
    String target =
        formatJobPath(job)
            + "/repair"
            + formatQuery(findInstance(job), "accept_loss=" + acceptsLoss, "take_over=" + takesOver)
            + (resumeFrom == null ? "" : "&resume_from=" + encodeSegment(resumeFrom));
    return transport.sendRequest(new ApiRequest("POST", target, "", false, CHANGE_TIMEOUT));
  }

  /**
   * Starts the backup {@code requestId} of the job unless it has begun, and returns its progress.
   */
  public JsonNode pollBackup(String job, long requestId) {
    String target = formatJobPath(job) + "/backup?request_id=" + requestId;
    return transport.sendRequest(new ApiRequest("POST", target, "", true, REQUEST_TIMEOUT));
  }

  /** Returns the job's SQL, its parameters and its description. */
  public JsonNode getDefinition(String job, @Nullable String instance) {
    return getJson(formatJobPath(job) + "/definition" + formatQuery(Optional.ofNullable(instance)));
  }

  /** Returns the Avro schemas that the job has stored. */
  public JsonNode listSchemas(String job, @Nullable String instance) {
    return transport.sendRequest(
        ApiRequest.ofGet(
            formatJobPath(job) + "/schemas" + formatQuery(Optional.ofNullable(instance)),
            CHANGE_TIMEOUT));
  }

  /** Stores the meaning of a schema id that has none yet. */
  public JsonNode putSchema(String job, @Nullable String instance, int id, StoredSchema schema) {
    String target =
        formatJobPath(job) + "/schemas/" + id + formatQuery(Optional.ofNullable(instance));
    String body =
        Json.MAPPER
            .createObjectNode()
            .put(schema.isRejection() ? "rejection" : "schema", schema.text())
            .toString();
    return transport.sendRequest(new ApiRequest("PUT", target, body, true, CHANGE_TIMEOUT));
  }

  /** Returns how long Kafka keeps the job's input from {@code offsets} on. */
  public JsonNode findInputRetention(String job, String instance, List<Long> offsets) {
    String target = formatJobPath(job) + "/input-retention" + formatQuery(Optional.of(instance));
    String body = Json.MAPPER.valueToTree(Map.of("offsets", offsets)).toString();
    return transport.sendRequest(new ApiRequest("POST", target, body, true, CHANGE_TIMEOUT));
  }

  /** Returns an object of a task's backup, or nothing if it does not exist. */
  public Optional<byte[]> getBackupObject(String job, String instance, String task, String object) {
    try {
      return Optional.of(
          transport.fetchBytes(
              ApiRequest.ofGet(
                  formatObjectPath(job, task, object) + formatQuery(Optional.of(instance)),
                  CHANGE_TIMEOUT)));
    } catch (ApiException e) {
      if (e.getStatusCode() != HttpURLConnection.HTTP_NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Stores an object of a task's base checkpoint. The one that {@code isBase} comes last. */
  public void putBaseObject(
      String job, String instance, String task, String object, boolean isBase, byte[] content) {
    String target =
        formatObjectPath(job, task, object) + formatQuery(Optional.of(instance), "base=" + isBase);
    transport.sendRequest(
        new ApiRequest("PUT", target, content, "application/octet-stream", true, CHANGE_TIMEOUT));
  }

  public KeyPath getPath(String job, String view, String key) {
    JsonNode path = getJson(formatViewPath(job, view) + "/paths/" + encodeSegment(key));
    return Json.MAPPER.convertValue(path, KeyPath.class);
  }

  /**
   * Reads any number of keys, in request order.
   *
   * @param keys strings, or lists of strings for a view with several grouping columns
   * @param timeout how long each batch waits for keys that are recovering
   */
  public List<KeyResult> getRows(String job, String view, List<?> keys, Duration timeout) {
    String target = formatViewPath(job, view) + "/batch-get";
    List<KeyResult> results = new ArrayList<>(keys.size());
    for (int start = 0; start < keys.size(); start += MAX_BATCH_KEY_COUNT) {
      List<?> batch = keys.subList(start, Math.min(keys.size(), start + MAX_BATCH_KEY_COUNT));
      ObjectNode body = Json.MAPPER.createObjectNode().put("timeout_ms", timeout.toMillis());
      body.set("keys", Json.MAPPER.valueToTree(batch));
      JsonNode response =
          transport.sendRequest(
              new ApiRequest("POST", target, body.toString(), true, REQUEST_TIMEOUT.plus(timeout)));
      for (JsonNode result : response.path("results")) {
        results.add(
            new KeyResult(result.path("key"), result.path("status").asText(), result.get("row")));
      }
    }
    return results;
  }

  /**
   * Reads a key's last {@code windowCount} windows.
   *
   * @param keyColumns the grouping values besides the window
   * @param until a time in the newest window, or null for the worker's current time
   * @param isMerged whether to get one row for all the windows
   */
  public JsonNode getWindows(
      String job,
      String view,
      List<String> keyColumns,
      int windowCount,
      @Nullable String until,
      boolean isMerged,
      Duration timeout) {
    StringBuilder target = new StringBuilder(formatViewPath(job, view)).append("/windows");
    keyColumns.forEach(column -> target.append('/').append(encodeSegment(column)));
    target.append("?last=").append(windowCount).append("&timeout_ms=").append(timeout.toMillis());
    if (isMerged) {
      target.append("&merge=true");
    }
    if (until != null) {
      target.append("&until=").append(encodeSegment(until));
    }
    return transport.sendRequest(
        ApiRequest.ofGet(target.toString(), REQUEST_TIMEOUT.plus(timeout)));
  }

  /**
   * Returns {@code rows} and {@code next_cursor} of the export's page at {@code cursor}, or of its
   * first.
   */
  public JsonNode exportRows(String job, String view, @Nullable String cursor) {
    return getJson(formatExportTarget(job, view, cursor));
  }

  /** Like {@link #exportRows}, but leaves the reply unparsed. */
  public ExportedPage exportPage(String job, String view, @Nullable String cursor) {
    return new ExportedPage(
        transport.fetchBytes(
            ApiRequest.ofGet(formatExportTarget(job, view, cursor), REQUEST_TIMEOUT)));
  }

  private static String formatExportTarget(String job, String view, @Nullable String cursor) {
    return formatViewPath(job, view)
        + "/export?limit="
        + MAX_BATCH_KEY_COUNT
        + (cursor == null ? "" : "&cursor=" + encodeSegment(cursor));
  }

  /** Reads a ranking. A null argument has the server's default. */
  public JsonNode getTop(
      String job, String ranking, @Nullable Integer limit, @Nullable String windowStart) {
    Map<String, @Nullable Object> parameters = new HashMap<>();
    parameters.put("limit", limit);
    parameters.put("window_start", windowStart);
    return getJson(formatViewPath(job, ranking) + "/top" + formatQuery(parameters));
  }

  /** Reads a page of the rows with a prefix. {@code parameters} has the query's values by name. */
  public JsonNode getPrefix(
      String job, String view, List<String> prefix, Map<String, @Nullable Object> parameters) {
    return getJson(
        formatViewPath(job, view)
            + "/prefix/"
            + prefix.stream().map(BraidClient::encodeSegment).collect(Collectors.joining("/"))
            + formatQuery(parameters));
  }

  /** Omits the parameters whose value is null. */
  private static String formatQuery(Map<String, @Nullable Object> parameters) {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    parameters.forEach(
        (name, value) -> {
          if (value != null) {
            query.add(name + "=" + encodeSegment(value.toString()));
          }
        });
    return query.toString();
  }

  /** Returns the Prometheus text of one node. */
  public String getMetrics(URI node) {
    try {
      return ApiRequest.ofGet("/metrics", REQUEST_TIMEOUT).sendTo(node, credentials).body();
    } catch (IOException e) {
      throw new ApiException(ApiException.UNREACHABLE, "cannot reach " + node + ": " + e);
    }
  }

  private JsonNode getJson(String target) {
    return transport.sendRequest(ApiRequest.ofGet(target, REQUEST_TIMEOUT));
  }

  private static String formatFailures(JsonNode status) {
    StringBuilder text = new StringBuilder();
    for (JsonNode failure : status.path("failures")) {
      text.append("\n  ").append(failure.path("task").asText());
      text.append(": ").append(failure.path("cause").asText());
    }
    return text.toString();
  }

  private static String formatQuery(Optional<String> instance, String... parameters) {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    Arrays.stream(parameters).forEach(query::add);
    instance.ifPresent(value -> query.add("instance=" + encodeSegment(value)));
    return query.toString();
  }

  private static String formatJobPath(String job) {
    return "/v1/jobs/" + encodeSegment(job);
  }

  private static String formatObjectPath(String job, String task, String object) {
    return formatJobPath(job)
        + "/tasks/"
        + encodeSegment(task)
        + "/objects/"
        + encodeSegment(object);
  }

  private static String formatViewPath(String job, String view) {
    return formatJobPath(job) + "/views/" + encodeSegment(view);
  }

  private static String encodeSegment(String segment) {
    return URLEncoder.encode(segment, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
