package dev.braid.server.http;

import dev.braid.server.http.ResponseEncoder.Framing;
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
  private static final int LARGE_REPLY_BYTES = 1 << 10;

  private static final Response OVERLOADED =
      HttpException.ofUnavailable("too many large replies are waiting for their clients")
          .getResponse();

  private record Exchange(CompletableFuture<Response> reply, Framing framing) {}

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
    // Reserved on completion, because a reply may then wait long behind an earlier one.
    CompletableFuture<Response> reserved = reply.thenApply(this::reserveReply);
    exchanges.add(new Exchange(reserved, Framing.of(head, isLast)));
    isClosing |= isLast;
    updateAutoRead();
    reserved.thenRun(this::handleCompletion);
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
    } else {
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

  private Response reserveReply(Response reply) {
    int sizeBytes = reply.body().length;
    return sizeBytes < LARGE_REPLY_BYTES || largeReplyBudget.tryReserve(sizeBytes)
        ? reply
        : OVERLOADED;
  }

  private void writeReply(Exchange exchange) {
    Response reply = exchange.reply().join();
    int sizeBytes = reply.body().length;
    boolean isReserved = sizeBytes >= LARGE_REPLY_BYTES;
    // A write to a closed channel fails its promise, and so releases the reservation too.
    ChannelPromise promise =
        isReserved || !channel.isOpen() ? channel.newPromise() : channel.voidPromise();
    if (isReserved) {
      promise.addListener(sent -> largeReplyBudget.release(sizeBytes));
      promise.addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
    channel.write(ResponseEncoder.encodeReply(channel.alloc(), reply, exchange.framing()), promise);
  }

  private void flushReplies() {
    isFlushScheduled = false;
    channel.flush();
  }
}
