package dev.braid.core.coordinator.peer;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.coordinator.store.StateReplica;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a coordinator that was paused from granting until it knows that no takeover has replaced it
 * meanwhile (R12). A read of the store shows that. During a store outage, the length of the pause
 * or the other coordinators do. See journal/paused-coordinators.md.
 */
public final class PauseGuard {
  private static final Logger LOG = LoggerFactory.getLogger(PauseGuard.class);

  /** The requests that have waited in a paused process's sockets arrive within this time. */
  private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Clock clock;
  private final ControlSettings settings;
  private final StateReplica replica;
  private final PeerTracker peers;
  private long readBeforeGrant;

  /** The sum of the pauses since this process was last allowed to grant. */
  private long pausedNanos;

  private long wakeNanos;
  private long backlogEndNanos = Long.MIN_VALUE;
  private ClusterState stateBeforePause = ClusterState.EMPTY;

  public PauseGuard(
      Clock clock, ControlSettings settings, StateReplica replica, PeerTracker peers) {
    this.clock = clock;
    this.settings = settings;
    this.replica = replica;
    this.peers = peers;
  }

  public void recordPause(long durationNanos) {
    pausedNanos = (permitsGrants() ? 0 : pausedNanos) + durationNanos;
    wakeNanos = clock.getNanos();
    if (wakeNanos >= backlogEndNanos || stateBeforePause.getVersion() == 0) {
      stateBeforePause = replica.getState();
    }
    backlogEndNanos = wakeNanos + BACKLOG_NANOS;
    readBeforeGrant = replica.requestRead();
  }

  /**
   * Returns whether a request that arrived at {@code arrivalNanos} may have waited through a pause,
   * since whose start the job was submitted or resumed.
   */
  public boolean hasJobChangedDuringPause(String jobName, long arrivalNanos) {
    JobState current = replica.getState().findJob(jobName);
    if (current == null || arrivalNanos >= backlogEndNanos || stateBeforePause.getVersion() == 0) {
      return false;
    }

    JobState earlier = stateBeforePause.findJob(current.getId());
    return earlier == null
        || earlier.getDefinition().resumeCount() != current.getDefinition().resumeCount();
  }

  public boolean permitsGrants() {
    return replica.hasRead(readBeforeGrant);
  }

  /** Stops waiting for the read, if it has timed out and a takeover is excluded without it. */
  public void maybeResumeWithoutRead(int ownSlot) {
    long readTimeoutNanos =
        settings.getStorePollIntervalNanos() + settings.heartbeatIntervalNanos();
    if (!permitsGrants()
        && clock.getNanos() - wakeNanos >= readTimeoutNanos
        && (pausedNanos < settings.takeoverDelayNanos() || isMajorityGranting(ownSlot))) {
      readBeforeGrant = 0;
      LOG.info(
          "Granting leases again without the store, after a pause of {} ms",
          TimeUnit.NANOSECONDS.toMillis(pausedNanos));
    }
  }

  /** A coordinator sends its status only while it grants. */
  private boolean isMajorityGranting(int ownSlot) {
    ClusterState state = replica.getState();
    long grantingCount =
        IntStream.range(0, state.getCoordinators().size())
            .filter(slot -> slot != ownSlot && peers.isReachable(slot))
            .count();
    return grantingCount >= state.getMajorityCount();
  }
}
