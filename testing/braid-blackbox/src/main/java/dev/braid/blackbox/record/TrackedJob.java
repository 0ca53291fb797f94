package dev.braid.blackbox.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.blackbox.history.Event;
import dev.braid.blackbox.history.Row;
import dev.braid.blackbox.history.TrackedWindow;
import java.time.Instant;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The job under test, whose rows tell exactly which events they cover.
 *
 * <p>Event {@code i} of a key adds {@code 2^(i % 62)} to the column {@code w(i / 62)}, so the sums
 * form a bitmap. An event that is counted twice causes a carry, which leaves fewer set bits than
 * {@code version}, whatever else was lost.
 */
public record TrackedJob(String name, String bootstrapServers, Set<Feature> features) {
  /** The prefix of keys whose events are not tracked one by one. */
  public static final String BULK_KEY_PREFIX = "bulk-";

  static final String VIEW = "keys";
  static final String ADDED_VIEW = "added_keys";
  private static final int WORD_BITS = 62;
  private static final List<String> WORD_COLUMNS =
      IntStream.range(0, 48).mapToObj(word -> "w" + word).toList();
  static final int MAX_EVENTS_PER_KEY = WORD_BITS * WORD_COLUMNS.size();
  private static final String AGGREGATES =
      WORD_COLUMNS.stream()
          .map(column -> "SUM(b" + column + ") AS " + column)
          .collect(joining(", ", "COUNT(*) AS event_count, SUM(amount) AS total, ", ""));

  public String getInputTopic() {
    return getTopic("input");
  }

  public String getResultTopic() {
    return getTopic("results");
  }

  String getTopic(String suffix) {
    return name + "-" + suffix;
  }

  /** Returns the job file, with the statements of {@code additions} in their order. */
  String formatSql(Collection<Feature> additions) {
    String source =
        """
    CREATE SOURCE events (k VARCHAR NOT NULL, amount BIGINT NOT NULL, ts TIMESTAMP, %s)
    WITH (bootstrap_servers = '${kafka}', topic = '%s');
    """
            .formatted(
                WORD_COLUMNS.stream()
                    .map(column -> "b" + column + " BIGINT")
                    .collect(joining(", ")),
                getInputTopic());
    return source
        + formatView(VIEW)
        + formatSink("results", VIEW, getResultTopic())
        + (features.contains(Feature.WINDOWS) ? formatWindowView() : "")
        + additions.stream().map(this::formatAddition).collect(joining());
  }

  private String formatAddition(Feature addition) {
    String topic = getTopic(addition.toString());
    return addition == Feature.ADDED_VIEW
        ? formatView(ADDED_VIEW) + formatSink("added_view_results", ADDED_VIEW, topic)
        : formatSink("added_results", VIEW, topic);
  }

  private static String formatView(String view) {
    return "CREATE MATERIALIZED VIEW \"%s\" AS SELECT k, %s FROM events GROUP BY k;\n"
        .formatted(view, AGGREGATES);
  }

  private String formatWindowView() {
    return """
    CREATE MATERIALIZED VIEW %s WITH (retention = '%d seconds') AS
    SELECT k, window_start, %s
    FROM HOP(events, ts, INTERVAL '%d' SECOND, INTERVAL '%d' SECOND)
    WHERE ts IS NOT NULL GROUP BY k, window_start;
    """
            .formatted(
                TrackedWindow.VIEW,
                TrackedWindow.RETENTION_MILLIS / 1000,
                AGGREGATES,
                TrackedWindow.SLIDE_MILLIS / 1000,
                TrackedWindow.SIZE_MILLIS / 1000)
        + formatSink("window_results", TrackedWindow.VIEW, getTopic(TrackedWindow.VIEW));
  }

  private static String formatSink(String sink, String view, String topic) {
    return "CREATE SINK %s FROM \"%s\" WITH (bootstrap_servers = '${kafka}', topic = '%s');\n"
        .formatted(sink, view, topic);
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
            + (1L << (index % WORD_BITS))
            + (event.timeMillis() == Event.NO_TIME ? "" : ",\"ts\":" + event.timeMillis());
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
    String rowKey = row.path("k").asText();
    if (row.has("window_start")) {
      rowKey = new TrackedWindow(rowKey, getLong(row, "window_start")).formatName();
    }
    if (!key.equals(rowKey)) {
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
