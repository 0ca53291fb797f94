package dev.braid.core.read;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.Outbox;
import dev.braid.core.channel.PacketSender;
import dev.braid.core.job.Endpoint;
import java.util.concurrent.TimeUnit;

/**
 * Forwards the read messages of other workers, which {@link RelaySelector} has routed through this
 * event loop. It keeps no state of a read, so it is to a read what the network is: it can delay or
 * lose a message. It needs no lease, because the owner has checked its own after reading (R5).
 */
public final class ReadRelay {
  /** The replies of a batch's owners arrive one by one, and share packets within this time. */
  private static final long MIN_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private final Outbox outbox;
  private final PacketSender network;
  private long nextFlushNanos = Long.MIN_VALUE;

  public ReadRelay(Endpoint endpoint, PacketSender network) {
    this.outbox = new Outbox(endpoint);
    this.network = network;
  }

  /** Returns false if {@code message} is for this event loop. */
  public boolean maybeForwardMessage(Message message) {
    Endpoint destination =
        message.header().type().isRead() ? RelayHeader.findDestination(message) : null;
    if (destination != null) {
      ByteReader payload = message.payload();
      outbox.addMessage(
          destination,
          RelayHeader.createForwardedHeader(message),
          message.target(),
          writer ->
              writer.writeBytes(payload.getArray(), payload.getPosition(), payload.getRemaining()));
    }
    return destination != null;
  }

  /** Sends the forwarded messages if they are due, and returns the time of the next call. */
  public long step(long nowNanos) {
    if (outbox.isEmpty()) {
      return Clock.NEVER;
    }
    if (nowNanos < nextFlushNanos) {
      return nextFlushNanos;
    }
    outbox.flush(network);
    nextFlushNanos = nowNanos + MIN_FLUSH_INTERVAL_NANOS;
    return Clock.NEVER;
  }
}
