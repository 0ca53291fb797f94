package dev.braid.server.transport;

import dev.braid.base.memory.MemoryPool;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What a {@link Transport} needs from its node. Every call is on the transport's loop. */
public interface TransportOwner {
  /** Returns the handshake for a new connection. */
  Handshake createHandshake();

  /** Takes a received packet without blocking. Returns false if it had to be dropped. */
  boolean deliverPacket(int stream, byte[] packet);

  /** Returns false while the packets of the peer at {@code address} are to be dropped. */
  default boolean acceptsPackets(String address) {
    return true;
  }

  /**
   * {@code peer} has the wire format of an earlier release. Its scope can differ from this end's.
   */
  default void handleEarlierRelease(Handshake peer) {}

  /** Returns whether a peer's other scope is ordinary for a moment, and needs no warning. */
  default boolean isTransientMismatch(String peerScope) {
    return false;
  }

  /** Returns false for a peer that is reached only over connections that it has opened. */
  default boolean canDial(String address) {
    return true;
  }

  /** A connection to the peer has completed its handshake. */
  default void handleConnect(String address) {}

  /** The peer's last connection has closed, or there is none and an attempt to connect failed. */
  default void handleDisconnect(String address) {}

  /**
   * Returns the time without a packet or an echo after which a peer's connections are closed, or
   * null if they stay open. The actual time is up to twice as long.
   */
  default @Nullable Duration getIdleTimeout() {
    return null;
  }

  /** Returns the memory that the send queues share, or null if only their own limits apply. */
  default @Nullable MemoryPool getQueuePool() {
    return null;
  }
}
