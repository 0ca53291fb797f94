package dev.braid.server.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.PacketSender;
import dev.braid.core.health.HealthProber;
import dev.braid.server.security.NodeTls;
import dev.braid.server.security.TestSecrets;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@ParameterizedClass(name = "hasTls={0}")
@ValueSource(booleans = {false, true})
class TransportTest {
  private final NodeTls tls;
  @AutoClose private final TestPeer sender;
  @AutoClose private final TestPeer receiver;

  TransportTest(boolean hasTls) throws IOException {
    tls = hasTls ? TestSecrets.createTls("a") : null;
    sender = new TestPeer("cluster", 0, tls);
    receiver = new TestPeer("cluster", 0, tls);
  }

  @Test
  void packetsOfAllSizesArriveUnalteredOnTheirStreams() throws InterruptedException {
    Random random = new Random(1);
    List<byte[]> packets = new ArrayList<>();
    for (int stream = 0; stream <= 200; stream++) {
      int sizeBytes =
          stream == 200 ? PacketSender.MAX_PACKET_BYTES : random.nextInt(1 << (stream % 18));
      packets.add(new byte[sizeBytes]);
      random.nextBytes(packets.get(stream));
      sender.transport.sendPacket(receiver.address, stream, packets.get(stream));
    }
    for (int stream = 0; stream < packets.size(); stream++) {
      Frame frame = receiver.received.take();
      assertThat(frame.stream()).isEqualTo(stream);
      assertThat(frame.payload()).isEqualTo(packets.get(stream));
    }
  }

  @Test
  void packetsAreDroppedUntilTheOwnerAcceptsTheirSender() throws InterruptedException {
    receiver.acceptsPackets = false;
    CountDownLatch reply = new CountDownLatch(1);
    sender.transport.sendPacket(receiver.address, 1, new byte[1]);
    sender.transport.sendEcho(receiver.address, reply::countDown);
    reply.await();
    assertThat(receiver.received).isEmpty();

    receiver.acceptsPackets = true;
    assertThat(sender.sendUntilEvent(receiver, 2, receiver.received).stream()).isEqualTo(2);
  }

  @Test
  void peerOfAnEarlierReleaseIsReportedAndGetsNoPacket() throws InterruptedException {
    receiver.isFromEarlierRelease = true;

    assertThat(sender.sendUntilEvent(receiver, 1, sender.earlierReleasePeers))
        .isEqualTo(receiver.address);
    assertThat(receiver.received).isEmpty();
  }

  @Test
  void replyUsesTheConnectionThatThePeerOpened() throws InterruptedException {
    sender.sendUntilEvent(receiver, 1, receiver.received);
    assertThat(receiver.sendUntilEvent(sender, 2, sender.received).stream()).isEqualTo(2);
    assertThat(receiver.transport.getCounters().openedConnections().sum()).isEqualTo(1);
  }

  @Test
  void echoIsAnsweredAndCountsAsAReceiptButNotAsAPacket() throws InterruptedException {
    List<List<Object>> traffic = new ArrayList<>();
    HealthProber.TrafficListener listener =
        (address, hasPackets, hasReceipt) -> traffic.add(List.of(address, hasPackets, hasReceipt));
    CountDownLatch reply = new CountDownLatch(1);

    sender.transport.sendEcho(receiver.address, reply::countDown);
    reply.await();
    sender.transport.collectTraffic(listener);
    sender.transport.collectTraffic(listener);
    receiver.sendUntilEvent(sender, 1, sender.received);
    sender.transport.collectTraffic(listener);

    assertThat(traffic)
        .containsExactly(
            List.of(receiver.address, false, true), List.of(receiver.address, true, true));
    assertThat(receiver.received).isEmpty();
  }

  @Test
  void connectionIsClosedOnlyOnceIdleAndIsOpenedAgainOnDemand() throws Exception {
    try (TestPeer closer = new TestPeer("cluster", "127.0.0.1", 0, tls, Duration.ofSeconds(1))) {
      for (long endNanos = System.nanoTime() + Duration.ofMillis(2500).toNanos();
          System.nanoTime() < endNanos; ) {
        sender.transport.sendPacket(closer.address, 1, new byte[1]);
        closer.received.take();
      }
      assertThat(sender.disconnects).isEmpty();

      assertThat(sender.disconnects.take()).isEqualTo(closer.address);

      sender.transport.sendPacket(closer.address, 2, new byte[1]);
      assertThat(closer.received.take().stream()).isEqualTo(2);
    }
  }

