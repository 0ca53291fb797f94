package dev.braid.benchmarks.workload;

import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Encodes an event with 14 top-level fields in an order that depends on its id. Nested objects
 * repeat the names of the job's columns, so a decoder that searches for names counts wrongly.
 */
final class WideEventEncoder implements EventEncoder {
  private static final List<String> SYSTEMS = List.of("android", "ios", "windows", "macos");
  private static final List<String> CITIES = List.of("Lyon", "São Paulo", "Osaka", "Zürich", "東京");
  private static final List<String> COMMENTS =
      List.of(
          "null",
          "\"Does it ship before Friday?\"",
          "\"The host said \\\"last one\\\" {twice}\\nso I bought it\"",
          "\"Size 38\\/39, colour cr\\u00e8me [in stock]\"");

  @Override
  public byte[] encodeEvent(Event event) {
    SplittableRandom random = new SplittableRandom(~event.id());
    String[] fields = {
      "\"event_id\":\"pollenfeed-" + HexFormat.of().toHexDigits(event.id()) + "\"",
      "\"ts\":" + event.timestampMillis(),
      "\"type\":\"" + event.type().getFieldValue() + "\"",
      "\"seller_id\":\"" + Event.SELLER_PREFIX + event.seller() + "\"",
      "\"item_id\":\"" + Event.ITEM_PREFIX + event.item() + "\"",
      "\"user_id\":\"u-" + event.user() + "\"",
      "\"quantity\":1",
      "\"amount_cents\":" + event.amountCents(),
      "\"is_member\":" + random.nextBoolean(),
      "\"comment\":" + selectValue(COMMENTS, random),
      formatDevice(random),
      formatLocation(random),
      formatSession(random),
      formatRecommendations(random)
    };
    for (int index = fields.length - 1; index > 0; index--) {
      int otherIndex = random.nextInt(index + 1);
      String field = fields[index];
      fields[index] = fields[otherIndex];
      fields[otherIndex] = field;
    }
    return ("{" + String.join(",", fields) + "}").getBytes(StandardCharsets.UTF_8);
  }

  private static String formatDevice(SplittableRandom random) {
    return "\"device\":{\"type\":\"phone\",\"os\":{\"name\":\""
        + selectValue(SYSTEMS, random)
        + "\",\"version\":\"17."
        + random.nextInt(10)
        + "\"},\"screen\":[1170,2532],\"app_version\":\"8.41.2\"}";
  }

  private static String formatLocation(SplittableRandom random) {
    return "\"location\":{\"city\":\""
        + selectValue(CITIES, random)
        + "\",\"latitude\":-23."
        + random.nextInt(10_000)
        + ",\"longitude\":46."
        + random.nextInt(10_000)
        + "}";
  }

  private static String formatSession(SplittableRandom random) {
    return "\"session\":{\"id\":\""
        + HexFormat.of().toHexDigits(random.nextLong())
        + "\",\"referrer\":\"https://shop.example/live/"
        + random.nextInt(100_000)
        + "?source=feed\",\"experiments\":[\"checkout-b\",\"ranking-7\"]}";
  }

  private static String formatRecommendations(SplittableRandom random) {
    StringBuilder json = new StringBuilder("\"recommendations\":[");
    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
      json.append("{\"item_id\":\"" + Event.ITEM_PREFIX)
          .append(random.nextInt(1_000_000))
          .append("\",\"seller_id\":\"" + Event.SELLER_PREFIX)
          .append(random.nextInt(50_000))
          .append("\",\"score\":0.")
          .append(random.nextInt(1_000))
          .append(remaining > 1 ? "}," : "}]");
    }
    return json.toString();
  }

  private static String selectValue(List<String> values, SplittableRandom random) {
    return values.get(random.nextInt(values.size()));
  }
}
