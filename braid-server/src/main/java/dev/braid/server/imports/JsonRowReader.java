package dev.braid.server.imports;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads JSON Lines. */
final class JsonRowReader implements RowReader {
  private static final JsonFactory JSON = new JsonFactory();

  private record JsonRow(long lineNumber, String line, ColumnNames columns) implements Row {
    @Override
    public long measureText() {
      return line.length();
    }

    @Override
    public @Nullable String[] decodeValues() {
      ColumnNames.checkEncoding(line);
      List<String> names = new ArrayList<>();
      List<@Nullable String> texts = new ArrayList<>();
      try (JsonParser parser = JSON.createParser(line)) {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
          throw new IllegalArgumentException(
              "the line is not a JSON object; write one row on each line");
        }
        for (String name; (name = parser.nextFieldName()) != null; parser.skipChildren()) {
          if (!parser.nextToken().isScalarValue() && columns.findColumn(name) >= 0) {
            throw new IllegalArgumentException(name + " is an object or an array");
          }
          names.add(name);
          texts.add(parser.getValueAsString());
        }
        if (parser.nextToken() != null) {
          throw new IllegalArgumentException("the line has more than one JSON value");
        }
      } catch (JsonProcessingException malformed) {
        throw new IllegalArgumentException(
            "the line is not valid JSON: " + malformed.getOriginalMessage(), malformed);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      int[] positions = columns.locateColumns(names);
      @Nullable String[] values = new String[positions.length];
      for (int index = 0; index < values.length; index++) {
        values[index] = positions[index] < 0 ? null : texts.get(positions[index]);
      }
      return values;
    }
  }

  private final Reader text;
  private final ColumnNames columns;
  private final char[] buffer = new char[MAX_TEXT_LENGTH + 1];
  private int position;
  private int limit;
  private long lineNumber;

  JsonRowReader(Reader text, ColumnNames columns) {
    this.text = text;
    this.columns = columns;
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    for (String line; (line = readLine()) != null; ) {
      if (!line.isBlank()) {
        return new JsonRow(lineNumber, line, columns);
      }
    }
    return null;
  }

  @Override
  public boolean permitsDecimalComma() {
    return false;
  }

  @Override
  public boolean canHaveTotalRow() {
    return false;
  }

  /** Unlike {@link BufferedReader#readLine}, this bounds the memory of a line. */
  private @Nullable String readLine() throws IOException {
    lineNumber++;
    int length = 0;
    while ((position + length < limit || fillBuffer()) && buffer[position + length] != '\n') {
      length++;
    }
    boolean hasCharacter = position + length < limit;
    String line = hasCharacter || length > 0 ? new String(buffer, position, length) : null;
    position += length + (hasCharacter ? 1 : 0);
    return line;
  }

  private boolean fillBuffer() throws IOException {
    limit -= position;
    System.arraycopy(buffer, position, buffer, 0, limit);
    position = 0;
    if (limit == buffer.length) {
      throw new MalformedFileException(
          lineNumber, "the line exceeds " + MAX_TEXT_LENGTH + " characters");
    }
    int count = text.read(buffer, limit, buffer.length - limit);
    limit += Math.max(0, count);
    return count > 0;
  }
}
