package dev.braid.server.imports;

import dev.braid.core.record.ImportedRowParser;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Matches the names in a file with the columns that an import needs. */
final class ColumnNames {
  /** Replaces invalid bytes. Valid text has this surrogate only as the second of a pair. */
  static final char REPLACEMENT_CHARACTER = '\uDFFF';

  /** The required columns, and then the derived ones. */
  private final List<String> names;

  private final int requiredCount;
  private final Map<Integer, Integer> substitutes;
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final Map<String, Integer> indexesByLowerCaseName = new HashMap<>();

  ColumnNames(ImportedRowParser parser) {
    names =
        Stream.concat(parser.listColumnNames().stream(), parser.listDerivedNames().stream())
            .toList();
    requiredCount = parser.listColumnNames().size();
    substitutes = parser.listSubstitutes();
    for (int index = 0; index < names.size(); index++) {
      indexesByName.put(names.get(index), index);
      indexesByLowerCaseName.putIfAbsent(names.get(index).toLowerCase(Locale.ROOT), index);
    }
  }

  static void checkEncoding(@Nullable String text) {
    if (text != null
        && text.indexOf(REPLACEMENT_CHARACTER) >= 0
        && !StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("the text is not UTF-8; save the file as UTF-8");
    }
  }

  /** Returns the index of the column, or -1 if the import does not need it. */
  int findColumn(String name) {
    Integer index = indexesByName.get(name);
    return index != null
        ? index
        : indexesByLowerCaseName.getOrDefault(name.strip().toLowerCase(Locale.ROOT), -1);
  }

  /**
   * Returns for each column the index of its name in {@code fileNames}, or -1 for a derived one
   * that is absent.
   *
   * @throws IllegalArgumentException if a column is missing or occurs twice
   */
  int[] locateColumns(List<String> fileNames) {
    int[] positions = new int[names.size()];
    Arrays.fill(positions, -1);
    for (int position = 0; position < fileNames.size(); position++) {
      int index = findColumn(fileNames.get(position));
      if (index >= 0 && positions[index] >= 0) {
        throw new IllegalArgumentException("column " + names.get(index) + " occurs twice");
      }
      if (index >= 0) {
        positions[index] = position;
      }
    }
    substitutes.forEach(
        (index, substitute) ->
            positions[index] = positions[index] < 0 ? positions[substitute] : positions[index]);
    for (int index = 0; index < requiredCount; index++) {
      if (positions[index] < 0) {
        throw new IllegalArgumentException("missing " + describeMissingColumns(positions));
      }
    }
    return positions;
  }

  private String describeMissingColumns(int[] positions) {
    List<String> missing =
        IntStream.range(0, requiredCount)
            .filter(index -> positions[index] < 0)
            .mapToObj(names::get)
            .toList();
    return (missing.size() == 1 ? "column " : "columns ")
        + String.join(", ", missing)
        + (missing.contains("version")
            ? " (version is the number of events that the row covers)"
            : "");
  }
}
