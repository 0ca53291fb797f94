package dev.braid.server.http;

import dev.braid.server.runtime.ByteBudget;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SocketAcceptor;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.List;

/** Spreads HTTP connections over event loops. It ends when those loops close. */
public final class HttpServer {
  /** Fits a key of 16 KiB in which every byte is percent-encoded. */
  static final int MAX_REQUEST_LINE_BYTES = 64 << 10;

  static final int MAX_HEADER_BYTES = 16 << 10;
  static final int MAX_BODY_BYTES = 16 << 20;

  private static final int IDLE_TIMEOUT_SECONDS = 300;

  private final List<EventLoop> loops;
  private final Router router;
  private final OriginGuard guard;
  private final ByteBudget bodyBudget = new ByteBudget(4L * MAX_BODY_BYTES);
  private final ByteBudget largeReplyBudget = new ByteBudget(4L * MAX_BODY_BYTES);
  private int nextLoopIndex;

  private HttpServer(List<EventLoop> loops, Router router, OriginGuard guard) {
    this.loops = loops;
    this.router = router;
    this.guard = guard;
  }

  /** Serves {@code router} on the connections of {@code acceptor}. */
  public static void start(
      SocketAcceptor acceptor, String advertisedAddress, List<EventLoop> loops, Router router) {
    boolean isLoopback = acceptor.getBoundAddress().getAddress().isLoopbackAddress();
    HttpServer server =
        new HttpServer(loops, router, new OriginGuard(isLoopback, advertisedAddress));
    acceptor.startAccepting(server::registerConnection);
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
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(IDLE_TIMEOUT_SECONDS, 0, 0),
            new HttpRequestDecoder(limits),
            new RequestReader(
                new ResponseQueue(channel, largeReplyBudget),
                bodyBudget,
                (head, body) -> router.dispatchRequest(head, body, loopIndex, guard)));
    loops.get(loopIndex).getIoLoop().register(channel);
  }
}
