package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.TaskId;
import java.util.Arrays;

/** A received message. Replies go to {@code origin}. */
public record Message(MessageHeader header, Endpoint origin, TaskId target, ByteReader payload) {
  /** Returns an equal message that does not keep its whole packet in memory. */
  public Message copyPayload() {
    int start = payload.getPosition();
    return new Message(
        header,
        origin,
        target,
        new ByteReader(
            Arrays.copyOfRange(payload.getArray(), start, start + payload.getRemaining())));
  }
}
