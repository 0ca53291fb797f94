package dev.braid.core.aggregate;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.PoolAccount;
import dev.braid.base.runtime.Clock;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.WindowKey;
import dev.braid.core.task.TaskContext;
import dev.braid.state.TaskStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps an owner's {@link PiecewiseMerge}s between the repetitions of their reads. */
final class PendingMerges {
  /** Each changed row is compared with all merges. */
  private static final int MAX_MERGE_COUNT = 16;

  /** A client that repeats its read within this time of a timeout continues the merge. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long LOAD_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_BYTES_PER_STEP = 16 << 20;

  /** Beyond this fraction of the area, an owner has only one merge. */
  private static final double MAX_AREA_FRACTION = 0.25;

  private static final class Entry {
    final byte[] oldestKey;
    final int prefixLength;
    final int windowCount;
    final PiecewiseMerge merge;
    long queryNanos;

    Entry(List<byte[]> keys, PiecewiseMerge merge) {
      this.oldestKey = keys.get(0);
      this.prefixLength = WindowKey.findPrefixLength(oldestKey, 0, oldestKey.length);
      this.windowCount = keys.size();
      this.merge = merge;
    }
  }

  private final TaskContext context;
  private final TaskStore store;
  private final List<Entry> entries = new ArrayList<>(0);
  private @Nullable PoolAccount account;

  PendingMerges(TaskContext context, TaskStore store) {
    this.store = store;
    this.context = context;
  }

  /** Returns the merge of the windows with {@code keys}, and postpones its expiry. */
  @Nullable PiecewiseMerge findMerge(List<byte[]> keys) {
    for (Entry entry : entries) {
      if (entry.windowCount == keys.size() && Arrays.equals(entry.oldestKey, keys.get(0))) {
        entry.queryNanos = context.getNanos();
        return entry.merge;
      }
    }
    return null;
  }

  /** Starts a merge of the windows with {@code keys}, unless the running ones leave no room. */
  void maybeStartMerge(List<byte[]> keys, RowLayout layout) {
    if (!hasRoom()) {
      entries.removeIf(entry -> entry.merge.hasAnswered());
      updateAccount();
    }
    if (hasRoom()) {
      ViewPlan view = context.getTopology().plan().views().get(context.getId().stage());
      long sizeMillis = Objects.requireNonNull(view.window()).sizeMillis();
      Entry entry = new Entry(keys, new PiecewiseMerge(keys, layout, sizeMillis));
      entry.queryNanos = context.getNanos();
      entries.add(entry);
      updateAccount();
    }
  }

  void handleChange(byte[] key, int offset, int length) {
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      if (length > entry.prefixLength
          && Arrays.equals(
              key, offset, offset + entry.prefixLength, entry.oldestKey, 0, entry.prefixLength)) {
        entry.merge.handleChange(WindowKey.parseStart(key, offset, length));
      }
    }
  }

  /** Forgets all merges, because rows have changed without {@link #handleChange}. */
  void discardMerges() {
    entries.clear();
    updateAccount();
  }

  /** Merges the rows that have loaded, and returns the time of the next call. */
  long step(long nowNanos, PiecewiseMerge.Windows windows) {
    if (entries.isEmpty()) {
      return Clock.NEVER;
    }
    entries.removeIf(entry -> nowNanos >= entry.queryNanos + EXPIRY_NANOS);
    long deadline = Clock.NEVER;
    long processedBytes = 0;
    for (Entry entry : entries) {
      // A loaded row may have to wait for a checkpoint before it can be evicted.
      if (processedBytes < MAX_BYTES_PER_STEP && !store.isFull()) {
        processedBytes += entry.merge.mergeLoadedRows(windows);
      }
      deadline =
          Math.min(
              deadline,
              entry.merge.needsRows()
                  ? nowNanos + LOAD_POLL_INTERVAL_NANOS
                  : entry.queryNanos + EXPIRY_NANOS);
    }
    updateAccount();
    return deadline;
  }

  private boolean hasRoom() {
    return entries.isEmpty()
        || (entries.size() < MAX_MERGE_COUNT
            && !Objects.requireNonNull(account).exceedsFraction(MAX_AREA_FRACTION));
  }

  private void updateAccount() {
    if (account == null) {
      account = context.openMemoryAccount(MemoryArea.REQUESTS);
    }
    account.setUsedBytes(entries.stream().mapToLong(entry -> entry.merge.getMemoryBytes()).sum());
  }
}
