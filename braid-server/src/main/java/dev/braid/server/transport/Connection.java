package dev.braid.server.transport;

import dev.braid.base.bytes.FormatException;
import dev.braid.core.channel.PacketSender;
import dev.braid.server.runtime.FatalErrors;
import dev.braid.server.runtime.SocketAcceptor;
import dev.braid.server.security.NodeTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection, dialed or accepted: its handshake, its frames and its pings.
 *
 * <p>A connection whose ping is not answered in time is <i>silent</i>. It carries no more packets,
 * but stays open until it is replaced. A paused peer thus wakes to an open connection, and does not
 * take this node for dead.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Connection extends ByteToMessageDecoder {
  /** Keeps the state of firewalls, and finds unused connections whose peer is gone. */
  private static final long KEEP_ALIVE_INTERVAL_MILLIS = 20_000;

  /**
   * A new job or a new worker opens thousands of connections at once, whose TLS handshakes queue
   * for seconds. Abandoning them would only lengthen the queue.
   */
  static final long FIRST_HANDSHAKE_TIMEOUT_MILLIS = 20_000;

  static final long REPEATED_HANDSHAKE_TIMEOUT_MILLIS = 2_000;

  /** Less input than this has not delayed a ping, so it gets no unsolicited reply. */
  private static final int MIN_BACKLOG_BYTES = 16 << 10;

  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(256 << 10, 1 << 20);

  private final Transport transport;
  private final Channel channel;
  private final Liveness liveness = new Liveness();

  /** Null for an accepted connection until the handshake names the peer. */
  private @Nullable PeerLink link;

  private boolean isEstablished;
  private boolean isRefusalExpected;

  /** The bytes of the frames that have arrived since the last write. */
  private long unansweredBytes;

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
    channel.pipeline().addLast(this);
  }

  Channel getChannel() {
    return channel;
  }

  boolean isSilent() {
    return liveness.isSilent(transport.getRunningNanos());
  }

  /** Writes {@code frames}, which take {@code sizeBytes} in all, with one system call. */
  void writeFrames(List<Frame> frames, int sizeBytes) {
    ByteBuf buffer = channel.alloc().ioBuffer(Frame.PING.getSizeBytes() + sizeBytes);
    if (maybeStartPing(transport.getRunningNanos())) {
      Frame.PING.writeTo(buffer);
    }
    frames.forEach(frame -> frame.writeTo(buffer));
    liveness.recordWrite();
    unansweredBytes = 0;
    channel.writeAndFlush(buffer, channel.voidPromise());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    writeFrame(transport.getOwner().createHandshake().encodeFrame());
    long timeoutMillis = link == null ? FIRST_HANDSHAKE_TIMEOUT_MILLIS : link.startHandshake();
    cancelOnClose(
        context
            .executor()
            .schedule(this::closeUnlessEstablished, timeoutMillis, TimeUnit.MILLISECONDS));
    cancelOnClose(
        context
            .executor()
            .scheduleWithFixedDelay(
                this::checkLiveness,
                KEEP_ALIVE_INTERVAL_MILLIS,
                KEEP_ALIVE_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    long nowNanos = transport.getRunningNanos();
    liveness.recordReceipt(nowNanos);
    if (!channel.isOpen()) {
      input.skipBytes(input.readableBytes());
      return;
    }
    if (!isEstablished && NodeTls.startsWithHandshake(input)) {
      throw new FormatException("the peer uses TLS, but this node has no cluster secret");
    }
    Frame frame =
        Frame.readFrom(input, isEstablished ? PacketSender.MAX_PACKET_BYTES : Handshake.MAX_BYTES);
    if (!isEstablished) {
      if (frame != null) {
        Handshake.decodeEarlierVersion(frame).ifPresent(transport.getOwner()::handleEarlierRelease);
        handleHandshake(Handshake.decodeFrame(frame));
      }
    } else if (frame != null && frame.stream() == Frame.PING_STREAM) {
      if (frame.payload().length == 0) {
        writePingReply();
      }
    } else {
      Objects.requireNonNull(link).handleInput(frame);
      unansweredBytes += frame == null ? 0 : frame.getSizeBytes();
      if (liveness.recordPacketBytes(nowNanos)
          && unansweredBytes + input.readableBytes() >= MIN_BACKLOG_BYTES) {
        writePingReply();
      }
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (link != null && channel.isWritable()) {
      link.scheduleFlush();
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
    } else if (!(failure instanceof IOException) && !isRefusalExpected) {
      transport.logRefusal(channel, String.valueOf(cause.getMessage()));
    }
    channel.close();
  }

  private void handleHandshake(Handshake peer) {
    String scope = transport.getOwner().createHandshake().scope();
    if (!peer.scope().equals(scope)) {
      isRefusalExpected = transport.getOwner().isTransientMismatch(peer.scope());
      throw new FormatException(
          peer.address() + " expects " + peer.scope() + ", but this end expects " + scope);
    }
    if (link == null) {
      link = transport.getLink(peer.address());
    }
    link.checkPeerAddress(peer.address());
    isEstablished = true;
    SocketAcceptor.markAuthenticated(channel);
    link.addConnection(this);
  }

  private void writePingReply() {
    if (channel.isWritable()) {
      writeFrame(Frame.PING_REPLY);
    }
  }

  private void writeFrame(Frame frame) {
    writeFrames(List.of(frame), frame.getSizeBytes());
  }

  /** Sends a ping if one is due, or closes the connection if its peer has long been silent. */
  void checkLiveness() {
    long nowNanos = transport.getRunningNanos();
    if (liveness.isExpired(nowNanos)) {
      channel.close();
    } else if (maybeStartPing(nowNanos)) {
      writeFrame(Frame.PING);
    }
  }

  private boolean maybeStartPing(long nowNanos) {
    liveness.setRarePings(transport.hasRarePings());
    return isEstablished && liveness.maybeStartPing(nowNanos);
  }

  private void cancelOnClose(Future<?> timer) {
    channel.closeFuture().addListener(closed -> timer.cancel(false));
  }

  private void closeUnlessEstablished() {
    if (!isEstablished) {
      channel.close();
    }
  }
}
