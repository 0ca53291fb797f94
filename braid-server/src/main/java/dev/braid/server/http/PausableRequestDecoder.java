package dev.braid.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A decoder that emits nothing while it is paused. It then keeps the bytes of at most one socket
 * read, and leaves all further bytes in the socket.
 */
final class PausableRequestDecoder extends HttpRequestDecoder {
  private @Nullable ChannelHandlerContext handlerContext;
  private boolean isPaused;
  private boolean isInputShutdownDeferred;

  PausableRequestDecoder(HttpDecoderConfig limits) {
    super(limits);
  }

  void pauseDecoding() {
    isPaused = true;
  }

  /** Buffered requests are decoded in a new task, so that other work runs between any two. */
  void resumeDecoding() {
    ChannelHandlerContext context = Objects.requireNonNull(handlerContext);
    if (internalBuffer().isReadable() || isInputShutdownDeferred) {
      context.executor().execute(() -> decodeBufferedBytes(context));
    } else {
      isPaused = false;
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    handlerContext = context;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    super.channelRead(context, bytes);
    context.channel().config().setAutoRead(!isPaused || !internalBuffer().isReadable());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    // Without auto-read, the superclass requests another read if it has decoded nothing.
    if (context.channel().config().isAutoRead()) {
      super.channelReadComplete(context);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (isPaused && event instanceof ChannelInputShutdownEvent) {
      // The superclass would discard the buffered requests.
      isInputShutdownDeferred = true;
    } else {
      super.userEventTriggered(context, event);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf buffer, List<Object> messages)
      throws Exception {
    if (!isPaused) {
      super.decode(context, buffer, messages);
    }
  }

  private void decodeBufferedBytes(ChannelHandlerContext context) {
    if (!context.channel().isActive()) {
      return;
    }
    isPaused = false;
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
      discardSomeReadBytes();
      if (isInputShutdownDeferred) {
        userEventTriggered(context, ChannelInputShutdownEvent.INSTANCE);
      }
    } catch (Throwable failure) {
      context.fireExceptionCaught(failure);
    }
  }
}
