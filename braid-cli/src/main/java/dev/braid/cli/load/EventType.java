package dev.braid.cli.load;

/** The values of an event's {@code type} field. */
public enum EventType {
  CLICK("click"),
  CART("cart"),
  PAYMENT("payment");

  private final String fieldValue;

  EventType(String fieldValue) {
    this.fieldValue = fieldValue;
  }

  public String getFieldValue() {
    return fieldValue;
  }
}
