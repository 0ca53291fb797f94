package dev.braid.server.transport;

import static dev.braid.server.transport.Liveness.CLOSE_TIMEOUT_NANOS;
import static dev.braid.server.transport.Liveness.PING_DELAY_NANOS;
import static dev.braid.server.transport.Liveness.REPLY_TIMEOUT_NANOS;
import static dev.braid.server.transport.Liveness.UNSOLICITED_REPLY_DELAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LivenessTest {
  private final Liveness liveness = new Liveness();

  @Test
  void connectionThatReceivesNeedsNoPing() {
    liveness.recordReceipt(5);

    assertThat(liveness.maybeStartPing(4 + PING_DELAY_NANOS)).isFalse();
    assertThat(liveness.maybeStartPing(5 + PING_DELAY_NANOS)).isTrue();
    assertThat(liveness.maybeStartPing(5 + 2 * PING_DELAY_NANOS)).isFalse();
  }

  @Test
  void rarePingsComeLaterButStillRevealSilence() {
    long pingNanos = Liveness.RARE_PING_DELAY_NANOS;
    liveness.setRarePings(true);
    liveness.recordReceipt(0);

    assertThat(liveness.maybeStartPing(pingNanos - 1)).isFalse();
    assertThat(liveness.maybeStartPing(pingNanos)).isTrue();
    assertThat(liveness.isSilent(pingNanos + REPLY_TIMEOUT_NANOS)).isTrue();
  }

  @Test
  void silenceCountsFromThePingAndEndsWithAnyReceipt() {
    long pingNanos = 2 * CLOSE_TIMEOUT_NANOS;
    liveness.recordReceipt(0);
    assertThat(liveness.isSilent(pingNanos)).isFalse();

    liveness.maybeStartPing(pingNanos);
    assertThat(liveness.isSilent(pingNanos + REPLY_TIMEOUT_NANOS - 1)).isFalse();
    assertThat(liveness.isSilent(pingNanos + REPLY_TIMEOUT_NANOS)).isTrue();
    assertThat(liveness.isExpired(pingNanos + REPLY_TIMEOUT_NANOS)).isFalse();
    assertThat(liveness.isExpired(pingNanos + CLOSE_TIMEOUT_NANOS)).isTrue();

    liveness.recordReceipt(pingNanos + CLOSE_TIMEOUT_NANOS);
    assertThat(liveness.isSilent(pingNanos + CLOSE_TIMEOUT_NANOS)).isFalse();
  }

  @Test
  void lateReplyDoublesTheTimeoutForAWhile() {
    long lateNanos = PING_DELAY_NANOS + REPLY_TIMEOUT_NANOS;
    liveness.maybeStartPing(PING_DELAY_NANOS);
    liveness.recordReceipt(lateNanos);

    liveness.maybeStartPing(2 * lateNanos);
    assertThat(liveness.isSilent(2 * lateNanos + REPLY_TIMEOUT_NANOS)).isFalse();
    assertThat(liveness.isSilent(2 * lateNanos + 2 * REPLY_TIMEOUT_NANOS)).isTrue();

    long resetNanos = lateNanos + Liveness.LATE_REPLY_MEMORY_NANOS;
    liveness.recordReceipt(2 * lateNanos + 1);
    liveness.recordReceipt(resetNanos);
    liveness.maybeStartPing(resetNanos + PING_DELAY_NANOS);
    assertThat(liveness.isSilent(resetNanos + lateNanos)).isTrue();
  }

  @Test
  void pauseOfTheOwnLoopIsNotThePeersSilence() {
    RunningClock clock = new RunningClock();
    liveness.recordReceipt(-PING_DELAY_NANOS);
    assertThat(liveness.maybeStartPing(clock.advanceTo(0))).isTrue();

    assertThat(liveness.isSilent(clock.advanceTo(10 * REPLY_TIMEOUT_NANOS))).isFalse();
  }

  @Test
  void receiverOfALongTransferRepliesBeforeTheSenderTimesOut() {
    assertThat(UNSOLICITED_REPLY_DELAY_NANOS).isLessThan(REPLY_TIMEOUT_NANOS);
    assertThat(liveness.recordPacketBytes(0)).isFalse();
    assertThat(liveness.recordPacketBytes(UNSOLICITED_REPLY_DELAY_NANOS)).isTrue();

    liveness.recordWrite();
    assertThat(liveness.recordPacketBytes(UNSOLICITED_REPLY_DELAY_NANOS + 1)).isFalse();
  }
}
