package dev.braid.simulation.runtime;

import dev.braid.base.runtime.Clock;
import dev.braid.simulation.runtime.SimulatedNetwork.Message;
import dev.braid.simulation.runtime.SimulatedNetwork.Traffic;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the messages of each connection in order, so that one lost packet delays all later
 * messages. A cut of one direction stops the other too, because it loses the acknowledgements.
 */
final class TcpConnections {
  private record ConnectionId(
      SimulatedProcess sender, SimulatedProcess receiver, Traffic traffic) {}

  private static final class Segment {
    /** Null while the segment is in transit. */
    @Nullable Runnable completion;
  }

  private static final class Connection {
    final Queue<Segment> segments = new ArrayDeque<>();
    long unacknowledgedSinceNanos = Clock.NEVER;
  }

  private final SimulationContext context;
  private final PacketPaths<Message> paths;

  /** The connections with a segment that is in transit or unacknowledged. */
  private final Map<ConnectionId, Connection> connections = new HashMap<>();

  TcpConnections(SimulationContext context, PacketPaths<Message> paths) {
    this.context = context;
    this.paths = paths;
  }

  void transmitMessage(Message message, Runnable deliver) {
    if (connections.isEmpty() && paths.getFaults().findFault(fault -> true) == null) {
      deliver.run();
      return;
    }
    ConnectionId id =
        new ConnectionId(
            message.sender().getProcess(), message.receiver().getProcess(), message.traffic());
    Connection connection = connections.computeIfAbsent(id, unused -> new Connection());
    Segment segment = new Segment();
    connection.segments.add(segment);
    paths.transmitItem(
        message,
        () -> updateWindow(connection, message),
        () -> completeSegment(id, connection, segment, deliver),
        () -> completeSegment(id, connection, segment, () -> {}));
  }

  /** Returns whether the connection may send, which ends with its first retransmission timeout. */
  private boolean updateWindow(Connection connection, Message message) {
    Message acknowledgement =
        new Message(
            /* sender= */ message.receiver(),
            /* receiver= */ message.sender(),
            message.traffic(),
            message.content());
    connection.unacknowledgedSinceNanos =
        paths.isCut(acknowledgement)
            ? Math.min(connection.unacknowledgedSinceNanos, context.getNanos())
            : Clock.NEVER;
    return context.getNanos() - connection.unacknowledgedSinceNanos
        < PacketPaths.MIN_RETRANSMISSION_NANOS;
  }

  private void completeSegment(
      ConnectionId id, Connection connection, Segment segment, Runnable completion) {
    segment.completion = completion;
    for (Segment first = connection.segments.peek();
        first != null && first.completion != null;
        first = connection.segments.peek()) {
      connection.segments.remove();
      first.completion.run();
    }
    if (connection.segments.isEmpty() && connection.unacknowledgedSinceNanos == Clock.NEVER) {
      connections.remove(id);
    }
  }
}
