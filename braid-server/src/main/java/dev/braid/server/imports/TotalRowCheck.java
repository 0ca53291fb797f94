package dev.braid.server.imports;

import dev.braid.core.record.ImportedRow;
import dev.braid.core.record.KeyCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds rows that hold the totals or subtotals of other rows. An instance is not thread-safe. */
final class TotalRowCheck {
  /** Among fewer rows, one can equal the sum of the others by chance, so its key decides. */
  private static final int MIN_CONCLUSIVE_ROW_COUNT = 6;

  private static final int MAX_CUBE_COLUMN_COUNT = 4;
  private static final int MAX_NESTED_LEVEL_COUNT = 4;

  private static final Pattern LABEL = Pattern.compile("(?is)\\s*|.*(total|sum).*");

  /** Any row can match, so unlike {@link #LABEL} this excludes keys such as "consumer". */
  private static final Pattern SUBTOTAL_LABEL =
      Pattern.compile("(?i)^\\s*$|\\b(sub)?(total|sum)s?\\b");

  private record Candidate(long lineNumber, ImportedRow row, double magnitude) {}

  private final int[] additiveWords;
  private final KeyCodec keyCodec;

  /** Modulo 2^64. */
  private final long[] totals;

  /** The part of {@link #totals} from the rows whose key has a {@link #SUBTOTAL_LABEL}. */
  private final long[] labelledTotals;

  private long rowCount;
  private long labelledRowCount;
  private @Nullable Candidate largestLabelled;
  private @Nullable Candidate largest;

  /** With negative sums, the row of totals need not be the largest. */
  private @Nullable Candidate last;

  TotalRowCheck(int[] additiveWords, KeyCodec keyCodec) {
    this.additiveWords = additiveWords;
    this.keyCodec = keyCodec;
    labelledTotals = new long[additiveWords.length];
    totals = new long[additiveWords.length];
  }

  void addRow(long lineNumber, ImportedRow row) {
    boolean isLabelled =
        keyCodec.decodeKey(row.key()).stream()
            .anyMatch(text -> text == null || SUBTOTAL_LABEL.matcher(text).find());
    double magnitude = 0;
    for (int index = 0; index < totals.length; index++) {
      long value = row.words()[additiveWords[index]];
      totals[index] += value;
      labelledTotals[index] += isLabelled ? value : 0;
      magnitude += Math.abs((double) value);
    }
    rowCount++;
    Candidate candidate = new Candidate(lineNumber, row, magnitude);
    addCandidate(candidate);
    if (isLabelled) {
      labelledRowCount++;
      addLabelledCandidate(candidate);
    }
  }

  void addRows(TotalRowCheck other) {
    Arrays.setAll(totals, index -> totals[index] + other.totals[index]);
    rowCount += other.rowCount;
    other.listCandidates().forEach(this::addCandidate);
    Arrays.setAll(labelledTotals, index -> labelledTotals[index] + other.labelledTotals[index]);
    labelledRowCount += other.labelledRowCount;
    if (other.largestLabelled != null) {
      addLabelledCandidate(other.largestLabelled);
    }
  }

  void reportTotalRow(RowErrors errors) {
    listCandidates().stream()
        .filter(this::equalsSumOfOthers)
        .filter(
            candidate ->
                rowCount >= MIN_CONCLUSIVE_ROW_COUNT
                    || keyCodec.decodeKey(candidate.row().key()).stream()
                        .anyMatch(text -> text == null || LABEL.matcher(text).matches()))
        .findFirst()
        .ifPresentOrElse(
            candidate ->
                errors.addError(
                    candidate.lineNumber(),
                    "each count and sum of the row equals that of all other rows together; remove this row of totals, or use JSON Lines if it is a key"),
            () -> reportSubtotals(errors));
  }

  /**
   * Each level of subtotals repeats the sum of the plain rows. So the labelled rows add up to a
   * multiple of the others, and all rows to a multiple of the grand total, whatever their labels.
   */
  private void reportSubtotals(RowErrors errors) {
    Candidate candidate = largestLabelled;
    if (candidate == null || candidate.magnitude() == 0) {
      return;
    }
    IntToLongFunction plainTotals = index -> totals[index] - labelledTotals[index];
    IntToLongFunction grandTotals = index -> candidate.row().words()[additiveWords[index]];
    // A cube has a level for each proper subset of the key's columns. One column can have groups.
    int columnCount =
        Math.min(MAX_CUBE_COLUMN_COUNT, keyCodec.decodeKey(candidate.row().key()).size());
    int maxLevelCount = Math.max(2, (1 << columnCount) - 1);
    // The groups of one column can be nested, but few labelled rows could match that by chance.
    int maxLabelledLevelCount =
        columnCount == 1 && labelledRowCount >= MIN_CONCLUSIVE_ROW_COUNT
            ? MAX_NESTED_LEVEL_COUNT
            : maxLevelCount;
    for (int levelCount = 1; levelCount <= maxLabelledLevelCount; levelCount++) {
      if ((labelledRowCount > 1 && isMultiple(labelledTotals, levelCount, plainTotals))
          || (rowCount >= MIN_CONCLUSIVE_ROW_COUNT
              && levelCount <= maxLevelCount
              && isMultiple(totals, levelCount + 1, grandTotals))) {
        errors.addError(
            candidate.lineNumber(),
            "the counts and sums show that this row and others are subtotals of the remaining rows; remove them, or use JSON Lines if they are keys");
        return;
      }
    }
  }

  private static boolean isMultiple(long[] values, int factor, IntToLongFunction base) {
    return IntStream.range(0, values.length)
        .allMatch(index -> values[index] == factor * base.applyAsLong(index));
  }

  private void addLabelledCandidate(Candidate candidate) {
    if (largestLabelled == null || candidate.magnitude() > largestLabelled.magnitude()) {
      largestLabelled = candidate;
    }
  }

  private boolean equalsSumOfOthers(Candidate candidate) {
    return candidate.magnitude() > 0
        && IntStream.range(0, totals.length)
            .allMatch(index -> 2 * candidate.row().words()[additiveWords[index]] == totals[index]);
  }

  private void addCandidate(Candidate candidate) {
    if (largest == null || candidate.magnitude() > largest.magnitude()) {
      largest = candidate;
    }
    if (last == null || candidate.lineNumber() > last.lineNumber()) {
      last = candidate;
    }
  }

  private List<Candidate> listCandidates() {
    return Stream.of(last, largest).filter(Objects::nonNull).toList();
  }
}
