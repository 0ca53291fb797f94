package dev.braid.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SocketAcceptor;
import dev.braid.server.runtime.SystemClock;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ShardedTransportTest implements TransportOwner {
  private static final String SCOPE = "cluster";
  private static final String PEER_ADDRESS = "127.0.0.1:1";

  @AutoClose private final EventLoop firstLoop = EventLoop.start("first", SystemClock.INSTANCE);
  @AutoClose private final EventLoop secondLoop = EventLoop.start("second", SystemClock.INSTANCE);
  private final BlockingQueue<Thread> deliveryThreads = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> disconnects = new LinkedBlockingQueue<>();
  private final ShardedTransport transport =
      new ShardedTransport(List.of(firstLoop, secondLoop), Runnable::run, this, null);
  private final InetSocketAddress address;

  ShardedTransportTest() throws IOException {
    SocketAcceptor acceptor =
        SocketAcceptor.bind(firstLoop, new InetSocketAddress(NetUtil.LOCALHOST4, 0));
    address = acceptor.getBoundAddress();
    transport.acceptConnections(acceptor);
  }

  @Test
  void packetsAreSentOnTheShardThatHasLastReceivedFromThePeer() throws Exception {
    try (Socket first = openConnection();
        Socket second = openConnection()) {
      assertThat(sendPacket(first)).isNotSameAs(sendPacket(second));

      int stream = 0;
      for (Socket socket : List.of(first, second, first)) {
        sendPacket(socket);
        transport.sendPacket(PEER_ADDRESS, ++stream, new byte[1]);
        assertThat(readPacket(socket).stream()).isEqualTo(stream);
      }
    }
  }

  @Test
  void peerIsDisconnectedOnlyWhenNoShardHasAConnection() throws Exception {
    try (Socket first = openConnection()) {
      sendPacket(first);
      try (Socket second = openConnection()) {
        sendPacket(second);
        second.shutdownOutput();
        second.getInputStream().readAllBytes();
      }
      assertThat(disconnects.poll(200, TimeUnit.MILLISECONDS)).isNull();
      secondLoop.submitQuery(() -> true).join();
      transport.sendPacket(PEER_ADDRESS, 7, new byte[1]);
      assertThat(readPacket(first).stream()).isEqualTo(7);
    }

    assertThat(disconnects.take()).isEqualTo(PEER_ADDRESS);
  }

  @Override
  public Handshake createHandshake() {
    return new Handshake(SCOPE, "127.0.0.1:" + address.getPort());
  }

  @Override
  public boolean deliverPacket(int stream, byte[] packet) {
    return deliveryThreads.add(Thread.currentThread());
  }

  @Override
  public boolean canDial(String peerAddress) {
    return false;
  }

  @Override
  public void handleDisconnect(String peerAddress) {
    disconnects.add(peerAddress);
  }

  private Socket openConnection() throws IOException {
    Socket socket = new Socket(address.getAddress(), address.getPort());
    socket.setSoTimeout(30_000);
    writeFrame(socket, new Handshake(SCOPE, PEER_ADDRESS).encodeFrame());
    return socket;
  }

  /** Returns the thread that has delivered the packet. */
  private Thread sendPacket(Socket socket) throws IOException, InterruptedException {
    writeFrame(socket, new Frame(0, new byte[1]));
    return deliveryThreads.take();
  }

  private static void writeFrame(Socket socket, Frame frame) throws IOException {
    ByteBuf buffer = Unpooled.buffer();
    frame.writeTo(buffer);
    socket.getOutputStream().write(ByteBufUtil.getBytes(buffer));
  }

  private static Frame readPacket(Socket socket) throws IOException {
    ByteBuf buffer = Unpooled.buffer();
    Frame frame = null;
    while (frame == null || !frame.isPacket()) {
      buffer.writeByte(socket.getInputStream().readNBytes(1)[0]);
      frame = Frame.readFrom(buffer, Handshake.MAX_BYTES);
    }
    return frame;
  }
}
