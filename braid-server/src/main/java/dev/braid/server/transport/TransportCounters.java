package dev.braid.server.transport;

import java.util.concurrent.atomic.LongAdder;

/** The traffic of one {@link Transport} since its start. Bytes are those of packets' payloads. */
public record TransportCounters(
    LongAdder sentBytes,
    LongAdder sentPackets,
    LongAdder receivedBytes,
    LongAdder receivedPackets,
    LongAdder droppedPackets,
    LongAdder openedConnections) {
  TransportCounters() {
    this(
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder());
  }
}
