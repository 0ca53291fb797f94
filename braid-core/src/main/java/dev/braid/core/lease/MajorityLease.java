package dev.braid.core.lease;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A lease that runs from the sending of the last heartbeat that a majority has granted (R12).
 *
 * <p>One thread records grants and ends the lease. Any thread may check it.
 */
public final class MajorityLease implements Lease {
  /** The share of the lease period that the worker gives up for the drift between two clocks. */
  private static final int DRIFT_MARGIN_PERCENT = 5;

  private final Clock clock;
  private final CoordinatorClocks coordinatorClocks;
  private final long validityNanos;
  private final long validityMillis;

  /** The highest generation of each coordinator slot that any grant has mentioned. */
  private final int[] generations;

  /** The last heartbeat that each slot has granted in that generation. */
  private final Map<Integer, SendTime> slotGrants = new TreeMap<>();

  private boolean hasEnded;
  private boolean wasValid;
  private volatile @Nullable SendTime majorityGrant;

  public MajorityLease(Clock clock, long leaseNanos, int coordinatorCount) {
    this.clock = clock;
    coordinatorClocks = new CoordinatorClocks(clock, coordinatorCount, leaseNanos);
    validityNanos = leaseNanos / 100 * (100 - DRIFT_MARGIN_PERCENT);
    validityMillis = TimeUnit.NANOSECONDS.toMillis(validityNanos);
    generations = new int[coordinatorCount];
  }

  /**
   * {@inheritDoc}
   *
   * <p>The period must hold on both clocks. So a forward jump of the wall clock, as after a frozen
   * virtual machine resumes, ends the lease until a later heartbeat is granted.
   */
  @Override
  public boolean isValid() {
    SendTime grant = majorityGrant;
    return grant != null
        && clock.getNanos() - grant.nanos() < validityNanos
        && clock.getWallMillis() - grant.wallMillis() < validityMillis;
  }

  @Override
  public boolean isGrantedAfter(long nanos) {
    SendTime grant = majorityGrant;
    return grant != null && grant.nanos() > nanos;
  }

  @Override
  public long getConfirmedWallMillis() {
    return coordinatorClocks.getConfirmedWallMillis();
  }

  @Override
  public long getLatestWallMillis() {
    return coordinatorClocks.getLatestWallMillis();
  }

  /**
   * Takes the wall time at which {@code slot} has granted the heartbeat sent at {@code sendTime}.
   */
  public void recordCoordinatorTime(int slot, long wallMillis, SendTime sendTime) {
    coordinatorClocks.recordReading(slot, wallMillis, sendTime.nanos());
  }

  /**
   * Records that the coordinator in {@code slot} has granted the heartbeat sent at {@code
   * sendTime}. A process that any coordinator knows to be replaced no longer counts.
   *
   * @param knownGenerations the generation of every slot, as that coordinator knows them
   */
  public void recordGrant(int slot, List<Integer> knownGenerations, SendTime sendTime) {
    if (knownGenerations.size() != generations.length || slot >= generations.length) {
      throw new FormatException(
          "grant from slot %d of %d, but the cluster has %d coordinators"
              .formatted(slot, knownGenerations.size(), generations.length));
    }
    for (int other = 0; other < generations.length; other++) {
      if (knownGenerations.get(other) > generations[other]) {
        generations[other] = knownGenerations.get(other);
        slotGrants.remove(other);
      }
    }
    if (!hasEnded && knownGenerations.get(slot) == generations[slot]) {
      slotGrants.merge(slot, sendTime, MajorityLease::selectLater);
      extendLease();
      wasValid |= isValid();
    }
  }

  /** Returns the status for the next heartbeat. Call it on the thread that records grants. */
  public LeaseStatus pollStatus() {
    LeaseStatus status =
        new LeaseStatus(wasValid || isValid(), Arrays.stream(generations).boxed().toList());
    wasValid = false;
    return status;
  }

  /** Ends the lease for good, because its session was revoked. */
  public void endLease() {
    hasEnded = true;
    majorityGrant = null;
  }

  private void extendLease() {
    int majorityCount = generations.length / 2 + 1;
    if (slotGrants.size() < majorityCount) {
      return;
    }
    List<SendTime> grants = new ArrayList<>(slotGrants.values());
    grants.sort(Comparator.comparingLong(SendTime::nanos));
    SendTime granted = grants.get(grants.size() - majorityCount);
    SendTime previous = majorityGrant;
    majorityGrant = previous == null ? granted : selectLater(previous, granted);
  }

  private static SendTime selectLater(SendTime first, SendTime second) {
    return second.nanos() > first.nanos() ? second : first;
  }
}
