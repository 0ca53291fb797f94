package dev.braid.server.http;

import dev.braid.server.http.ResponseEncoder.Framing;
import dev.braid.server.runtime.SocketAcceptor;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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
  private final ClientBudget largeReplyBudget;
  private boolean hasPendingReply;
  private boolean isClosing;

  ResponseQueue(Channel channel, PausableRequestDecoder decoder, ClientBudget largeReplyBudget) {
    this.channel = channel;
    this.decoder = decoder;
    this.largeReplyBudget = largeReplyBudget;
  }

  /** Returns whether the last reply is queued, so that further requests must be ignored. */
  boolean isClosing() {
    return isClosing;
  }

  /** Queues {@code reply}, which completes normally on any thread. */
  void addReply(
      HttpRequest head, Access access, CompletableFuture<Response> reply, boolean isLast) {
    hasPendingReply = true;
    isClosing |= isLast;
    decoder.pauseDecoding();
    Framing framing = Framing.of(head, isLast);
    HttpMethod method = head.method();
    reply.thenAccept(response -> reserveAndWriteReply(method, access, response, framing));
  }

  /** Closes the connection once the pending reply is written. */
  void closeAfterReplies() {
    isClosing = true;
    if (!hasPendingReply) {
      channel.close();
    }
  }

  private void reserveAndWriteReply(
      HttpMethod method, Access access, Response reply, Framing framing) {
    int sizeBytes = reply.body().length;
    if (sizeBytes < LARGE_REPLY_BYTES) {
      writeReply(reply, framing, null);
      return;
    }
    ClientBudget.Reservation reservation =
        largeReplyBudget.createReservation(access, () -> SocketAcceptor.abortConnection(channel));
    writeReply(
        reservation.tryAddBytes(sizeBytes)
            ? reply
            : HttpException.ofDiscardedReply(
                    method, "too many large replies are waiting for their clients")
                .getResponse(),
        framing,
        reservation);
  }

  private void writeReply(
      Response reply, Framing framing, ClientBudget.@Nullable Reservation reservation) {
    if (!channel.eventLoop().inEventLoop()) {
      channel.eventLoop().execute(() -> writeReply(reply, framing, reservation));
      return;
    }
    // A write to a closed channel fails, and so releases the reservation too.
    channel
        .writeAndFlush(ResponseEncoder.encodeReply(channel.alloc(), reply, framing))
        .addListener(write -> finishReply(reservation, write.isSuccess()));
  }

  private void finishReply(ClientBudget.@Nullable Reservation reservation, boolean isWritten) {
    hasPendingReply = false;
    if (reservation != null) {
      reservation.releaseBytes();
    }
    if (isWritten && !isClosing) {
      decoder.resumeDecoding();
    } else {
      channel.close();
    }
  }
}
