package dev.braid.server.node;

import dev.braid.core.host.StopProgress;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the start, the first publication and the end of each epoch, with the task's name. */
final class TaskLog {
  private static final Logger LOG = LoggerFactory.getLogger(TaskLog.class);

  private TaskLog() {}

  /** A task logs its own crash or failure, with the stack trace. */
  static void logReport(TaskReport report, ClusterState cluster) {
    String event =
        switch (report.state()) {
          case RESTORING -> "is assigned to this worker";
          case RUNNING -> "runs, after restoring " + report.restoredBytes() + " bytes";
          case STOPPED ->
              "has stopped: "
                  + Objects.requireNonNullElse(
                      report.cause(), "it was moved, cancelled or revoked");
          default -> null;
        };
    JobState job = cluster.findJob(report.jobId());
    if (event != null && job != null && report.stopProgress().equals(StopProgress.NONE)) {
      JobTopology topology = job.getTopology();
      LOG.info(
          "Task {}/{} epoch {} {}",
          topology.name(),
          topology.getTaskName(report.task()),
          report.epoch(),
          event);
    }
  }
}
