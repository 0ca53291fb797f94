package dev.braid.server.node;

import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.placement.ClusterState;
import dev.braid.server.api.LocalTasks;
import dev.braid.server.runtime.PeriodicThread;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs a worker's {@link InputWarnings} on its own thread, so that no task waits for the log. */
final class InputWarningLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(InputWarningLog.class);
  private static final long POLL_INTERVAL_SECONDS = 3;

  private final LocalTasks tasks;
  private final Supplier<ClusterState> clusterState;
  private final InputWarnings warnings = new InputWarnings();
  private final PeriodicThread thread;

  InputWarningLog(String nodeId, LocalTasks tasks, Supplier<ClusterState> clusterState) {
    this.tasks = tasks;
    this.clusterState = clusterState;
    thread = new PeriodicThread(nodeId + "-input-warnings");
    thread.repeatAction(Duration.ofSeconds(POLL_INTERVAL_SECONDS), this::logWarnings);
  }

  @Override
  public void close() {
    thread.close();
  }

  private void logWarnings() {
    List<JobTopology> jobs =
        clusterState.get().listRunningJobs().stream().map(JobPlacement::getTopology).toList();
    List<TaskStatistics> statistics =
        tasks
            .collectStatistics()
            .completeOnTimeout(List.of(), POLL_INTERVAL_SECONDS, TimeUnit.SECONDS)
            .join();
    warnings.collectLines(jobs, statistics, System.nanoTime()).forEach(LOG::warn);
  }
}
