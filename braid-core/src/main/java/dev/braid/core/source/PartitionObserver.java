package dev.braid.core.source;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.job.TaskStatistics.HotKey;
import dev.braid.core.job.TaskStatistics.RejectedRecord;
import dev.braid.core.plan.InputRules;
import dev.braid.core.routing.HotKeyDetector;
import dev.braid.core.routing.HotKeyThreshold;
import dev.braid.core.routing.HotSet;
import dev.braid.core.routing.HotSetHistory;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Optional;

/**
 * What a source learns from reading each record once: hot sets, and the rejected records. Both are
 * functions of the partition's prefix, so saving them with the position keeps them exact.
 */
final class PartitionObserver {
  private static final int RECENT_REJECTION_COUNT = 20;

  /** From this version on, checkpoint metadata has the timestamps of the hot-key sample. */
  private static final int SAMPLED_TIMESTAMPS_VERSION = 3;

  private final int partition;
  private final HotKeyDetector detector;
  private final ArrayDeque<RejectedRecord> recentRejections = new ArrayDeque<>();
  private long rejectedCount;

  /**
   * For the operator: the hot keys sampled in this block and in the one before, by hash plus view.
   */
  private Long2ObjectLinkedOpenHashMap<HotKey> blockHotKeys = new Long2ObjectLinkedOpenHashMap<>();

  private Long2ObjectLinkedOpenHashMap<HotKey> previousHotKeys =
      new Long2ObjectLinkedOpenHashMap<>();

  PartitionObserver(
      JobTopology topology,
      int partition,
      long startOffset,
      Optional<ByteReader> metadata,
      int metadataVersion) {
    this.partition = partition;
    int viewCount = topology.plan().views().size();

    HotKeyThreshold threshold =
        new HotKeyThreshold(topology.hotKeyPolicy(), topology.parallelism().aggregateCount());
    if (metadata.isEmpty()) {
      this.detector = new HotKeyDetector(threshold, viewCount, startOffset);
      return;
    }
    ByteReader reader = metadata.get();
    this.detector =
        HotKeyDetector.readFrom(
            reader,
            metadataVersion >= SAMPLED_TIMESTAMPS_VERSION,
            threshold,
            viewCount,
            startOffset);
    this.rejectedCount = reader.readVarLong();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      recentRejections.add(
          new RejectedRecord(partition, reader.readVarLong(), reader.readString()));
    }
  }

  /** Creates an observer that has seen nothing before {@code startOffset}. */
  PartitionObserver(JobTopology topology, int partition, long startOffset) {
    this(topology, partition, startOffset, Optional.empty(), /* metadataVersion= */ 0);
  }

  void captureMetadata(ByteWriter metadata) {
    detector.writeTo(metadata);
    metadata.writeVarLong(rejectedCount);
    metadata.writeVarLong(recentRejections.size());
    for (RejectedRecord rejection : recentRejections) {
      metadata.writeVarLong(rejection.offset());
      metadata.writeString(rejection.reason());
    }
  }

  /** Takes what {@code other} has observed in the blocks {@code [firstBlock, endBlock)}. */
  void appendBlocks(PartitionObserver other, long firstBlock, long endBlock) {
    detector.appendBlocks(other.detector, firstBlock, endBlock);
    rejectedCount += other.rejectedCount - other.recentRejections.size();
    other.recentRejections.forEach(
        rejection -> observeRejection(rejection.offset(), rejection.reason()));
    previousHotKeys = other.previousHotKeys;
  }

  void clearRejections() {
    rejectedCount = 0;
    recentRejections.clear();
  }

  HotSetHistory getHistory() {
    return detector.getHistory();
  }

  void collectStatistics(TaskStatistics statistics, int firstView) {
    statistics.values().put(TaskMetric.REJECTED_RECORDS, rejectedCount);
    statistics.recentRejections().addAll(recentRejections);
    Long2ObjectLinkedOpenHashMap<HotKey> hotKeys = previousHotKeys.clone();
    hotKeys.putAll(blockHotKeys);
    hotKeys
        .values()
        .forEach(hot -> statistics.hotKeys().add(new HotKey(firstView + hot.view(), hot.key())));
  }

  /** Returns 1 if the record at {@code offset} is in the hot-key sample, and otherwise 0. */
  int computeSampleBit(long offset) {
    return detector.computeSampleBit(offset);
  }

  void observeTimestamps(long[] sampledTimestamps, int count) {
    detector.addTimestamps(sampledTimestamps, count);
  }

  void observeSample(int view, DeltaGroup group, HotSet hotSet) {
    boolean lacksHotKeys = blockHotKeys.size() < hotSet.countKeys();
    for (int sample = 0; sample < group.sampleCount; sample++) {
      int index = group.sampledIndexes[sample];
      long hash = group.hashes[index];
      detector.addSample(view, hash);
      if (lacksHotKeys && hotSet.contains(view, hash) && !blockHotKeys.containsKey(hash + view)) {
        blockHotKeys.put(hash + view, new HotKey(view, group.copyKey(index)));
      }
    }
  }

  void observeRejection(long offset, String reason) {
    rejectedCount++;
    if (recentRejections.size() == RECENT_REJECTION_COUNT) {
      recentRejections.removeFirst();
    }
    recentRejections.add(new RejectedRecord(partition, offset, reason));
  }

  void observeBlockEnd(long block, InputRules rules) {
    detector.completeBlock(block, rules);
    previousHotKeys = blockHotKeys;
    blockHotKeys = new Long2ObjectLinkedOpenHashMap<>();
  }
}
