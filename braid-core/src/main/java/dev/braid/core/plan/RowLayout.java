package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.braid.core.accumulator.Accumulator;
import dev.braid.state.table.RowMerger;
import java.util.Arrays;
import java.util.List;

/**
 * The words of a view's row, in four groups, and one blob for each of {@code accumulators}. Word
 * {@link #VERSION} counts the events that the row covers.
 *
 * <pre>
 * counter   count
 * sum       low, high       the value is low + high * 2^64, with both words signed
 * extremum  1, value        a minimum is stored as the maximum of the complements
 * latest    1, time, value
 * </pre>
 *
 * A sum's high word is zero while the value fits in 64 bits, and a sum never wraps. In the last two
 * groups the lexicographically greater words win, and zeros mean that there is no value.
 */
public record RowLayout(
    int countWords,
    int sumCount,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int extremumCount,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int latestCount,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Accumulator> accumulators)
    implements RowMerger {
  public static final int VERSION = 0;

  private static final int SUM_WORDS = 2;
  private static final int EXTREMUM_WORDS = 2;
  private static final int LATEST_WORDS = 3;

  /** Creates a layout of counters and sums. */
  public RowLayout(int countWords, int sumCount) {
    this(countWords, sumCount, 0, 0, List.of());
  }

  public int getSumWord(int sum) {
    return countWords + SUM_WORDS * sum;
  }

  public int getExtremumWord(int extremum) {
    return getSumWord(sumCount) + EXTREMUM_WORDS * extremum;
  }

  public int getLatestWord(int latest) {
    return getExtremumWord(extremumCount) + LATEST_WORDS * latest;
  }

  @JsonIgnore
  @Override
  public int getWidth() {
    return getLatestWord(latestCount);
  }

  @Override
  public void merge(long[] target, int targetOffset, long[] source, int sourceOffset) {
    for (int word = 0; word < countWords; word++) {
      target[targetOffset + word] += source[sourceOffset + word];
    }
    for (int word = countWords; word < getSumWord(sumCount); word += SUM_WORDS) {
      long left = target[targetOffset + word];
      long right = source[sourceOffset + word];
      long low = left + right;
      boolean overflows = ((left ^ low) & (right ^ low)) < 0;
      target[targetOffset + word] = low;
      target[targetOffset + word + 1] +=
          source[sourceOffset + word + 1] + (overflows ? Long.signum(left) : 0);
    }
    if ((extremumCount | latestCount) != 0) {
      mergeMaxima(target, targetOffset, source, sourceOffset);
    }
  }

  @JsonIgnore
  @Override
  public int getBlobCount() {
    return accumulators.size();
  }

  @Override
  public byte[] mergeBlob(int index, byte[] left, byte[] right) {
    return accumulators.get(index).mergeBlobs(left, right);
  }

  /** Replaces the blobs of a whole row by their results, which are what a published row holds. */
  public void computeResults(byte[][] blobs) {
    for (int index = 0; index < blobs.length; index++) {
      if (blobs[index] != null) {
        blobs[index] = accumulators.get(index).computeResult(blobs[index]);
      }
    }
  }

  private void mergeMaxima(long[] target, int targetOffset, long[] source, int sourceOffset) {
    int word = getExtremumWord(0);
    for (int index = 0; index < extremumCount + latestCount; index++) {
      int wordCount = index < extremumCount ? EXTREMUM_WORDS : LATEST_WORDS;
      int to = targetOffset + word;
      int from = sourceOffset + word;
      if (Arrays.compare(source, from, from + wordCount, target, to, to + wordCount) > 0) {
        System.arraycopy(source, from, target, to, wordCount);
      }
      word += wordCount;
    }
  }

  @JsonIgnore
  @Override
  public int getOriginalWidth() {
    return getWidth();
  }

  @JsonIgnore
  @Override
  public int getRequiredBlobCount() {
    return getBlobCount();
  }
}
