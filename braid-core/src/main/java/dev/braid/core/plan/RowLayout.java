package dev.braid.core.plan;

import static dev.braid.core.plan.RowGeneration.EXTREMUM_WORDS;
import static dev.braid.core.plan.RowGeneration.LATEST_WORDS;
import static dev.braid.core.plan.RowGeneration.SUM_WORDS;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.braid.core.accumulator.Accumulator;
import dev.braid.core.plan.RowGeneration.Group;
import dev.braid.state.table.RowExtension;
import dev.braid.state.table.RowMerger;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
 *
 * @param canErase whether the view has {@code delete_when}. An erased row has {@link
 *     #ERASED_VERSION} and zeros, whatever it is merged with (R18).
 * @param appended the generations from 1 on, one for each update that has appended aggregates. Each
 *     has the four groups again, after all earlier words, and its blobs are the next of {@code
 *     accumulators}. The four counts are those of generation 0.
 */
public record RowLayout(
    int countWords,
    int sumCount,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int extremumCount,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int latestCount,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Accumulator> accumulators,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean canErase,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<RowGeneration> appended)
    implements RowMerger {
  public static final int VERSION = 0;

  /** It exceeds every number of events, so an erasure is the last version of its key. */
  public static final long ERASED_VERSION = 1L << 62;

  /** Creates a layout of counters and sums. */
  public RowLayout(int countWords, int sumCount) {
    this(countWords, sumCount, 0, 0, List.of());
  }

  /** Creates a layout of rows that cannot be erased. */
  public RowLayout(
      int countWords,
      int sumCount,
      int extremumCount,
      int latestCount,
      List<Accumulator> accumulators) {
    this(countWords, sumCount, extremumCount, latestCount, accumulators, false, List.of());
  }

  /** Sums are numbered through all generations, as are extrema and latest values. */
  public int getSumWord(int sum) {
    return sum < sumCount
        ? countWords + SUM_WORDS * sum
        : findAppendedWord(Group.SUMS, sum - sumCount);
  }

  public int getExtremumWord(int extremum) {
    return extremum < extremumCount
        ? countWords + SUM_WORDS * sumCount + EXTREMUM_WORDS * extremum
        : findAppendedWord(Group.EXTREMA, extremum - extremumCount);
  }

  public int getLatestWord(int latest) {
    return latest < latestCount
        ? getWidth(0) - LATEST_WORDS * (latestCount - latest)
        : findAppendedWord(Group.LATEST_VALUES, latest - latestCount);
  }

  private int findAppendedWord(Group group, int appendedIndex) {
    int firstWord = getWidth(0);
    int index = appendedIndex;
    for (RowGeneration generation : appended) {
      if (index < generation.countAggregates(group)) {
        return firstWord + generation.getFirstWord(group) + group.wordsPerAggregate * index;
      }
      index -= generation.countAggregates(group);
      firstWord += generation.getWidth();
    }
    throw new IndexOutOfBoundsException(
        "the appended " + group + " have no index " + appendedIndex);
  }

  /** Returns the number of the last generation. */
  @JsonIgnore
  public int getGeneration() {
    return appended.size();
  }

  @JsonIgnore
  @Override
  public int getWidth() {
    return getWidth(getGeneration());
  }

  /** Returns the number of words up to the end of {@code generation}. */
  public int getWidth(int generation) {
    int width =
        countWords
            + SUM_WORDS * sumCount
            + EXTREMUM_WORDS * extremumCount
            + LATEST_WORDS * latestCount;
    for (int index = 0; index < generation; index++) {
      width += appended.get(index).getWidth();
    }
    return width;
  }

  /** Returns the number of blobs up to the end of {@code generation}. */
  public int getBlobCount(int generation) {
    int blobCount = accumulators.size();
    for (int index = generation; index < appended.size(); index++) {
      blobCount -= appended.get(index).blobCount();
    }
    return blobCount;
  }

  /** Returns the layout without the generations after {@code generation}. */
  public RowLayout truncateTo(int generation) {
    return new RowLayout(
        countWords,
        sumCount,
        extremumCount,
        latestCount,
        List.copyOf(accumulators.subList(0, getBlobCount(generation))),
        canErase,
        List.copyOf(appended.subList(0, generation)));
  }

  public int findGenerationOfWord(int word) {
    int generation = 0;
    while (word >= getWidth(generation)) {
      generation++;
    }
    return generation;
  }

  public int findGenerationOfBlob(int blob) {
    int generation = 0;
    while (blob >= getBlobCount(generation)) {
      generation++;
    }
    return generation;
  }

  /** Returns the last generation in which the row has a word other than zero or a blob, or 0. */
  public int findLastUsedGeneration(long[] words, int offset, byte[][] blobs) {
    if (appended.isEmpty()) {
      return 0;
    }
    int lastWord = getWidth() - 1;
    while (lastWord > 0 && words[offset + lastWord] == 0) {
      lastWord--;
    }
    int lastBlob = getBlobCount() - 1;
    while (lastBlob >= 0 && blobs[lastBlob] == null) {
      lastBlob--;
    }
    return Math.max(findGenerationOfWord(lastWord), findGenerationOfBlob(lastBlob));
  }

  /** Returns {@code words}, or a longer copy if they are from a task with fewer generations. */
  public long[] padWords(long[] words) {
    return appended.isEmpty() || words.length >= getWidth()
        ? words
        : Arrays.copyOf(words, getWidth());
  }

  /** See {@link #padWords}. */
  public byte[][] padBlobs(byte[][] blobs) {
    return blobs.length >= getBlobCount() ? blobs : Arrays.copyOf(blobs, getBlobCount());
  }

  @JsonIgnore
  @Override
  public @Nullable RowExtension getExtension() {
    return appended.isEmpty()
        ? null
        : new RowExtension(getWidth(0), getWidth(), getBlobCount(0), getBlobCount());
  }

  @Override
  public boolean isErased(long[] words, int offset) {
    return canErase && words[offset + VERSION] == ERASED_VERSION;
  }

  /** Replaces the words at {@code offset} by those of an erased row. */
  public void eraseWords(long[] words, int offset) {
    Arrays.fill(words, offset, offset + getWidth(), 0);
    words[offset + VERSION] = ERASED_VERSION;
  }

  @Override
  public void merge(long[] target, int targetOffset, long[] source, int sourceOffset) {
    if (canErase && (isErased(target, targetOffset) || isErased(source, sourceOffset))) {
      eraseWords(target, targetOffset);
      return;
    }
    mergeAddends(target, targetOffset, source, sourceOffset, countWords, sumCount);
    if ((extremumCount | latestCount) != 0) {
      int word = countWords + SUM_WORDS * sumCount;
      mergeMaxima(
          target, targetOffset + word, source, sourceOffset + word, extremumCount, latestCount);
    }
    if (!appended.isEmpty()) {
      mergeAppended(target, targetOffset, source, sourceOffset);
    }
  }

  private void mergeAppended(long[] target, int targetOffset, long[] source, int sourceOffset) {
    int firstWord = getWidth(0);
    for (RowGeneration generation : appended) {
      mergeAddends(
          target,
          targetOffset + firstWord,
          source,
          sourceOffset + firstWord,
          generation.counterCount(),
          generation.sumCount());
      int word = firstWord + generation.getFirstWord(Group.EXTREMA);
      mergeMaxima(
          target,
          targetOffset + word,
          source,
          sourceOffset + word,
          generation.extremumCount(),
          generation.latestCount());
      firstWord += generation.getWidth();
    }
  }

  private static void mergeAddends(
      long[] target,
      int targetOffset,
      long[] source,
      int sourceOffset,
      int counterCount,
      int sumCount) {
    for (int word = 0; word < counterCount; word++) {
      target[targetOffset + word] += source[sourceOffset + word];
    }
    for (int word = counterCount; word < counterCount + SUM_WORDS * sumCount; word += SUM_WORDS) {
      addToSum(target, targetOffset + word, source[sourceOffset + word]);
      target[targetOffset + word + 1] += source[sourceOffset + word + 1];
    }
  }

  /** Adds {@code amount} to the sum whose low word is {@code words[index]}. */
  public static void addToSum(long[] words, int index, long amount) {
    long previous = words[index];
    long low = previous + amount;
    words[index] = low;
    if (((previous ^ low) & (amount ^ low)) < 0) {
      words[index + 1] += Long.signum(previous);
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

  private static void mergeMaxima(
      long[] target,
      int targetOffset,
      long[] source,
      int sourceOffset,
      int extremumCount,
      int latestCount) {
    int word = 0;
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
