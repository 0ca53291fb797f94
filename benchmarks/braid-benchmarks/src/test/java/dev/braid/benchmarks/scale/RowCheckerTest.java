package dev.braid.benchmarks.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.benchmarks.scale.PromiseViolations.Promise;
import dev.braid.cli.load.Event;
import dev.braid.cli.pollenfeed.Row;
import dev.braid.cli.pollenfeed.View;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowCheckerTest {
  private static final int FIRST_SELLER = 100;
  private static final int KEY = 7;

  private final TrackedEvents events = new TrackedEvents(FIRST_SELLER, 60, 2);
  private final PromiseViolations violations = new PromiseViolations();

  /** The first four events of each key have been sent, to two partitions in turn. */
  private final RowChecker checker =
      RowChecker.createCheckers(events, () -> 4 * TrackedEvents.ACTIVE_KEY_COUNT, violations)
          .apply(View.SELLERS);

  @Test
  void onePartitionMayAdvanceWhileAnotherIsDelayed() {
    for (long bits : new long[] {0b0010, 0b1010, 0b1011, 0b1111}) {
      checker.checkTopicRow(FIRST_SELLER + KEY, createRow(bits));
    }

    assertThat(violations.getExitCode()).isZero();
    assertThat(checker.getPublishedBits(KEY)).isEqualTo(0b1111);
  }

  @Test
  void duplicateIsFoundAlthoughALossKeepsTheVersionRight() {
    checker.checkTrackedRow("worker", KEY, new Row(0, 0, 2, 1 + 1, 2), 0);

    assertThat(violations.listViolatedPromises()).containsExactly(Promise.P1);
    assertThat(violations.getExitCode()).isEqualTo(1);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "older row, 0011, 0001, P2",
    "other events with a higher version, 0001, 1010, P2",
    "absent after a row, 0001, 0, P5",
    "gap in a partition, 0, 0100, P5",
    "event that was not sent, 0, 11111, P5"
  })
  void wrongReadViolatesItsPromise(String name, String earlierBits, String bits, Promise expected) {
    checker.checkTrackedRow(
        name, KEY, createRow(Long.parseLong(bits, 2)), Long.parseLong(earlierBits, 2));

    assertThat(violations.listViolatedPromises()).containsExactly(expected);
  }

  @Test
  void concurrentReadsMayReturnInAnyOrderButMustBeComparable() {
    checker.checkTrackedRow("first", KEY, createRow(0b0011), 0);
    checker.checkTrackedRow("second", KEY, createRow(0b0001), 0);
    assertThat(violations.listViolatedPromises()).isEmpty();

    checker.checkTrackedRow("third", KEY, createRow(0b0101), 0);
    assertThat(violations.listViolatedPromises()).containsExactly(Promise.P2);
  }

  @Test
  void topicMayBeBehindHttpButNotBehindItself() {
    checker.checkTrackedRow("worker", KEY, createRow(0b1111), 0);
    checker.checkTopicRow(FIRST_SELLER + KEY, createRow(0b0011));
    assertThat(violations.listViolatedPromises()).isEmpty();

    checker.checkTopicRow(FIRST_SELLER + KEY, createRow(0b1010));
    assertThat(violations.listViolatedPromises()).containsExactly(Promise.P2);
  }

  @Test
  void rowMustCoverTheEventsBeforeItsCompleteThrough() {
    events.recordAcknowledgement(KEY + TrackedEvents.ACTIVE_KEY_COUNT, 5000);
    checker.checkCompleteness(KEY, createRow(0b01), 5000);
    assertThat(violations.listViolatedPromises()).isEmpty();

    checker.checkCompleteness(KEY, createRow(0b01), 5001);
    assertThat(violations.listViolatedPromises()).containsExactly(Promise.P5);
  }

  @Test
  void countsOfAnUntrackedKeyMustAddUp() {
    checker.checkTopicRow(FIRST_SELLER - 1, new Row(5, 1, 1, 99, 8));

    assertThat(violations.listViolatedPromises()).containsExactly(Promise.P5);
  }

  @Test
  void bitsOfEachKeyAreTheSumOfItsEventsSoFar() {
    long[] sums = new long[events.countKeys()];
    for (int index = 0; index < events.countEvents(); index++) {
      Event event = events.createEvent(index);
      int key = events.findKey(View.ITEMS, event.item());
      assertThat(TrackedEvents.getBits(key, index)).isEqualTo(sums[key]);
      sums[key] += event.amountCents();
      assertThat(TrackedEvents.getBits(key, index + 1L)).isEqualTo(sums[key]);
    }
  }

  private static Row createRow(long bits) {
    return new Row(0, 0, Long.bitCount(bits), bits, Long.bitCount(bits));
  }
}
