package dev.braid.connectors.kafka.client;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.network.TransferableChannel;
import org.apache.kafka.common.utils.internals.LogContext;

/** Counts each connection's bytes, so that a slow transfer can be told from a silent broker. */
final class ProgressSelector extends Selector {
  private static final int MAX_RESPONSE_BYTES = 256 << 20;

  private final Map<String, Long> sentBytesByConnection = new HashMap<>();

  ProgressSelector(ChannelBuilder channelBuilder, LogContext logContext) {
    super(
        MAX_RESPONSE_BYTES,
        BrokerConnections.MAX_IDLE_MILLIS,
        new Metrics(),
        MonotonicTime.INSTANCE,
        "braid",
        /* metricTags= */ Map.of(),
        /* metricsPerConnection= */ false,
        channelBuilder,
        logContext);
  }

  @Override
  public void send(NetworkSend send) {
    super.send(
        new NetworkSend(send.destinationId(), send) {
          @Override
          public long writeTo(TransferableChannel channel) throws IOException {
            long byteCount = super.writeTo(channel);
            sentBytesByConnection.merge(destinationId(), byteCount, Long::sum);
            return byteCount;
          }
        });
  }

  @Override
  public void close(String connectionId) {
    sentBytesByConnection.remove(connectionId);
    super.close(connectionId);
  }

  /** Returns all bytes that the connection has sent, plus those of its incomplete response. */
  long countTransferredBytes(String connectionId) {
    KafkaChannel channel = channel(connectionId);
    NetworkReceive response = channel == null ? null : channel.currentReceive();
    return sentBytesByConnection.getOrDefault(connectionId, 0L)
        + (response == null ? 0 : response.bytesRead());
  }
}
