package dev.braid.server.http;

import dev.braid.server.security.NodeTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;

/** Tells a client that sends plain HTTP to a TLS port what is wrong. */
final class PlaintextRefusal extends ChannelInboundHandlerAdapter {
  private static final Response REPLY =
      HttpException.ofBadRequest("this node has a cluster secret, so its URL starts with https://")
          .getResponse();

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    if (NodeTls.startsWithHandshake(input)) {
      context.pipeline().remove(this);
      context.fireChannelRead(input);
    } else {
      input.release();
      HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
      context
          .writeAndFlush(ResponseEncoder.encodeReply(context.alloc(), request, REPLY, true))
          .addListener(ChannelFutureListener.CLOSE);
    }
  }
}
