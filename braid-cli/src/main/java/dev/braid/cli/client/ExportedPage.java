package dev.braid.cli.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.braid.cli.Json;
import dev.braid.cli.output.TerminalText;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The body of one reply of an export. Most rows are copied to the output as they are. */
public final class ExportedPage {
  private static final Pattern TRAILING_CURSOR = Pattern.compile("],\"next_cursor\":\"(\\w+)\"}$");
  private static final int MAX_TRAILER_BYTES = 256;

  /** A page's rows as JSON lines, and the cursor of the next page if there is one. */
  public record Lines(String text, int rowCount, @Nullable String nextCursor) {}

  private final byte[] body;

  ExportedPage(byte[] body) {
    this.body = body;
  }

  /** Returns the next cursor without parsing the rows, or null if the body does not end with it. */
  public @Nullable String peekNextCursor() {
    int start = Math.max(0, body.length - MAX_TRAILER_BYTES);
    Matcher trailer =
        TRAILING_CURSOR.matcher(new String(body, start, body.length - start, ISO_8859_1));
    return trailer.find() ? trailer.group(1) : null;
  }

  /** Formats each row like {@link TerminalText#formatJson}. */
  public Lines formatLines() {
    StringBuilder text = new StringBuilder(body.length);
    int rowCount = 0;
    String nextCursor = null;
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw createFormatException();
      }
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        JsonToken value = parser.nextToken();
        if (name.equals("rows") && value == JsonToken.START_ARRAY) {
          rowCount += appendRows(parser, text);
        } else if (name.equals("next_cursor") && value == JsonToken.VALUE_STRING) {
          nextCursor = parser.getText();
        } else {
          parser.skipChildren();
        }
      }
    } catch (IOException invalidJson) {
      throw createFormatException();
    }
    return new Lines(text.toString(), rowCount, nextCursor);
  }

  private int appendRows(JsonParser parser, StringBuilder text) throws IOException {
    int rowCount = 0;
    for (; parser.nextToken() != JsonToken.END_ARRAY; rowCount++) {
      if (parser.currentToken() != JsonToken.START_OBJECT) {
        throw createFormatException();
      }
      int start = (int) parser.currentTokenLocation().getByteOffset();
      parser.skipChildren();
      int length = (int) parser.currentLocation().getByteOffset() - start;
      text.append(
          isPrintableAscii(start, length)
              ? new String(body, start, length, ISO_8859_1)
              : TerminalText.formatJson(Json.MAPPER.readTree(body, start, length)));
      text.append('\n');
    }
    return rowCount;
  }

  /** Formatting would not change such a row, because the server writes compact JSON. */
  private boolean isPrintableAscii(int start, int length) {
    for (int index = start; index < start + length; index++) {
      if (body[index] < ' ' || body[index] > '~' || body[index] == '\\') {
        return false;
      }
    }
    return true;
  }

  private static ApiException createFormatException() {
    return new ApiException(
        HttpURLConnection.HTTP_OK, "the reply to an export request is no JSON object of Braid");
  }
}
