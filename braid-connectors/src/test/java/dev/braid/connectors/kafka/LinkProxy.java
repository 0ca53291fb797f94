package dev.braid.connectors.kafka;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A loopback proxy whose connections share a limited bandwidth, and which can refuse some. */
final class LinkProxy implements AutoCloseable {
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final ServerSocket server = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Set<Socket> clients = ConcurrentHashMap.newKeySet();
  private final AtomicLong transferredBytes = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();
  private final AtomicLong remainingProduceCount = new AtomicLong();
  private final int targetPort;
  private volatile long bytesPerSecond = Long.MAX_VALUE;
  private volatile int maxConnectionCount = Integer.MAX_VALUE;
  private volatile @Nullable CompletableFuture<byte[]> heldRequest;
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

  /**
   * Forwards {@code forwardedCount} more produce requests, and yields the next without forwarding
   * it, as if the network had delayed it.
   */
  CompletableFuture<byte[]> holdProduceRequest(int forwardedCount) {
    remainingProduceCount.set(forwardedCount);
    CompletableFuture<byte[]> request = new CompletableFuture<>();
    heldRequest = request;
    return request;
  }

  /** Sends a request of {@link #holdProduceRequest} to the target, and waits for the response. */
  void deliverRequest(byte[] request) throws IOException {
    try (Socket target = new Socket(server.getInetAddress(), targetPort)) {
      target.getOutputStream().write(request);
      new DataInputStream(target.getInputStream()).readInt();
    }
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
    threads.execute(() -> copyBytes(client, target, /* hasRequests= */ true));
    threads.execute(() -> copyBytes(target, client, /* hasRequests= */ false));
  }

  private void copyBytes(Socket source, Socket destination, boolean hasRequests) {
    byte[] buffer = new byte[16 << 10];
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      InputStream input = source.getInputStream();
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        if (hasRequests && maybeHoldRequest(ByteBuffer.wrap(buffer, 0, count), input)) {
          continue;
        }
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

  /** A request starts with its length and its API key, and a connection carries one at a time. */
  private boolean maybeHoldRequest(ByteBuffer start, InputStream input) throws IOException {
    CompletableFuture<byte[]> held = heldRequest;
    if (held == null
        || held.isDone()
        || start.remaining() < Integer.BYTES + Short.BYTES
        || start.getShort(Integer.BYTES) != ApiKeys.PRODUCE.id
        || remainingProduceCount.getAndDecrement() > 0) {
      return false;
    }
    ByteBuffer request = ByteBuffer.allocate(Integer.BYTES + start.getInt(0)).put(start);
    return held.complete(request.put(input.readNBytes(request.remaining())).array());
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
