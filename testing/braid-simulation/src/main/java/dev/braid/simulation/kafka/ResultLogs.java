package dev.braid.simulation.kafka;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.InputPosition;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.simulation.runtime.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The result partitions of one sink task, and the broker's state of its transactional id. */
public final class ResultLogs {
  private record ResultRecord(
      int partitionIndex, long offset, byte[] key, byte[] value, byte[] inputPositions) {}

  private static final byte[] NO_POSITIONS = new byte[0];

  private final int sink;
  private final String topicId;
  private final int[] partitions;
  private final long[] startOffsets;
  private final long[] endOffsets;
  private final SimulatedKafka.ResultListener listener;
  private final List<ResultRecord> committedRecords = new ArrayList<>();
  private final List<ResultRecord> openRecords = new ArrayList<>();

  /** For each partition, the offset at which each of its leader epochs starts. */
  private final List<NavigableMap<Integer, Long>> epochStartOffsets = new ArrayList<>();

  /** The checksums of each partition's markers, by the offset after each. */
  private final List<NavigableMap<Long, Integer>> markerChecksums = new ArrayList<>();

  private boolean hasMarkerChecksums;
  private int markerCount;
  private int producerEpoch;

  /** The partitions whose leader has changed during the open transaction. */
  private final BitSet partitionsWithNewLeader = new BitSet();

  ResultLogs(JobTopology job, TaskId sinkTask, SimulatedKafka.ResultListener listener) {
    ResultTopic topic = job.results().get(sinkTask.stage());
    this.sink = sinkTask.stage();
    this.partitions = topic.listPartitions(sinkTask.index());
    this.startOffsets = Arrays.stream(partitions).mapToLong(topic.startOffsets()::get).toArray();
    this.endOffsets = startOffsets.clone();
    this.topicId = topic.topicId();
    this.listener = listener;
    Arrays.stream(partitions)
        .forEach(unused -> epochStartOffsets.add(new TreeMap<>(Map.of(0, 0L))));
    Arrays.stream(partitions).forEach(unused -> markerChecksums.add(new TreeMap<>()));
  }

  public int getPartitionCount() {
    return partitions.length;
  }

  public long getEndOffset(int partitionIndex) {
    return endOffsets[partitionIndex];
  }

  /**
   * Gives a partition a new leader that lacks its last {@code lostOffsetCount} offsets. Like any
   * follower, it knows only the leader epochs that have records. Returns the number of committed
   * records that are lost.
   */
  public long electLeader(int partitionIndex, long lostOffsetCount) {
    long lostCount = truncateLog(partitionIndex, lostOffsetCount);
    long endOffset = endOffsets[partitionIndex];
    partitionsWithNewLeader.set(partitionIndex, hasOpenTransaction());
    NavigableMap<Integer, Long> epochs = epochStartOffsets.get(partitionIndex);
    int nextEpoch = epochs.lastKey() + 1;
    epochs.values().removeIf(startOffset -> startOffset >= endOffset);
    epochs.put(nextEpoch, endOffset);
    return lostCount;
  }

  /**
   * Returns a partition to a copy that lacks its last {@code lostOffsetCount} offsets, under the
   * same leader epoch. The restored transaction coordinator refuses the current producer epoch.
   */
  public void restoreCopy(int partitionIndex, long lostOffsetCount) {
    truncateLog(partitionIndex, lostOffsetCount);
    producerEpoch++;
  }

  /** Like {@link #restoreCopy}, but the transaction coordinator is on another broker. */
  public void restoreLeaderSnapshot(int partitionIndex, long lostOffsetCount) {
    truncateLog(partitionIndex, lostOffsetCount);
  }

  /** Lets sinks look up markers. Without it, their positions are those of release 0.5.0. */
  public void enableMarkerChecksums() {
    hasMarkerChecksums = true;
  }

  /** Makes every offset below a partition's last marker look as if compaction had removed it. */
  public void compactMarkers(int partitionIndex) {
    NavigableMap<Long, Integer> checksums = markerChecksums.get(partitionIndex);
    for (long offset = 1; offset < checksums.lastKey(); offset++) {
      checksums.put(offset, ResultWriter.COMPACTED_BATCH);
    }
  }

