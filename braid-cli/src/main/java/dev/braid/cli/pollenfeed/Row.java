package dev.braid.cli.pollenfeed;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Json;
import dev.braid.cli.client.KeyResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** The values of one key in either view. */
public record Row(long clicks, long carts, long payments, long revenueCents, long version) {
  /** The row of a key that has no events. */
  public static final Row ABSENT = new Row(0, 0, 0, 0, 0);

  /** The result of a read that returned no answer. It equals no expected row. */
  public static final Row UNAVAILABLE = new Row(-1, -1, -1, 0, -1);

  /** Stands for a field that a row lacks, so that it differs from an expected zero. */
  private static final long MISSING_FIELD = Long.MIN_VALUE;

  public static Row ofResult(KeyResult result) {
    JsonNode row = result.row();
    if (row == null) {
      return result.status().equals("absent") ? ABSENT : UNAVAILABLE;
    }
    try (JsonParser parser = row.traverse()) {
      return readRow(parser);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Parses the value of a record in a result topic. That of a tombstone is null. */
  static Row parseRow(byte @Nullable [] json) throws IOException {
    if (json == null) {
      return ABSENT;
    }
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      return readRow(parser);
    }
  }

  private static Row readRow(JsonParser parser) throws IOException {
    long clicks = MISSING_FIELD;
    long carts = MISSING_FIELD;
    long payments = MISSING_FIELD;
    long revenueCents = MISSING_FIELD;
    long version = MISSING_FIELD;
    parser.nextToken();
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String name = parser.currentName();
      long value = parser.nextLongValue(MISSING_FIELD);
      switch (name) {
        case "clicks" -> clicks = value;
        case "carts" -> carts = value;
        case "payments" -> payments = value;
        case "revenue_cents" -> revenueCents = value;
        case "version" -> version = value;
        default -> parser.skipChildren();
      }
    }
    return new Row(clicks, carts, payments, revenueCents, version);
  }
}
