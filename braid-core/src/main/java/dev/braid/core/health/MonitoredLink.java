package dev.braid.core.health;

import dev.braid.base.runtime.Clock;
import java.util.concurrent.TimeUnit;

/** What a worker knows of its link to one peer. Times are the network thread's running time. */
final class MonitoredLink {
  static final long REPORTED_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A link flaps after this many reported silences, each soon after the one before. */
  private static final int FLAPPING_SILENCE_COUNT = 2;

  private static final long SILENCE_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A link that has had a receipt in this many consecutive rounds is busy. */
  private static final int BUSY_ROUND_COUNT = 6;

  /** A link is in use if this many of the last 64 rounds had packets. */
  private static final int USED_ROUND_COUNT = 4;

  private static final long BUSY_PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Exceeds the interval of progress notices, so that their receiver sends no probes. */
  private static final long IDLE_PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(850);

  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * The first packets between many machines can take seconds, because addresses are resolved,
   * tunnels are opened and TLS handshakes queue.
   */
  private static final long FIRST_CONTACT_NANOS = TimeUnit.SECONDS.toNanos(10);

  final int session;
  final String address;

  /** Two samples, because packet loss delays only some round trips. */
  final SampleWindow roundTripNanos = new SampleWindow(2);

  boolean isNeighbor;

  /** One bit for each recent round, which is set if the round had packets. */
  private long packetRounds;

  private boolean hasNewReceipt;
  private int consecutiveReceiptCount;
  private boolean wasBusy;
  private boolean isUsed;
  private boolean hasEverReceived;
  private long receiptNanos;
  private long lastProbeNanos;
  private long answerNanos = -1;
  private int recentSilenceCount;
  private long silenceEndNanos;

  /** When the oldest unanswered probe was sent. */
  private long unansweredNanos = Clock.NEVER;

  /** Since when a receipt has been due. */
  private long silenceStartNanos = Clock.NEVER;

  MonitoredLink(int session, String address) {
    this.session = session;
    this.address = address;
  }

  void recordTraffic(boolean hasPackets, boolean hasReceipt) {
    packetRounds |= hasPackets ? 1 : 0;
    hasNewReceipt |= hasReceipt;
  }

  /** Applies the traffic that was recorded since the previous round. */
  void endRound(long nowNanos) {
    if (hasNewReceipt) {
      consecutiveReceiptCount = Math.min(BUSY_ROUND_COUNT, consecutiveReceiptCount + 1);
      if (isUsed && measureSilenceNanos(nowNanos) >= REPORTED_SILENCE_NANOS) {
        recentSilenceCount++;
        silenceEndNanos = nowNanos;
      } else if (nowNanos - silenceEndNanos >= SILENCE_MEMORY_NANOS) {
        recentSilenceCount = 0;
      }
      // The time between two outages can be too short to show that the link is still busy.
      wasBusy = consecutiveReceiptCount == BUSY_ROUND_COUNT || (wasBusy && recentSilenceCount > 0);
      hasEverReceived = true;
      receiptNanos = nowNanos;
      silenceStartNanos = Clock.NEVER;
    } else {
      consecutiveReceiptCount = 0;
    }
    // A cut ends the packets from the peer, which does not make the link unused.
    isUsed = Long.bitCount(packetRounds) >= USED_ROUND_COUNT || (isUsed && isAwaitingReceipt());
    packetRounds <<= 1;
    hasNewReceipt = false;
  }

  void recordProbe(long nowNanos) {
    lastProbeNanos = nowNanos;
    unansweredNanos = Math.min(unansweredNanos, nowNanos);
    if (!isAwaitingReceipt()) {
      silenceStartNanos =
          wasBusy ? Math.max(receiptNanos, nowNanos - BUSY_PROBE_DELAY_NANOS) : nowNanos;
    }
  }

  void recordAnswer(long nowNanos) {
    unansweredNanos = Clock.NEVER;
    answerNanos = nowNanos;
    hasNewReceipt = true;
  }

  /** Returns when the link needs its next probe, or {@link Clock#NEVER}. */
  long computeProbeDueNanos(boolean needsProof) {
    if (isAwaitingReceipt()) {
      long delayNanos = Math.max(MIN_RETRY_DELAY_NANOS, (lastProbeNanos - silenceStartNanos) / 4);
      return lastProbeNanos + Math.min(MAX_RETRY_DELAY_NANOS, delayNanos);
    }
    if (needsProof) {
      return lastProbeNanos + IDLE_PROBE_DELAY_NANOS;
    }
    return isUsed
        ? receiptNanos + (wasBusy ? BUSY_PROBE_DELAY_NANOS : IDLE_PROBE_DELAY_NANOS)
        : Clock.NEVER;
  }

  /** Returns for how long nothing at all has arrived although something was due. */
  long measureSilenceNanos(long nowNanos) {
    return measureOverdueNanos(silenceStartNanos, nowNanos);
  }

  /** Unlike {@link #measureSilenceNanos}, it also grows in a cut that is only toward the peer. */
  long measureUnansweredNanos(long nowNanos) {
    return measureOverdueNanos(unansweredNanos, nowNanos);
  }

  boolean hasAnsweredSince(long nanos) {
    return answerNanos >= nanos;
  }

  boolean isAwaitingReceipt() {
    return silenceStartNanos != Clock.NEVER;
  }

  boolean hasReceiptInLastRound() {
    return consecutiveReceiptCount > 0;
  }

  boolean hasEverReceived() {
    return hasEverReceived;
  }

  boolean isUsed() {
    return isUsed;
  }

  boolean isFlapping() {
    return recentSilenceCount >= FLAPPING_SILENCE_COUNT;
  }

  boolean isObsolete() {
    return !isNeighbor && !isUsed && packetRounds == 0;
  }

  private long measureOverdueNanos(long startNanos, long nowNanos) {
    return startNanos == Clock.NEVER
        ? 0
        : Math.max(0, nowNanos - startNanos - (hasEverReceived ? 0 : FIRST_CONTACT_NANOS));
  }
}
