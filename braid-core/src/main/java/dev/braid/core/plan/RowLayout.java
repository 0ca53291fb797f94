package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.braid.state.table.RowMerger;

/**
 * The words of a view's row: {@code countWords} counters, then two words for each of {@code
 * sumCount} sums. Word {@link #VERSION} counts the events that the row covers.
 *
 * <p>A sum's value is {@code low + high * 2^64}, with both words signed. So {@code high} is zero
 * while the value fits in 64 bits, and a sum never wraps.
 */
public record RowLayout(int countWords, int sumCount) implements RowMerger {
  public static final int VERSION = 0;

  @JsonIgnore
  @Override
  public int getWidth() {
    return countWords + 2 * sumCount;
  }

  @Override
  public void merge(long[] target, int targetOffset, long[] source, int sourceOffset) {
    for (int word = 0; word < countWords; word++) {
      target[targetOffset + word] += source[sourceOffset + word];
    }
    for (int word = countWords; word < getWidth(); word += 2) {
      long left = target[targetOffset + word];
      long right = source[sourceOffset + word];
      long low = left + right;
      boolean overflows = ((left ^ low) & (right ^ low)) < 0;
      target[targetOffset + word] = low;
      target[targetOffset + word + 1] +=
          source[sourceOffset + word + 1] + (overflows ? Long.signum(left) : 0);
    }
  }
}
