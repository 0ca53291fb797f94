package dev.braid.state.format;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.Horizon;
import dev.braid.state.KeyFilter;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.RowMerger;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges adjacent runs into one, holding one segment of each input and one of the output. Input 0
 * is the newest. One thread at a time may use it.
 */
public final class RunMerger {
  /** Sets of inputs are bit masks. */
  static final int MAX_INPUT_COUNT = Integer.SIZE - 1;

  private final RowMerger merger;
  private final boolean includesOldestRun;
  private final KeyFilter keptKeys;
  private final RunBuilder output;
  private final EntryCursor[] cursors;

  /** The hash at which each input stands, or the highest if it has no entry. */
  private final long[] hashes;

  private final long[] mergedValue;
  private final long[] entryValue;
  private final byte[][] mergedBlobs;
  private final byte[][] entryBlobs;
  private final ByteWriter mergedEntry = new ByteWriter();
  private final EntryWriter mergedEntryWriter;

  /** Bit masks of inputs. */
  private int inputsWithEntry;

  private int inputsWithMoreSegments;
  private long suppliedBytes;
  private @Nullable Predicate<long[]> keptWords;

  /**
   * If {@code includesOldestRun}, a delta without an older entry becomes a whole value. The output
   * has only {@code keptKeys}.
   */
  public RunMerger(
      RowMerger merger,
      int inputCount,
      boolean includesOldestRun,
      KeyFilter keptKeys,
      int segmentBytes,
      int blockBytes) {
    this.merger = merger;
    this.includesOldestRun = includesOldestRun;
    this.keptKeys = keptKeys;
    this.output = new RunBuilder(segmentBytes, blockBytes);
    Objects.checkIndex(inputCount, MAX_INPUT_COUNT + 1);
    this.cursors = new EntryCursor[inputCount];
    this.hashes = new long[inputCount];
    this.inputsWithMoreSegments = (1 << inputCount) - 1;
    this.mergedEntryWriter =
        new EntryWriter(mergedEntry, merger.getRequiredBlobCount(), merger.getExtension());
    this.mergedValue = new long[merger.getWidth()];
    this.entryValue = new long[merger.getWidth()];
    this.mergedBlobs = Blobs.createBlobs(merger.getBlobCount());
    this.entryBlobs = Blobs.createBlobs(merger.getBlobCount());
  }

  /** Also omits the rows that have expired by their own time. It must precede the first segment. */
  public void expireRows(Horizon horizon) {
    // Otherwise an entry of an older run would become the key's row again.
    if (includesOldestRun && horizon.rowTime() != null) {
      selectRows(words -> !horizon.isRowExpired(words, 0));
    }
  }

  /** Omits the entries whose merged words do not match {@code filter}. */
  void selectRows(Predicate<long[]> filter) {
    keptWords = filter;
  }

  public boolean isSegmentNeeded(int input) {
    return (getInputsNeedingSegment() & (1 << input)) != 0;
  }

  /** Supplies the blocks of an input's next segment. */
  public void addSegment(int input, EntryCursor entries, boolean isLastSegment) {
    cursors[input] = entries;
    suppliedBytes += entries.getArray().length;
    inputsWithMoreSegments &= ~((isLastSegment ? 1 : 0) << input);
    inputsWithEntry |= 1 << input;
    advanceInput(input);
  }

  /** Returns whether {@link #mergeEntries} has consumed all input. */
  public boolean isFinished() {
    return (inputsWithEntry | inputsWithMoreSegments) == 0;
  }

  /**
   * Merges until an input needs its next segment, an output segment is complete or all input is
   * consumed, and returns the completed segments.
   */
  public List<EncodedSegment> mergeEntries() {
    output.reserveCapacity(suppliedBytes);
    while (!output.hasSegments() && canMergeKey()) {
      mergeKey(output);
    }
    if (isFinished()) {
      output.finishRun();
    }
    return output.takeSegments();
  }

  /** Like {@link #mergeEntries}, but passes the entries to {@code target} and builds no run. */
  void mergeEntriesInto(EntryConsumer target) {
    while (canMergeKey()) {
      mergeKey(target);
    }
  }

