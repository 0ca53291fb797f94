package dev.braid.core.sink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitScheduleTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void lateFrameOfASmallJobWaitsOnlyForItsLinger() {
    CommitSchedule schedule = createSchedule(8, 20);
    schedule.recordFrame(30 * MILLISECOND, true, false);

    assertThat(schedule.getStartNanos(true)).isEqualTo(40 * MILLISECOND);
  }

  @Test
  void lateFrameOfALargeJobJoinsTheFramesThatAnswerTheConfirmation() {
    CommitSchedule schedule = createSchedule(500, 20);
    schedule.recordFrame(30 * MILLISECOND, true, false);
    assertThat(schedule.getStartNanos(false)).isEqualTo(120 * MILLISECOND);

    schedule.recordConfirmation(120 * MILLISECOND);

    assertThat(schedule.getStartNanos(true)).isEqualTo(170 * MILLISECOND);
    assertThat(schedule.getStartNanos(false)).isEqualTo(120 * MILLISECOND);
  }

  @Test
  void alignedIntervalIncludesTheCheckOfTheLeadersAndTheLinger() {
    CommitSchedule schedule = new CommitSchedule(100 * MILLISECOND, 500);
    schedule.recordTransactionStart(0);
    schedule.recordWrite(20 * MILLISECOND);

    assertThat(schedule.recordCommit(45 * MILLISECOND)).isEqualTo(70 * MILLISECOND);
    schedule.recordConfirmation(70 * MILLISECOND);
    schedule.recordFrame(80 * MILLISECOND, true, false);

    assertThat(schedule.getStartNanos(true)).isEqualTo(120 * MILLISECOND);
    assertThat(schedule.getStartNanos(false)).isEqualTo(120 * MILLISECOND);
  }

  @Test
  void urgentFrameDoesNotShortenTheIntervalOfAnEarlyAnswer() {
    CommitSchedule schedule = createSchedule(500, 20);
    schedule.recordConfirmation(70 * MILLISECOND);
    schedule.recordFrame(75 * MILLISECOND, true, false);
    schedule.recordFrame(80 * MILLISECOND, false, true);

    assertThat(schedule.getStartNanos(true)).isEqualTo(120 * MILLISECOND);
  }

  @Test
  void confirmationPrecedesASlowWritersReadinessOnlyByItsLead() {
    CommitSchedule schedule = createSchedule(500, 300);

    assertThat(schedule.computePostponementNanos(200 * MILLISECOND)).isEqualTo(10 * MILLISECOND);
    assertThat(schedule.computePostponementNanos(53 * MILLISECOND)).isEqualTo(3 * MILLISECOND);
    assertThat(schedule.computePostponementNanos(50 * MILLISECOND)).isZero();

    schedule.recordFrame(310 * MILLISECOND, true, true);
    assertThat(schedule.computePostponementNanos(200 * MILLISECOND)).isZero();
  }

  @Test
  void slowCommitAlignsASmallJob() {
    CommitSchedule schedule = createSchedule(8, 300);
    schedule.recordFrame(310 * MILLISECOND, true, false);

    assertThat(schedule.getStartNanos(true)).isEqualTo(400 * MILLISECOND);
  }

  @Test
  void frameOfABacklogWaitsNeitherForTheIntervalNorForALaterLinger() {
    CommitSchedule schedule = new CommitSchedule(100 * MILLISECOND, 500);
    schedule.recordFrame(0, true, true);
    schedule.recordTransactionStart(0);
    schedule.recordWrite(20 * MILLISECOND);
    assertThat(schedule.recordCommit(20 * MILLISECOND)).isEqualTo(120 * MILLISECOND);
    schedule.recordFrame(30 * MILLISECOND, true, true);
    schedule.recordConfirmation(35 * MILLISECOND);

    assertThat(schedule.getStartNanos(true)).isEqualTo(40 * MILLISECOND);
  }

  @Test
  void rowsThatDidNotFitATransactionFollowItAtOnce() {
    CommitSchedule schedule = createSchedule(500, 20);
    schedule.recordTransactionStart(200 * MILLISECOND);
    schedule.recordFullTransaction();
    schedule.recordWrite(220 * MILLISECOND);
    schedule.recordCommit(220 * MILLISECOND);

    assertThat(schedule.getStartNanos(true)).isLessThanOrEqualTo(220 * MILLISECOND);
  }

  /** Returns a schedule with an interval of 100 ms, after a transaction that began at time 0. */
  private static CommitSchedule createSchedule(int jobSinkTaskCount, long commitMillis) {
    CommitSchedule schedule = new CommitSchedule(100 * MILLISECOND, jobSinkTaskCount);
    schedule.recordTransactionStart(0);
    schedule.recordWrite(commitMillis * MILLISECOND);
    schedule.recordCommit(commitMillis * MILLISECOND);
    return schedule;
  }
}
