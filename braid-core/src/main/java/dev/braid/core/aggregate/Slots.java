package dev.braid.core.aggregate;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.aggregate.SlotList.Slot;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.TaskId;
import dev.braid.core.metadata.StoredSlots;
import dev.braid.core.metadata.StoredWindowCounts;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.record.WindowKey;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import dev.braid.state.KeyFilter;
import dev.braid.state.KeyTime;
import dev.braid.state.LazyTable;
import dev.braid.state.RowPage;
import dev.braid.state.TaskStore;
import dev.braid.state.table.Blobs;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An owner's copies of its partial tasks' rows (R9). A slot is replaced, never added to, and stays
 * when its key cools. A key's slots are the last blob of its row, so they are evicted, loaded and
 * expired together with the owner's own aggregate.
 */
final class Slots {
  /** The outcome of {@link #replaceSlot}. */
  enum Replacement {
    REPLACED,
    UNCHANGED,
    /** The key's row is being loaded, and nothing has changed. */
    LOADING
  }

  private final TaskStore store;
  private final LazyTable table;
  private final RowLayout layout;
  private final List<TaskId> candidates;
  private final long[] zeroDelta;
  private final long[] rowBuffer;
  private final byte[][] blobBuffer;
  private final int slotBlobIndex;

  /** With a retention: the sum of each candidate's slot versions, and then the number of keys. */
  private final @Nullable WindowCounts windowCounts;

  /** For each candidate, how often a repair has reset it. */
  private long[] resetCounts;

  /**
   * See {@link StoredSlots#baseSealMillis}. Its length is this job's {@link Slot#jobGeneration}.
   */
  private long[] baseSealMillis = new long[0];

  /** Null unless the view has a retention. */
  private final @Nullable KeyTime windowEnd;

  private long keyCount;

  private @Nullable Recount recount;

  /** {@code counts} has the slots of the keys that {@code scan} has passed. */
  private record Recount(RowRecount scan, WindowCounts counts) {}

  Slots(TaskStore store, ViewPlan view, OwnedRowLayout rowLayout, List<TaskId> candidates) {
    this.store = store;
    this.table = store.getLazyTable();
    this.layout = rowLayout.view();
    this.candidates = candidates;
    this.windowEnd = view.findExpiringWindow().map(WindowKey::createEndParser).orElse(null);
    this.zeroDelta = new long[rowLayout.getWidth()];
    this.rowBuffer = new long[rowLayout.getWidth()];
    this.blobBuffer = Blobs.createBlobs(rowLayout.getBlobCount());
    this.slotBlobIndex = layout.getBlobCount();
    this.windowCounts =
        view.findExpiringWindow()
            .map(window -> new WindowCounts(window, candidates.size() + 1))
            .orElse(null);
    this.resetCounts = new long[candidates.size()];
  }

  /** Takes the totals of a checkpoint, and converts the slots of an earlier release. */
  void restoreFrom(StoredSlots stored, KeyFilter ownKeys) {
    resetCounts = stored.resetCounts().clone();
    keyCount = stored.keyCount();
    baseSealMillis = stored.baseSealMillis();
    if (windowCounts != null) {
      windowCounts.restoreFrom(stored.windowCounts());
    }
    ResidentRowMigration.drainRows(
        store,
        layout,
        candidates.size(),
        (key, offset, length, words, blobs) -> {
          if (ownKeys.containsKey(key, offset, length)) {
            convertResidentRow(key, offset, length, words, blobs);
          }
        });
  }

  StoredSlots captureState() {
    return new StoredSlots(
        resetCounts.clone(),
        keyCount,
        windowCounts == null ? StoredWindowCounts.EMPTY : windowCounts.captureState(),
        baseSealMillis);
  }

