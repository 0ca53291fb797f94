package dev.braid.cli.load;

/** The values of an event's {@code type} field, which holds the name in lower case. */
public enum EventType {
  CLICK,
  CART,
  PAYMENT
}
