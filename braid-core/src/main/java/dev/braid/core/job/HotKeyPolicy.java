package dev.braid.core.job;

/**
 * The parameters of hot-key detection (R8). They decide routing, so they are fixed for a job's
 * life.
 *
 * @param blockSize the number of offsets in a block
 * @param samplingPeriod one offset in this many is sampled, on average
 * @param thresholdPercent a key is hot if its share of a block's sample exceeds this
 * @param minimumSampleCount and if it was sampled at least this often
 */
public record HotKeyPolicy(
    int blockSize, int samplingPeriod, int thresholdPercent, int minimumSampleCount) {
  public static final HotKeyPolicy DEFAULT = new HotKeyPolicy(2048, 4, 2, 4);

  /**
   * Returns the first offset whose hot set derives only from records at {@code offset} or later.
   */
  public long findFirstDerivableOffset(long offset) {
    return ((offset + blockSize - 1) / blockSize + 1) * blockSize;
  }

  /** Returns the first offset of the sample that the hot set of {@code block} derives from. */
  public long findSampleOffset(long block, long startOffset) {
    return Math.max(startOffset, (block - 1) * blockSize);
  }
}
