package dev.braid.server.transport;

import dev.braid.base.bytes.FormatException;
import dev.braid.server.runtime.ByteBudget;
import dev.braid.server.runtime.SystemClock;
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
 * {@link #sendFrame} runs on the transport's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class PeerLink {
  static final long QUEUE_LIMIT_BYTES = 16 << 20;

  /** The heap that a queued frame takes beside its payload. */
  private static final int FRAME_OVERHEAD_BYTES = 64;

  private static final int WRITE_BATCH_BYTES = 128 << 10;
  private static final long MIN_BACKOFF_MILLIS = 10;
  private static final long MAX_BACKOFF_MILLIS = 200;
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * A network may need seconds for the first packets between many machines, to resolve addresses or
   * to open tunnels. A report would get a healthy worker revoked.
   */
  private static final long FIRST_REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Transport transport;
  private final String address;
  private final Queue<Frame> queue = new ConcurrentLinkedQueue<>();
  private final ByteBudget queueBudget;
  private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
  private final List<Connection> connections = new ArrayList<>();

  /** The attempt to connect that is in progress. */
  private @Nullable Connection dialedConnection;

  private boolean isBackingOff;
  private boolean hasEverConnected;

  /** Whether a peer has named {@link #address} as its own, so that it is no alias of another. */
  private boolean isAdvertisedAddress;

  /** Zero unless the last attempt to connect failed. */
  private long backoffMillis;

  private long nextReportNanos;

  PeerLink(Transport transport, String address) {
    this.transport = transport;
    this.address = address;
    queueBudget = new ByteBudget(QUEUE_LIMIT_BYTES, transport.getOwner().getQueuePool());
    nextReportNanos = SystemClock.INSTANCE.getNanos() + FIRST_REPORT_DELAY_NANOS;
  }

  /** Queues {@code frame} from any thread, or drops it if the queue is full. */
  void sendFrame(Frame frame) {
    if (queueBudget.tryReserve(computeCostBytes(frame))) {
      queue.add(frame);
    } else {
      transport.getCounters().droppedPackets().increment();
    }
    scheduleFlush();
  }

  /** One flush covers all frames that are queued before the loop gets to it. */
  void scheduleFlush() {
    if (isFlushScheduled.compareAndSet(false, true)) {
      transport.getLoop().execute(this::flushQueue);
    }
  }

  boolean hasEverConnected() {
    return hasEverConnected;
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

  boolean isUnused() {
    return connections.isEmpty() && dialedConnection == null && !isBackingOff && queue.isEmpty();
  }

  /** Adopts a connection whose handshake has succeeded, in place of the silent ones. */
  void addConnection(Connection connection) {
    connections.stream().filter(Connection::isSilent).forEach(this::scheduleClose);
    connections.add(connection);
    if (!hasEverConnected) {
      hasEverConnected = true;
      nextReportNanos = SystemClock.INSTANCE.getNanos();
    }
    if (connection.equals(dialedConnection)) {
      dialedConnection = null;
    }
    backoffMillis = 0;
    transport.getCounters().openedConnections().increment();
    connection.getChannel().closeFuture().addListener(closed -> removeConnection(connection));
    scheduleFlush();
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
    Connection connection = findLiveConnection();
    if (connection != null) {
      writeBatch(connection);
    } else if (!transport.getOwner().canDial(address)) {
      dropQueuedFrames();
    } else {
      reportIfBroken();
      if (dialedConnection == null && !isBackingOff) {
        dialPeer();
      }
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
      transport.getCounters().sentBytes().add(frame.payload().length);
    }
    transport.getCounters().sentPackets().add(frames.size());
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

  private void reportIfBroken() {
    long nowNanos = SystemClock.INSTANCE.getNanos();
    if (backoffMillis > 0 && nowNanos >= nextReportNanos) {
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      transport.getOwner().handleBrokenLink(address);
    }
  }

  private void dropQueuedFrames() {
    while (!queue.isEmpty()) {
      removeFrame();
      transport.getCounters().droppedPackets().increment();
    }
  }

  private Frame removeFrame() {
    Frame frame = queue.remove();
    queueBudget.release(computeCostBytes(frame));
    return frame;
  }

  private static long computeCostBytes(Frame frame) {
    return (long) frame.payload().length + FRAME_OVERHEAD_BYTES;
  }
}
