package dev.braid.connectors.kafka.client;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.network.TransferableChannel;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Counts each connection's bytes, so that a slow transfer can be told from a silent broker. It
 * reads no connection whose response waits for its {@link ResponseAdmission}.
 */
final class ProgressSelector extends Selector {
  private static final int MAX_RESPONSE_BYTES = 256 << 20;

  /** Nothing signals free memory. */
  private static final long ADMISSION_POLL_MILLIS = 5;

  private final Map<String, Long> sentBytesByConnection = new HashMap<>();
  private final ResponseAdmission admission;

  ProgressSelector(
      ChannelBuilder channelBuilder, ResponseAdmission admission, LogContext logContext) {
    super(
        MAX_RESPONSE_BYTES,
        BrokerConnections.MAX_IDLE_MILLIS,
        new Metrics(),
        MonotonicTime.INSTANCE,
        "braid",
        /* metricTags= */ Map.of(),
        /* metricsPerConnection= */ false,
        new AdmissionChannelBuilder(channelBuilder, admission),
        logContext);
    this.admission = admission;
  }

  @Override
  public void poll(long timeoutMillis) throws IOException {
    admission.admitWaitingResponses(MonotonicTime.INSTANCE.milliseconds()).forEach(this::unmute);
    Set<String> waitingIds = admission.getWaitingConnections();
    super.poll(
        waitingIds.isEmpty() ? timeoutMillis : Math.min(timeoutMillis, ADMISSION_POLL_MILLIS));
    // The caller passes these responses on to their readers before the next poll.
    completedReceives().forEach(response -> admission.removeResponse(response.source()));
    disconnected().keySet().forEach(admission::removeResponse);
    for (String connectionId : List.copyOf(waitingIds)) {
      if (channel(connectionId) == null) {
        admission.removeResponse(connectionId);
      } else {
        mute(connectionId);
      }
    }
  }

  ResponseAdmission getAdmission() {
    return admission;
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
    admission.removeResponse(connectionId);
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
