package dev.braid.core.channel;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.TaskId;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects the messages of one event loop's step into one packet for each destination. Nothing
 * leaves before {@link #flush}, which is where the host checks the lease (R5).
 */
public final class Outbox {
  private static final int TARGET_PACKET_BYTES = 1 << 20;
  private static final int MAX_KNOWN_ENDPOINT_COUNT = 1 << 16;

  private static final class Packet {
    final Endpoint destination;
    final ByteWriter bytes = new ByteWriter(256);
    @Nullable MessageHeader lastHeader;

    Packet(Endpoint destination) {
      this.destination = destination;
    }
  }

  private final Endpoint origin;
  private final List<Packet> packets = new ArrayList<>();
  private final Map<Endpoint, Packet> openPackets = new HashMap<>();
  private final ObjectOpenHashSet<Endpoint> knownEndpoints = new ObjectOpenHashSet<>();
  private final ReadBudget readBudget = new ReadBudget();
  private ByteWriter payloadBytes = new ByteWriter();

  public Outbox(Endpoint origin) {
    this.origin = origin;
  }

  /**
   * Appends a message. Consecutive messages to one destination with the same header object share
   * it.
   */
  @SuppressWarnings("ReferenceEquality")
  public void addMessage(
      Endpoint destination, MessageHeader header, TaskId target, Payload payload) {
    payloadBytes.clear();
    payload.writeTo(payloadBytes);
    Packet packet = openPackets.get(destination);
    if (packet == null || packet.bytes.size() >= TARGET_PACKET_BYTES) {
      packet = new Packet(destination);
      PacketFormat.writePreamble(packet.bytes, origin);
      packets.add(packet);
      openPackets.put(destination, packet);
    }
    if (packet.lastHeader != header) {
      packet.lastHeader = header;
      PacketFormat.writeHeader(packet.bytes, header);
    }
    PacketFormat.writeEntry(packet.bytes, target, payloadBytes);
  }

  public ReadBudget getReadBudget() {
    return readBudget;
  }

  public Endpoint getOrigin() {
    return origin;
  }

  /** Returns an equal endpoint that this loop's edges share, since each packet has its own copy. */
  public Endpoint internEndpoint(Endpoint endpoint) {
    if (knownEndpoints.size() == MAX_KNOWN_ENDPOINT_COUNT) {
      knownEndpoints.clear();
    }
    return knownEndpoints.addOrGet(endpoint);
  }

  public boolean isEmpty() {
    return packets.isEmpty();
  }

  public void flush(PacketSender network) {
    for (Packet packet : packets) {
      network.sendPacket(packet.destination, packet.bytes.toByteArray());
    }
    discardMessages();
  }

  public void discardMessages() {
    packets.clear();
    openPackets.clear();
    readBudget.reset();
    // No memory area covers this buffer, and each event loop has one.
    if (payloadBytes.getArray().length > TARGET_PACKET_BYTES) {
      payloadBytes = new ByteWriter();
    }
  }
}
