package dev.braid.core.source;

import static dev.braid.core.connector.RecordBatch.UNKNOWN_LEADER_EPOCH;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.LogPosition;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.metadata.StoredLeaderEpochs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The Kafka leader epoch of each offset that a source has read and may still replay. It reveals a
 * partition that was truncated and has regrown, because the reused offsets have a later epoch. See
 * journal/input-truncation.md.
 */
final class LeaderEpochHistory {
  /** Beyond this, the oldest ranges become unknown, and are no longer checked. */
  private static final int MAX_RANGE_COUNT = 1024;

  private final String partitionName;

  /** Each range ends where the next one starts, and the last one at {@link #endOffset}. */
  private final LongArrayList startOffsets = new LongArrayList();

  private final IntArrayList leaderEpochs = new IntArrayList();
  private long endOffset;
  private List<AcceptedGap> truncations = List.of();

  /** The lowest leader epoch that an unread record from {@link #minEpochOffset} on may have. */
  private int minNextEpoch = UNKNOWN_LEADER_EPOCH;

  private long minEpochOffset;

  /** Creates a history that knows no offset. */
  LeaderEpochHistory(String partitionName) {
    this.partitionName = partitionName;
  }

  /** Makes {@link #checkBatch} refuse the records that the job had read before these gaps. */
  void setTruncations(List<AcceptedGap> truncations) {
    this.truncations = truncations;
  }

  void restoreFrom(StoredLeaderEpochs stored) {
    endOffset = stored.endOffset();
    for (StoredLeaderEpochs.Range range : stored.ranges()) {
      startOffsets.add(range.startOffset());
      leaderEpochs.add(range.leaderEpoch());
    }
  }

  StoredLeaderEpochs captureState() {
    return new StoredLeaderEpochs(
        endOffset,
        IntStream.range(0, startOffsets.size())
            .mapToObj(
                range ->
                    new StoredLeaderEpochs.Range(
                        startOffsets.getLong(range), leaderEpochs.getInt(range)))
            .toList());
  }

  /** Returns the leader epoch of {@code cursor - 1}, or {@code UNKNOWN_LEADER_EPOCH}. */
  int findEpochBefore(long cursor) {
    int range = startOffsets.size() - 1;
    while (range >= 0 && startOffsets.getLong(range) >= cursor) {
      range--;
    }
    return range < 0 || cursor > endOffset ? UNKNOWN_LEADER_EPOCH : leaderEpochs.getInt(range);
  }

  /** Returns the check of the last record whose leader epoch is known. */
  TruncationCheck createCheck() {
    long offset = endOffset;
    for (int range = startOffsets.size() - 1; range >= 0; range--) {
      if (leaderEpochs.getInt(range) != UNKNOWN_LEADER_EPOCH) {
        return new TruncationCheck(offset, leaderEpochs.getInt(range));
      }
      offset = startOffsets.getLong(range);
    }
    return TruncationCheck.NONE;
  }

  /**
   * Makes {@link #appendBatch} refuse unread records from before {@code leaderEpoch}, except those
   * before {@code fromOffset}.
   */
  void requireEpoch(int leaderEpoch, long fromOffset) {
    minEpochOffset = fromOffset;
    minNextEpoch = Math.max(minNextEpoch, leaderEpoch);
  }

  /** Checks and records the live reader's next batch. */
  void appendBatch(RecordBatch batch) {
    checkBatch(batch);
    if (batch.toOffset() <= endOffset) {
      return;
    }
    checkEpochDoesNotFall(batch);
    appendRange(batch.fromOffset(), batch.leaderEpoch());
    endOffset = batch.toOffset();
  }

  /** Checks and records offsets that were read in any order. */
  void insertRange(long fromOffset, long toOffset, int leaderEpoch) {
    if (leaderEpoch == UNKNOWN_LEADER_EPOCH) {
      return;
    }
    checkRange(fromOffset, toOffset, leaderEpoch);
    NavigableMap<Long, Integer> ranges = new TreeMap<>(Map.of(0L, UNKNOWN_LEADER_EPOCH));
    for (int range = 0; range < startOffsets.size(); range++) {
      ranges.put(startOffsets.getLong(range), leaderEpochs.getInt(range));
    }
    ranges.put(endOffset, UNKNOWN_LEADER_EPOCH);
    ranges.put(toOffset, findEpochBefore(toOffset + 1));
    Set<Long> replacedStarts = ranges.subMap(fromOffset, false, toOffset, false).keySet();
    replacedStarts.forEach(rangeEnd -> checkCursor(rangeEnd, leaderEpoch));
    replacedStarts.clear();
    ranges.put(fromOffset, leaderEpoch);
    long newEndOffset = Math.max(endOffset, toOffset);
    clear();
    ranges.headMap(newEndOffset).forEach(this::appendRange);
    endOffset = newEndOffset;
  }

  LeaderEpochHistory copyHistory() {
    LeaderEpochHistory copy = new LeaderEpochHistory(partitionName);
    copy.startOffsets.addAll(startOffsets);
    copy.leaderEpochs.addAll(leaderEpochs);
    copy.endOffset = endOffset;
    return copy;
  }

  /**
   * Throws if {@code batch} has other records than were read at its offsets before, or records that
   * were read in an earlier generation.
   */
  void checkBatch(RecordBatch batch) {
    truncations.forEach(gap -> checkNotRestored(batch, gap));
    checkRange(batch.fromOffset(), batch.toOffset(), batch.leaderEpoch());
  }

