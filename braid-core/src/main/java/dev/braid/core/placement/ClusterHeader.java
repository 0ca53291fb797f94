package dev.braid.core.placement;

/**
 * The scalar fields of the cluster's state.
 *
 * @param clusterId chosen at random when the state is created
 * @param expectedWorkerCount how many workers to wait for when none with tasks is left
 */
public record ClusterHeader(
    long clusterId,
    int coordinatorCount,
    int lastSessionId,
    int lastJobId,
    int expectedWorkerCount) {
  /** The cluster id of a node that has not seen the state yet. */
  public static final long UNKNOWN_CLUSTER_ID = 0;
}
