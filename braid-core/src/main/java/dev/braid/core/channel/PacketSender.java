package dev.braid.core.channel;

import dev.braid.core.job.Endpoint;

/** Carries packets between event loops, within a worker too. */
public interface PacketSender {
  /** The size limit of a packet. */
  int MAX_PACKET_BYTES = 64 << 20;

  /**
   * Sends {@code packet} without blocking. It may be lost, delayed, repeated or reordered, but it
   * is never delivered altered, or from inside this call. The caller does not modify it afterwards.
   */
  void sendPacket(Endpoint destination, byte[] packet);
}
