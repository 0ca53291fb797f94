package dev.braid.core.control;

import dev.braid.core.placement.ClusterHeader;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's end of the transport: it adds the envelope, and drops other clusters' messages. */
public final class Messenger {
  private static final Logger LOG = LoggerFactory.getLogger(Messenger.class);

  private final ControlTransport transport;
  private final String ownAddress;
  private long clusterId = ClusterHeader.UNKNOWN_CLUSTER_ID;
  private long lastForeignClusterId = ClusterHeader.UNKNOWN_CLUSTER_ID;

  /** The id in a message from before this node knew its own. */
  private long earlyClusterId = ClusterHeader.UNKNOWN_CLUSTER_ID;

  public Messenger(ControlTransport transport, String ownAddress) {
    this.transport = transport;
    this.ownAddress = ownAddress;
  }

  public void setClusterId(long newClusterId) {
    clusterId = newClusterId;
  }

  /**
   * Returns whether a node of another cluster has sent a message, perhaps before the id was set.
   */
  public boolean hasHeardOtherCluster() {
    return lastForeignClusterId != ClusterHeader.UNKNOWN_CLUSTER_ID
        || (earlyClusterId != ClusterHeader.UNKNOWN_CLUSTER_ID && earlyClusterId != clusterId);
  }

  public void sendMessage(String address, ControlMessage message) {
    sendEncodedMessage(address, encodeMessage(message));
  }

  /** Sends a result of {@link #encodeMessage}. */
  public void sendEncodedMessage(String address, byte[] bytes) {
    transport.sendMessage(address, bytes);
  }

  /** Encodes {@code message} once and sends it to all {@code addresses}. */
  public void broadcastMessage(Collection<String> addresses, ControlMessage message) {
    byte[] bytes = encodeMessage(message);
    addresses.forEach(address -> sendEncodedMessage(address, bytes));
  }

  /** Decodes a received message. Returns null if it belongs to another cluster. */
  public @Nullable Envelope decodeMessage(byte[] bytes) {
    Envelope envelope = MessageCodec.decodeEnvelope(bytes);
    if (clusterId == ClusterHeader.UNKNOWN_CLUSTER_ID && envelope.clusterId() != clusterId) {
      earlyClusterId = envelope.clusterId();
    }
    if (envelope.clusterId() == clusterId
        || envelope.clusterId() == ClusterHeader.UNKNOWN_CLUSTER_ID
        || clusterId == ClusterHeader.UNKNOWN_CLUSTER_ID) {
      return envelope;
    }
    if (envelope.clusterId() != lastForeignClusterId) {
      lastForeignClusterId = envelope.clusterId();
      LOG.warn(
          "Dropping messages from {}: its cluster id is {}, but this node's is {}",
          envelope.senderAddress(),
          Long.toHexString(envelope.clusterId()),
          Long.toHexString(clusterId));
    }
    return null;
  }

  public byte[] encodeMessage(ControlMessage message) {
    return MessageCodec.encodeEnvelope(new Envelope(clusterId, ownAddress, message));
  }
}
