package dev.braid.server.transport;

import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SocketAcceptor;
import dev.braid.server.runtime.SystemClock;
import dev.braid.server.security.NodeTls;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A transport on loopback that records what its owner is told. */
final class TestPeer implements TransportOwner, AutoCloseable {
  final BlockingQueue<Frame> received = new LinkedBlockingQueue<>();
  final BlockingQueue<String> disconnects = new LinkedBlockingQueue<>();

  final BlockingQueue<String> earlierReleasePeers = new LinkedBlockingQueue<>();
  volatile boolean acceptsPackets = true;
  volatile boolean isFromEarlierRelease;
  final Transport transport;
  final int port;
  final String address;

  private final EventLoop loop = EventLoop.start("peer", SystemClock.INSTANCE);
  private final CompletableFuture<Void> resumption = new CompletableFuture<>();
  private final String scope;
  private final Duration idleTimeout;

  TestPeer(String scope, int requestedPort, NodeTls tls) throws IOException {
    this(scope, "127.0.0.1", requestedPort, tls);
  }

  TestPeer(String scope, String advertisedHost, int requestedPort, NodeTls tls) throws IOException {
    this(scope, advertisedHost, requestedPort, tls, null);
  }

  TestPeer(
      String scope, String advertisedHost, int requestedPort, NodeTls tls, Duration idleTimeout)
      throws IOException {
    this.idleTimeout = idleTimeout;
    this.scope = scope;
    SocketAcceptor acceptor =
        SocketAcceptor.bind(loop, new InetSocketAddress(NetUtil.LOCALHOST4, requestedPort));
    port = acceptor.getBoundAddress().getPort();
    address = advertisedHost + ":" + port;
    transport = new Transport(loop, Runnable::run, this, tls);
    transport.acceptConnections(acceptor);
  }

  /** Stops the loop while its sockets stay open, as SIGSTOP would. */
  void pauseLoop() {
    CompletableFuture<Void> paused = new CompletableFuture<>();
    loop.execute(
        () -> {
          paused.complete(null);
          resumption.join();
        });
    paused.join();
  }

  void resumeLoop() {
    resumption.complete(null);
  }

  /** Sends a packet on {@code stream} to {@code peer} repeatedly, and returns the first event. */
  <T> T sendUntilEvent(TestPeer peer, int stream, BlockingQueue<T> events)
      throws InterruptedException {
    T event = null;
    while (event == null) {
      transport.sendPacket(peer.address, stream, new byte[1]);
      event = events.poll(20, TimeUnit.MILLISECONDS);
    }
    return event;
  }

  /** Sends packets to {@code peer} until a failed attempt to connect has dropped one. */
  void sendUntilDropped(TestPeer peer) throws InterruptedException {
    long droppedCount = transport.getCounters().droppedPackets().sum();
    while (transport.getCounters().droppedPackets().sum() == droppedCount) {
      transport.sendPacket(peer.address, 1, new byte[1]);
      Thread.sleep(20);
    }
  }

  @Override
  public Handshake createHandshake() {
    return isFromEarlierRelease ? new Handshake(scope, address, 3) : new Handshake(scope, address);
  }

  @Override
  public boolean acceptsPackets(String peerAddress) {
    return acceptsPackets;
  }

  @Override
  public void handleEarlierRelease(Handshake peer) {
    earlierReleasePeers.add(peer.address());
  }

  @Override
  public boolean deliverPacket(int stream, byte[] packet) {
    return received.add(new Frame(stream, packet));
  }

  @Override
  public void handleDisconnect(String peerAddress) {
    disconnects.add(peerAddress);
  }

  @Override
  public Duration getIdleTimeout() {
    return idleTimeout;
  }

  @Override
  public void close() {
    resumeLoop();
    loop.close();
  }
}
