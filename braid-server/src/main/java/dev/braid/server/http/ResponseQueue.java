package dev.braid.server.http;

import dev.braid.server.runtime.ByteBudget;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpRequest;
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

  /** From this size on, a reply counts against the node's budget until its socket has taken it. */
  private static final int LARGE_REPLY_BYTES = 16 << 10;

  private record Exchange(HttpRequest head, CompletableFuture<Response> reply, boolean isLast) {}

  private final Channel channel;
  private final ByteBudget largeReplyBudget;
  private final Queue<Exchange> exchanges = new ArrayDeque<>();
  private boolean isFlushScheduled;
  private boolean isClosing;

  ResponseQueue(Channel channel, ByteBudget largeReplyBudget) {
    this.channel = channel;
    this.largeReplyBudget = largeReplyBudget;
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
    Response reply = exchange.reply().join();
    int sizeBytes = reply.body().length;
    ChannelPromise promise = channel.voidPromise();
    if (sizeBytes >= LARGE_REPLY_BYTES && largeReplyBudget.tryReserve(sizeBytes)) {
      promise = channel.newPromise().addListener(sent -> largeReplyBudget.release(sizeBytes));
      promise.addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    } else if (sizeBytes >= LARGE_REPLY_BYTES) {
      reply =
          HttpException.ofUnavailable("too many large replies are waiting for their clients")
              .getResponse();
    }
    channel.write(
        ResponseEncoder.encodeReply(channel.alloc(), exchange.head(), reply, exchange.isLast()),
        promise);
  }

  private void flushReplies() {
    isFlushScheduled = false;
    channel.flush();
  }
}
