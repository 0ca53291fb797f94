package dev.braid.server.api;

import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.NodeInfo;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.RequestTarget;
import dev.braid.server.http.Response;
import io.netty.handler.codec.http.HttpMethod;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Asks a job's workers for a backup of every task, and reports how far they are. It stores nothing.
 */
record JobBackup(NodeClient client, CompletedBackups completed) {
  static final String REQUEST_ID = "request_id";

  /** Every JSON parser reads numbers up to this exactly. */
  private static final long MAX_REQUEST_ID = (1L << 53) - 1;

  private static final Duration WORKER_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_LISTED_TASKS = 10;

  /** {@code pendingTasks} has at most {@link #MAX_LISTED_TASKS} names. */
  private record Progress(
      String name,
      long requestId,
      int taskCount,
      int pendingTaskCount,
      int failedTaskCount,
      List<String> pendingTasks) {}

  /** Returns the request's id, or a new one if it has none. */
  static long getRequestId(Request request) {
    return request.getLongParameter(
        REQUEST_ID, ThreadLocalRandom.current().nextLong(MAX_REQUEST_ID), MAX_REQUEST_ID);
  }

  CompletableFuture<Response> pollBackup(JobSnapshot snapshot, long requestId) {
    JobTopology job = snapshot.getTopology();
    JobStatus.State state = snapshot.status().state();
    if (state == JobStatus.State.CANCELLING
        || state == JobStatus.State.CANCELLED
        || state == JobStatus.State.DELETING) {
      throw HttpException.ofConflict(
          "job %s is %s, and only running tasks write backups"
              .formatted(job.name(), state.name().toLowerCase(Locale.ROOT)));
    }
    List<TaskStatus> tasks =
        snapshot.tasks().stream().filter(task -> task.task().kind() != TaskKind.SINK).toList();
    RequestTarget target =
        new RequestTarget(
            Routes.BACK_UP_LOCAL_TASKS.createTarget(job.id()).segments(),
            Map.of(REQUEST_ID, List.of(Long.toString(requestId))));
    List<NodeInfo> workers =
        tasks.stream().flatMap(task -> Stream.ofNullable(task.worker())).distinct().toList();
    return client
        .sendToNodes(workers, HttpMethod.POST, target, WORKER_TIMEOUT, int[].class)
        .thenApply(
            replies -> {
              IntSet completeTasks = completed.addReplies(job.id(), requestId, replies);
              List<TaskStatus> pending =
                  tasks.stream()
                      .filter(task -> !completeTasks.contains(task.task().pack()))
                      .toList();
              return Response.ofJson(
                  new Progress(
                      job.name(),
                      requestId,
                      tasks.size(),
                      pending.size(),
                      (int)
                          pending.stream().filter(task -> task.state() == TaskState.FAILED).count(),
                      pending.stream()
                          .limit(MAX_LISTED_TASKS)
                          .map(task -> job.getTaskName(task.task()))
                          .toList()));
            });
  }
}
