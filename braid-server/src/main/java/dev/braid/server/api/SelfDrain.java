package dev.braid.server.api;

import dev.braid.core.placement.ClusterState;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Json;
import dev.braid.server.http.RequestTarget;
import dev.braid.server.http.Response;
import dev.braid.server.http.Route;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a worker that is about to stop hand its tasks over, so that nobody has to recover them. */
public final class SelfDrain {
  private static final Logger LOG = LoggerFactory.getLogger(SelfDrain.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** A drain that has begun outlasts the restart of a coordinator. */
  private static final int MAX_FAILED_POLL_COUNT = 10;

  private final String workerId;
  private final Forwarder coordinators;

  public SelfDrain(String workerId, NodeClient client, Supplier<ClusterState> clusterState) {
    this.workerId = workerId;
    coordinators =
        new Forwarder(
            client,
            "coordinator",
            () -> clusterState.get().listCoordinatorNodes(),
            REQUEST_TIMEOUT);
  }

  /** Returns when the worker has no tasks, when the cluster cannot take them, or on timeout. */
  public void drainTasks(Duration timeout) {
    long startNanos = System.nanoTime();
    int lastTaskCount = -1;
    int remainingFailureCount = 0;
    while (System.nanoTime() - startNanos < timeout.toNanos()) {
      Response reply = requestDrain();
      if (reply.hasStatus(HttpResponseStatus.ACCEPTED)) {
        int taskCount = Json.decodeValue(reply.body(), CoordinatorRoutes.Drain.class).taskCount();
        if (taskCount != lastTaskCount) {
          LOG.info("{} drains before it stops. Tasks left: {}", workerId, taskCount);
        }
        if (taskCount == 0) {
          return;
        }
        lastTaskCount = taskCount;
        remainingFailureCount = MAX_FAILED_POLL_COUNT;
      } else if (remainingFailureCount-- == 0) {
        LOG.warn(
            "{} stops without a drain: {}",
            workerId,
            Json.parseObject(reply.body()).path("error").asText());
        return;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    LOG.warn(
        "{} stops at its drain timeout of {} s. Its tasks will be recovered.",
        workerId,
        timeout.toSeconds());
  }

  private Response requestDrain() {
    Route route = Routes.DRAIN_WORKER;
    List<String> segments =
        route.pattern().stream()
            .map(segment -> segment.equals(Routes.WORKER) ? workerId : segment)
            .toList();
    try {
      return coordinators
          .forwardRequest(route.method(), new RequestTarget(segments, Map.of()), NodeClient.NO_BODY)
          .join();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof HttpException refusal) {
        return refusal.getResponse();
      }
      throw failure;
    }
  }
}
