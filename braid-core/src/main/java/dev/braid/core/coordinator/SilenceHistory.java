package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.health.ExternalService;
import dev.braid.core.health.WorkerHealth.SilentService;
import java.util.concurrent.TimeUnit;

/** One session's recent reports of one service, which decide how long a silence must last. */
final class SilenceHistory {
  /** After an outage, the last worker may need as long again as the outage lasted, within these. */
  private static final long MIN_RECONNECTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MAX_RECONNECTION_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** How long a silence that has ended still counts. */
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** A first answer that takes longer shows a slow service, and not just a new JVM. */
  private static final long NORMAL_FIRST_ANSWER_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int OVERLOAD_TIMEOUT_FACTOR = 4;

  private final ExternalService.Kind kind;
  private long startNanos = Clock.NEVER;
  private long reconnectionEndNanos;
  private long flappingEndNanos;
  private long memoryEndNanos;
  private boolean isLongSilence;

  SilenceHistory(ExternalService.Kind kind) {
    this.kind = kind;
  }

  void recordReport(SilentService silence, long nowNanos) {
    startNanos = Math.min(startNanos, nowNanos);
    if (silence.silenceMillis() > 0 || nowNanos - startNanos > NORMAL_FIRST_ANSWER_NANOS) {
      memoryEndNanos = nowNanos + MEMORY_NANOS;
    }
  }

  /** Records that most other workers do not reach the service either. */
  void recordOutage(long nowNanos) {
    long reconnectionNanos =
        Math.min(MAX_RECONNECTION_NANOS, Math.max(MIN_RECONNECTION_NANOS, nowNanos - startNanos));
    reconnectionEndNanos = nowNanos + reconnectionNanos + kind.getSilenceTimeoutNanos();
    isLongSilence = false;
  }

  /**
   * Returns whether a silence is a cut, while most other workers reach the service. A second long
   * silence shows a cut that flaps, and need not last the whole timeout.
   */
  boolean confirmCut(long silenceNanos, boolean isOverloaded, long nowNanos) {
    long timeoutNanos = kind.getCutTimeoutNanos() * (isOverloaded ? OVERLOAD_TIMEOUT_FACTOR : 1);
    isLongSilence =
        nowNanos >= reconnectionEndNanos
            && silenceNanos >= timeoutNanos - kind.getProbeIntervalNanos();
    return isLongSilence && (silenceNanos >= timeoutNanos || nowNanos < flappingEndNanos);
  }

  void recordAnswer(long nowNanos) {
    if (isLongSilence) {
      flappingEndNanos = nowNanos + MEMORY_NANOS;
    }
    isLongSilence = false;
    reconnectionEndNanos = 0;
    startNanos = Clock.NEVER;
  }

  boolean hasRecentSilence(long nowNanos) {
    return nowNanos < memoryEndNanos;
  }

  boolean isObsolete(long nowNanos) {
    return startNanos == Clock.NEVER && !hasRecentSilence(nowNanos);
  }
}
