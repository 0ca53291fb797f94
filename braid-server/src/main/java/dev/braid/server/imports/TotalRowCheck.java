package dev.braid.server.imports;

import dev.braid.core.record.ImportedRow;
import dev.braid.core.record.KeyCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a row that holds the totals of all other rows. An instance is not thread-safe. */
final class TotalRowCheck {
  /** Among fewer rows, one can equal the sum of the others by chance, so its key decides. */
  private static final int MIN_CONCLUSIVE_ROW_COUNT = 6;

  private static final Pattern LABEL = Pattern.compile("(?is)\\s*|.*(total|sum).*");

  private record Candidate(long lineNumber, ImportedRow row, double magnitude) {}

  private final int[] additiveWords;

  /** Modulo 2^64. */
  private final long[] totals;

  private long rowCount;
  private @Nullable Candidate largest;

  /** With negative sums, the row of totals need not be the largest. */
  private @Nullable Candidate last;

  TotalRowCheck(int[] additiveWords) {
    this.additiveWords = additiveWords;
    totals = new long[additiveWords.length];
  }

  void addRow(long lineNumber, ImportedRow row) {
    double magnitude = 0;
    for (int index = 0; index < totals.length; index++) {
      long value = row.words()[additiveWords[index]];
      totals[index] += value;
      magnitude += Math.abs((double) value);
    }
    rowCount++;
    addCandidate(new Candidate(lineNumber, row, magnitude));
  }

  void addRows(TotalRowCheck other) {
    Arrays.setAll(totals, index -> totals[index] + other.totals[index]);
    rowCount += other.rowCount;
    other.listCandidates().forEach(this::addCandidate);
  }

  void reportTotalRow(KeyCodec keyCodec, RowErrors errors) {
    listCandidates().stream()
        .filter(this::equalsSumOfOthers)
        .filter(
            candidate ->
                rowCount >= MIN_CONCLUSIVE_ROW_COUNT
                    || keyCodec.decodeKey(candidate.row().key()).stream()
                        .anyMatch(text -> text == null || LABEL.matcher(text).matches()))
        .findFirst()
        .ifPresent(
            candidate ->
                errors.addError(
                    candidate.lineNumber(),
                    "each count and sum of the row equals that of all other rows together; remove this row of totals, or use JSON Lines if it is a key"));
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