  /** Throws if {@code cursor - 1} was read in another epoch than {@code leaderEpoch}. */
  void checkCursor(long cursor, int leaderEpoch) {
    int knownEpoch = findClosestPossibleEpoch(cursor, leaderEpoch);
    if (knownEpoch != leaderEpoch && Math.min(knownEpoch, leaderEpoch) != UNKNOWN_LEADER_EPOCH) {
      throw new PermanentFailureException(
          "%s was truncated and has regrown: the job read offset %d in leader epochs %d and %d"
              .formatted(
                  partitionName,
                  cursor - 1,
                  Math.min(knownEpoch, leaderEpoch),
                  Math.max(knownEpoch, leaderEpoch)),
          Diagnosis.ofKind(Diagnosis.Kind.DIVERGED)
              .withLastRead(
                  new TruncationCheck(cursor, Math.min(knownEpoch, leaderEpoch)).toLogPosition()));
    }
  }

  /** Discards the ranges that no cursor at {@code offset} or later needs. */
  void discardBefore(long offset) {
    while (startOffsets.size() > 1 && startOffsets.getLong(1) < offset) {
      discardOldestRange();
    }
  }

  /** Makes the epochs from {@code offset} on unknown. A backfill still checks the earlier ones. */
  void discardFrom(long offset) {
    while (!startOffsets.isEmpty() && startOffsets.topLong() >= offset) {
      startOffsets.popLong();
      leaderEpochs.popInt();
    }
    if (startOffsets.isEmpty()) {
      clear();
      return;
    }
    endOffset = Math.min(endOffset, offset);
    startOffsets.add(endOffset);
    leaderEpochs.add(UNKNOWN_LEADER_EPOCH);
  }

  /** Forgets all offsets, so that none of those read so far is checked again. */
  void clear() {
    startOffsets.clear();
    leaderEpochs.clear();
    endOffset = 0;
  }

  /** Leader epochs never fall, so known ranges also bound the epochs of unknown offsets. */
  private int findClosestPossibleEpoch(long cursor, int leaderEpoch) {
    if (!startOffsets.isEmpty() && cursor <= startOffsets.getLong(0)) {
      return Math.min(leaderEpoch, leaderEpochs.getInt(0));
    }
    int knownEpoch = findEpochBefore(cursor);
    if (knownEpoch != UNKNOWN_LEADER_EPOCH) {
      return knownEpoch;
    }
    int possibleEpoch = leaderEpoch;
    for (int range = 0;
        range < startOffsets.size() && startOffsets.getLong(range) < cursor;
        range++) {
      possibleEpoch = Math.max(possibleEpoch, leaderEpochs.getInt(range));
    }
    return possibleEpoch;
  }

  /**
   * Within one log, leader epochs never fall. So a lower one is from a log that was lost before.
   */
  private void checkEpochDoesNotFall(RecordBatch batch) {
    int requiredEpoch = batch.toOffset() > minEpochOffset ? minNextEpoch : UNKNOWN_LEADER_EPOCH;
    int minEpoch =
        leaderEpochs.isEmpty() ? requiredEpoch : Math.max(requiredEpoch, leaderEpochs.topInt());
    if (batch.leaderEpoch() != UNKNOWN_LEADER_EPOCH && batch.leaderEpoch() < minEpoch) {
      throw new PermanentFailureException(
          "%s has offset %d of leader epoch %d after leader epoch %d, so records that the job counted before a truncation may be there again"
              .formatted(
                  partitionName,
                  JobOffsets.toKafkaOffset(batch.fromOffset()),
                  batch.leaderEpoch(),
                  minEpoch),
          Diagnosis.ofRange(Diagnosis.Kind.DIVERGED, 0, AcceptedGap.UNKNOWN_READ_OFFSET));
    }
  }

  private void checkNotRestored(RecordBatch batch, AcceptedGap truncation) {
    LogPosition lastRead = truncation.findLastRead().orElseThrow();
    long kafkaOffset = JobOffsets.toKafkaOffset(batch.fromOffset());
    if (batch.fromOffset() >= truncation.toOffset()
        && batch.toOffset() > batch.fromOffset()
        && kafkaOffset < lastRead.offset()
        && batch.leaderEpoch() != UNKNOWN_LEADER_EPOCH
        && batch.leaderEpoch() <= lastRead.leaderEpoch()) {
      throw new PermanentFailureException(
          "%s has offset %d of leader epoch %d again, which the job had read before a truncation removed it"
              .formatted(partitionName, kafkaOffset, batch.leaderEpoch()),
          Diagnosis.ofRange(Diagnosis.Kind.DIVERGED, 0, lastRead.offset()));
    }
  }

  private void checkRange(long fromOffset, long toOffset, int leaderEpoch) {
    if (fromOffset < endOffset) {
      checkCursor(Math.min(toOffset, endOffset), leaderEpoch);
    }
  }

  private void appendRange(long fromOffset, int leaderEpoch) {
    if (leaderEpochs.isEmpty() || leaderEpochs.topInt() != leaderEpoch) {
      if (leaderEpochs.size() == MAX_RANGE_COUNT) {
        discardOldestRange();
      }
      startOffsets.add(fromOffset);
      leaderEpochs.add(leaderEpoch);
    }
  }

  private void discardOldestRange() {
    startOffsets.removeLong(0);
    leaderEpochs.removeInt(0);
  }
}
