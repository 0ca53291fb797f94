package dev.braid.simulation.kafka;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.BatchStatus;
import dev.braid.core.connector.RecordBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One partition of the input topic. At most one transaction is open at a time, and records of other
 * producers may lie between its records.
 */
public final class InputLog {
  private static final int PHASE_OFFSET_COUNT = 37;

  /** The value at each offset; null for a transaction marker or an aborted record. */
  private final List<byte @Nullable []> values = new ArrayList<>();

  private final List<Integer> leaderEpochs = new ArrayList<>();

  /** Each offset is a batch, whose checksum is the number of the append that has written it. */
  private final List<Integer> checksums = new ArrayList<>();

  private final List<Integer> openTransactionOffsets = new ArrayList<>();
  private final Set<Runnable> appendListeners = new LinkedHashSet<>();
  private final BitSet unreadableOffsets = new BitSet();
  private long startOffset;
  private boolean permitsUncleanElection;
  private int leaderEpoch;
  private int appendCount;
  private boolean hasSlowPhases;

  /** Creates a log whose records before {@code startOffset} were deleted. */
  InputLog(int startOffset) {
    this.startOffset = startOffset;
    values.addAll(Collections.nCopies(startOffset, null));
    leaderEpochs.addAll(Collections.nCopies(startOffset, leaderEpoch));
    checksums.addAll(Collections.nCopies(startOffset, 0));
  }

  public long getStartOffset() {
    return startOffset;
  }

  public long getStableOffset() {
    return hasOpenTransaction() ? openTransactionOffsets.get(0) : values.size();
  }

  public long getEndOffset() {
    return values.size();
  }

  /** Returns the values of the records from {@code fromOffset} on. */
  public List<byte[]> listValues(int fromOffset) {
    List<byte[]> recordValues = new ArrayList<>();
    for (byte[] value : values.subList(fromOffset, values.size())) {
      if (value != null) {
        recordValues.add(value);
      }
    }
    return recordValues;
  }

  public boolean hasOpenTransaction() {
    return !openTransactionOffsets.isEmpty();
  }

  /** Appends a record. A transactional one joins the open transaction or begins one. */
  public void appendRecord(byte[] value, boolean isTransactional) {
    if (isTransactional) {
      openTransactionOffsets.add(values.size());
    }
    appendValue(value);
  }

  /** Appends the marker that commits or aborts the open transaction. */
  public void endTransaction(boolean isCommitted) {
    if (!isCommitted) {
      openTransactionOffsets.forEach(offset -> values.set(offset, null));
    }
    openTransactionOffsets.clear();
    appendValue(null);
  }

  /** Deletes the records before {@code offset}, and returns how many offsets that removed. */
  public long deleteRecordsBefore(long offset) {
    long deletedCount = Math.max(0, Math.min(offset, getStableOffset()) - startOffset);
    startOffset += deletedCount;
    return deletedCount;
  }

  public void enableUncleanElection() {
    permitsUncleanElection = true;
  }

  boolean permitsUncleanElection() {
    return permitsUncleanElection;
  }

  /** Loses the acknowledged records from {@code offset} on, as an unclean leader election does. */
  public void truncateAt(int offset) {
    restoreCopy(offset);
    electLeader();
  }

  /**
   * Returns to a copy that ends at {@code offset}, and writes later records in the present leader
   * epoch: the restored controller has issued it again, or the copy is a memory snapshot.
   */
  public void restoreCopy(int offset) {
    checksums.subList(offset, checksums.size()).clear();
    values.subList(offset, values.size()).clear();
    leaderEpochs.subList(offset, leaderEpochs.size()).clear();
    unreadableOffsets.clear(offset, Integer.MAX_VALUE);
  }

  /** Like {@link #restoreCopy(int)}, for a controller that has reached only {@code copiedEpoch}. */
  public void restoreCopy(int offset, int copiedEpoch) {
    restoreCopy(offset);
    leaderEpoch = copiedEpoch;
  }

  /** Returns an action that elects a replica whose log has stayed as this one is now. */
  public Runnable detachReplica() {
    List<byte @Nullable []> replicaValues = new ArrayList<>(values);
    List<Integer> replicaEpochs = List.copyOf(leaderEpochs);
    List<Integer> replicaChecksums = List.copyOf(checksums);
    return () -> {
      truncateAt(0);
      values.addAll(replicaValues);
      leaderEpochs.addAll(replicaEpochs);
      checksums.addAll(replicaChecksums);
    };
  }

  public int getLeaderEpoch() {
    return leaderEpoch;
  }

  int findEpochEnd(int epoch) {
    int endOffset = leaderEpochs.size();
    while (endOffset > 0 && leaderEpochs.get(endOffset - 1) > epoch) {
      endOffset--;
    }
    return endOffset;
  }

