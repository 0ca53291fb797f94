package dev.braid.core.source;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.job.TaskStatistics.HotKey;
import dev.braid.core.metadata.StoredRejections;
import dev.braid.core.plan.InputRules;
import dev.braid.core.routing.HotKeyDetector;
import dev.braid.core.routing.HotKeyThreshold;
import dev.braid.core.routing.HotSet;
import dev.braid.core.routing.HotSetHistory;
import dev.braid.core.routing.StoredHotKeys;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * What a source learns from reading each record once: hot sets, and the rejected records. Both are
 * functions of the partition's prefix, so saving them with the position keeps them exact.
 */
final class PartitionObserver {
  private final HotKeyDetector detector;
  private RejectionHistory rejections;

  /**
   * For the operator: the hot keys sampled in this block and in the one before, by hash plus view.
   */
  private Long2ObjectLinkedOpenHashMap<HotKey> blockHotKeys = new Long2ObjectLinkedOpenHashMap<>();

  private Long2ObjectLinkedOpenHashMap<HotKey> previousHotKeys =
      new Long2ObjectLinkedOpenHashMap<>();

  PartitionObserver(
      JobTopology topology,
      int partition,
      StoredHotKeys hotKeys,
      StoredRejections storedRejections) {
    long startOffset = topology.input().startOffsets().get(partition);
    this.detector = new HotKeyDetector(createThreshold(topology), hotKeys, startOffset);
    this.rejections = new RejectionHistory(partition, storedRejections);
  }

  /** Creates an observer that has seen nothing before {@code startOffset}. */
  PartitionObserver(JobTopology topology, int partition, long startOffset) {
    int viewCount = topology.plan().views().size();
    this.detector = new HotKeyDetector(createThreshold(topology), viewCount, startOffset);
    this.rejections = new RejectionHistory(partition, viewCount);
  }

  private static HotKeyThreshold createThreshold(JobTopology topology) {
    return new HotKeyThreshold(
        topology.hotKeyPolicy(), topology.parallelism().countOriginalOwners());
  }

  StoredHotKeys captureHotKeys() {
    return detector.captureState();
  }

  /** Takes what {@code other} has observed in the blocks {@code [firstBlock, endBlock)}. */
  void appendBlocks(PartitionObserver other, long firstBlock, long endBlock, long droppedViewMask) {
    detector.appendBlocks(other.detector, firstBlock, endBlock, droppedViewMask);
    rejections.appendHistory(other.rejections);
    previousHotKeys = other.previousHotKeys;
  }

  void clearRejections() {
    rejections = rejections.createEmptyCopy();
  }

  HotSetHistory getHistory() {
    return detector.getHistory();
  }

  void collectStatistics(TaskStatistics statistics, int firstView) {
    rejections.collectStatistics(statistics, firstView);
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

  /** See {@link HotKeyDetector#limitSample}. */
  void limitSample(int view, int windowCount, long block, InputRules rules) {
    detector.limitSample(view, windowCount, block, rules);
  }

  /** See {@link HotKeyDetector#limitUnnestedSample}. */
  void limitUnnestedSample(int view) {
    detector.limitUnnestedSample(view);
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

  RejectionHistory getRejections() {
    return rejections;
  }

  void observeBlockEnd(long block, InputRules rules) {
    detector.completeBlock(block, rules);
    previousHotKeys = blockHotKeys;
    blockHotKeys = new Long2ObjectLinkedOpenHashMap<>();
  }
}
