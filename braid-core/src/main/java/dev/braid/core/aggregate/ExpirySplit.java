package dev.braid.core.aggregate;

import dev.braid.base.runtime.Clock;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.Rescale;
import dev.braid.core.metadata.StoredChildCounts;
import dev.braid.core.metadata.StoredWindowCounts;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import dev.braid.state.TaskStore;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an owner's count of expired events exact through a rescale (R13, R16).
 *
 * <p>The parent's recorded horizon is <em>frozen</em> from the rescale's start on. The first child
 * takes the slots' counts of the windows up to it, as it does in {@link PartialExpiry}. Each child
 * counts its slots of the later windows again, and raises its horizon further only once all
 * children are independent. See journal/rescaling.md.
 */
final class ExpirySplit {
  private static final long NO_REQUEST = -1;

  private final TaskContext context;
  private final TaskStore store;
  private final Slots slots;
  private final WindowPlan window;

  /** The modulus of this task's children, or 0 while it is no parent. */
  private int childOwnerCount;

  // See StoredChildCounts.
  private long[] ownCounts = new long[0];
  private WindowCounts provisionalCounts;

  private boolean needsRecount;
  private @Nullable RowRecount recount;

  /** A backup of this checkpoint or of a later one has all counts of the current step. */
  private long backupSequence = NO_REQUEST;

  ExpirySplit(
      TaskContext context,
      TaskStore store,
      Slots slots,
      WindowPlan window,
      @Nullable StoredChildCounts stored) {
    this.context = context;
    this.store = store;
    this.slots = slots;
    this.window = window;
    Rescale rescale = context.getTopology().parallelism().rescale();
    needsRecount =
        rescale != null && rescale.isSplit(context.getId()) && !rescale.areChildrenIndependent();
    provisionalCounts = new WindowCounts(window, 0);
    if (stored != null) {
      startChildCounts(stored);
    }
  }

  /** Returns whether the horizon must not pass the recorded one. */
  boolean isHorizonFrozen() {
    Rescale rescale = context.getTopology().parallelism().rescale();
    // Until then, every epoch of a child recounts its slots from the time of the division.
    return needsRecount || (rescale != null && !rescale.areChildrenIndependent());
  }

  long getRecordedHorizonMillis() {
    return context.getPlacement().getCheckpointRecord(context.getId()).getRecordedHorizonMillis();
  }

  /** See {@link dev.braid.core.task.Task#isPreparedForRescale}. */
  boolean isPrepared() {
    return isParent() == (childOwnerCount > 0)
        && backupSequence != NO_REQUEST
        && store.getBackup().hasBackup(backupSequence);
  }

  /** May be called only after the task's start. Returns the time of the next call. */
  long step(long nowNanos) {
    if (needsRecount) {
      return advanceRecount(nowNanos);
    }
    if (isParent() && childOwnerCount == 0) {
      Parallelism parallelism = context.getTopology().parallelism();
      int childCount = parallelism.aggregateCount() / parallelism.getModulus(context.getId());
      startChildCounts(
          new StoredChildCounts(
              parallelism.aggregateCount(), new long[childCount], StoredWindowCounts.EMPTY));
    }
    if (childOwnerCount > 0 && backupSequence == NO_REQUEST) {
      backupSequence = store.getBackup().requestFreshBackup();
    }
    return Clock.NEVER;
  }

  /** Records which child a sealed window's key belongs to, whose events it has left out. */
  void addExpiredEvents(
      byte[] key, int offset, int length, long eventCount, boolean isProvisional) {
    if (childOwnerCount > 0) {
      ViewPlan view = context.getTopology().plan().views().get(context.getId().stage());
      int ownerIndex = KeyRouter.computeRoutingHash(view, key, offset, length) % childOwnerCount;
      long[] counts = isProvisional ? provisionalCounts.getCounts(key, offset, length) : ownCounts;
      counts[ownerIndex / (childOwnerCount / ownCounts.length)] += eventCount;
    }
  }

  void expireWindows(Horizon horizon) {
    for (int childNumber = 0; childNumber < ownCounts.length; childNumber++) {
      ownCounts[childNumber] += provisionalCounts.takeCount(childNumber, horizon.time());
    }
  }

  @Nullable StoredChildCounts captureState() {
    return childOwnerCount == 0
        ? null
        : new StoredChildCounts(
            childOwnerCount, ownCounts.clone(), provisionalCounts.captureState());
  }

  private boolean isParent() {
    Parallelism parallelism = context.getTopology().parallelism();
    return parallelism.getModulus(context.getId()) < parallelism.aggregateCount();
  }

  private void startChildCounts(StoredChildCounts stored) {
    childOwnerCount = stored.ownerCount();
    ownCounts = stored.ownCounts().clone();
    provisionalCounts = new WindowCounts(window, ownCounts.length);
    provisionalCounts.restoreFrom(stored.provisionalCounts());
    backupSequence = NO_REQUEST;
  }

  /** Each epoch recounts, since its checkpoint does not tell whether an earlier one has. */
  private long advanceRecount(long nowNanos) {
    if (recount == null) {
      recount = slots.startRecount(context, window);
    }
    long deadline = recount.step(nowNanos);
    if (recount.isFinished()) {
      slots.finishRecount(getRecordedHorizonMillis());
      recount = null;
      needsRecount = false;
      backupSequence = store.getBackup().requestFreshBackup();
    }
    return deadline;
  }
}