  /** Appends a marker, as a transaction does that ends with or without records. */
  public void appendMarker(int partitionIndex) {
    markerChecksums.get(partitionIndex).put(++endOffsets[partitionIndex], ++markerCount);
  }

  private long truncateLog(int partitionIndex, long lostOffsetCount) {
    long endOffset =
        Math.max(startOffsets[partitionIndex], endOffsets[partitionIndex] - lostOffsetCount);
    Predicate<ResultRecord> isLost =
        record -> record.partitionIndex() == partitionIndex && record.offset() >= endOffset;
    long lostCount = committedRecords.stream().filter(isLost).count();
    committedRecords.removeIf(isLost);
    openRecords.removeIf(isLost);
    endOffsets[partitionIndex] = endOffset;
    markerChecksums.get(partitionIndex).tailMap(endOffset, false).clear();
    return lostCount;
  }

  /**
   * Appends the first row of the last record's key again, as a copy of the store does that has
   * accepted a loss, and removes that key's other records, as a compaction does.
   */
  public void lowerLastRow() {
    byte[] key = committedRecords.get(committedRecords.size() - 1).key();
    Predicate<ResultRecord> hasKey = record -> Arrays.equals(record.key(), key);
    ResultRecord first = committedRecords.stream().filter(hasKey).findFirst().orElseThrow();
    committedRecords.removeIf(hasKey);
    int partitionIndex = first.partitionIndex();
    committedRecords.add(
        new ResultRecord(
            partitionIndex, endOffsets[partitionIndex]++, key, first.value(), NO_POSITIONS));
  }

  /** Appends a marker to each partition, as the fencing transaction of a real producer does. */
  public void appendMarkers() {
    Arrays.setAll(endOffsets, index -> endOffsets[index] + 1);
  }

  /** Deletes all offsets, as the topic's retention does. No transaction may be open. */
  public void deleteRecords() {
    committedRecords.clear();
    System.arraycopy(endOffsets, 0, startOffsets, 0, endOffsets.length);
  }

  /** Returns the positions in the last committed record that has any. */
  public List<InputPosition> readLastInputPositions() {
    return committedRecords.stream()
        .map(ResultRecord::inputPositions)
        .filter(positions -> positions.length > 0)
        .reduce((earlier, later) -> later)
        .map(positions -> InputPosition.readList(new ByteReader(positions)))
        .orElse(List.of());
  }

  public int getCommittedRecordCount() {
    return committedRecords.size();
  }

  /**
   * Removes the positions of the first {@code recordCount} committed records. An earlier release
   * wrote none, and a compaction can remove the records that have them.
   */
  public void removeInputPositions(int recordCount) {
    committedRecords
        .subList(0, recordCount)
        .replaceAll(
            record ->
                new ResultRecord(
                    record.partitionIndex(),
                    record.offset(),
                    record.key(),
                    record.value(),
                    NO_POSITIONS));
  }

  /** Shows all committed records to the listener again. */
  void replayRecords() {
    committedRecords.forEach(this::notifyListener);
  }

  String getTopicId() {
    return topicId;
  }

  long[] copyEndOffsets() {
    return endOffsets.clone();
  }

  boolean hasOpenTransaction() {
    return !openRecords.isEmpty();
  }

  boolean isFenced(int epoch) {
    return epoch != producerEpoch;
  }

  /**
   * Aborts the open transaction, fences all earlier producers and returns the new one's epoch. A
   * partition whose leader has changed loses the abort marker, and the writer frees it with a
   * commit.
   */
  int initializeProducer() {
    openRecords.stream()
        .filter(record -> partitionsWithNewLeader.get(record.partitionIndex()))
        .forEach(this::commitRecord);
    endTransaction();
    return ++producerEpoch;
  }

  void appendBatch(ResultBatch batch) {
    Map<Integer, Integer> remainingCounts = new HashMap<>();
    batch.readRecords(
        (partition, bytes, keyOffset, keyLength, valueOffset, valueLength) ->
            remainingCounts.merge(partition, 1, Integer::sum));
    batch.readRecords(
        (partition, bytes, keyOffset, keyLength, valueOffset, valueLength) ->
            appendRecord(
                partition,
                Arrays.copyOfRange(bytes, keyOffset, keyOffset + keyLength),
                Arrays.copyOfRange(bytes, valueOffset, valueOffset + valueLength),
                remainingCounts.merge(partition, -1, Integer::sum) == 0
                    ? batch.getInputPositions()
                    : NO_POSITIONS));
  }

