package dev.braid.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.coordinator.JobSubmission;
import dev.braid.core.function.FunctionLibrary;
import dev.braid.core.job.JobFile;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.transfer.JobDescription;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import dev.braid.sql.StoredView;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The validated body of {@code POST /v1/jobs} or {@code PUT /v1/jobs/{job}}.
 *
 * @param aggregateCount the requested number of aggregate tasks for each view, or null
 * @param statesStart whether the source has the option {@code start_from}
 * @param recompiledViews see {@link dev.braid.core.job.ViewGroup#recompiledViews}
 * @param origin null unless the job starts from the state of another one
 * @param imports null unless the job starts from imported rows
 * @param startsJob false if a new job is to be stored as cancelled
 * @param allowsDrop whether an update drops the views and sinks that its file lacks
 */
record SubmitRequest(
    String name,
    JobPlan plan,
    @Nullable Integer aggregateCount,
    boolean statesStart,
    List<ViewPlan> recompiledViews,
    @Nullable OriginRequest origin,
    @Nullable ImportRequest imports,
    JobFile file,
    boolean startsJob,
    boolean allowsDrop) {
  static final int MAX_AGGREGATE_COUNT = 100_000;

  private record JobFileError(String error, int line, int column, String cause) {}

  /**
   * Throws {@link IllegalArgumentException} for an invalid name, and otherwise {@link
   * HttpException}.
   */
  static SubmitRequest parseBody(
      byte[] body, @Nullable String pathName, FunctionLibrary functions, List<JobStatus> jobs) {
    JsonNode root = (pathName == null ? Routes.SUBMIT_JOB : Routes.UPDATE_JOB).parseBody(body);
    String name = pathName != null ? pathName : getText("name", root.path("name"));
    if (root.hasNonNull("name") && !getText("name", root.get("name")).equals(name)) {
      throw HttpException.ofBadRequest(
          "name differs from job '" + name + "' in the path; an update cannot rename a job");
    }
    JobSubmission.checkName(name);
    Integer aggregateCount = null;
    if (root.hasNonNull("parallelism")) {
      String text = root.get("parallelism").toString();
      aggregateCount = (int) Request.parseLong("parallelism", text, 1, MAX_AGGREGATE_COUNT);
    }
    OriginRequest origin = OriginRequest.parseFields(root);
    if (origin != null && pathName != null) {
      throw HttpException.ofBadRequest("from starts a new job, so an update cannot have it");
    }
    ImportRequest imports = ImportRequest.parseFields(root);
    if (imports != null && origin != null) {
      throw HttpException.ofBadRequest("import excludes from and from_copy");
    }
    boolean startsJob = getBoolean(root, "start", /* defaultValue= */ true);
    boolean allowsDrop = getBoolean(root, "allow_drop", /* defaultValue= */ false);
    if (!startsJob && (imports != null || origin != null)) {
      throw HttpException.ofBadRequest("start=false excludes import, from and from_copy");
    }
    String storedName = origin == null ? name : origin.jobName();
    JobDescription copy = origin == null ? null : origin.copy();
    List<StoredView> storedViews =
        copy != null
            ? StoredView.listViews(copy.topology())
            : jobs.stream()
                .filter(
                    job ->
                        job.topology().name().equals(storedName)
                            && job.state() != JobStatus.State.DELETING)
                .flatMap(job -> StoredView.listViews(job.topology()).stream())
                .toList();
    String sql = getText("sql", root.path("sql"));
    Map<String, String> parameters = getParameters(root);
    JobPlan plan = compileJob(sql, parameters, functions, storedViews);
    List<ViewPlan> recompiledViews =
        plan.source().strictTypes() && !storedViews.isEmpty()
            ? recompileViews(sql, parameters, functions, plan)
            : List.of();
    long startMillis = plan.source().startMillis();
    if (startMillis == SourcePlan.STATED_EARLIEST) {
      plan =
          new JobPlan(
                  plan.source().withStartMillis(SourcePlan.EARLIEST), plan.views(), plan.sinks())
              .withRankings(plan.rankings());
    }
    return new SubmitRequest(
        name,
        plan,
        aggregateCount,
        startMillis != SourcePlan.EARLIEST,
        recompiledViews,
        origin,
        imports,
        new JobFile(sql, parameters),
        startsJob,
        allowsDrop);
  }

  /** Returns the views of a new job with {@code sql} that differ from those of {@code plan}. */
  private static List<ViewPlan> recompileViews(
      String sql, Map<String, String> parameters, FunctionLibrary functions, JobPlan plan) {
    try {
      return JobCompiler.compileJob(sql, parameters, functions).views().stream()
          .filter(view -> !plan.views().contains(view))
          .toList();
    } catch (JobFileException invalidNewJob) {
      // Only an earlier dialect accepts a stored view, so the stored plans are checked.
      return List.of();
    }
  }

  private static JobPlan compileJob(
      String sql,
      Map<String, String> parameters,
      FunctionLibrary functions,
      List<StoredView> storedViews) {
    try {
      return JobCompiler.compileJob(sql, parameters, functions, storedViews);
    } catch (JobFileException mistake) {
      String message = String.valueOf(mistake.getMessage());
      JobFileError error =
          new JobFileError(message, mistake.getLine(), mistake.getColumn(), mistake.getReason());
      throw new HttpException(message, Response.ofJson(HttpResponseStatus.BAD_REQUEST, error));
    }
  }

  private static Map<String, String> getParameters(JsonNode root) {
    if (root.hasNonNull("parameters") && !root.get("parameters").isObject()) {
      throw HttpException.ofBadRequest("parameters must be an object");
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> entry : root.path("parameters").properties()) {
      parameters.put(entry.getKey(), getText("parameters." + entry.getKey(), entry.getValue()));
    }
    return parameters;
  }

  private static boolean getBoolean(JsonNode root, String field, boolean defaultValue) {
    if (root.hasNonNull(field) && !root.get(field).isBoolean()) {
      throw HttpException.ofBadRequest(field + " must be true or false");
    }
    return root.hasNonNull(field) ? root.get(field).booleanValue() : defaultValue;
  }

  static String getText(String field, JsonNode value) {
    if (!value.isTextual()) {
      throw HttpException.ofBadRequest(field + " must be a string");
    }
    return value.textValue();
  }
}
