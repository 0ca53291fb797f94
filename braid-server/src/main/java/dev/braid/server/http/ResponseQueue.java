package dev.braid.server.http;

import dev.braid.server.http.ResponseEncoder.Framing;
import dev.braid.server.runtime.ByteBudget;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Writes one connection's replies. The next request is decoded only once the socket has accepted
 * the previous reply. So a connection has at most one request in progress and one reply in memory,
 * and no reply shows an older state than the one before it.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class ResponseQueue {
  /** From this size on, a reply counts against the node's budget until its socket has taken it. */
  private static final int LARGE_REPLY_BYTES = 1 << 10;

  private final Channel channel;
  private final PausableRequestDecoder decoder;
  private final ByteBudget largeReplyBudget;
  private boolean hasPendingReply;
  private boolean isClosing;

  ResponseQueue(Channel channel, PausableRequestDecoder decoder, ByteBudget largeReplyBudget) {
    this.channel = channel;
    this.decoder = decoder;
    this.largeReplyBudget = largeReplyBudget;
  }

  /** Returns whether the last reply is queued, so that further requests must be ignored. */
  boolean isClosing() {
    return isClosing;
  }

  /** Queues {@code reply}, which completes normally on any thread. */
  void addReply(HttpRequest head, CompletableFuture<Response> reply, boolean isLast) {
    hasPendingReply = true;
    isClosing |= isLast;
    decoder.pauseDecoding();
    Framing framing = Framing.of(head, isLast);
    HttpMethod method = head.method();
    reply.thenAccept(response -> writeReply(reserveReply(method, response), framing));
  }

  /** Closes the connection once the pending reply is written. */
  void closeAfterReplies() {
    isClosing = true;
    if (!hasPendingReply) {
      channel.close();
    }
  }

  private Response reserveReply(HttpMethod method, Response reply) {
    int sizeBytes = reply.body().length;
    return sizeBytes < LARGE_REPLY_BYTES || largeReplyBudget.tryReserve(sizeBytes)
        ? reply
        : HttpException.ofDiscardedReply(
                method, "too many large replies are waiting for their clients")
            .getResponse();
  }

  private void writeReply(Response reply, Framing framing) {
    if (!channel.eventLoop().inEventLoop()) {
      channel.eventLoop().execute(() -> writeReply(reply, framing));
      return;
    }
    int sizeBytes = reply.body().length;
    // A write to a closed channel fails, and so releases the reservation too.
    channel
        .writeAndFlush(ResponseEncoder.encodeReply(channel.alloc(), reply, framing))
        .addListener(write -> finishReply(sizeBytes, write.isSuccess()));
  }

  private void finishReply(int sizeBytes, boolean isWritten) {
    hasPendingReply = false;
    if (sizeBytes >= LARGE_REPLY_BYTES) {
      largeReplyBudget.release(sizeBytes);
    }
    if (isWritten && !isClosing) {
      decoder.resumeDecoding();
    } else {
      channel.close();
    }
  }
}
