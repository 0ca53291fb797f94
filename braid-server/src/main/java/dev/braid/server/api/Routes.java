package dev.braid.server.api;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import dev.braid.server.http.Route;
import java.util.List;

/** Every route. Those under {@code /internal} are for nodes only, and may change. */
final class Routes {
  static final String JOB = "{job}";
  static final String VIEW = "{view}";
  static final String TASK = "{task}";
  static final String WORKER = "{worker}";
  static final String OBJECT = "{object}";
  static final String SCHEMA_ID = "{id}";

  /** The query parameter that tells a job from earlier and later ones with its name. */
  static final String INSTANCE = "instance";

  static final String RESUME_COUNT = "resume_count";

  static final Route GET_ROW =
      Route.ofQuery(GET, "/v1/jobs/{job}/views/{view}/rows/{key}")
          .withParameters("min_version", "timeout_ms");
  static final Route BATCH_GET =
      Route.ofQuery(POST, "/v1/jobs/{job}/views/{view}/batch-get")
          .withBodyFields("keys", "last", "until", "merge", "timeout_ms");
  static final Route GET_WINDOWS =
      Route.ofQuery(GET, "/v1/jobs/{job}/views/{view}/windows/{key}")
          .withParameters("last", "until", "merge", "timeout_ms");
  static final Route GET_KEYLESS_WINDOWS =
      Route.ofQuery(GET, "/v1/jobs/{job}/views/{view}/windows")
          .withParameters("last", "until", "merge", "timeout_ms");
  static final Route EXPORT_ROWS =
      Route.ofQuery(GET, "/v1/jobs/{job}/views/{view}/export")
          .withParameters("limit", "cursor", "timeout_ms");
  static final Route GET_TOP =
      Route.ofQuery(GET, "/v1/jobs/{job}/views/{view}/top")
          .withParameters("limit", "window_start", "timeout_ms");
  static final Route GET_PREFIX =
      Route.ofQuery(GET, "/v1/jobs/{job}/views/{view}/prefix/{key}")
          .withParameters("order_by", "ascending", "limit", "cursor", "window_start", "timeout_ms");
  static final Route GET_PATH =
      Route.ofQuery(GET, "/v1/jobs/{job}/views/{view}/paths/{key}").withParameters("timeout_ms");

  static final Route SUBMIT_JOB =
      Route.ofCommand(POST, "/v1/jobs")
          .withBodyFields(
              "name",
              "sql",
              "parameters",
              "parallelism",
              "from",
              "from_copy",
              "accept_loss",
              "resume_from",
              "start",
              "import");
  static final Route UPDATE_JOB =
      Route.ofCommand(PUT, "/v1/jobs/{job}")
          .withBodyFields("name", "sql", "parameters", "parallelism", "allow_drop")
          .withParameters(INSTANCE);
  static final Route LIST_JOBS = Route.ofQuery(GET, "/v1/jobs");
  static final Route GET_JOB = Route.ofQuery(GET, "/v1/jobs/{job}");
  static final Route GET_OVERVIEW = Route.ofQuery(GET, "/v1/jobs/{job}/overview");
  static final Route CANCEL_JOB =
      Route.ofCommand(DELETE, "/v1/jobs/{job}")
          .withParameters("force", "delete_state", INSTANCE, RESUME_COUNT);
  static final Route LIST_TASKS =
      Route.ofQuery(GET, "/v1/jobs/{job}/tasks").withParameters("limit", "cursor");
  static final Route RESTART_TASK =
      Route.ofCommand(POST, "/v1/jobs/{job}/tasks/{task}/restart").withParameters("hold_ms");
  static final Route BACK_UP_JOB =
      Route.ofCommand(POST, "/v1/jobs/{job}/backup").withParameters(JobBackup.REQUEST_ID);
  static final Route RESCALE_JOB =
      Route.ofCommand(POST, "/v1/jobs/{job}/rescale").withParameters("parallelism", INSTANCE);
  static final Route GET_DEFINITION =
      Route.ofAdminQuery(GET, "/v1/jobs/{job}/definition").withParameters(INSTANCE);
  static final Route GET_BACKUP_OBJECT =
      Route.ofAdminQuery(GET, "/v1/jobs/{job}/tasks/{task}/objects/{object}")
          .withParameters(INSTANCE);
  static final Route PUT_BASE_OBJECT =
      Route.ofCommand(PUT, "/v1/jobs/{job}/tasks/{task}/objects/{object}")
          .withParameters(INSTANCE, "base")
          .withBinaryBody();
  static final Route IMPORT_ROWS =
      Route.ofCommand(PUT, "/v1/jobs/{job}/views/{view}/import")
          .withParameters(INSTANCE)
          .withBinaryBody();
  static final Route FIND_INPUT_RETENTION =
      Route.ofAdminQuery(POST, "/v1/jobs/{job}/input-retention")
          .withBodyFields("offsets")
          .withParameters(INSTANCE);
  static final Route LIST_SCHEMAS =
      Route.ofAdminQuery(GET, "/v1/jobs/{job}/schemas").withParameters(INSTANCE);
  static final Route PUT_SCHEMA =
      Route.ofCommand(PUT, "/v1/jobs/{job}/schemas/{id}")
          .withBodyFields("schema", "rejection")
          .withParameters(INSTANCE);
  static final Route REPAIR_JOB =
      Route.ofCommand(POST, "/v1/jobs/{job}/repair")
          .withParameters("accept_loss", "take_over", "resume_from", INSTANCE);
  static final Route GET_CLUSTER = Route.ofQuery(GET, "/v1/cluster");

