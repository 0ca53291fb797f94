package dev.braid.connectors.kafka.topic;

import static dev.braid.connectors.kafka.client.ClientThread.REQUEST_TIMEOUT_MILLIS;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.requests.DescribeTopicPartitionsResponse;

/** Detects brokers that lack the request with which an {@link OffsetRound} confirms a leader. */
public final class BrokerSupport {
  private BrokerSupport() {}

  /**
   * Returns true if one of {@code brokers} lacks the request and none answers it. A timeout returns
   * false.
   */
  public static boolean isUnsupported(
      Map<String, String> clientSettings, TopicReference topic, List<Node> brokers) {
    if (brokers.isEmpty()) {
      return false;
    }
    try (ClientThread client = ClientThread.startThread(clientSettings)) {
      client
          .submitOperation(
              () ->
                  Futures.selectFirstSuccess(
                      brokers.stream().map(broker -> sendProbe(client, topic, broker)).toList()))
          .get(REQUEST_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      return false;
    } catch (ExecutionException | TimeoutException failure) {
      return failure.getCause() instanceof UnsupportedVersionException;
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  public static String describeRequirement(TopicReference topic) {
    return "Kafka at %s does not support DescribeTopicPartitions. Expected Kafka 3.9 or later in KRaft mode, without ZooKeeper"
        .formatted(topic.bootstrapServers());
  }

  private static CompletableFuture<DescribeTopicPartitionsResponse> sendProbe(
      ClientThread client, TopicReference topic, Node broker) {
    return client.sendRequest(
        broker,
        new PartitionRange(0, 1).createRequest(topic),
        DescribeTopicPartitionsResponse.class,
        REQUEST_TIMEOUT_MILLIS);
  }
}