  /**
   * Freezes the slots of each partial task that has lost its state for good. That task continues
   * empty, after every offset that those slots cover, so its new rows get slots of their own. Must
   * be called before the owner subscribes to the partial tasks of a new placement.
   *
   * @return whether {@code repairs} has a new reset
   */
  boolean applyResets(Repairs repairs) {
    boolean hasNewReset = false;
    for (int candidate = 0; candidate < resetCounts.length; candidate++) {
      long resetCount = repairs.countResets(candidates.get(candidate));
      if (resetCount > resetCounts[candidate]) {
        resetCounts[candidate] = resetCount;
        hasNewReset = true;
        if (windowCounts != null) {
          windowCounts.takeCount(candidate, Long.MAX_VALUE);
        }
      }
    }
    return hasNewReset;
  }

  /**
   * Stores a row of {@code candidate} if it differs from its slot. By R7 it then has a higher
   * version, unless the slot counts input that Kafka has lost. A lower version stops the task.
   */
  Replacement replaceSlot(int candidate, byte[] key, long[] words, byte[][] blobs) {
    if (!table.readKey(key, 0, key.length, rowBuffer, blobBuffer)) {
      return Replacement.LOADING;
    }
    if (layout.isErased(rowBuffer, 0)) {
      return Replacement.UNCHANGED;
    }
    if (layout.isErased(words, 0)) {
      // The owner's own copy of the erasure may be later than the heads of its barrier (R18).
      table.mergeRow(key, 0, key.length, Arrays.copyOf(words, zeroDelta.length));
      return Replacement.REPLACED;
    }
    SlotList list = SlotList.decodeList(blobBuffer[slotBlobIndex], layout);
    Slot slot = new Slot(candidate, baseSealMillis.length, resetCounts[candidate], words, blobs);
    Slot stored = list.findPredecessor(slot).orElse(null);
    if (stored != null && Arrays.equals(words, stored.words())) {
      return Replacement.UNCHANGED;
    }
    if (stored != null && slot.getVersion() < stored.getVersion()) {
      throw new PermanentFailureException(
          "a partial task has a lower version of a split key than it sent before, so Kafka has lost input records that were already published",
          Diagnosis.ofKind(Diagnosis.Kind.DIVERGED));
    }
    writeSlot(key, list, slot);
    return Replacement.REPLACED;
  }

  /**
   * Merges the slots among a whole row's {@code rowBlobs} into the view's {@code total} and {@code
   * totalBlobs}. Returns a bit for each candidate that has one.
   */
  int mergeSlots(byte[] key, int keyLength, byte[][] rowBlobs, long[] total, byte[][] totalBlobs) {
    if (rowBlobs[slotBlobIndex] == null) {
      return 0;
    }
    int candidateMask = 0;
    for (Slot slot : SlotList.decodeList(rowBlobs[slotBlobIndex], layout).slots()) {
      if (!isCounted(slot, key, keyLength)) {
        continue;
      }
      layout.merge(total, 0, slot.words(), 0);
      layout.mergeBlobs(totalBlobs, slot.blobs(), 0);
      candidateMask |= 1 << slot.candidate();
    }
    return candidateMask;
  }

  /**
   * Stops counting the expired keys, and returns the sum of their slots' versions for each
   * candidate. The store removes their rows.
   */
  long[] removeExpiredSlots(Horizon horizon) {
    WindowCounts counts = Objects.requireNonNull(windowCounts);
    keyCount -= counts.takeCount(candidates.size(), horizon.time());
    long[] eventCounts = new long[candidates.size()];
    Arrays.setAll(eventCounts, candidate -> counts.takeCount(candidate, horizon.time()));
    return eventCounts;
  }

  /** Returns the sum of the versions of the candidate's slots that end by {@code horizonMillis}. */
  long sumVersions(int candidate, long horizonMillis) {
    return Objects.requireNonNull(windowCounts).sumCounts(candidate, horizonMillis);
  }

  /** Begins to derive the counts of each window from the rows, as a child has to (R16). */
  RowRecount startRecount(TaskContext context, WindowPlan window) {
    WindowCounts counts = new WindowCounts(window, candidates.size() + 1);
    recount = new Recount(new RowRecount(context, table, row -> countSlots(row, counts)), counts);
    return recount.scan();
  }

