package dev.braid.cli.load;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Encodes events as JSON objects of about 176 bytes. Not thread-safe. */
public final class EventEncoder {
  private final StringBuilder json = new StringBuilder();

  public byte[] encodeEvent(Event event) {
    json.setLength(0);
    json.append("{\"event_id\":\"pollenfeed-")
        .append(HexFormat.of().toHexDigits(event.id()))
        .append("\",\"ts\":")
        .append(event.timestampMillis())
        .append(",\"type\":\"")
        .append(getTypeName(event.type()))
        .append("\",\"seller_id\":\"" + Event.SELLER_PREFIX)
        .append(event.seller())
        .append("\",\"item_id\":\"" + Event.ITEM_PREFIX)
        .append(event.item())
        .append("\",\"user_id\":\"u-")
        .append(event.user())
        .append("\",\"quantity\":1,\"amount_cents\":")
        .append(event.amountCents())
        .append('}');
    return json.toString().getBytes(StandardCharsets.UTF_8);
  }

  private static String getTypeName(EventType type) {
    return switch (type) {
      case CLICK -> "click";
      case CART -> "cart";
      case PAYMENT -> "payment";
    };
  }
}
