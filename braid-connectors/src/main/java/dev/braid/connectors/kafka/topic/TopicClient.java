package dev.braid.connectors.kafka.topic;

import dev.braid.connectors.kafka.client.ClientThread;

/** What a worker's readers and writers of one topic share. */
public record TopicClient(ClientThread thread, TopicMetadata metadata, OffsetResolver offsets) {
  /** Sends no request, so any thread may call it. */
  public static TopicClient createClient(ClientThread thread, TopicReference topic) {
    TopicMetadata metadata = new TopicMetadata(thread, topic);
    return new TopicClient(thread, metadata, new OffsetResolver(thread, metadata));
  }

  public TopicReference getTopic() {
    return metadata.getTopic();
  }
}
