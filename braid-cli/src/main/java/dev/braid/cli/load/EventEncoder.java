package dev.braid.cli.load;

/** Encodes an event as the value of a record, or as a line. Thread-safe. */
@FunctionalInterface
public interface EventEncoder {
  EventEncoder DEFAULT = new FlatEventEncoder(IdentifierFormat.PREFIXED);

  byte[] encodeEvent(Event event);
}
