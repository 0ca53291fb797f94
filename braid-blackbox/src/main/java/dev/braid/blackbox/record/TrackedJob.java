package dev.braid.blackbox.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.blackbox.history.Row;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The job under test, whose rows tell exactly which events they cover.
 *
 * <p>Event {@code i} of a key adds {@code 2^(i % 62)} to the column {@code w(i / 62)}, so the sums
 * form a bitmap. An event that is counted twice causes a carry, which leaves fewer set bits than
 * {@code version}, whatever else was lost.
 */
public record TrackedJob(String name, String bootstrapServers) {
  /** The prefix of keys whose events are not tracked one by one. */
  public static final String BULK_KEY_PREFIX = "bulk-";

  static final String VIEW = "keys";
  private static final int WORD_BITS = 62;
  private static final List<String> WORD_COLUMNS =
      IntStream.range(0, 48).mapToObj(word -> "w" + word).toList();
  static final int MAX_EVENTS_PER_KEY = WORD_BITS * WORD_COLUMNS.size();

  public String getInputTopic() {
    return name + "-input";
  }

  public String getResultTopic() {
    return name + "-results";
  }

  String formatSql() {
    return """
    CREATE SOURCE events (k VARCHAR NOT NULL, amount BIGINT NOT NULL, %s)
    WITH (bootstrap_servers = '${kafka}', topic = '${input}');
    CREATE MATERIALIZED VIEW "%s" AS
    SELECT k, COUNT(*) AS event_count, SUM(amount) AS total, %s FROM events GROUP BY k;
    CREATE SINK results FROM "%2$s" WITH (bootstrap_servers = '${kafka}', topic = '${results}');
    """
        .formatted(
            WORD_COLUMNS.stream().map(column -> "b" + column + " BIGINT").collect(joining(", ")),
            VIEW,
            WORD_COLUMNS.stream()
                .map(column -> "SUM(b" + column + ") AS " + column)
                .collect(joining(", ")));
  }

  /** Encodes an event. An invalid one breaks one of the documented rules, chosen by its index. */
  static byte[] encodeEvent(PlannedEvent event) {
    int index = event.index();
    String fields =
        "{\"k\":\""
            + event.key()
            + "\",\"bw"
            + index / WORD_BITS
            + "\":"
            + (1L << (index % WORD_BITS));
    String validText = fields + ",\"amount\":" + event.amount() + "}";
    if (event.isValid()) {
      return validText.getBytes(UTF_8);
    }
    String invalidText =
        switch (index % 5) {
          case 0 -> fields + "}";
          case 1 -> fields + ",\"amount\":1.5}";
          case 2 -> validText + "{}";
          case 3 -> validText.substring(0, validText.length() - 1);
          default -> "";
        };
    return invalidText.getBytes(UTF_8);
  }

  /** Decodes a row of {@code key}, or throws {@link IllegalArgumentException}. */
  static Row decodeRow(String key, JsonNode row) {
    if (!key.equals(row.path("k").textValue())) {
      throw new IllegalArgumentException("The row is not of key '" + key + "': " + row);
    }
    BitSet indexes = new BitSet();
    for (int word = 0; word < WORD_COLUMNS.size(); word++) {
      String column = WORD_COLUMNS.get(word);
      long bits = row.path(column).isNull() ? 0 : getLong(row, column);
      if (bits >>> WORD_BITS != 0) {
        throw new IllegalArgumentException("Column " + column + " counts an event twice: " + row);
      }
      for (; bits != 0; bits &= bits - 1) {
        indexes.set(word * WORD_BITS + Long.numberOfTrailingZeros(bits));
      }
    }
    String completeThrough = row.path("complete_through").textValue();
    return new Row(
        getLong(row, "version"),
        getLong(row, "event_count"),
        getLong(row, "total"),
        Row.formatRanges(indexes),
        completeThrough == null
            ? 0
            : RecorderClock.convertToMicros(Instant.parse(completeThrough)));
  }

  private static long getLong(JsonNode row, String column) {
    JsonNode value = row.path(column);
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      throw new IllegalArgumentException("Column " + column + " is no 64-bit integer: " + row);
    }
    return value.longValue();
  }
}
