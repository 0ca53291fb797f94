package dev.braid.server.imports;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import dev.braid.core.record.ImportedRowParser;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads CSV with a header. An empty cell is NULL unless it is quoted. */
final class CsvRowReader implements RowReader {
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');

  /** Spreadsheets often have a title above the header. */
  private static final int MAX_HEADER_INDEX = 20;

  private static final CsvFactory CSV =
      CsvFactory.builder()
          .enable(CsvParser.Feature.EMPTY_UNQUOTED_STRING_AS_NULL)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(MAX_TEXT_LENGTH).build())
          .build();

  private record Header(char separator, int recordIndex, long matchCount) {}

  private record CsvRow(
      long lineNumber,
      List<@Nullable String> cells,
      int headerSize,
      int[] positions,
      CsvCellCheck cellCheck)
      implements Row {
    @Override
    public long measureText() {
      long length = 0;
      for (String cell : cells) {
        length += 1 + (cell == null ? 0 : cell.length());
      }
      return length;
    }

    @Override
    public @Nullable String[] decodeValues() {
      boolean hasExtraCell =
          cells.size() > headerSize && !isBlank(cells.subList(headerSize, cells.size()));
      if (cells.size() < headerSize || hasExtraCell) {
        throw new IllegalArgumentException(
            "the row has %d cells, but the header has %d".formatted(cells.size(), headerSize));
      }
      cellCheck.checkCells(cells);
      @Nullable String[] values = new String[positions.length];
      for (int index = 0; index < values.length; index++) {
        values[index] = positions[index] < 0 ? null : cells.get(positions[index]);
        ColumnNames.checkEncoding(values[index]);
      }
      return values;
    }
  }

  /** Splits text into records, and counts its lines. */
  private static final class Records {
    private final CsvParser parser;
    private long lineNumber;
    private long nextLineNumber = 1;

    Records(Reader text, char separator) throws IOException {
      parser = CSV.createParser(text);
      parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
    }

    @Nullable List<@Nullable String> readRecord() throws IOException {
      lineNumber = nextLineNumber++;
      try {
        if (parser.nextToken() == null) {
          return null;
        }
        List<@Nullable String> cells = new ArrayList<>();
        for (JsonToken token; (token = parser.nextToken()) != null && token.isScalarValue(); ) {
          String cell = token == JsonToken.VALUE_NULL ? null : parser.getText();
          cells.add(cell);
          if (cell != null && cell.indexOf('\n') >= 0) {
            nextLineNumber += cell.chars().filter(character -> character == '\n').count();
          }
        }
        return cells;
      } catch (JsonProcessingException malformed) {
        throw new MalformedFileException(
            lineNumber, "the row is not valid CSV: " + malformed.getOriginalMessage());
      }
    }
  }

  /** Remembers the last character that is not a space. */
  private static final class TrackingReader extends FilterReader {
    private char lastCharacter;

    TrackingReader(Reader text) {
      super(text);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      int count = super.read(buffer, offset, length);
      int index = offset + count - 1;
      while (index >= offset && buffer[index] == ' ') {
        index--;
      }
      lastCharacter = index >= offset ? buffer[index] : lastCharacter;
      return count;
    }
  }

  private final TrackingReader text;
  private final CsvCellCheck cellCheck;
  private final Records records;
  private final char separator;
  private final int headerSize;
  private final int[] positions;

  /** {@code start} is the first part of {@code text}. */
  CsvRowReader(Reader input, String start, ColumnNames columns, ImportedRowParser parser)
      throws IOException {
    text = new TrackingReader(input);
    Header header = findHeader(start, columns);
    separator = header.separator();
    records = new Records(text, separator);
    List<@Nullable String> cells = null;
    for (int index = 0; index <= header.recordIndex(); index++) {
      cells = records.readRecord();
    }
    if (cells == null) {
      throw new MalformedFileException(
          1, "the file is empty; omit the view to start it without rows");
    }
    List<String> names =
        new ArrayList<>(cells.stream().map(cell -> Objects.requireNonNullElse(cell, "")).toList());
    while (!names.isEmpty() && names.get(names.size() - 1).isBlank()) {
      names.remove(names.size() - 1);
    }
    headerSize = names.size();
    try {
      positions = columns.locateColumns(names);
    } catch (IllegalArgumentException mismatch) {
      throw new MalformedFileException(
          records.lineNumber, "in the CSV header: " + mismatch.getMessage());
    }
    cellCheck = new CsvCellCheck(parser, names, positions, separator);
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    for (List<@Nullable String> cells; (cells = records.readRecord()) != null; ) {
      if (!isBlank(cells)) {
        return new CsvRow(records.lineNumber, cells, headerSize, positions, cellCheck);
      }
    }
    // Without this check, a file that is cut within its last cell would give a lower number.
    if (text.lastCharacter != '\n' && text.lastCharacter != '\r' && text.lastCharacter != '"') {
      throw new MalformedFileException(
          records.lineNumber - 1,
          "the last line has no line break, so the file may be cut short; if it is complete, append a line break");
    }
    return null;
  }

  @Override
  public boolean permitsDecimalComma() {
    return separator != ',';
  }

  @Override
  public boolean canHaveTotalRow() {
    return true;
  }

  /** Returns the separator and the first record with which the most columns are found. */
  private static Header findHeader(String start, ColumnNames columns) throws IOException {
    Header best = new Header(',', 0, 0);
    for (char separator : SEPARATORS) {
      Records records = new Records(new StringReader(start), separator);
      try {
        List<@Nullable String> cells;
        for (int index = 0;
            index <= MAX_HEADER_INDEX && (cells = records.readRecord()) != null;
            index++) {
          long matchCount =
              cells.stream()
                  .filter(cell -> cell != null && columns.findColumn(cell) >= 0)
                  .distinct()
                  .count();
          best = matchCount > best.matchCount() ? new Header(separator, index, matchCount) : best;
        }
      } catch (MalformedFileException otherSeparator) {
        // The quotes of the remaining records do not fit this separator.
      }
    }
    return best;
  }

  private static boolean isBlank(List<@Nullable String> cells) {
    for (String cell : cells) {
      if (cell != null && !cell.isBlank()) {
        return false;
      }
    }
    return true;
  }
}
