package dev.braid.server.http;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.server.runtime.FatalErrors;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles one connection's requests within the size limits. Netty's aggregator is not used,
 * because it has no budget across connections, and buffers the bodies of refused clients.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class RequestReader extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(RequestReader.class);

  /** From this length on, a request's target counts against the budget like a body. */
  private static final int LONG_TARGET_BYTES = 512;

  private static final Response OVERLOADED =
      HttpException.ofUnavailable("the node is handling too many large requests").getResponse();

  private final ResponseQueue responses;
  private final ClientBudget bodyBudget;
  private final Function<HttpRequest, Router.Dispatcher> router;

  /** The request in progress. Null between requests, and while a refused body is discarded. */
  private @Nullable HttpRequest head;

  private Router.@Nullable Dispatcher dispatcher;

  /** Null until the request in progress has bytes that count against the budget. */
  private ClientBudget.@Nullable Reservation reservation;

  private CompletableFuture<Boolean> eviction = new CompletableFuture<>();
  private ByteWriter body = new ByteWriter(0);

  RequestReader(
      ResponseQueue responses,
      ClientBudget bodyBudget,
      Function<HttpRequest, Router.Dispatcher> router) {
    this.responses = responses;
    this.bodyBudget = bodyBudget;
    this.router = router;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (responses.isClosing()) {
      return;
    }
    if (message instanceof HttpRequest request) {
      head = request;
    }
    HttpRequest request = head;
    if (message.decoderResult().isFailure()) {
      if (request != null) {
        refuseRequest(request, describeMalformed(message.decoderResult().cause()), true);
      }
      responses.closeAfterReplies();
    } else if (request != null && message instanceof HttpContent content) {
      handleContent(context, request, content);
    } else if (request != null) {
      handleHead(context, request);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      context.close();
    } else if (event instanceof ChannelInputShutdownEvent) {
      responses.closeAfterReplies();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discardBody();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    FatalErrors.haltOnError(failure);
    LOG.debug("The HTTP connection from {} failed", context.channel().remoteAddress(), failure);
    context.close();
  }

  private void handleHead(ChannelHandlerContext context, HttpRequest request) {
    if (request.headers().contains(StorageHeader.NAME)) {
      // A node closes a connection only when it has abandoned its request.
      context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
    }
    eviction = new CompletableFuture<>();
    boolean expectsContinue = HttpUtil.is100ContinueExpected(request);
    try {
      dispatcher = router.apply(request);
      if (HttpUtil.getContentLength(request, 0L) > HttpServer.MAX_BODY_BYTES) {
        throw new HttpException("the body is too large", describeOversizedBody());
      }
    } catch (HttpException refusal) {
      // A client that expects 100 may or may not send its body, so the connection cannot go on.
      refuseRequest(request, refusal.getResponse(), expectsContinue);
      return;
    }
    if (expectsContinue) {
      context.writeAndFlush(ResponseEncoder.encodeContinue(context.alloc()));
    }
  }

  private void handleContent(
      ChannelHandlerContext context, HttpRequest request, HttpContent content) {
    ByteBuf chunk = content.content();
    // A public route reads no body, and its client needs no token.
    if (chunk.isReadable()
        && Objects.requireNonNull(dispatcher).route().requiredAccess() != Access.PUBLIC) {
      int length = chunk.readableBytes();
      if (body.size() + length > HttpServer.MAX_BODY_BYTES) {
        refuseRequest(request, describeOversizedBody(), false);
        return;
      }
      if (!tryReserveBytes(context, request, length)) {
        refuseRequest(request, OVERLOADED, false);
        return;
      }
      body.writeBytes(ByteBufUtil.getBytes(chunk), 0, length);
    }
    if (content instanceof LastHttpContent) {
      dispatchRequest(context, request);
    }
  }

  private void dispatchRequest(ChannelHandlerContext context, HttpRequest request) {
    int targetBytes = request.uri().length() < LONG_TARGET_BYTES ? 0 : request.uri().length();
    if (targetBytes > 0 && !tryReserveBytes(context, request, targetBytes)) {
      refuseRequest(request, OVERLOADED, false);
      return;
    }
    Router.Dispatcher selected = Objects.requireNonNull(dispatcher);
    ClientBudget.Reservation reserved = reservation;
    CompletableFuture<Response> reply = selected.dispatchRequest(takeBody(), eviction);
    if (reserved != null) {
      reply.thenRun(reserved::releaseBytes);
    }
    responses.addReply(
        request, selected.route().requiredAccess(), reply, !HttpUtil.isKeepAlive(request));
  }

  private boolean tryReserveBytes(
      ChannelHandlerContext context, HttpRequest request, int byteCount) {
    if (reservation == null) {
      CompletableFuture<Boolean> requestEviction = eviction;
      reservation =
          bodyBudget.createReservation(
              Objects.requireNonNull(dispatcher).route().requiredAccess(),
              () -> context.executor().execute(() -> evictRequest(request, requestEviction)));
    }
    return reservation.tryAddBytes(byteCount);
  }

  @SuppressWarnings("ReferenceEquality") // Two requests of a connection can be equal.
  private void evictRequest(HttpRequest request, CompletableFuture<Boolean> requestEviction) {
    if (head == request) {
      refuseRequest(request, OVERLOADED, false);
    } else {
      requestEviction.complete(true);
    }
  }

  private void refuseRequest(HttpRequest request, Response refusal, boolean closesConnection) {
    discardBody();
    responses.addReply(
        request,
        Access.PUBLIC,
        CompletableFuture.completedFuture(refusal),
        closesConnection || !HttpUtil.isKeepAlive(request));
  }

  private void discardBody() {
    if (reservation != null) {
      reservation.releaseBytes();
    }
    var unused = takeBody();
  }

  /** Ends the request in progress and returns its body, which is still reserved in the budget. */
  private byte[] takeBody() {
    head = null;
    dispatcher = null;
    reservation = null;
    byte[] bytes = body.toByteArray();
    if (bytes.length > 0) {
      body = new ByteWriter(0);
    }
    return bytes;
  }

  private static Response describeOversizedBody() {
    return Response.ofError(
        HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
        "the request body exceeds " + HttpServer.MAX_BODY_BYTES + " bytes");
  }

  private static Response describeMalformed(Throwable cause) {
    if (cause instanceof TooLongHttpLineException) {
      return Response.ofError(
          HttpResponseStatus.REQUEST_URI_TOO_LONG,
          "the request line exceeds " + HttpServer.MAX_REQUEST_LINE_BYTES + " bytes");
    }
    if (cause instanceof TooLongHttpHeaderException) {
      return Response.ofError(
          HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
          "the request headers exceed " + HttpServer.MAX_HEADER_BYTES + " bytes");
    }
    return Response.ofError(
        HttpResponseStatus.BAD_REQUEST, "the request is not valid HTTP: " + cause.getMessage());
  }
}
