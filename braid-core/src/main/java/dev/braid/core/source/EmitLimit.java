package dev.braid.core.source;

import dev.braid.core.channel.SourceProgress;
import dev.braid.core.metadata.SourceOffsets;
import dev.braid.core.task.TaskSettings;
import dev.braid.state.RestoredCheckpoint;
import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * An offset that a lagging source stores and does not read past (R7). Its successor can then use
 * that offset as its head, in place of the distant end of a backlog.
 */
final class EmitLimit {
  static final long NONE = SourceOffsets.NO_EMIT_LIMIT;

  private final TaskSettings settings;

  /** The confirmed limits of this epoch that are not released. */
  private final NavigableSet<Long> bindingLimits = new TreeSet<>();

  /** The limits of final checkpoints. The source does not read the one offset that they permit. */
  private final Set<Long> finalLimits = new HashSet<>(0);

  private long releasableLimit;
  private long retainedLimit = NONE;
  private long confirmedLimit = NONE;
  private long capturedLimit = NONE;
  private boolean hasWaitedAtLimit;
  private long strideOffsets;
  private long capturedPosition;
  private long capturedNanos;

  EmitLimit(TaskSettings settings, long position, long nowNanos) {
    this.settings = settings;
    this.strideOffsets = getMinStrideOffsets();
    this.capturedPosition = position;
    this.capturedNanos = nowNanos;
  }

  /**
   * Returns the restored limit if a successor may use it as a head. An older epoch's PUT can land
   * after a later epoch has sent past its limit, so only the newest manifest of the directly
   * preceding epoch counts.
   */
  static long selectTrustedLimit(long limit, RestoredCheckpoint checkpoint, int epoch) {
    return checkpoint.isLastBefore(epoch) ? limit : NONE;
  }

  /**
   * A lower limit binds once its PUT is issued, and until the cluster state or an {@link
   * OverdueRelease} has released it. A successor cannot tell from the store that later checkpoints
   * were deleted or replaced.
   */
  long getLimit() {
    long limit = getStoredLimit();
    return limit != NONE && finalLimits.contains(limit) ? limit - 1 : limit;
  }

  /** Returns {@link #getLimit} as checkpoints and releases name it. */
  long getStoredLimit() {
    return Math.min(bindingLimits.isEmpty() ? NONE : bindingLimits.first(), capturedLimit);
  }

  boolean isBoundByFinalLimit() {
    return getLimit() < getStoredLimit();
  }

  /** Returns whether a stored {@code limit} declares its checkpoint's position an exact head. */
  static boolean isFinalLimit(long limit, long position) {
    return limit == position + 1;
  }

  /** Returns whether a stopping source has yet to store that it has ended at {@code position}. */
  boolean lacksFinalLimit(long position) {
    return position >= releasableLimit && !isFinalLimit(confirmedLimit, position);
  }

  /** Chooses the limit of a checkpoint of a source that has ended at {@code position} (R14). */
  long captureFinalLimit(long position) {
    capturedLimit = Math.max(position, releasableLimit) + 1;
    if (isFinalLimit(capturedLimit, position)) {
      finalLimits.add(capturedLimit);
    }
    return capturedLimit;
  }

  /** Returns the highest limit that a higher one in a confirmed checkpoint has replaced, or 0. */
  long getReleasableLimit() {
    return releasableLimit;
  }

  /** Returns a bound on the releasable limits that neither retained checkpoint holds. */
  long getUnretainedLimit() {
    return Math.min(releasableLimit, retainedLimit - 1);
  }

  /** Declares that no successor trusts a limit up to {@code releasedLimit}. */
  void releaseLimits(long releasedLimit, long position) {
    hasWaitedAtLimit |= position >= getLimit();
    bindingLimits.headSet(Math.min(releasedLimit, confirmedLimit - 1), true).clear();
  }

  boolean needsCheckpoint(long position, long head, long stableOffset) {

    return capturedLimit == NONE
        ? isLagging(head, stableOffset)
        : capturedLimit - position < strideOffsets / 2;
  }

  /**
   * Chooses the limit of a new checkpoint: about two checkpoint intervals of input beyond the head.
   */
  long captureLimit(long position, long head, long stableOffset, long nowNanos) {

    double offsetsPerNano =
        (double) (position - capturedPosition) / Math.max(1, nowNanos - capturedNanos);
    long measuredStride = (long) (2 * offsetsPerNano * settings.minCheckpointIntervalNanos());
    long minStride = hasWaitedAtLimit ? 2 * strideOffsets : getMinStrideOffsets();
    strideOffsets = Math.max(minStride, Math.min(measuredStride, 4 * strideOffsets));
    capturedPosition = position;
    capturedNanos = nowNanos;
    capturedLimit = isLagging(head, stableOffset) ? head + strideOffsets : NONE;
    // The stride may have shrunk, and no successor trusts a limit up to a released one.
    capturedLimit = Math.max(capturedLimit, releasableLimit + 1);
    return capturedLimit;
  }

  /**
   * Waiting at the limit lowers the measured rate, which would keep the stride small if storage is
   * slow. So the stride doubles whenever the source has had to wait.
   */
  void confirmLimit(long position) {
    hasWaitedAtLimit = position >= getLimit();
    retainedLimit = confirmedLimit;
    confirmedLimit = capturedLimit;
    Long replacedLimit = bindingLimits.lower(confirmedLimit);
    if (replacedLimit != null) {
      releasableLimit = Math.max(releasableLimit, replacedLimit);
    }
    if (confirmedLimit != NONE) {
      bindingLimits.add(confirmedLimit);
    }
  }

  private boolean isLagging(long head, long stableOffset) {
    return head != SourceProgress.UNKNOWN_HEAD
        && stableOffset - head > Math.max(settings.backlogThresholdOffsets(), strideOffsets);
  }

  private long getMinStrideOffsets() {
    return Math.max(2, settings.backlogThresholdOffsets() / 2);
  }
}
