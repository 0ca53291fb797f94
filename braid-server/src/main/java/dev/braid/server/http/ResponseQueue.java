package dev.braid.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Writes one connection's replies in the order of their requests. The connection is not read while
 * many replies are outstanding, or while the client does not read them.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class ResponseQueue {
  private static final int MAX_PIPELINE_DEPTH = 256;

  private record Exchange(HttpRequest head, CompletableFuture<Response> reply, boolean isLast) {}

  private final Channel channel;
  private final Queue<Exchange> exchanges = new ArrayDeque<>();
  private boolean isFlushScheduled;
  private boolean isClosing;

  ResponseQueue(Channel channel) {
    this.channel = channel;
  }

  boolean isEmpty() {
    return exchanges.isEmpty();
  }

  /** Returns whether the last reply is queued, so that further requests must be ignored. */
  boolean isClosing() {
    return isClosing;
  }

  /** Queues {@code reply}, which completes normally on any thread. */
  void addReply(HttpRequest head, CompletableFuture<Response> reply, boolean isLast) {
    exchanges.add(new Exchange(head, reply, isLast));
    isClosing |= isLast;
    updateAutoRead();
    reply.thenRun(this::handleCompletion);
  }

  /** Closes the connection once the queued replies are written. */
  void closeAfterReplies() {
    isClosing = true;
    writeCompletedReplies();
  }

  void updateAutoRead() {
    channel.config().setAutoRead(exchanges.size() < MAX_PIPELINE_DEPTH && channel.isWritable());
  }

  private void handleCompletion() {
    if (channel.eventLoop().inEventLoop()) {
      writeCompletedReplies();
    } else if (channel.isOpen()) {
      channel.eventLoop().execute(this::writeCompletedReplies);
    }
  }

  private void writeCompletedReplies() {
    while (!exchanges.isEmpty() && exchanges.element().reply().isDone()) {
      writeReply(exchanges.remove());
    }
    if (exchanges.isEmpty() && isClosing) {
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    } else if (exchanges.isEmpty()) {
      channel.flush();
    } else if (!isFlushScheduled) {
      // The next replies probably complete in this iteration of the loop, and can share one write.
      isFlushScheduled = true;
      channel.eventLoop().execute(this::flushReplies);
    }
    updateAutoRead();
  }

  private void writeReply(Exchange exchange) {
    HttpRequest head = exchange.head();
    FullHttpResponse response =
        exchange.reply().join().toNettyResponse(!head.method().equals(HttpMethod.HEAD));
    HttpUtil.setKeepAlive(response.headers(), head.protocolVersion(), !exchange.isLast());
    channel.write(response, channel.voidPromise());
  }

  private void flushReplies() {
    isFlushScheduled = false;
    channel.flush();
  }
}
