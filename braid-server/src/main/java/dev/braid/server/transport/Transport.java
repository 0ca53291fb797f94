package dev.braid.server.transport;

import dev.braid.core.channel.PacketSender;
import dev.braid.core.health.HealthProber;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SocketAcceptor;
import dev.braid.server.runtime.SystemClock;
import dev.braid.server.security.NodeTls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends and receives packets over one connection for each peer, all on one event loop. A packet
 * arrives unaltered or not at all. The transport ends when its loop closes.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Transport {
  private static final Logger LOG = LoggerFactory.getLogger(Transport.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 900;
  private static final long SWEEP_INTERVAL_SECONDS = 60;
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final Executor resolver;
  private final TransportOwner owner;
  private final @Nullable NodeTls tls;
  private final Map<String, PeerLink> links = new ConcurrentHashMap<>();
  private final TransportCounters counters;
  private final RunningClock runningClock = new RunningClock();
  private long nextLogNanos;
  private volatile boolean hasRarePings;

  /** {@code resolver} runs the blocking lookups of host names. {@code tls} is null on loopback. */
  public Transport(EventLoop loop, Executor resolver, TransportOwner owner, @Nullable NodeTls tls) {
    this(loop, resolver, owner, tls, new TransportCounters());
  }

  Transport(
      EventLoop loop,
      Executor resolver,
      TransportOwner owner,
      @Nullable NodeTls tls,
      TransportCounters counters) {
    this.counters = counters;
    this.loop = loop;
    this.resolver = resolver;
    this.owner = owner;
    this.tls = tls;
    loop.getIoLoop()
        .scheduleWithFixedDelay(
            () -> links.values().removeIf(PeerLink::isUnused),
            SWEEP_INTERVAL_SECONDS,
            SWEEP_INTERVAL_SECONDS,
            TimeUnit.SECONDS);
    Duration idleTimeout = owner.getIdleTimeout();
    if (idleTimeout != null) {
      loop.getIoLoop()
          .scheduleWithFixedDelay(
              () -> links.values().forEach(PeerLink::closeIfIdle),
              idleTimeout.toMillis(),
              idleTimeout.toMillis(),
              TimeUnit.MILLISECONDS);
    }
  }

  /** Takes the connections that peers open to {@code acceptor}. */
  public void acceptConnections(SocketAcceptor acceptor) {
    acceptor.startAccepting(
        SocketAcceptor.MAX_CONNECTION_COUNT,
        channel -> {
          acceptor.markUnauthenticated(channel);
          addAcceptedChannel(channel);
        });
  }

  /** Takes over {@code channel}, which is not registered yet. Thread-safe. */
  void addAcceptedChannel(Channel channel) {
    loop.getIoLoop().register(new Connection(this, channel, null).getChannel());
  }

  /** Call it from any thread when another transport has a new connection to {@code address}. */
  void closeSilentConnections(String address) {
    loop.execute(() -> getLink(address).closeSilentConnections());
  }

  /** Sends {@code packet} from any thread without blocking. The caller does not modify it later. */
  public void sendPacket(String address, int stream, byte[] packet) {
    sendPacket(address, stream, packet, 0);
  }

  /** A small {@code packet} waits for {@code delayNanos}, unless an earlier write includes it. */
  public void sendPacket(String address, int stream, byte[] packet, long delayNanos) {
    if (packet.length > PacketSender.MAX_PACKET_BYTES) {
      throw new IllegalArgumentException(
          "a packet of " + packet.length + " bytes exceeds " + PacketSender.MAX_PACKET_BYTES);
    }
    getLink(address).sendFrame(new Frame(stream, packet), delayNanos);
  }

  /** Sends an echo request from any thread. {@code onReply} runs on the transport's loop. */
  public void sendEcho(String address, Runnable onReply) {
    loop.execute(() -> getLink(address).sendEcho(onReply));
  }

  /** Reports each peer's traffic since the previous call. One other thread may call it. */
  public void collectTraffic(HealthProber.TrafficListener listener) {
    links.values().forEach(link -> link.collectTraffic(listener));
  }

  /**
   * For a node that streams to many peers which answer little. Those miss its packets, and replace
   * a silent connection from their end. Thread-safe.
   */
  public void setRarePings(boolean hasRarePings) {
    this.hasRarePings = hasRarePings;
  }

  boolean hasRarePings() {
    return hasRarePings;
  }

  public TransportCounters getCounters() {
    return counters;
  }

  long getRunningNanos() {
    return runningClock.advanceTo(SystemClock.INSTANCE.getNanos());
  }

  EventLoop getLoop() {
    return loop;
  }

  TransportOwner getOwner() {
    return owner;
  }

  @Nullable NodeTls getTls() {
    return tls;
  }

  PeerLink getLink(String address) {
    PeerLink link = links.get(address);
    return link != null ? link : links.computeIfAbsent(address, key -> new PeerLink(this, key));
  }

  void receiveFrame(String senderAddress, Frame frame) {
    counters.receivedPackets().increment();
    counters.receivedBytes().add(frame.payload().length);
    if (!owner.acceptsPackets(senderAddress)
        || !owner.deliverPacket(frame.stream(), frame.payload())) {
      counters.droppedPackets().increment();
    }
  }

  /** Starts to connect. Any failure closes the connection's channel. */
  Connection dialPeer(String address, PeerLink link) {
    Channel channel = new NioSocketChannel();
    channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    Connection connection = new Connection(this, channel, link);
    loop.getIoLoop().register(channel);
    resolver.execute(
        () -> {
          int colon = address.lastIndexOf(':');
          InetSocketAddress resolved =
              new InetSocketAddress(
                  address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
          loop.execute(
              () -> channel.connect(resolved).addListener(ChannelFutureListener.CLOSE_ON_FAILURE));
        });
    return connection;
  }

  /** Logs a protocol violation, at a limited rate because the peer will try again. */
  void logRefusal(Channel channel, String cause) {
    long nowNanos = SystemClock.INSTANCE.getNanos();
    if (nowNanos >= nextLogNanos) {
      nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
      LOG.warn("Closing the connection with {}: {}", channel.remoteAddress(), cause);
    }
  }
}
