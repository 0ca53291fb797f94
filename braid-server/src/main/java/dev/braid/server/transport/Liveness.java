package dev.braid.server.transport;

import dev.braid.base.runtime.Clock;
import java.util.concurrent.TimeUnit;

/**
 * When one connection asks its peer for a reply, and whether that is overdue. A request shares its
 * TCP segment with packets, so an unused connection costs almost nothing.
 */
final class Liveness {
  /** A write includes a ping if nothing has been received for this long. */
  static final long PING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);

  static final long RARE_PING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);
  static final long REPLY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1300);
  static final long UNSOLICITED_REPLY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);
  static final long CLOSE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final long MAX_REPLY_TIMEOUT_NANOS = 4 * REPLY_TIMEOUT_NANOS;
  static final long LATE_REPLY_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** It is raised after a late reply, because a new connection does not help a slow peer. */
  private long replyTimeoutNanos = REPLY_TIMEOUT_NANOS;

  private long pingDelayNanos = PING_DELAY_NANOS;
  private long lateReplyNanos;
  private long receiveNanos;
  private long pingNanos;
  private boolean isAwaitingReply;
  private long unsolicitedReplyNanos = Clock.NEVER;

  void setRarePings(boolean hasRarePings) {
    pingDelayNanos = hasRarePings ? RARE_PING_DELAY_NANOS : PING_DELAY_NANOS;
  }

  void recordReceipt(long nowNanos) {
    if (isSilent(nowNanos)) {
      replyTimeoutNanos = Math.min(MAX_REPLY_TIMEOUT_NANOS, 2 * replyTimeoutNanos);
      lateReplyNanos = nowNanos;
    } else if (nowNanos - lateReplyNanos >= LATE_REPLY_MEMORY_NANOS) {
      replyTimeoutNanos = REPLY_TIMEOUT_NANOS;
    }
    receiveNanos = nowNanos;
    isAwaitingReply = false;
  }

  /** Returns whether a write at {@code nowNanos} must include a ping, and then awaits the reply. */
  boolean maybeStartPing(long nowNanos) {
    if (isAwaitingReply || nowNanos - receiveNanos < pingDelayNanos) {
      return false;
    }
    isAwaitingReply = true;
    pingNanos = nowNanos;
    return true;
  }

  void recordWrite() {
    unsolicitedReplyNanos = Clock.NEVER;
  }

  /**
   * Returns whether to reply without a ping, which may be queued behind much data on a slow
   * network.
   */
  boolean recordPacketBytes(long nowNanos) {
    unsolicitedReplyNanos =
        Math.min(unsolicitedReplyNanos, nowNanos + UNSOLICITED_REPLY_DELAY_NANOS);
    return nowNanos >= unsolicitedReplyNanos;
  }

  boolean isSilent(long nowNanos) {
    return isAwaitingReply && nowNanos - pingNanos >= replyTimeoutNanos;
  }

  boolean isExpired(long nowNanos) {
    return isAwaitingReply && nowNanos - pingNanos >= CLOSE_TIMEOUT_NANOS;
  }
}