  static final Route FENCE_CLUSTER = Route.ofCommand(POST, "/v1/cluster/fence");
  static final Route DRAIN_WORKER =
      Route.ofCommand(POST, "/v1/workers/{worker}/drain").withParameters("poll");
  static final Route GET_METRICS = Route.ofQuery(GET, "/metrics");
  static final Route GET_HEALTH = Route.ofPublic("/healthz");
  static final Route GET_READINESS = Route.ofPublic("/readyz");

  /** In the internal routes, {@code {job}} is the job's id and {@code {task}} a packed task id. */
  static final Route GET_LOCAL_STATISTICS =
      Route.ofQuery(GET, "/internal/v1/jobs/{job}/statistics");

  static final Route RESTART_LOCAL_TASK =
      Route.ofCommand(POST, "/internal/v1/jobs/{job}/tasks/{task}/restart")
          .withParameters("hold_ms");

  static final Route BACK_UP_LOCAL_TASKS =
      Route.ofCommand(POST, "/internal/v1/jobs/{job}/backup").withParameters(JobBackup.REQUEST_ID);

  /** Succeeds on a coordinator that is ready and reaches the object store. */
  static final Route GET_WRITE_READINESS = Route.ofQuery(GET, "/internal/v1/write-readiness");

  static final Route GET_KNOWN_REJECTIONS =
      Route.ofQuery(GET, "/internal/v1/jobs/{job}/rejections");

  /** What a worker answers itself, and a coordinator forwards. */
  static final List<Route> WORKER_ROUTES =
      List.of(
          GET_ROW,
          BATCH_GET,
          GET_WINDOWS,
          GET_KEYLESS_WINDOWS,
          EXPORT_ROWS,
          GET_TOP,
          GET_PREFIX,
          GET_PATH);

  /** What a coordinator answers itself, and a worker forwards. */
  static final List<Route> COORDINATOR_ROUTES =
      List.of(
          SUBMIT_JOB,
          UPDATE_JOB,
          LIST_JOBS,
          GET_JOB,
          GET_OVERVIEW,
          CANCEL_JOB,
          LIST_TASKS,
          RESTART_TASK,
          BACK_UP_JOB,
          RESCALE_JOB,
          GET_DEFINITION,
          GET_BACKUP_OBJECT,
          PUT_BASE_OBJECT,
          IMPORT_ROWS,
          FIND_INPUT_RETENTION,
          LIST_SCHEMAS,
          PUT_SCHEMA,
          REPAIR_JOB,
          GET_CLUSTER,
          FENCE_CLUSTER,
          DRAIN_WORKER);

  private Routes() {}
}
