package dev.braid.peers.common;

/** The two groupings of the main job. */
public enum CounterView {
  SELLERS("seller_id", "s-"),
  ITEMS("item_id", "SKU-");

  private static final CounterView[] VALUES = values();

  private final String keyColumn;
  private final String keyPrefix;

  CounterView(String keyColumn, String keyPrefix) {
    this.keyColumn = keyColumn;
    this.keyPrefix = keyPrefix;
  }

  public String getKeyColumn() {
    return keyColumn;
  }

  String getKeyPrefix() {
    return keyPrefix;
  }

  public byte getCode() {
    return (byte) (this == SELLERS ? 0 : 1);
  }

  static CounterView ofCode(byte code) {
    return VALUES[code];
  }
}
