package dev.braid.core.origin;

import dev.braid.base.runtime.LogPosition;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.TaskId;
import dev.braid.core.metadata.SourceMetadata;
import dev.braid.core.metadata.StoredLeaderEpochs;
import dev.braid.core.routing.HotSetHistory;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What the base checkpoints cover of one source's partition. Its size is independent of the number
 * of receivers.
 */
final class PartitionCoverage {

  private static final int MAX_NAMED_TASKS = 8;

  private record Cursor(long offset, TaskId receiver) {}

  private static final Comparator<Cursor> CURSOR_ORDER =
      Comparator.comparingLong(Cursor::offset).thenComparingInt(cursor -> cursor.receiver().pack());

  private final PartitionGaps inheritedGaps;

  /** Sorted, with at most one element more than a loss names. */
  private final List<Cursor> lowestCursors = new ArrayList<>();

  /** For each leader epoch, the Kafka offset after the last record that was read in it. */
  private final Int2LongMap readOffsets = new Int2LongOpenHashMap(2);

  private long highestCursor;
  private long sourcePosition;
  private HotSetHistory hotSets = HotSetHistory.createEmpty();

  PartitionCoverage(PartitionGaps inheritedGaps) {
    this.inheritedGaps = inheritedGaps;
    recordKafkaPosition(0, RecordBatch.UNKNOWN_LEADER_EPOCH);
    inheritedGaps.findLastGap().ifPresent(this::recordGapEnds);
  }

  void recordReceiver(TaskId receiver, long cursor, int leaderEpoch) {
    highestCursor = Math.max(highestCursor, cursor);
    recordPosition(cursor, leaderEpoch);
    if (lowestCursors.size() > MAX_NAMED_TASKS) {
      if (cursor >= lowestCursors.get(MAX_NAMED_TASKS).offset()) {
        return;
      }
      lowestCursors.remove(MAX_NAMED_TASKS);
    }
    lowestCursors.add(new Cursor(cursor, receiver));
    lowestCursors.sort(CURSOR_ORDER);
  }

  void recordSource(SourceMetadata source) {
    sourcePosition = source.offsets().position();
    hotSets = source.hotKeys().history();
    recordPosition(sourcePosition, RecordBatch.UNKNOWN_LEADER_EPOCH);
    List<StoredLeaderEpochs.Range> ranges = source.leaderEpochs().ranges();
    for (int index = 0; index < ranges.size(); index++) {
      long endOffset =
          index + 1 < ranges.size()
              ? ranges.get(index + 1).startOffset()
              : source.leaderEpochs().endOffset();
      recordPosition(endOffset, ranges.get(index).leaderEpoch());
    }
  }

  /**
   * Records that the original has read the record before {@code kafkaOffset} in {@code
   * leaderEpoch}.
   */
  void recordKafkaPosition(long kafkaOffset, int leaderEpoch) {
    readOffsets.mergeLong(leaderEpoch, kafkaOffset, Math::max);
  }

  PartitionGaps getInheritedGaps() {
    return inheritedGaps;
  }

  /** Returns the last position in each leader epoch. The unknown epoch is always among them. */
  List<LogPosition> listReadPositions() {
    return readOffsets
        .keySet()
        .intStream()
        .sorted()
        .mapToObj(epoch -> new LogPosition(readOffsets.get(epoch), epoch))
        .toList();
  }

  long getLowestCursor() {
    return lowestCursors.get(0).offset();
  }

  long getHighestCursor() {
    return highestCursor;
  }

  long getSourcePosition() {
    return sourcePosition;
  }

  HotSetHistory getHotSets() {
    return hotSets;
  }

  /**
   * Returns the receivers that lack a part of {@code [fromOffset, toOffset)}. If they are too many
   * to name, the one entry has {@code fromOffset} and no task.
   */
  Map<Long, List<TaskId>> groupReceiversByFirstLostOffset(long fromOffset, long toOffset) {
    List<Cursor> cursors =
        lowestCursors.stream().filter(cursor -> cursor.offset() < toOffset).toList();
    return cursors.size() > MAX_NAMED_TASKS
        ? Map.of(fromOffset, List.of())
        : cursors.stream()
            .collect(
                Collectors.groupingBy(
                    cursor -> Math.max(fromOffset, cursor.offset()),
                    TreeMap::new,
                    Collectors.mapping(Cursor::receiver, Collectors.toUnmodifiableList())));
  }

  private void recordPosition(long offset, int leaderEpoch) {
    if (inheritedGaps.skipOmitted(offset - 1) < offset) {
      recordKafkaPosition(JobOffsets.toKafkaOffset(offset), leaderEpoch);
    }
  }

  private void recordGapEnds(AcceptedGap gap) {
    if (gap.leaderEpoch() != null) {
      recordKafkaPosition(JobOffsets.toKafkaOffset(gap.fromOffset()), gap.leaderEpoch());
    }
    recordKafkaPosition(
        JobOffsets.toKafkaOffset(gap.toOffset()),
        Objects.requireNonNullElse(gap.endLeaderEpoch(), RecordBatch.UNKNOWN_LEADER_EPOCH));
  }
}
