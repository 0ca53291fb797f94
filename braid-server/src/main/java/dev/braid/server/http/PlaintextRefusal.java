package dev.braid.server.http;

import dev.braid.server.http.ResponseEncoder.Framing;
import dev.braid.server.security.NodeTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Tells a client that sends plain HTTP to a TLS port what is wrong. */
final class PlaintextRefusal extends ChannelInboundHandlerAdapter {
  private static final Response REPLY =
      HttpException.ofBadRequest("this node has a cluster secret, so its URL starts with https://")
          .getResponse();

  private static final Framing FRAMING =
      new Framing(/* includesBody= */ true, /* isKeepAliveDefault= */ true, /* isLast= */ true);

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    if (NodeTls.startsWithHandshake(input)) {
      context.pipeline().remove(this);
      context.fireChannelRead(input);
    } else {
      input.release();
      context
          .writeAndFlush(ResponseEncoder.encodeReply(context.alloc(), REPLY, FRAMING))
          .addListener(ChannelFutureListener.CLOSE);
    }
  }
}
