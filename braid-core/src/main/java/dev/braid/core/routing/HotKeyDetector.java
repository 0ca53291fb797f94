package dev.braid.core.routing;

import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.plan.InputRules;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Derives the hot set of each block from a sample of the block before it (R8). The sample is chosen
 * by a hash of the offset, so the result depends on the partition's records alone.
 */
public final class HotKeyDetector {

  /** It decides routing, so it is part of the stored format. */
  private static final int UNNESTED_CANDIDATE_COUNT = 8192;

  private final HotKeyThreshold threshold;
  private final HotKeyPolicy policy;
  private final long startOffset;
  private final HotSetHistory history;

  /** For each view, the hashes of the sampled keys of the incomplete block. */
  private final KeySample[] samples;

  /** Kafka's timestamps of the sampled records of the incomplete block. */
  private final LongArrayList timestamps = new LongArrayList();

  /**
   * Creates the detector of a partition whose first record for the job is at {@code startOffset}.
   */
  public HotKeyDetector(HotKeyThreshold threshold, int viewCount, long startOffset) {
    this(
        threshold,
        StoredHotKeys.createInitial(startOffset / threshold.policy().blockSize(), viewCount),
        startOffset);
  }

  /** Continues from the state that {@link #captureState} has returned. */
  public HotKeyDetector(HotKeyThreshold threshold, StoredHotKeys stored, long startOffset) {
    this.threshold = threshold;
    this.policy = threshold.policy();
    this.startOffset = startOffset;
    this.history = stored.history().copyAll();
    this.samples = stored.samples().stream().map(KeySample::new).toArray(KeySample[]::new);
    timestamps.addElements(0, stored.timestamps());
  }

  public HotSetHistory getHistory() {
    return history;
  }

  /** Returns 1 if {@code offset} is sampled, and otherwise 0. A boolean would cost a branch. */
  public int computeSampleBit(long offset) {
    return ((int) (HashCommon.murmurHash3(offset + 1) >>> 33) % policy.samplingPeriod() - 1) >>> 31;
  }

  /**
   * Declares that each record of {@code block} adds {@code windowCount} distinct keys to the sample
   * of {@code view}, or none. The sample then omits the keys that cannot become hot under the
   * block's {@code rules}, which does not change the hot set.
   */
  public void limitSample(int view, int windowCount, long block, InputRules rules) {
    if (!samples[view].hasLimit()) {
      int sampledOffsetCount = 0;
      for (int index = 0; index < policy.blockSize(); index++) {
        sampledOffsetCount += computeSampleBit(block * policy.blockSize() + index);
      }
      samples[view].setLimit(
          threshold.computeCandidateCount(sampledOffsetCount, windowCount, rules));
    }
  }

  /**
   * Declares that a record can add any number of keys to the sample of {@code view}. Only the keys
   * of its first deltas can then become hot.
   */
  public void limitUnnestedSample(int view) {
    samples[view].setLimit(UNNESTED_CANDIDATE_COUNT);
  }

  /** Records the key of an event whose offset is sampled. */
  public void addSample(int view, long keyHash) {
    samples[view].addHash(keyHash);
  }

  /** Records the timestamps of {@code count} records whose offsets are sampled. */
  public void addTimestamps(long[] sampledTimestamps, int count) {
    timestamps.addElements(timestamps.size(), sampledTimestamps, 0, count);
  }

  /**
   * Derives the hot set of {@code block + 1}, once every offset of {@code block} has been read.
   *
   * @param rules those of {@code block}. A source that waits for its switch does not know those of
   *     the next block yet.
   */
  public void completeBlock(long block, InputRules rules) {
    boolean isWholeBlock = block * policy.blockSize() >= startOffset;
    long[][] hotHashes = new long[samples.length][];
    for (int view = 0; view < samples.length; view++) {
      hotHashes[view] = isWholeBlock ? selectHotHashes(samples[view], rules) : new long[0];
      samples[view].clear();
    }
    timestamps.clear();
    history.append(block + 1, new HotSet(hotHashes));
  }

  /**
   * Takes the hot sets that {@code other} has derived from the blocks {@code [firstBlock,
   * endBlock)}, in place of reading them. This detector must have read exactly up to {@code
   * firstBlock}. The two may have stopped sampling the views in {@code droppedViewMask} at
   * different offsets.
   */
  public void appendBlocks(
      HotKeyDetector other, long firstBlock, long endBlock, long droppedViewMask) {
    if (!history
        .getHotSet(firstBlock)
        .hasSameKeysExcept(droppedViewMask, other.history.getHotSet(firstBlock))) {
      throw new IllegalStateException(
          "two detectors disagree on the hot set of block " + firstBlock);
    }
    for (long block = firstBlock + 1; block <= endBlock; block++) {
      history.append(block, other.history.getHotSet(block));
    }
  }

  public StoredHotKeys captureState() {
    return new StoredHotKeys(
        history.copyAll(),
        Arrays.stream(samples).map(KeySample::captureState).toList(),
        timestamps.toLongArray());
  }

  private long[] selectHotHashes(KeySample sample, InputRules rules) {
    int countByShare = threshold.computeCountByShare(sample.getSampleCount(), rules);
    long[] hashes = sample.selectFrequentHashes(countByShare);
    long countByRate = hashes.length == 0 ? 0 : threshold.computeCountByRate(timestamps, rules);
    return countByRate > countByShare ? sample.selectFrequentHashes(countByRate) : hashes;
  }
}