  private void appendRecord(int partition, byte[] key, byte[] value, byte[] inputPositions) {
    int partitionIndex = Arrays.binarySearch(partitions, partition);
    if (partitionIndex < 0) {
      throw new Violation(
          SimulatedKafka.class,
          "the owner of partitions %s wrote to partition %d"
              .formatted(Arrays.toString(partitions), partition));
    }
    openRecords.add(
        new ResultRecord(partitionIndex, endOffsets[partitionIndex]++, key, value, inputPositions));
  }

  /**
   * Appends the records of {@code batch} with indexes in {@code [fromIndex, toIndex)} without a
   * transaction, so that consumers get them at once and no marker follows.
   */
  void appendVisibleRecords(ResultBatch batch, int fromIndex, int toIndex) {
    ResultBatch part = new ResultBatch();
    part.setInputPositions(batch.getInputPositions());
    int[] nextIndex = {0};
    batch.readRecords(
        (partition, bytes, keyOffset, keyLength, valueOffset, valueLength) -> {
          int index = nextIndex[0]++;
          if (index >= fromIndex && index < toIndex) {
            ByteWriter value = new ByteWriter();
            value.writeBytes(bytes, valueOffset, valueLength);
            part.addRecord(partition, bytes, keyOffset, keyLength, value);
          }
        });
    appendBatch(part);
    openRecords.forEach(this::commitRecord);
    openRecords.clear();
  }

  void commitTransaction() {
    openRecords.forEach(this::commitRecord);
    endTransaction();
  }

  long scanRecords(long[] fromOffsets, long[] toOffsets, ResultWriter.RecordVisitor visitor) {
    for (int index = 0; index < partitions.length && visitor.needsAllRecords(); index++) {
      if (fromOffsets[index] < Math.min(toOffsets[index], startOffsets[index])) {
        throw new PermanentFailureException(
            "offset %d of result partition %d was deleted"
                .formatted(fromOffsets[index], partitions[index]),
            Diagnosis.ofRange(Diagnosis.Kind.DELETED, fromOffsets[index], startOffsets[index]));
      }
    }
    long recordCount = 0;
    for (ResultRecord record : committedRecords) {
      if (record.offset() >= fromOffsets[record.partitionIndex()]
          && record.offset() < toOffsets[record.partitionIndex()]) {
        visitor.visitRecord(record.key(), record.value());
        if (record.inputPositions().length > 0) {
          visitor.visitInputPositions(record.inputPositions());
        }
        recordCount++;
      }
    }
    return recordCount;
  }

  ResultPosition findEpochEnds(int[] leaderEpochs) {
    long[] offsets = new long[partitions.length];
    int[] foundEpochs = new int[partitions.length];
    for (int index = 0; index < partitions.length; index++) {
      NavigableMap<Integer, Long> epochs = epochStartOffsets.get(index);
      Map.Entry<Integer, Long> next = epochs.higherEntry(leaderEpochs[index]);
      offsets[index] = next == null ? endOffsets[index] : next.getValue();
      foundEpochs[index] =
          Objects.requireNonNullElse(epochs.floorKey(leaderEpochs[index]), leaderEpochs[index]);
    }
    return new ResultPosition(offsets, foundEpochs);
  }

  int[] findMarkerChecksums(long[] offsets) {
    int[] checksums = new int[offsets.length];
    Arrays.setAll(
        checksums,
        index ->
            hasMarkerChecksums && offsets[index] > 0 && offsets[index] <= endOffsets[index]
                ? markerChecksums.get(index).getOrDefault(offsets[index], ResultWriter.DATA_BATCH)
                : ResultPosition.NO_MARKER);
    return checksums;
  }

  private void commitRecord(ResultRecord record) {
    committedRecords.add(record);
    notifyListener(record);
  }

  private void notifyListener(ResultRecord record) {
    listener.handleResult(sink, partitions[record.partitionIndex()], record.key(), record.value());
  }

  /** Appends a marker to each partition of the open transaction. */
  private void endTransaction() {
    openRecords.stream()
        .mapToInt(ResultRecord::partitionIndex)
        .distinct()
        .forEach(this::appendMarker);
    openRecords.clear();
    partitionsWithNewLeader.clear();
  }
}
