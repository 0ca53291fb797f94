package dev.braid.core.coordinator;

import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.liveness.HeartbeatStatistics;
import dev.braid.core.coordinator.peer.TakeoverCheck;
import dev.braid.core.coordinator.report.PushedStatistics;
import dev.braid.core.coordinator.report.StatisticsTable;
import dev.braid.core.coordinator.store.StateReplica;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a coordinator knows of its cluster and jobs. Call the methods on its thread. */
public final class StatusQueries {
  private final StateReplica replica;
  private final StatusView statusView;
  private final FailureDetector detector;
  private final TakeoverCheck takeover;
  private final RecoveryLog recoveries;
  private final StatisticsTable statistics;

  StatusQueries(
      StateReplica replica,
      StatusView statusView,
      FailureDetector detector,
      TakeoverCheck takeover,
      RecoveryLog recoveries,
      StatisticsTable statistics) {
    this.replica = replica;
    this.statusView = statusView;
    this.detector = detector;
    this.takeover = takeover;
    this.recoveries = recoveries;
    this.statistics = statistics;
  }

  public ClusterStatus getClusterStatus() {
    return statusView.describeCluster(replica.getState(), replica.isStoreReachable());
  }

  /** Returns the message for the operator, while tasks wait for a coordinator's admission. */
  public Optional<String> describeTakeoverWait() {
    return takeover.describeWait(replica.getState());
  }

  public HeartbeatStatistics collectHeartbeatStatistics() {
    return detector.collectStatistics();
  }

  /** Returns what the workers have sent in the last seconds, for the tasks of all jobs. */
  public List<PushedStatistics> listPushedStatistics() {
    return statistics.listRecentReports();
  }

  public List<JobStatus> listJobs() {
    ClusterState state = replica.getState();
    return state.getJobs().stream().map(job -> statusView.describeJob(state, job)).toList();
  }

  public @Nullable JobStatus findJob(String jobName) {
    JobState job = replica.getState().findJob(jobName);
    return job == null ? null : statusView.describeJob(replica.getState(), job);
  }

  /** Returns the job's tasks in the order of {@link JobTopology#listTasks}, or none. */
  public List<TaskStatus> listTasks(String jobName) {
    JobState job = replica.getState().findJob(jobName);
    return job == null ? List.of() : statusView.describeTasks(replica.getState(), job);
  }

  /** Returns the job's recent recoveries that this process has seen, newest first. */
  public List<Recovery> listRecoveries(String jobName) {
    JobState job = replica.getState().findJob(jobName);
    return job == null ? List.of() : recoveries.listRecoveries(job.getId(), replica.getState());
  }

  /** Returns the reports of the job's tasks that have failed or know of a result loss. */
  public List<TaskReport> listFailures(String jobName) {
    JobState job = replica.getState().findJob(jobName);
    return job == null ? List.of() : statusView.listFailures(replica.getState(), job);
  }
}
