package dev.braid.core.routing;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.plan.InputRules;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Derives the hot set of each block from a sample of the block before it (R8). The sample is chosen
 * by a hash of the offset, so the result depends on the partition's records alone.
 */
public final class HotKeyDetector {
  private static final int COUNT_BUCKETS = 512;

  private final HotKeyThreshold threshold;
  private final HotKeyPolicy policy;
  private final long startOffset;
  private final HotSetHistory history;

  /** For each view, the hashes of the sampled keys of the incomplete block. */
  private final LongArrayList[] samples;

  /** Kafka's timestamps of the sampled records of the incomplete block. */
  private final LongArrayList timestamps = new LongArrayList();

  /**
   * Creates the detector of a partition whose first record for the job is at {@code startOffset}.
   */
  public HotKeyDetector(HotKeyThreshold threshold, int viewCount, long startOffset) {
    this(
        threshold,
        viewCount,
        startOffset,
        HotSetHistory.startAt(startOffset / threshold.policy().blockSize(), viewCount));
  }

  private HotKeyDetector(
      HotKeyThreshold threshold, int viewCount, long startOffset, HotSetHistory history) {
    this.threshold = threshold;
    this.policy = threshold.policy();
    this.startOffset = startOffset;
    this.history = history;
    this.samples = new LongArrayList[viewCount];
    Arrays.setAll(samples, view -> new LongArrayList());
  }

  public HotSetHistory getHistory() {
    return history;
  }

  /** Returns 1 if {@code offset} is sampled, and otherwise 0. A boolean would cost a branch. */
  public int computeSampleBit(long offset) {
    return ((int) (HashCommon.murmurHash3(offset + 1) >>> 33) % policy.samplingPeriod() - 1) >>> 31;
  }

  /** Records the key of an event whose offset is sampled. */
  public void addSample(int view, long keyHash) {
    samples[view].add(keyHash);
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
   * firstBlock}.
   */
  public void appendBlocks(HotKeyDetector other, long firstBlock, long endBlock) {
    if (!history.getHotSet(firstBlock).hasSameKeys(other.history.getHotSet(firstBlock))) {
      throw new IllegalStateException(
          "two detectors disagree on the hot set of block " + firstBlock);
    }
    for (long block = firstBlock + 1; block <= endBlock; block++) {
      history.append(block, other.history.getHotSet(block));
    }
  }

  public void writeTo(ByteWriter writer) {
    history.writeTo(writer);
    for (LongArrayList sample : samples) {
      writer.writeSizedWords(sample.toLongArray());
    }
    writer.writeSizedWords(timestamps.toLongArray());
  }

  /** {@code hasTimestamps} is false for checkpoint metadata before version 3. */
  public static HotKeyDetector readFrom(
      ByteReader reader,
      boolean hasTimestamps,
      HotKeyThreshold threshold,
      int viewCount,
      long startOffset) {
    HotKeyDetector detector =
        new HotKeyDetector(
            threshold, viewCount, startOffset, HotSetHistory.readFrom(reader, viewCount));
    for (LongArrayList sample : detector.samples) {
      sample.addElements(0, reader.readSizedWords());
    }
    if (hasTimestamps) {
      detector.timestamps.addElements(0, reader.readSizedWords());
    }
    return detector;
  }

  private long[] selectHotHashes(LongArrayList sample, InputRules rules) {
    int countByShare = threshold.computeCountByShare(sample.size(), rules);
    long[] hashes = selectFrequentHashes(sample, countByShare);
    long countByRate = hashes.length == 0 ? 0 : threshold.computeCountByRate(timestamps, rules);
    return countByRate > countByShare ? selectFrequentHashes(sample, countByRate) : hashes;
  }

  private static long[] selectFrequentHashes(LongArrayList sample, long requiredCount) {
    long[] hashes = sample.elements();
    // A key's count is at most that of all keys with its lowest hash bits, which rules out most.
    int[] bucketCounts = new int[COUNT_BUCKETS];
    for (int index = 0; index < sample.size(); index++) {
      bucketCounts[(int) hashes[index] & (COUNT_BUCKETS - 1)]++;
    }
    Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
    LongArrayList hotHashes = new LongArrayList();
    for (int index = 0; index < sample.size(); index++) {
      if (bucketCounts[(int) hashes[index] & (COUNT_BUCKETS - 1)] >= requiredCount
          && counts.addTo(hashes[index], 1) + 1 == requiredCount) {
        hotHashes.add(hashes[index]);
      }
    }
    long[] sorted = hotHashes.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }
}
