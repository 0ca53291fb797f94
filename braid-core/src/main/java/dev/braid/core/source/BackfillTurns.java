package dev.braid.core.source;

import dev.braid.base.runtime.Clock;
import dev.braid.core.task.TaskContext;
import java.util.function.IntPredicate;

/**
 * Divides a long backfill's time among the views. One pass for all views goes at the pace of the
 * most expensive one, and from the cursor that is furthest behind. See journal/overload.md.
 */
final class BackfillTurns {
  static final int ALL_VIEWS = -1;

  private final TaskContext context;
  private final Receivers receivers;

  /** Since when some receiver has been behind. */
  private long behindSinceNanos = Clock.NEVER;

  private int view = ALL_VIEWS;

  /** A turn's time starts with its first piece, so that a slow Kafka cannot prevent progress. */
  private long turnEndNanos = Clock.NEVER;

  BackfillTurns(TaskContext context, Receivers receivers) {
    this.context = context;
    this.receivers = receivers;
  }

  /**
   * Returns the view that the next piece serves, or {@link #ALL_VIEWS}. While the output buffer
   * keeps every piece, one pass is cheaper, and no view waits for another one's receivers.
   *
   * @param isWaiting whether a view has a receiver that waits for a piece
   */
  int selectView(long nowNanos, boolean hasEvicted, IntPredicate isWaiting) {
    behindSinceNanos =
        receivers.findNextBehind(0) < 0 ? Clock.NEVER : Math.min(behindSinceNanos, nowNanos);
    int viewCount = context.getTopology().plan().views().size();
    if (viewCount == 1
        || !hasEvicted
        || nowNanos - context.getSettings().statusIntervalNanos() < behindSinceNanos) {
      view = ALL_VIEWS;
      return view;
    }
    if (view != ALL_VIEWS && nowNanos < turnEndNanos && isWaiting.test(view)) {
      return view;
    }
    for (int distance = 1; distance <= viewCount; distance++) {
      int candidate = (view + distance) % viewCount;
      if (isWaiting.test(candidate)) {
        view = candidate;
        turnEndNanos = Clock.NEVER;
        return view;
      }
    }
    return ALL_VIEWS;
  }

  void recordPiece(long nowNanos) {
    turnEndNanos = Math.min(turnEndNanos, nowNanos + context.getSettings().activityTimeoutNanos());
  }
}
