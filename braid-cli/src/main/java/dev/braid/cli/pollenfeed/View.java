package dev.braid.cli.pollenfeed;

import dev.braid.cli.load.Event;
import dev.braid.cli.load.IdentifierFormat;

/** A view of the main job. Its keys stand for numbers, so rows fit in dense arrays. */
public enum View {
  SELLERS("sellers", "seller-counters", Event.SELLER_PREFIX, 1),
  ITEMS("items", "item-counters", Event.ITEM_PREFIX, Event.ITEMS_PER_SELLER);

  private final String viewName;
  private final String topic;
  private final String keyPrefix;
  private final int keysPerSeller;

  View(String viewName, String topic, String keyPrefix, int keysPerSeller) {
    this.viewName = viewName;
    this.topic = topic;
    this.keyPrefix = keyPrefix;
    this.keysPerSeller = keysPerSeller;
  }

  public String getViewName() {
    return viewName;
  }

  public String getTopic() {
    return topic;
  }

  public int getKey(Event event) {
    return this == SELLERS ? event.seller() : event.item();
  }

  public String formatKey(int key) {
    return IdentifierFormat.PREFIXED.formatIdentifier(keyPrefix, key);
  }

  int countKeys(int sellerCount) {
    return Math.multiplyExact(sellerCount, keysPerSeller);
  }

  String getKeyPrefix() {
    return keyPrefix;
  }
}
