package dev.braid.benchmarks.storage;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hc.core5.io.Closer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A loopback HTTP proxy that makes a local S3 server behave like a remote one. It starts without
 * latency and without a bandwidth limit. All methods are thread-safe.
 */
public final class StoreProxy implements Closeable {
  public static final long UNLIMITED = Long.MAX_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(StoreProxy.class);
  private static final int BACKLOG = 4096;
  private static final int MAX_LOGGED_REQUESTS = 5_000_000;

  final SharedLink uploadLink = new SharedLink();
  final SharedLink downloadLink = new SharedLink();

  private final URI serverEndpoint;
  private final ServerSocket listener;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final List<StoreRequest> requests = new ArrayList<>();
  private volatile long latencyNanos;
  private volatile boolean hasOutage;

  private StoreProxy(URI serverEndpoint) throws IOException {
    this.serverEndpoint = serverEndpoint;
    listener = new ServerSocket(0, BACKLOG, InetAddress.getLoopbackAddress());
  }

  /** Starts a proxy for the plain HTTP server at {@code serverEndpoint}. */
  public static StoreProxy startProxy(URI serverEndpoint) throws IOException {
    StoreProxy proxy = new StoreProxy(serverEndpoint);
    startThread(proxy::acceptConnections);
    return proxy;
  }

  public URI getEndpoint() {
    return URI.create("http://127.0.0.1:" + listener.getLocalPort());
  }

  /** Delays each request by {@code latency} before the server sees it. */
  public void setLatency(Duration latency) {
    latencyNanos = latency.toNanos();
  }

  /** Limits the bodies of all connections together, in each direction separately. */
  public void setBandwidth(long bytesPerSecond) {
    if (bytesPerSecond <= 0) {
      throw new IllegalArgumentException("bytesPerSecond is " + bytesPerSecond + ", not positive");
    }
    uploadLink.setBandwidth(bytesPerSecond);
    downloadLink.setBandwidth(bytesPerSecond);
  }

  /**
   * During an outage every request ends with a closed connection. A write that was in progress at
   * its start may take effect and lose its reply.
   */
  public void setOutage(boolean hasOutage) {
    this.hasOutage = hasOutage;
  }

  /** Returns the requests that have ended, in the order of their ends. */
  public synchronized List<StoreRequest> listRequests() {
    if (requests.size() >= MAX_LOGGED_REQUESTS) {
      throw new IllegalStateException("the log is full at " + MAX_LOGGED_REQUESTS + " requests");
    }
    return List.copyOf(requests);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    sockets.forEach(Closer::closeQuietly);
  }

  long getLatencyNanos() {
    return latencyNanos;
  }

  void checkAvailable() throws IOException {
    if (hasOutage || listener.isClosed()) {
      throw new IOException("the store has an outage");
    }
  }

  synchronized void recordRequest(StoreRequest request) {
    if (requests.size() < MAX_LOGGED_REQUESTS) {
      requests.add(request);
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        sockets.add(socket);
        startThread(() -> serveConnection(socket));
      }
    } catch (IOException failure) {
      if (!listener.isClosed()) {
        LOG.error("The proxy accepts no more connections", failure);
      }
    }
  }

  private void serveConnection(Socket socket) {
    try {
      new ProxyConnection(this, serverEndpoint).forwardRequests(socket);
    } finally {
      sockets.remove(socket);
      Closer.closeQuietly(socket);
    }
  }

  private static void startThread(Runnable body) {
    Thread thread = new Thread(body, "store-proxy");
    thread.setDaemon(true);
    thread.start();
  }
}
