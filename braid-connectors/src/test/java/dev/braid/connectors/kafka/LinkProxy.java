package dev.braid.connectors.kafka;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.utils.Utils;

/** A loopback proxy whose connections share a limited bandwidth, and which can refuse some. */
final class LinkProxy implements AutoCloseable {
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final ServerSocket server = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Set<Socket> clients = ConcurrentHashMap.newKeySet();
  private final AtomicLong transferredBytes = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();
  private final int targetPort;
  private volatile long bytesPerSecond = Long.MAX_VALUE;
  private volatile int maxConnectionCount = Integer.MAX_VALUE;
  private long nextTransferNanos = System.nanoTime();

  LinkProxy(int targetPort) throws IOException {
    this.targetPort = targetPort;
    threads.execute(this::acceptConnections);
  }

  String getAddress() {
    return server.getInetAddress().getHostAddress() + ":" + server.getLocalPort();
  }

  void setBytesPerSecond(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  void setMaxConnectionCount(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  int getConnectionCount() {
    return clients.size();
  }

  long getRefusalCount() {
    return refusalCount.get();
  }

  long getTransferredBytes() {
    return transferredBytes.get();
  }

  /** Closes all connections, and refuses new ones until {@link #resetLink}. */
  void refuseAllConnections() {
    maxConnectionCount = 0;
    clients.forEach(client -> Utils.closeQuietly(client, "client"));
  }

  /** Closes all connections and removes the limits. */
  void resetLink() {
    clients.forEach(client -> Utils.closeQuietly(client, "client"));
    clients.clear();
    bytesPerSecond = Long.MAX_VALUE;
    maxConnectionCount = Integer.MAX_VALUE;
  }

  @Override
  public void close() throws IOException {
    server.close();
    resetLink();
    threads.shutdownNow();
  }

  private void acceptConnections() {
    while (!server.isClosed()) {
      Socket client = null;
      try {
        client = server.accept();
        if (clients.size() < maxConnectionCount) {
          forwardConnection(client);
        } else {
          refusalCount.incrementAndGet();
          client.close();
        }
      } catch (IOException serverOrTargetIsClosed) {
        Utils.closeQuietly(client, "client");
      }
    }
  }

  private void forwardConnection(Socket client) throws IOException {
    Socket target = new Socket(server.getInetAddress(), targetPort);
    clients.add(client);
    threads.execute(() -> copyBytes(client, target));
    threads.execute(() -> copyBytes(target, client));
  }

  private void copyBytes(Socket source, Socket destination) {
    byte[] buffer = new byte[16 << 10];
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      InputStream input = source.getInputStream();
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        TimeUnit.NANOSECONDS.sleep(reserveBandwidth(count));
        transferredBytes.addAndGet(count);
        destination.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException | InterruptedException connectionIsClosed) {
      // Closing both sockets also ends the other direction.
    } finally {
      clients.remove(source);
    }
  }

  /** Returns the delay until the link has carried {@code byteCount} more bytes. */
  private synchronized long reserveBandwidth(int byteCount) {
    long nowNanos = System.nanoTime();
    nextTransferNanos =
        Math.max(nextTransferNanos, nowNanos - MAX_BURST_NANOS)
            + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    return nextTransferNanos - nowNanos;
  }
}
