package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * The part of a {@link RowLayout} that the view's first aggregates, or those of one update, occupy.
 *
 * @param firstColumn the number of output columns that the view had before it
 */
public record RowGeneration(
    int firstColumn,
    int counterCount,
    int sumCount,
    int extremumCount,
    int latestCount,
    int blobCount) {
  static final int SUM_WORDS = 2;
  static final int EXTREMUM_WORDS = 2;
  static final int LATEST_WORDS = 3;

  /** The groups of a generation's words, in their order. */
  enum Group {
    SUMS(SUM_WORDS),
    EXTREMA(EXTREMUM_WORDS),
    LATEST_VALUES(LATEST_WORDS);

    final int wordsPerAggregate;

    Group(int wordsPerAggregate) {
      this.wordsPerAggregate = wordsPerAggregate;
    }
  }

  @JsonIgnore
  public int getWidth() {
    return getFirstWord(Group.LATEST_VALUES) + LATEST_WORDS * latestCount;
  }

  int countAggregates(Group group) {
    return switch (group) {
      case SUMS -> sumCount;
      case EXTREMA -> extremumCount;
      case LATEST_VALUES -> latestCount;
    };
  }

  /** Returns the index relative to the generation's first word. */
  int getFirstWord(Group group) {
    return switch (group) {
      case SUMS -> counterCount;
      case EXTREMA -> counterCount + SUM_WORDS * sumCount;
      case LATEST_VALUES -> counterCount + SUM_WORDS * sumCount + EXTREMUM_WORDS * extremumCount;
    };
  }
}
