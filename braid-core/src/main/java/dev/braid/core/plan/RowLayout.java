package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.braid.state.table.RowMerger;
import java.util.Arrays;

/**
 * The words of a view's row, in four groups. Word {@link #VERSION} counts the events that the row
 * covers.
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
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int latestCount)
    implements RowMerger {
  public static final int VERSION = 0;

  private static final int SUM_WORDS = 2;
  private static final int EXTREMUM_WORDS = 2;
  private static final int LATEST_WORDS = 3;

  /** Creates a layout of counters and sums. */
  public RowLayout(int countWords, int sumCount) {
    this(countWords, sumCount, 0, 0);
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
}
