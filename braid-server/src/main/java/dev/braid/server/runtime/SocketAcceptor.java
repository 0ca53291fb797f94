package dev.braid.server.runtime;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A listening socket, which closes with its loop. Binding and accepting are separate steps, because
 * a node's parts need to know its ports before they can take connections.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class SocketAcceptor {
  public static final int MAX_CONNECTION_COUNT = 16_384;

  private static final Logger LOG = LoggerFactory.getLogger(SocketAcceptor.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long ACCEPT_BACKOFF_MILLIS = 100;

  /** How many evicted connections may still be open, because their loops have yet to close them. */
  private static final int MAX_CLOSING_COUNT = 256;

  /** This part of the connections can be in their handshakes without evicting each other. */
  private static final int HANDSHAKE_SHARE_DIVISOR = 8;

  private static final AttributeKey<SocketAcceptor> ACCEPTOR =
      AttributeKey.valueOf(SocketAcceptor.class.getName());

  private final EvictionOrder<Channel> evictableConnections = new EvictionOrder<>();

  private final ServerSocketChannel channel = new NioServerSocketChannel();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private Consumer<Channel> initializer = connection -> {};

  private SocketAcceptor() {}

  /** Binds {@code address}. Clients wait in the backlog until {@link #startAccepting}. */
  public static SocketAcceptor bind(EventLoop loop, InetSocketAddress address) throws IOException {
    SocketAcceptor acceptor = new SocketAcceptor();
    acceptor.channel.config().setReuseAddress(true).setAutoRead(false);
    loop.getIoLoop().register(acceptor.channel).syncUninterruptibly();
    ChannelFuture binding = acceptor.channel.bind(address).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), binding.cause().getMessage()),
          binding.cause());
    }
    return acceptor;
  }

  public InetSocketAddress getBoundAddress() {
    return channel.localAddress();
  }

  /**
   * Lets {@code initializer} add the first handlers of each connection. Call it before accepting.
   */
  public void setInitializer(Consumer<Channel> initializer) {
    this.initializer = initializer;
  }

  /**
   * Passes each new connection to {@code onAccept}, which registers it with a loop. While {@code
   * connectionLimit} are open, a new one evicts another in the {@link EvictionOrder}, or is closed
   * at once if none is evictable.
   */
  public void startAccepting(int connectionLimit, Consumer<Channel> onAccept) {
    channel.pipeline().addLast(new AcceptHandler(connectionLimit, initializer.andThen(onAccept)));
    channel.eventLoop().execute(() -> channel.config().setAutoRead(true));
  }

  /** Lets a new connection evict {@code connection}, until {@link #markAuthenticated}. */
  public void markUnauthenticated(Channel connection) {
    connection.attr(ACCEPTOR).set(this);
    addEvictable(connection, EvictionOrder.UNAUTHENTICATED);
  }

  /** Ends the eviction of {@code connection}. */
  public static void markAuthenticated(Channel connection) {
    SocketAcceptor acceptor = connection.attr(ACCEPTOR).getAndSet(null);
    if (acceptor != null) {
      acceptor.evictableConnections.removeConnection(connection);
    }
  }

  /**
   * Records an authorized request. The connection stays evictable, but only while no other {@code
   * category} has more connections.
   */
  public static void recordRequest(Channel connection, Enum<?> category) {
    SocketAcceptor acceptor = connection.attr(ACCEPTOR).get();
    if (acceptor != null) {
      acceptor.evictableConnections.moveConnection(connection, category);
    }
  }

  /** Closes from the first handler, because TLS would wait for a peer that does not read. */
  public static void abortConnection(Channel connection) {
    ChannelHandlerContext firstHandler = connection.pipeline().firstContext();
    if (firstHandler != null) {
      firstHandler.close();
    }
  }

  private void addEvictable(Channel connection, Object category) {
    Object client =
        connection.remoteAddress() instanceof InetSocketAddress address
            ? address.getAddress()
            : connection;
    evictableConnections.addConnection(connection, category, client);
  }

  private boolean tryEvictConnection(int connectionLimit) {
    Channel evicted =
        evictableConnections.pollConnection(connectionLimit / HANDSHAKE_SHARE_DIVISOR);
    if (evicted != null) {
      abortConnection(evicted);
    }
    return evicted != null;
  }

  /** A client that has ended its output may still wait for a reply, but has usually gone. */
  private final class InputShutdownHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent && context.channel().isOpen()) {
        // A pipelined request with a token must not end the eviction.
        context.channel().attr(ACCEPTOR).set(null);
        addEvictable(context.channel(), EvictionOrder.HALF_CLOSED);
      }
      context.fireUserEventTriggered(event);
    }
  }

  private final class AcceptHandler extends ChannelInboundHandlerAdapter {
    private final int connectionLimit;
    private final Consumer<Channel> onAccept;
    private long nextLogNanos;

    AcceptHandler(int connectionLimit, Consumer<Channel> onAccept) {
      this.connectionLimit = connectionLimit;
      this.onAccept = onAccept;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Channel connection = (Channel) message;
      int excessCount = connectionCount.get() - connectionLimit;
      if (excessCount >= MAX_CLOSING_COUNT
          || (excessCount >= 0 && !tryEvictConnection(connectionLimit))) {
        long nowNanos = SystemClock.INSTANCE.getNanos();
        if (nowNanos >= nextLogNanos) {
          nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
          LOG.warn("{} has its limit of {} connections", getBoundAddress(), connectionLimit);
        }
        connection.unsafe().closeForcibly();
        return;
      }
      connectionCount.incrementAndGet();
      connection.pipeline().addLast(new InputShutdownHandler());
      onAccept.accept(connection);
      connection
          .closeFuture()
          .addListener(
              closed -> {
                connectionCount.decrementAndGet();
                evictableConnections.removeConnection(connection);
              });
    }

    /** Backs off, since an accept that lacks a file descriptor would fail again at once. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      FatalErrors.haltOnError(failure);
      LOG.warn("Cannot accept a connection on {}: {}", getBoundAddress(), failure.toString());
      channel.config().setAutoRead(false);
      context
          .executor()
          .schedule(
              () -> channel.config().setAutoRead(true),
              ACCEPT_BACKOFF_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }
}
