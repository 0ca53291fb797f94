package dev.braid.core.placement;

import java.util.List;

/**
 * The difference between two versions of the cluster's state. A snapshot is the change from the
 * empty state, whose version is 0.
 *
 * @param coordinators all slots that are in use, or empty if none has changed
 * @param sessions the sessions that have joined or were revoked
 * @param fencedSessions the revoked sessions whose leases have ended, which leave the state
 */
public record StateChange(
    long baseVersion,
    long version,
    ClusterHeader header,
    List<CoordinatorRecord> coordinators,
    List<WorkerSession> sessions,
    List<Integer> fencedSessions,
    List<JobDefinition> jobs,
    List<Integer> removedJobs,
    List<TaskPlacement> tasks) {

  public boolean isSnapshot() {
    return baseVersion == 0;
  }
}