  /** Makes readers fail in {@code [fromOffset, toOffset)}, as at a malformed batch. */
  public void makeUnreadable(int fromOffset, int toOffset) {
    unreadableOffsets.set(fromOffset, toOffset);
  }

  public void makeAllReadable() {
    unreadableOffsets.clear();
  }

  /**
   * Makes the timestamps of every second range of offsets a second apart, which is too slow for a
   * key to be hot. Otherwise all are equal. Must be called before the first read.
   */
  public void enableSlowPhases() {
    hasSlowPhases = true;
  }

  /** Writes later records in a new leader epoch. */
  public void electLeader() {
    leaderEpoch++;
  }

  /** Runs {@code listener} once, after the next append. */
  void awaitAppend(Runnable listener) {
    appendListeners.add(listener);
  }

  BatchChecksum getChecksum(long offset) {
    return new BatchChecksum(offset, leaderEpochs.get((int) offset), checksums.get((int) offset));
  }

  BatchStatus compareBatch(BatchChecksum checksum) {
    long offset = checksum.lastOffset();
    if (offset < startOffset) {
      return BatchStatus.DELETED;
    }
    if (offset >= getStableOffset()) {
      return leaderEpoch > checksum.leaderEpoch() ? BatchStatus.INCOMPARABLE : BatchStatus.MISSING;
    }
    if (unreadableOffsets.get((int) offset)
        || leaderEpochs.get((int) offset) > checksum.leaderEpoch()) {
      return BatchStatus.INCOMPARABLE;
    }
    return getChecksum(offset).equals(checksum) ? BatchStatus.PRESENT : BatchStatus.REPLACED;
  }

  RecordBatch readBatch(long fromOffset, int lastLeaderEpoch, int maxOffsetCount) {
    int epochEndOffset = findEpochEnd(lastLeaderEpoch);
    if (lastLeaderEpoch != RecordBatch.UNKNOWN_LEADER_EPOCH && epochEndOffset < fromOffset) {
      throw new PermanentFailureException(
          "the log was truncated below offset " + fromOffset,
          Diagnosis.ofRange(Diagnosis.Kind.TRUNCATED, epochEndOffset, epochEndOffset));
    }
    if (fromOffset < startOffset || fromOffset > getEndOffset()) {
      throw new PermanentFailureException(
          "offset " + fromOffset + " is outside [" + startOffset + ", " + getEndOffset() + "]",
          Diagnosis.ofRange(
              fromOffset < startOffset ? Diagnosis.Kind.DELETED : Diagnosis.Kind.DIVERGED,
              fromOffset,
              startOffset));
    }
    if (unreadableOffsets.get((int) fromOffset)) {
      throw new PermanentFailureException(
          "offset " + fromOffset + " is unreadable",
          Diagnosis.ofRange(
              Diagnosis.Kind.UNREADABLE,
              fromOffset,
              unreadableOffsets.nextClearBit((int) fromOffset)));
    }
    long limitOffset = Math.min(getStableOffset(), fromOffset + maxOffsetCount);
    int batchEpoch = fromOffset < limitOffset ? leaderEpochs.get((int) fromOffset) : leaderEpoch;
    long toOffset = fromOffset;
    while (toOffset < limitOffset
        && !unreadableOffsets.get((int) toOffset)
        && leaderEpochs.get((int) toOffset) == batchEpoch) {
      toOffset++;
    }
    int capacity = (int) (toOffset - fromOffset);
    long[] offsets = new long[capacity];
    byte[][] arrays = new byte[capacity][];
    int[] lengths = new int[capacity];
    int recordCount = 0;
    for (long offset = fromOffset; offset < toOffset; offset++) {
      byte[] value = values.get((int) offset);
      if (value != null) {
        offsets[recordCount] = offset;
        arrays[recordCount] = value;
        lengths[recordCount++] = value.length;
      }
    }
    return new RecordBatch(
        fromOffset,
        toOffset,
        batchEpoch,
        recordCount,
        offsets,
        Arrays.stream(offsets).map(this::computeTimestamp).toArray(),
        arrays,
        new int[capacity],
        lengths);
  }

  private long computeTimestamp(long offset) {
    long phase = hasSlowPhases ? offset / PHASE_OFFSET_COUNT : 0;
    return 1000 * (phase % 2 == 1 ? offset : phase * PHASE_OFFSET_COUNT);
  }

  private void appendValue(byte @Nullable [] value) {
    values.add(value);
    leaderEpochs.add(leaderEpoch);
    checksums.add(++appendCount);
    List<Runnable> listeners = List.copyOf(appendListeners);
    appendListeners.clear();
    listeners.forEach(Runnable::run);
  }
}
