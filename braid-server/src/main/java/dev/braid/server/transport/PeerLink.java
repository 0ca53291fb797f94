package dev.braid.server.transport;

import dev.braid.base.bytes.FormatException;
import dev.braid.core.health.HealthProber;
import dev.braid.server.runtime.ByteBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The send queue and the connections of one peer. It sends on the newest connection that is not
 * silent, whichever side dialed it, and dials when it has packets and no such connection. All but
 * {@link #sendFrame} and {@link #collectTraffic} runs on the transport's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class PeerLink {
  static final long QUEUE_LIMIT_BYTES = 16 << 20;

  /** The heap that a queued frame takes beside its payload. */
  private static final int FRAME_OVERHEAD_BYTES = 64;

  private static final int WRITE_BATCH_BYTES = 128 << 10;

  /** A packet of this size needs several TCP segments, so sharing one would save little. */
  private static final int MIN_UNDELAYED_BYTES = 16 << 10;

  private static final long MIN_BACKOFF_MILLIS = 10;
  private static final long MAX_BACKOFF_MILLIS = 200;

  private final Transport transport;
  private final String address;
  private final Queue<Frame> queue = new ConcurrentLinkedQueue<>();
  private final ByteBudget queueBudget;
  private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
  private final AtomicBoolean isFlushDelayed = new AtomicBoolean();
  private final List<Connection> connections = new ArrayList<>();
  private final EchoRequests echoes = new EchoRequests();
  private final AtomicBoolean hasPackets = new AtomicBoolean();
  private final AtomicBoolean hasReceipt = new AtomicBoolean();

  /** The attempt to connect that is in progress. */
  private @Nullable Connection dialedConnection;

  private boolean isBackingOff;

  /** Whether neither a packet nor an echo has passed since {@link #closeIfIdle}. */
  private boolean isIdle;

  private long handshakeTimeoutMillis = Connection.FIRST_HANDSHAKE_TIMEOUT_MILLIS;

  /** Whether a peer has named {@link #address} as its own, so that it is no alias of another. */
  private boolean isAdvertisedAddress;

  /** Zero unless the last attempt to connect failed. */
  private long backoffMillis;

  PeerLink(Transport transport, String address) {
    this.transport = transport;
    this.address = address;
    queueBudget = new ByteBudget(QUEUE_LIMIT_BYTES, transport.getOwner().getQueuePool());
  }

  /** Queues a packet's {@code frame} from any thread, or drops it if the queue is full. */
  void sendFrame(Frame frame, long delayNanos) {
    hasPackets.lazySet(true);
    if (queueBudget.tryReserve(computeCostBytes(frame))) {
      queue.add(frame);
    } else {
      transport.getCounters().droppedPackets().increment();
    }
    if (delayNanos == 0 || frame.payload().length >= MIN_UNDELAYED_BYTES) {
      scheduleFlush();
    } else if (isFlushDelayed.compareAndSet(false, true)) {
      transport
          .getLoop()
          .getIoLoop()
          .schedule(this::endWriteDelay, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void endWriteDelay() {
    isFlushDelayed.set(false);
    scheduleFlush();
  }

  void sendEcho(Runnable onReply) {
    queueEcho(echoes.createRequest(onReply));
  }

  /** Handles bytes from the peer. {@code frame} is null unless they complete one. */
  void handleInput(@Nullable Frame frame) {
    hasReceipt.lazySet(true);
    isIdle = false;
    if (frame != null && frame.isPacket()) {
      hasPackets.lazySet(true);
      transport.receiveFrame(address, frame);
    } else if (frame != null) {
      echoes.handleFrame(frame, this::queueEcho);
    }
  }

  void collectTraffic(HealthProber.TrafficListener listener) {
    if (hasPackets.get() || hasReceipt.get()) {
      listener.recordTraffic(address, hasPackets.getAndSet(false), hasReceipt.getAndSet(false));
    }
  }

  /** One flush covers all frames that are queued before the loop gets to it. */
  void scheduleFlush() {
    if (isFlushScheduled.compareAndSet(false, true)) {
      transport.getLoop().execute(this::flushQueue);
    }
  }

  /**
   * Returns the timeout of a dialed connection's handshake. It doubles with each attempt: the
   * peer's machine has accepted the connection, so the peer is slow, and more handshakes would add
   * to its load.
   */
  long startHandshake() {
    long timeoutMillis = handshakeTimeoutMillis;
    handshakeTimeoutMillis = Math.min(Connection.FIRST_HANDSHAKE_TIMEOUT_MILLIS, 2 * timeoutMillis);
    return timeoutMillis;
  }

  /**
   * Throws {@link FormatException} if a connection has reached another node, as it does when a
   * stale DNS entry names an IP address that was reused. That connection would otherwise last for
   * good.
   */
  void checkPeerAddress(String advertisedAddress) {
    if (advertisedAddress.equals(address)) {
      isAdvertisedAddress = true;
    } else if (isAdvertisedAddress) {
      throw new FormatException(
          "the address " + address + " leads to the node " + advertisedAddress);
    }
  }

  /** Closes the connections if no packet or echo has passed since the previous call. */
  void closeIfIdle() {
    if (isIdle && queue.isEmpty()) {
      List.copyOf(connections).forEach(connection -> connection.getChannel().close());
    }
    isIdle = true;
  }

  boolean isUnused() {
    return connections.isEmpty() && dialedConnection == null && !isBackingOff && queue.isEmpty();
  }

  /** Adopts a connection whose handshake has succeeded, in place of the silent ones. */
  void addConnection(Connection connection) {
    closeSilentConnections();
    connections.add(connection);
    handshakeTimeoutMillis = Connection.REPEATED_HANDSHAKE_TIMEOUT_MILLIS;
    if (connection.equals(dialedConnection)) {
      dialedConnection = null;
    }
    backoffMillis = 0;
    transport.getCounters().openedConnections().increment();
    transport.getOwner().handleConnect(address);
    connection.getChannel().closeFuture().addListener(closed -> removeConnection(connection));
    scheduleFlush();
  }

  void closeSilentConnections() {
    connections.stream().filter(Connection::isSilent).forEach(this::scheduleClose);
  }

  /**
   * The peer may not have read the new connection's handshake yet. If {@code replaced} closed now,
   * the peer would have no connection for a moment, and would report this node as disconnected.
   */
  private void scheduleClose(Connection replaced) {
    Runnable closeUnlessNeeded =
        () -> {
          if (!replaced.equals(findLiveConnection())) {
            replaced.getChannel().close();
          }
        };
    transport
        .getLoop()
        .getIoLoop()
        .schedule(
            closeUnlessNeeded, Connection.REPEATED_HANDSHAKE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void removeConnection(Connection connection) {
    connections.remove(connection);
    reportIfDisconnected();
    scheduleFlush();
  }

  private void flushQueue() {
    isFlushScheduled.set(false);
    if (queue.isEmpty()) {
      return;
    }
    isIdle = false;
    Connection connection = findLiveConnection();
    if (connection != null) {
      writeBatch(connection);
    } else if (!transport.getOwner().canDial(address)) {
      dropQueuedFrames();
    } else if (dialedConnection == null && !isBackingOff) {
      dialPeer();
    }
  }

  /** Writes one batch, so that a busy peer does not delay the others. */
  private void writeBatch(Connection connection) {
    if (!connection.getChannel().isWritable()) {
      connection.checkLiveness();
      return;
    }
    List<Frame> frames = new ArrayList<>();
    int sizeBytes = 0;
    while (sizeBytes < WRITE_BATCH_BYTES && !queue.isEmpty()) {
      Frame frame = removeFrame();
      frames.add(frame);
      sizeBytes += frame.getSizeBytes();
      if (frame.isPacket()) {
        transport.getCounters().sentPackets().increment();
        transport.getCounters().sentBytes().add(frame.payload().length);
      }
    }
    connection.writeFrames(frames, sizeBytes);
    if (!queue.isEmpty()) {
      scheduleFlush();
    }
  }

  private @Nullable Connection findLiveConnection() {
    for (int index = connections.size() - 1; index >= 0; index--) {
      if (!connections.get(index).isSilent()) {
        return connections.get(index);
      }
    }
    return null;
  }

  private void dialPeer() {
    Connection attempt = transport.dialPeer(address, this);
    dialedConnection = attempt;
    attempt
        .getChannel()
        .closeFuture()
        .addListener(
            closed -> {
              if (attempt.equals(dialedConnection)) {
                handleDialFailure();
              }
            });
  }

  private void handleDialFailure() {
    dialedConnection = null;
    if (findLiveConnection() != null) {
      return;
    }
    dropQueuedFrames();
    reportIfDisconnected();
    backoffMillis = Math.min(MAX_BACKOFF_MILLIS, Math.max(MIN_BACKOFF_MILLIS, 2 * backoffMillis));
    isBackingOff = true;
    Runnable endBackoff =
        () -> {
          isBackingOff = false;
          scheduleFlush();
        };
    transport.getLoop().getIoLoop().schedule(endBackoff, backoffMillis, TimeUnit.MILLISECONDS);
  }

  private void reportIfDisconnected() {
    if (connections.isEmpty()) {
      transport.getOwner().handleDisconnect(address);
    }
  }

  /**
   * An echo bypasses the queue's budget, because a dropped one would make overload look like a cut.
   */
  private void queueEcho(Frame echo) {
    queue.add(echo);
    scheduleFlush();
  }

  private void dropQueuedFrames() {
    while (!queue.isEmpty()) {
      if (removeFrame().isPacket()) {
        transport.getCounters().droppedPackets().increment();
      }
    }
  }

  private Frame removeFrame() {
    Frame frame = queue.remove();
    if (frame.isPacket()) {
      queueBudget.release(computeCostBytes(frame));
    }
    return frame;
  }

  private static long computeCostBytes(Frame frame) {
    return (long) frame.payload().length + FRAME_OVERHEAD_BYTES;
  }
}
