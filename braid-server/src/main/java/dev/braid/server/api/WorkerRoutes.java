package dev.braid.server.api;

import dev.braid.core.job.TaskId;
import dev.braid.core.placement.ClusterState;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.server.http.Router;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A worker's routes: it reads rows, serves the coordinators' requests, and forwards the rest. */
public final class WorkerRoutes {
  private final LocalTasks tasks;
  private final Supplier<ClusterState> clusterState;
  private final NodeClient client;
  private final Executor executor;

  /** {@code executor} formats large replies off the event loops. */
  public WorkerRoutes(
      LocalTasks tasks, Supplier<ClusterState> clusterState, NodeClient client, Executor executor) {
    this.tasks = tasks;
    this.clusterState = clusterState;
    this.client = client;
    this.executor = executor;
  }

  /** Reads fail at once while {@code isCutOff}, so that their clients can ask another worker. */
  public void addRoutes(Router router, BooleanSupplier isCutOff) {
    new RowRoutes(tasks, clusterState, new JobDirectory(client, clusterState), isCutOff)
        .addRoutes(router);
    Forwarder.addCoordinatorRoutes(router, client, () -> clusterState.get().listCoordinatorNodes());
    router.addRoute(Routes.GET_LOCAL_STATISTICS, this::getStatistics);
    router.addRoute(Routes.RESTART_LOCAL_TASK, this::restartTask);
    router.addRoute(Routes.BACK_UP_LOCAL_TASKS, this::pollBackups);
  }

  private CompletableFuture<Response> pollBackups(Request request) {
    return tasks
        .pollBackups(request.getIntSegment(Routes.JOB), JobBackup.getRequestId(request))
        .thenApply(complete -> Response.ofJson(complete.stream().map(TaskId::pack).toList()));
  }

  private CompletableFuture<Response> getStatistics(Request request) {
    int jobId = request.getIntSegment(Routes.JOB);
    return tasks
        .collectStatistics()
        .thenApplyAsync(
            all -> Response.ofJson(all.stream().filter(task -> task.jobId() == jobId).toList()),
            executor);
  }

  private CompletableFuture<Response> restartTask(Request request) {
    long holdNanos = TimeUnit.MILLISECONDS.toNanos(TaskRestarter.getHoldMillis(request));
    TaskId task = TaskId.unpack(request.getIntSegment(Routes.TASK));
    return tasks
        .restartTask(request.getIntSegment(Routes.JOB), task, holdNanos)
        .thenApply(
            isRestarted -> {
              if (!isRestarted) {
                throw HttpException.ofUnavailable("the task is between two epochs");
              }
              return Response.ofJson(Map.of());
            });
  }
}