  @Test
  void oneWayTrafficKeepsItsConnection() throws InterruptedException {
    long endNanos =
        System.nanoTime() + 2 * Liveness.PING_DELAY_NANOS + Liveness.REPLY_TIMEOUT_NANOS;
    while (System.nanoTime() < endNanos) {
      sender.transport.sendPacket(receiver.address, 1, new byte[1]);
      receiver.received.take();
    }

    assertThat(sender.transport.getCounters().openedConnections().sum()).isEqualTo(1);
  }

  @Test
  void slowFirstHandshakeLosesNoPacket() throws InterruptedException {
    receiver.pauseLoop();
    sender.transport.sendPacket(receiver.address, 7, new byte[1]);
    Thread.sleep(Connection.REPEATED_HANDSHAKE_TIMEOUT_MILLIS + 500);
    sender.transport.sendPacket(receiver.address, 8, new byte[1]);
    receiver.resumeLoop();

    assertThat(receiver.received.take().stream()).isEqualTo(7);
    assertThat(sender.transport.getCounters().droppedPackets().sum()).isZero();
  }

  @Test
  void smallPacketsWaitForTheWriteDelayOrALargePacket() throws InterruptedException {
    // After an echo's reply, the link is connected and has no write in progress.
    CountDownLatch reply = new CountDownLatch(1);
    sender.transport.sendEcho(receiver.address, reply::countDown);
    reply.await();
    Duration delay = Duration.ofMillis(200);
    long startNanos = System.nanoTime();

    sender.transport.sendPacket(receiver.address, 2, new byte[1], delay.toNanos());
    assertThat(receiver.received.take().stream()).isEqualTo(2);
    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(delay.toNanos());

    long longDelayNanos = Duration.ofHours(1).toNanos();
    sender.transport.sendPacket(receiver.address, 3, new byte[1], longDelayNanos);
    sender.transport.sendPacket(receiver.address, 4, new byte[1 << 20], longDelayNanos);
    assertThat(receiver.received.take().stream()).isEqualTo(3);
    assertThat(receiver.received.take().stream()).isEqualTo(4);
  }

  @Test
  void deadPeerIsReportedAndItsSuccessorIsReached() throws Exception {
    sender.sendUntilEvent(receiver, 1, receiver.received);
    receiver.close();
    assertThat(sender.disconnects.take()).isEqualTo(receiver.address);
    sender.sendUntilDropped(receiver);

    try (TestPeer successor = new TestPeer("cluster", receiver.port, tls)) {
      assertThat(sender.sendUntilEvent(successor, 1, successor.received).payload()).hasSize(1);
    }
  }

  @Test
  void otherNodeOnAReusedAddressGetsNoPacket() throws Exception {
    sender.sendUntilEvent(receiver, 1, receiver.received);
    receiver.close();
    sender.disconnects.take();

    try (TestPeer other = new TestPeer("cluster", "localhost", receiver.port, tls)) {
      sender.sendUntilDropped(receiver);
      assertThat(other.received).isEmpty();
    }
  }

  @Test
  void silentPeerIsDialedAgainButDoesNotWakeToADisconnect() throws InterruptedException {
    sender.sendUntilEvent(receiver, 1, receiver.received);
    receiver.pauseLoop();
    sender.sendUntilDropped(receiver);

    receiver.resumeLoop();
    while (sender.sendUntilEvent(receiver, 2, receiver.received).stream() != 2) {
      receiver.received.removeIf(frame -> frame.stream() == 1);
    }
    assertThat(receiver.disconnects).isEmpty();
  }

  @Test
  void peerThatDoesNotReadCostsBoundedMemoryAndDelaysNoOtherPeer() throws Exception {
    sender.sendUntilEvent(receiver, 1, receiver.received);
    receiver.pauseLoop();
    byte[] mebibyte = new byte[1 << 20];
    for (int index = 0; index < 200; index++) {
      sender.transport.sendPacket(receiver.address, 1, mebibyte);
    }
    assertThat(sender.transport.getCounters().droppedPackets().sum()).isGreaterThan(100);

    try (TestPeer other = new TestPeer("cluster", 0, tls)) {
      sender.transport.sendPacket(other.address, 7, mebibyte);
      assertThat(other.received.take().stream()).isEqualTo(7);
    }
  }

  @Test
  void nodeOfAnotherClusterGetsNoPacket() throws Exception {
    try (TestPeer foreign = new TestPeer("other cluster", 0, tls)) {
      sender.sendUntilDropped(foreign);
      assertThat(foreign.received).isEmpty();
    }
  }

  @Test
  void clientOfAnotherProtocolIsDisconnected() throws Exception {
    try (Socket socket = new Socket(NetUtil.LOCALHOST4, receiver.port)) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      assertThat(socket.getInputStream().readAllBytes())
          .hasSize(tls != null ? 0 : receiver.createHandshake().encodeFrame().getSizeBytes());
    }
    assertThat(receiver.received).isEmpty();
  }
}
