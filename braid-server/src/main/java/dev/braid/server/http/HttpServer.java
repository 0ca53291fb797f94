package dev.braid.server.http;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.MemoryBudget;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SocketAcceptor;
import dev.braid.server.runtime.SystemClock;
import dev.braid.server.security.NodeTls;
import dev.braid.server.security.SecuritySettings;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Spreads HTTP connections over event loops. It ends when those loops close. */
public final class HttpServer {
  /** Fits a key of 16 KiB in which every byte is percent-encoded. */
  static final int MAX_REQUEST_LINE_BYTES = 64 << 10;

  static final int MAX_HEADER_BYTES = 16 << 10;
  public static final int MAX_BODY_BYTES = 16 << 20;

  /** Bounds the pipelined requests that a connection buffers while its decoder is paused. */
  private static final int MAX_SOCKET_READ_BYTES = 16 << 10;

  private static final int IDLE_TIMEOUT_SECONDS = 300;
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** The limit of the reads in progress, whose estimates include their bodies and replies. */
  public static final long REQUEST_MEMORY_BYTES =
      MemoryBudget.forHeap(HEAP_BYTES).getLimitBytes(MemoryArea.REQUESTS);

  /** For requests, and again for replies. Handling them takes several times their size. */
  static final long BUDGET_BYTES =
      Math.max(MAX_BODY_BYTES, Math.min(4L * MAX_BODY_BYTES, REQUEST_MEMORY_BYTES / 2));

  /** One connection's buffers can take 256 KiB, of direct memory that the heap's size limits. */
  private static final int MAX_CONNECTION_COUNT =
      (int) Math.min(SocketAcceptor.MAX_CONNECTION_COUNT, HEAP_BYTES / (256 << 10));

  private final List<EventLoop> loops;
  private final Router router;
  private final AccessGuard guard;
  private final @Nullable NodeTls tls;
  private final ClientBudget bodyBudget;
  private final ClientBudget largeReplyBudget;
  private int nextLoopIndex;

  HttpServer(
      List<EventLoop> loops,
      Router router,
      AccessGuard guard,
      @Nullable NodeTls tls,
      LongSupplier nanoClock) {
    this.loops = loops;
    this.router = router;
    this.guard = guard;
    this.tls = tls;
    bodyBudget = new ClientBudget(BUDGET_BYTES, nanoClock);
    largeReplyBudget = new ClientBudget(BUDGET_BYTES, nanoClock);
  }

  /** Serves {@code router} without TLS and tokens. {@code acceptor} must be bound to loopback. */
  public static void start(
      SocketAcceptor acceptor, String advertisedAddress, List<EventLoop> loops, Router router) {
    new HttpServer(
            loops, router, new OriginGuard(advertisedAddress), null, SystemClock.INSTANCE::getNanos)
        .acceptConnections(acceptor, MAX_CONNECTION_COUNT);
  }

  /** Serves {@code router} over TLS, to nodes and to the bearers of tokens. */
  public static void startSecured(
      SocketAcceptor acceptor, NodeTls tls, List<EventLoop> loops, Router router) {
    SecuritySettings settings = tls.getSettings();
    TokenGuard guard = new TokenGuard(settings.adminTokens(), settings.readTokens());
    new HttpServer(loops, router, guard, tls, SystemClock.INSTANCE::getNanos)
        .acceptConnections(acceptor, MAX_CONNECTION_COUNT);
  }

  void acceptConnections(SocketAcceptor acceptor, int connectionLimit) {
    acceptor.startAccepting(
        connectionLimit,
        channel -> {
          acceptor.markUnauthenticated(channel);
          registerConnection(channel);
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void registerConnection(Channel channel) {
    int loopIndex = nextLoopIndex;
    nextLoopIndex = (nextLoopIndex + 1) % loops.size();
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_BODY_BYTES);
    PausableRequestDecoder decoder = new PausableRequestDecoder(limits);
    channel
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(
                AdaptiveRecvByteBufAllocator.DEFAULT_MINIMUM,
                AdaptiveRecvByteBufAllocator.DEFAULT_INITIAL,
                MAX_SOCKET_READ_BYTES));
    if (tls != null) {
      channel.pipeline().addLast(new PlaintextRefusal(), tls.createHttpHandler());
    }
    AccessGuard peerGuard = tls == null ? guard : new NodeExemption(channel, guard);
    AccessGuard connectionGuard =
        (headers, requiredAccess) -> {
          peerGuard.checkHeaders(headers, requiredAccess);
          SocketAcceptor.recordRequest(channel, requiredAccess);
        };
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
            decoder,
            new RequestReader(
                new ResponseQueue(channel, decoder, largeReplyBudget),
                bodyBudget,
                head -> router.routeRequest(head, loopIndex, connectionGuard)));
    loops.get(loopIndex).getIoLoop().register(channel);
  }
}