  /** Adopts the recount's result for the windows that end after {@code horizonMillis}. */
  void finishRecount(long horizonMillis) {
    WindowCounts counts = Objects.requireNonNull(windowCounts);
    counts.replaceWindowsAfter(horizonMillis, Objects.requireNonNull(recount).counts());
    keyCount = counts.sumCounts(candidates.size(), Long.MAX_VALUE);
    recount = null;
  }

  private void countSlots(RowPage.Row row, WindowCounts target) {
    if (row.blobs()[slotBlobIndex] == null) {
      return;
    }
    long[] counts = target.getCounts(row.key(), 0, row.key().length);
    counts[candidates.size()]++;
    for (Slot slot : SlotList.decodeList(row.blobs()[slotBlobIndex], layout).slots()) {
      if (slot.resetCount() == resetCounts[slot.candidate()]
          && isCounted(slot, row.key(), row.key().length)) {
        counts[slot.candidate()] += slot.getVersion();
      }
    }
  }

  long countKeys() {
    return keyCount;
  }

  /**
   * An earlier job's slot may be ahead of the partial task's base checkpoint, and would then fall.
   * It counts only if no row can replace it: a reset had frozen it, or its window was sealed in the
   * owner's base.
   */
  private boolean isCounted(Slot slot, byte[] key, int keyLength) {
    return slot.jobGeneration() == baseSealMillis.length
        || slot.resetCount() < resetCounts[slot.candidate()]
        || (windowEnd != null
            && windowEnd.getTime(key, 0, keyLength) <= baseSealMillis[slot.jobGeneration()]);
  }

  /** Adds {@code slot} to the key's current {@code list}, and returns the new list. */
  private SlotList writeSlot(byte[] key, SlotList list, Slot slot) {
    keyCount += list.slots().isEmpty() ? 1 : 0;
    if (windowCounts != null) {
      countChange(windowCounts, key, list, slot);
    }
    if (recount != null && recount.scan().hasPassed(key, 0, key.length)) {
      countChange(recount.counts(), key, list, slot);
    }
    SlotList updated = list.withSlot(slot);
    Arrays.fill(blobBuffer, null);
    blobBuffer[slotBlobIndex] = updated.encodeList(layout);
    table.mergeBlobs(table.mergeRow(key, 0, key.length, zeroDelta), blobBuffer);
    return updated;
  }

  private void countChange(WindowCounts target, byte[] key, SlotList list, Slot slot) {
    long[] counts = target.getCounts(key, 0, key.length);
    counts[slot.candidate()] +=
        slot.getVersion() - list.findPredecessor(slot).map(Slot::getVersion).orElse(0L);
    counts[candidates.size()] += list.slots().isEmpty() ? 1 : 0;
  }

  /** A checkpoint with resident rows has no slot in its lazy table, so no row has to be loaded. */
  private void convertResidentRow(
      byte[] keyArray, int offset, int length, long[] words, byte[][] blobs) {
    byte[] key = Arrays.copyOfRange(keyArray, offset, offset + length);
    int width = layout.getWidth(0);
    int blobCount = layout.getBlobCount(0);
    SlotList list = SlotList.EMPTY;
    for (int candidate = 0; candidate < candidates.size(); candidate++) {
      Slot slot =
          new Slot(
              candidate,
              /* jobGeneration= */ 0,
              resetCounts[candidate],
              layout.padWords(
                  Arrays.copyOfRange(words, candidate * width, (candidate + 1) * width)),
              layout.padBlobs(
                  Arrays.copyOfRange(blobs, candidate * blobCount, (candidate + 1) * blobCount)));
      if (slot.getVersion() > 0 && isCounted(slot, key, key.length)) {
        list = writeSlot(key, list, slot);
      }
    }
  }
}
