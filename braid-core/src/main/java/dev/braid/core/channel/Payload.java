package dev.braid.core.channel;

import dev.braid.base.bytes.ByteWriter;

/** The content of a message for one target. */
public interface Payload {
  void writeTo(ByteWriter writer);
}
