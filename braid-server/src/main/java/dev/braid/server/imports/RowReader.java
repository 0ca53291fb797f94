package dev.braid.server.imports;

import dev.braid.core.record.ImportedRowParser;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads the rows of an import file in order. One thread at a time may call it. */
interface RowReader {
  /** The limit of one line or cell. */
  int MAX_TEXT_LENGTH = 1 << 20;

  /** One row, which any thread may decode. */
  interface Row {
    /** Returns the line on which the row starts, counted from 1. */
    long lineNumber();

    /** Returns the number of characters that the row holds. */
    long measureText();

    /**
     * Returns the values of {@link ImportedRowParser#listColumnNames} and {@link
     * ImportedRowParser#listDerivedNames}, or throws {@link IllegalArgumentException}.
     */
    @Nullable String[] decodeValues();
  }

  /** The rest of the file cannot be divided into rows. */
  final class MalformedFileException extends IOException {
    final long lineNumber;

    MalformedFileException(long lineNumber, String message) {
      super(message);
      this.lineNumber = lineNumber;
    }
  }

  /** Returns null at the end of the file. */
  @Nullable Row readRow() throws IOException;

  boolean permitsDecimalComma();

  /** Returns whether a spreadsheet can have appended a row of totals to a file of this format. */
  boolean canHaveTotalRow();

  /** Chooses the format by the content, because {@code input} may be a pipe. */
  static RowReader openReader(InputStream input, ImportedRowParser parser) throws IOException {
    BufferedInputStream bytes = new BufferedInputStream(input, 1 << 16);
    bytes.mark(2);
    int byteOrderMark = bytes.read() << Byte.SIZE | bytes.read();
    bytes.reset();
    boolean isUtf16 = byteOrderMark == 0xFEFF || byteOrderMark == 0xFFFE;
    BufferedReader text =
        new BufferedReader(
            new InputStreamReader(
                bytes,
                (isUtf16 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8)
                    .newDecoder()
                    .onMalformedInput(CodingErrorAction.REPLACE)
                    .replaceWith(String.valueOf(ColumnNames.REPLACEMENT_CHARACTER))),
            1 << 16);
    text.mark(1);
    if (text.read() != '\uFEFF') {
      text.reset();
    }
    char[] prefix = new char[1 << 16];
    text.mark(prefix.length);
    int length = 0;
    for (int count;
        length < prefix.length
            && (count = text.read(prefix, length, prefix.length - length)) > 0; ) {
      length += count;
    }
    text.reset();
    String start = new String(prefix, 0, length);
    ColumnNames columns = new ColumnNames(parser);
    // A JSON array is refused as JSON, with a clearer message than as CSV.
    return start.matches("(?s)\\s*(\\[\\s*)?\\{.*")
        ? new JsonRowReader(text, columns)
        : new CsvRowReader(text, start, columns, parser);
  }
}
