package dev.braid.server.metrics;

import dev.braid.server.transport.TransportCounters;
import java.util.concurrent.atomic.LongAdder;

/** The metrics of the traffic between nodes. */
record TransportMetrics(String plane, SampleSet samples) {
  void addCounters(TransportCounters counters) {
    addCounter("sent_bytes", "Payload bytes sent to other nodes.", counters.sentBytes());
    addCounter("sent_packets", "Packets sent to other nodes.", counters.sentPackets());
    addCounter("received_bytes", "Payload bytes from other nodes.", counters.receivedBytes());
    addCounter("received_packets", "Packets from other nodes.", counters.receivedPackets());
    addCounter(
        "dropped_packets",
        "Packets dropped for a full queue or an unreachable peer.",
        counters.droppedPackets());
    addCounter("connections", "Connections established.", counters.openedConnections());
  }

  private void addCounter(String name, String help, LongAdder counter) {
    samples.addCounter("transport_" + name, help, counter.sum(), "plane", plane);
  }
}
