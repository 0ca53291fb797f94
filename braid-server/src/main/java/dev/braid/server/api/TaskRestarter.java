package dev.braid.server.api;

import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.NodeInfo;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.RequestTarget;
import dev.braid.server.http.Response;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Restarts a live task through its worker, and a failed task through the coordinator. */
record TaskRestarter(CoordinatorAccess access, NodeClient client) {
  private static final String HOLD_PARAMETER = "hold_ms";
  private static final long MAX_HOLD_MILLIS = Duration.ofDays(1).toMillis();
  private static final Duration WORKER_TIMEOUT = Duration.ofSeconds(5);

  /** {@code epoch} is the one that the restart has ended. */
  private record Restart(String task, int epoch) {}

  static long getHoldMillis(Request request) {
    return request.getLongParameter(HOLD_PARAMETER, 0, MAX_HOLD_MILLIS);
  }

  CompletableFuture<Response> restartTask(JobSnapshot snapshot, String taskName, long holdMillis) {
    JobTopology job = snapshot.getTopology();
    TaskStatus status = findTask(snapshot, taskName);
    Response accepted =
        Response.ofJson(HttpResponseStatus.ACCEPTED, new Restart(taskName, status.epoch()));
    if (status.state() == TaskState.FAILED) {
      return access
          .<JobTopology>runOperation(
              (coordinator, callback) ->
                  coordinator.getCommands().restartFailedTask(job.name(), status.task(), callback))
          .thenApply(restarted -> accepted);
    }
    NodeInfo worker = status.worker();
    if (worker == null) {
      throw HttpException.ofConflict("task '" + taskName + "' has no worker");
    }
    RequestTarget target =
        new RequestTarget(
            Routes.RESTART_LOCAL_TASK.createTarget(job.id(), status.task().pack()).segments(),
            Map.of(HOLD_PARAMETER, List.of(Long.toString(holdMillis))));
    return client
        .sendRequest(worker, HttpMethod.POST, target, NodeClient.NO_BODY, WORKER_TIMEOUT)
        .thenApply(reply -> reply.hasStatus(HttpResponseStatus.OK) ? accepted : reply);
  }

  private static TaskStatus findTask(JobSnapshot snapshot, String taskName) {
    JobTopology job = snapshot.getTopology();
    return snapshot.tasks().stream()
        .filter(task -> job.getTaskName(task.task()).equals(taskName))
        .findFirst()
        .orElseThrow(
            () ->
                HttpException.ofNotFound(
                    "job '" + job.name() + "' has no task '" + taskName + "'"));
  }
}