  private boolean canMergeKey() {
    return inputsWithEntry != 0 && getInputsNeedingSegment() == 0;
  }

  private int getInputsNeedingSegment() {
    return inputsWithMoreSegments & ~inputsWithEntry;
  }

  /**
   * Returns the inputs that stand at the lowest hash, as a bit mask. It has no branch on hashes.
   */
  private int findLowestHashes() {
    long lowest = Long.MAX_VALUE;
    for (long hash : hashes) {
      lowest = Math.min(lowest, hash);
    }
    int mask = 0;
    for (int input = 0; input < hashes.length; input++) {
      long difference = hashes[input] ^ lowest;
      mask |= (int) (~(difference | -difference) >>> (Long.SIZE - 1)) << input;
    }
    return mask & inputsWithEntry;
  }

  /** Returns those of {@code candidates} that stand at the lowest key. */
  private int selectLowestKey(int candidates) {
    int selected = Integer.lowestOneBit(candidates);
    for (int rest = candidates ^ selected; rest != 0; rest &= rest - 1) {
      int order = getCursor(rest).compareKeys(getCursor(selected));
      if (order <= 0) {
        selected = (order == 0 ? selected : 0) | Integer.lowestOneBit(rest);
      }
    }
    return selected;
  }

  /** Writes the lowest key, and advances the inputs that stand at it. */
  private void mergeKey(EntryConsumer target) {
    int candidates = findLowestHashes();
    int holders = Integer.bitCount(candidates) == 1 ? candidates : selectLowestKey(candidates);
    EntryCursor entry = getCursor(holders);
    if (entry.hasKeyIn(keptKeys)) {
      writeKey(holders, entry, target);
    }
    for (int rest = holders; rest != 0; rest &= rest - 1) {
      advanceInput(Integer.numberOfTrailingZeros(rest));
    }
  }

  private void writeKey(int holders, EntryCursor entry, EntryConsumer target) {
    long hash = hashes[Integer.numberOfTrailingZeros(holders)];
    if (entry.isDelta() && (includesOldestRun || Integer.bitCount(holders) > 1)) {
      entry.readValue(merger, mergedValue, mergedBlobs);
      boolean isDelta = true;
      for (int older = holders & (holders - 1); older != 0 && isDelta; older &= older - 1) {
        getCursor(older).readValue(merger, entryValue, entryBlobs);
        merger.merge(mergedValue, 0, entryValue, 0);
        merger.mergeBlobs(mergedBlobs, entryBlobs, 0);
        isDelta = getCursor(older).isDelta();
      }
      if (keptWords != null && !keptWords.test(mergedValue)) {
        return;
      }
      if (merger.isErased(mergedValue, 0)) {
        Arrays.fill(mergedBlobs, null);
      }
      mergedEntry.clear();
      mergedEntryWriter.writeKey(
          entry.getArray(),
          entry.getKeyOffset(),
          entry.getKeyLength(),
          isDelta && !includesOldestRun,
          mergedBlobs);
      mergedEntryWriter.writeValue(
          mergedValue, 0, merger.getOriginalWidth(), mergedValue.length, mergedBlobs);
      target.addEntry(hash, mergedEntry.getArray(), 0, mergedEntry.size());
    } else if (keptWords == null || matchesWords(entry, keptWords)) {
      entry.copyEntry(hash, target);
    }
  }

  private boolean matchesWords(EntryCursor entry, Predicate<long[]> filter) {
    entry.readValue(merger, entryValue, entryBlobs);
    return filter.test(entryValue);
  }

  private void advanceInput(int input) {
    EntryCursor cursor = cursors[input];
    if (cursor.advanceEntry()) {
      hashes[input] = cursor.hashKey();
    } else {
      hashes[input] = Long.MAX_VALUE;
      inputsWithEntry &= ~(1 << input);
    }
  }

  /** Returns the cursor of the newest input in {@code mask}. */
  private EntryCursor getCursor(int mask) {
    return cursors[Integer.numberOfTrailingZeros(mask)];
  }
}
