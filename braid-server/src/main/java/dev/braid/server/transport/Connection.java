package dev.braid.server.transport;

import dev.braid.base.bytes.FormatException;
import dev.braid.core.channel.PacketSender;
import dev.braid.server.runtime.FatalErrors;
import dev.braid.server.security.NodeTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection, dialed or accepted: its handshake, its frames and its pings.
 *
 * <p>A connection that receives nothing for a while is <i>silent</i>. It carries no more packets,
 * but stays open until it is replaced. A paused peer thus wakes to an open connection, and does not
 * take this node for dead.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Connection extends ByteToMessageDecoder {
  private static final long PING_INTERVAL_MILLIS = 700;
  private static final long SILENCE_TIMEOUT_MILLIS = 2_000;
  static final long HANDSHAKE_TIMEOUT_MILLIS = 2_000;

  /** A silent connection closes after this many silence timeouts in a row. */
  private static final int MAX_SILENT_PERIODS = 300;

  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(256 << 10, 1 << 20);

  private final Transport transport;
  private final Channel channel;

  /** Null for an accepted connection until the handshake names the peer. */
  private @Nullable PeerLink link;

  private boolean isEstablished;
  private int silentPeriodCount;

  /** Takes over {@code channel}, which is not registered yet. */
  Connection(Transport transport, Channel channel, @Nullable PeerLink dialingLink) {
    this.transport = transport;
    this.channel = channel;
    link = dialingLink;
    channel.config().setWriteBufferWaterMark(WATER_MARK);
    NodeTls tls = transport.getTls();
    if (tls != null) {
      channel
          .pipeline()
          .addLast(
              dialingLink == null
                  ? tls.createAcceptingHandler(channel.alloc())
                  : tls.createDialingHandler(channel.alloc()));
    }
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(
                SILENCE_TIMEOUT_MILLIS, PING_INTERVAL_MILLIS, 0, TimeUnit.MILLISECONDS),
            this);
  }

  Channel getChannel() {
    return channel;
  }

  boolean isSilent() {
    return silentPeriodCount > 0;
  }

  /** Writes {@code frames}, which take {@code sizeBytes} in all, with one system call. */
  void writeFrames(List<Frame> frames, int sizeBytes) {
    ByteBuf buffer = channel.alloc().ioBuffer(sizeBytes);
    frames.forEach(frame -> frame.writeTo(buffer));
    channel.writeAndFlush(buffer, channel.voidPromise());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    writeFrame(transport.getOwner().createHandshake().encodeFrame());
    context
        .executor()
        .schedule(this::closeUnlessEstablished, HANDSHAKE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    silentPeriodCount = 0;
    if (!channel.isOpen()) {
      input.skipBytes(input.readableBytes());
      return;
    }
    if (!isEstablished && NodeTls.startsWithHandshake(input)) {
      throw new FormatException("the peer uses TLS, but this node has no cluster secret");
    }
    Frame frame =
        Frame.readFrom(input, isEstablished ? PacketSender.MAX_PACKET_BYTES : Handshake.MAX_BYTES);
    if (frame != null && !isEstablished) {
      handleHandshake(Handshake.decodeFrame(frame));
    } else if (frame != null && frame.stream() != Frame.PING_STREAM) {
      transport.receiveFrame(frame);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (link != null && channel.isWritable()) {
      link.scheduleFlush();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle && idle.state() == IdleState.READER_IDLE) {
      if (++silentPeriodCount >= MAX_SILENT_PERIODS) {
        channel.close();
      }
    } else if (event instanceof IdleStateEvent && channel.isWritable()) {
      writeFrame(Frame.PING);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    FatalErrors.haltOnError(failure);
    Throwable cause = failure.getCause() == null ? failure : failure.getCause();
    if (cause instanceof NotSslRecordException) {
      // The exception's message would quote the peer's bytes.
      transport.logRefusal(channel, "this node has a cluster secret, but the peer uses no TLS");
    } else if (cause instanceof SSLException) {
      transport.logRefusal(
          channel, "TLS failed, as it does when the cluster secrets differ: " + cause.getMessage());
    } else if (!(failure instanceof IOException)) {
      transport.logRefusal(channel, String.valueOf(cause.getMessage()));
    }
    channel.close();
  }

  private void handleHandshake(Handshake peer) {
    String scope = transport.getOwner().createHandshake().scope();
    if (!peer.scope().equals(scope)) {
      throw new FormatException(
          peer.address() + " expects " + peer.scope() + ", but this end expects " + scope);
    }
    isEstablished = true;
    if (link == null) {
      link = transport.getLink(peer.address());
    }
    link.addConnection(this);
  }

  private void writeFrame(Frame frame) {
    writeFrames(List.of(frame), frame.getSizeBytes());
  }

  private void closeUnlessEstablished() {
    if (!isEstablished) {
      channel.close();
    }
  }
}
