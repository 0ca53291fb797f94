package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.TaskId;

/** A received message. Replies go to {@code origin}. */
public record Message(MessageHeader header, Endpoint origin, TaskId target, ByteReader payload) {
  /** Returns an equal message that does not keep its whole packet in memory. */
  public Message copyPayload() {
    return new Message(header, origin, target, payload.copyRemaining());
  }
}
