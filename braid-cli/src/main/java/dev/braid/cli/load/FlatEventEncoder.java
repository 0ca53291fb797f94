package dev.braid.cli.load;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Encodes events as JSON objects with 8 fields: about 176 bytes, or 228 with UUIDs. */
public record FlatEventEncoder(IdentifierFormat identifiers) implements EventEncoder {
  @Override
  public byte[] encodeEvent(Event event) {
    String json =
        "{\"event_id\":\"pollenfeed-"
            + HexFormat.of().toHexDigits(event.id())
            + "\",\"ts\":"
            + event.timestampMillis()
            + ",\"type\":\""
            + event.type().getFieldValue()
            + "\",\"seller_id\":\""
            + identifiers.formatIdentifier(Event.SELLER_PREFIX, event.seller())
            + "\",\"item_id\":\""
            + identifiers.formatIdentifier(Event.ITEM_PREFIX, event.item())
            + "\",\"user_id\":\"u-"
            + event.user()
            + "\",\"quantity\":1,\"amount_cents\":"
            + event.amountCents()
            + "}";
    return json.getBytes(StandardCharsets.UTF_8);
  }
}
