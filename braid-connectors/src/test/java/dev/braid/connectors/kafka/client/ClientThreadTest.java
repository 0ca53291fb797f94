package dev.braid.connectors.kafka.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.memory.MemoryPool;
import dev.braid.connectors.kafka.FakeBroker;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.clients.HostResolver;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.provider.FileConfigProvider;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientThreadTest {
  private ClientThread client;
  private ServerSocket server;

  @BeforeEach
  void startClientAndServer() throws IOException {
    client = ClientThread.startThread(Map.of());
    server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  }

  @AfterEach
  void stopClientAndServer() throws IOException {
    client.close();
    server.close();
  }

  @Test
  void failsARequestToASilentServer() {
    assertRetriableFailure(sendRequest());
  }

  @Test
  void failsARequestWhoseConnectionIsClosed() throws IOException {
    CompletableFuture<?> response = sendRequest();
    server.accept().close();

    assertRetriableFailure(response);
  }

  @Test
  void failsARequestWhoseResponseCannotBeParsed() throws IOException {
    CompletableFuture<?> response = sendRequest();
    try (Socket connection = server.accept()) {
      connection.getInputStream().read();
      connection.getOutputStream().write(new byte[] {0, 0, 0, 1, 7});

      assertRetriableFailure(response);
    }
  }

  @Test
  void largeResponsesWaitWhileTheMemoryIsExceeded() throws Exception {
    MemoryPool memory = new MemoryPool(1 << 20);
    memory.addBytes(2 << 20);
    AtomicInteger shortageCount = new AtomicInteger();
    client.execute(() -> client.limitResponses(memory, shortageCount::incrementAndGet));
    try (FakeBroker broker = new FakeBroker(0)) {
      sendRequest(broker.node, 30_000).get();
      assertThat(shortageCount).hasValue(0);
      for (int id = 1; id <= 100; id++) {
        broker.liveBrokers.add(new Node(id, "h".repeat(30_000), 1));
      }

      CompletableFuture.allOf(sendRequest(broker.node, 30_000), sendRequest(broker.node, 30_000))
          .get(120, SECONDS);
      assertThat(shortageCount).hasValue(2);

      memory.addBytes(-memory.getUsedBytes());
      sendRequest(broker.node, 30_000).get();
      assertThat(shortageCount).hasValue(2);
    }
  }

  @Test
  void pausedBrokerGetsOneNewConnection() throws Exception {
    try (FakeBroker broker = new FakeBroker(0)) {
      sendRequest(broker.node, 30_000).get();
      CompletableFuture<Boolean> resumption = new CompletableFuture<>();
      broker.resumption = resumption;

      assertRetriableFailure(sendRequest(broker.node, 1000));
      for (int round = 0; round < 5; round++) {
        Stream.generate(() -> sendRequest(broker.node, 1000))
            .limit(3)
            .toList()
            .forEach(ClientThreadTest::assertRetriableFailure);
      }
      assertThat(broker.acceptedCount).hasValue(2);

      resumption.complete(true);
      sendRequest(broker.node, 30_000).get();
      assertThat(broker.acceptedCount).hasValue(2);
    }
  }

  @Test
  void connectionIsReusedAfterALateResponse() throws Exception {
    try (FakeBroker broker = new FakeBroker(0)) {
      sendRequest(broker.node, 30_000).get();
      CompletableFuture<Boolean> resumption = new CompletableFuture<>();
      broker.resumption = resumption;
      assertRetriableFailure(sendRequest(broker.node, 1000));
      broker.stopAccepting();
      broker.clusterId = "later-response";

      resumption.complete(true);

      assertThat(
              client
                  .submitOperation(
                      () ->
                          Retry.repeatAttempt(
                              client, Duration.ofSeconds(30), () -> sendRequest(broker.node, 1000)))
                  .get()
                  .clusterId())
          .isEqualTo("later-response");
    }
  }

  @Test
  void triesTheNextAddressOfAName() throws IOException {
    InetAddress refusing = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
    restartClient(host -> new InetAddress[] {refusing, server.getInetAddress()});

    Futures.ignoreOutcome(
        client.submitOperation(
            () ->
                Retry.repeatAttempt(
                    client, Duration.ofSeconds(30), () -> sendRequest("brokers.test"))));

    server.accept().close();
  }

  @Test
  void hangingLookupDelaysNoOtherHost() throws IOException {
    CompletableFuture<InetAddress[]> lookup = new CompletableFuture<>();
    InetAddress[] addresses = {server.getInetAddress()};
    restartClient(host -> host.equals("hanging.test") ? lookup.join() : addresses);
    try {
      assertRetriableFailure(sendRequest("hanging.test"));
      Futures.ignoreOutcome(sendRequest("broker.test"));

      server.accept().close();
    } finally {
      lookup.complete(addresses);
    }
  }

  @Test
  void resolvesAVariableInTheClientId(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("values.properties"), "id=braid-7");
    client.close();
    client =
        ClientThread.startThread(
            Map.of(
                "config.providers",
                "file",
                "config.providers.file.class",
                FileConfigProvider.class.getName(),
                "client.id",
                "${file:" + file + ":id}"));
    server.setSoTimeout(30_000);
    Futures.ignoreOutcome(
        client.submitOperation(
            () -> Retry.repeatAttempt(client, Duration.ofSeconds(30), this::sendRequest)));

    try (Socket connection = server.accept()) {
      DataInputStream input = new DataInputStream(connection.getInputStream());
      ByteBuffer request = ByteBuffer.wrap(input.readNBytes(input.readInt()));

      assertThat(RequestHeader.parse(request).clientId()).isEqualTo("braid-7");
    }
  }

  private void restartClient(HostResolver nameService) throws IOException {
    client.close();
    client = ClientThread.startThread(Map.of(), nameService);
    server.setSoTimeout(30_000);
  }

  private CompletableFuture<?> sendRequest() {
    return sendRequest(server.getInetAddress().getHostAddress());
  }

  private CompletableFuture<MetadataResponse> sendRequest(String host) {
    return sendRequest(new Node(0, host, server.getLocalPort()), 1000);
  }

  private CompletableFuture<MetadataResponse> sendRequest(Node node, int timeoutMillis) {
    return client.submitOperation(
        () ->
            client.sendRequest(
                node, MetadataRequest.Builder.allTopics(), MetadataResponse.class, timeoutMillis));
  }

  private static void assertRetriableFailure(CompletableFuture<?> response) {
    assertThatThrownBy(() -> response.get(60, SECONDS))
        .hasCauseInstanceOf(RetriableException.class);
  }
}
