package dev.braid.core.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Clock;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MajorityLeaseTest {
  private static final List<Integer> FIRST_GENERATIONS = List.of(0, 0, 0);

  private long nanos;
  private long wallMillis;
  private final Clock clock =
      new Clock() {
        @Override
        public long getNanos() {
          return nanos;
        }

        @Override
        public long getWallMillis() {
          return wallMillis;
        }
      };
  private final MajorityLease lease = new MajorityLease(clock, TimeUnit.SECONDS.toNanos(1), 3);

  @Test
  void majorityLowersTheTimeWhileAnotherCoordinatorIsDown() {
    wallMillis = 7_200_000;
    recordCoordinatorTimes(lease, 3_600_000, 3_600_000);

    assertThat(lease.getConfirmedWallMillis()).isBetween(3_599_990L, 3_600_000L);
  }

  @Test
  void clocksOfTheWorkerAndOneCoordinatorAdvanceNoTimeWhileAnotherCoordinatorIsDown() {
    wallMillis = 7_200_000;
    recordCoordinatorTimes(lease, 7_200_000, 3_600_000);

    assertThat(lease.getConfirmedWallMillis()).isLessThanOrEqualTo(3_600_000);
  }

  @Test
  void clockOfTheOnlyCoordinatorLowersTheTime() {
    MajorityLease singleLease = new MajorityLease(clock, TimeUnit.SECONDS.toNanos(1), 1);
    wallMillis = 7_200_000;
    recordCoordinatorTimes(singleLease, 3_600_000);

    assertThat(singleLease.getConfirmedWallMillis()).isBetween(3_599_990L, 3_600_000L);
  }

  @Test
  void validLeaseThatOutlastsTheUsualReadingsHasATime() {
    MajorityLease longLease = new MajorityLease(clock, TimeUnit.SECONDS.toNanos(20), 3);
    wallMillis = 3_600_000;
    recordCoordinatorTimes(longLease, wallMillis, wallMillis);

    nanos += TimeUnit.SECONDS.toNanos(10);
    wallMillis += 10_000;
    recordCoordinatorTimes(longLease, wallMillis);

    assertThat(longLease.getConfirmedWallMillis()).isEqualTo(wallMillis);
  }

  @Test
  void leaseRunsFromTheSendingOfTheHeartbeatLessTheDriftMargin() {
    SendTime sendTime = SendTime.readClock(clock);
    advanceClocks(949);
    grantFromMajority(sendTime);
    assertThat(lease.isValid()).isTrue();

    advanceClocks(1);

    assertThat(lease.isValid()).isFalse();
  }

  @Test
  void repeatedGrantsOfOneCoordinatorAreNoMajority() {
    lease.recordGrant(0, FIRST_GENERATIONS, SendTime.readClock(clock));
    lease.recordGrant(0, FIRST_GENERATIONS, SendTime.readClock(clock));

    assertThat(lease.isValid()).isFalse();
  }

  @Test
  void ownershipIsConfirmedOnlyByAMajorityOfLaterHeartbeats() {
    grantFromMajority(SendTime.readClock(clock));
    long putNanos = nanos;
    advanceClocks(1);
    lease.recordGrant(0, FIRST_GENERATIONS, SendTime.readClock(clock));
    assertThat(lease.isGrantedAfter(putNanos)).isFalse();

    lease.recordGrant(2, FIRST_GENERATIONS, SendTime.readClock(clock));

    assertThat(lease.isGrantedAfter(putNanos)).isTrue();
  }

  @Test
  void forwardJumpOfTheWallClockEndsTheLeaseUntilALaterHeartbeatIsGranted() {
    SendTime beforeJump = SendTime.readClock(clock);
    grantFromMajority(beforeJump);
    wallMillis += 60_000;
    grantFromMajority(beforeJump);
    assertThat(lease.isValid()).isFalse();

    advanceClocks(1);
    grantFromMajority(SendTime.readClock(clock));

    assertThat(lease.isValid()).isTrue();
  }

  @Test
  void backwardJumpOfTheWallClockDoesNotExtendTheLease() {
    grantFromMajority(SendTime.readClock(clock));
    wallMillis -= 60_000;
    advanceClocks(950);

    assertThat(lease.isValid()).isFalse();
  }

  @Test
  void replacedCoordinatorDoesNotCountWhicheverGrantArrivesFirst() {
    lease.recordGrant(0, FIRST_GENERATIONS, SendTime.readClock(clock));
    lease.recordGrant(1, List.of(1, 0, 0), SendTime.readClock(clock));
    lease.recordGrant(0, FIRST_GENERATIONS, SendTime.readClock(clock));
    assertThat(lease.isValid()).isFalse();

    lease.recordGrant(0, List.of(1, 0, 0), SendTime.readClock(clock));

    assertThat(lease.isValid()).isTrue();
  }

  @Test
  void endedLeaseDoesNotResume() {
    grantFromMajority(SendTime.readClock(clock));
    lease.endLease();
    grantFromMajority(SendTime.readClock(clock));

    assertThat(lease.isValid()).isFalse();
    assertThat(lease.isGrantedAfter(-1)).isFalse();
  }

  private void grantFromMajority(SendTime sendTime) {
    lease.recordGrant(0, FIRST_GENERATIONS, sendTime);
    lease.recordGrant(1, FIRST_GENERATIONS, sendTime);
  }

  private void recordCoordinatorTimes(MajorityLease target, long... millisBySlot) {
    for (int slot = 0; slot < millisBySlot.length; slot++) {
      target.recordCoordinatorTime(slot, millisBySlot[slot], SendTime.readClock(clock));
    }
  }

  private void advanceClocks(long millis) {
    nanos += TimeUnit.MILLISECONDS.toNanos(millis);
    wallMillis += millis;
  }
}
