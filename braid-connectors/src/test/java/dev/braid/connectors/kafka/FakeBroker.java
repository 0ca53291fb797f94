package dev.braid.connectors.kafka;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.connectors.kafka.topic.TopicReference;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponsePartition;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponseTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/**
 * A loopback server with scripted responses. Partition {@code p} of its topic is on broker {@code
 * p}.
 */
public final class FakeBroker implements AutoCloseable {
  public static final String TOPIC = "events";
  public static final Uuid TOPIC_ID = new Uuid(1, 1);
  public static final String CLUSTER_ID = "own-cluster";

  /** The end of the metadata log that every broker has applied. */
  public static final long METADATA_END_OFFSET = 100;

  public final Node node;
  public final List<Node> liveBrokers = new CopyOnWriteArrayList<>();
  public final AtomicInteger acceptedCount = new AtomicInteger();

  /** No response leaves until this has completed, as if the broker were paused. */
  public volatile CompletableFuture<?> resumption = CompletableFuture.completedFuture(null);

  public volatile String clusterId = CLUSTER_ID;
  public volatile Uuid topicId = TOPIC_ID;
  public volatile int partitionCount = 1;
  public volatile long responseDelayMillis;

  /** Brokers that are replicas of every partition, but not in sync. */
  public volatile List<Integer> followerIds = List.of();

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Map<ApiKeys, Callable<ApiMessage>> responses = new ConcurrentHashMap<>();

  public FakeBroker(int id) throws IOException {
    node = new Node(id, server.getInetAddress().getHostAddress(), server.getLocalPort());
    liveBrokers.add(node);
    setResponse(ApiKeys.API_VERSIONS, FakeBroker::describeVersions);
    setResponse(ApiKeys.METADATA, this::describeMetadata);
    setResponse(ApiKeys.DESCRIBE_TOPIC_PARTITIONS, this::describePartitions);
    setResponse(ApiKeys.DESCRIBE_CONFIGS, FakeBroker::describeSettings);
    threads.execute(this::serveNextConnection);
  }

  public void setResponse(ApiKeys api, Callable<ApiMessage> response) {
    responses.put(api, response);
  }

  /** Omits {@code api} from the versions that new connections receive. */
  public void removeApi(ApiKeys api) {
    ApiVersionsResponseData versions = describeVersions();
    versions.apiKeys().removeIf(version -> version.apiKey() == api.id);
    setResponse(ApiKeys.API_VERSIONS, () -> versions);
  }

  /** Returns a client that has this broker as its bootstrap server, and no stored cluster id. */
  public TopicClient createClient(ClientThread thread) {
    return TopicClient.createClient(
        thread, new TopicReference(ClientThread.formatAddress(node), TOPIC, TOPIC_ID));
  }

  /** Refuses new connections, and keeps serving the open ones. */
  public void stopAccepting() throws IOException {
    server.close();
  }

  @Override
  public void close() throws IOException {
    server.close();
    threads.shutdownNow();
  }

  private void serveNextConnection() {
    try (Socket socket = server.accept()) {
      acceptedCount.incrementAndGet();
      threads.execute(this::serveNextConnection);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      while (true) {
        RequestHeader header =
            RequestHeader.parse(ByteBuffer.wrap(input.readNBytes(input.readInt())));
        ResponseHeader responseHeader = header.toResponseHeader();
        ByteBuffer response =
            RequestUtils.serialize(
                responseHeader.data(),
                responseHeader.headerVersion(),
                Objects.requireNonNull(responses.get(header.apiKey())).call(),
                header.apiVersion());
        Thread.sleep(responseDelayMillis);
        resumption.get();
        int length = response.remaining();
        socket
            .getOutputStream()
            .write(
                ByteBuffer.allocate(Integer.BYTES + length).putInt(length).put(response).array());
      }
    } catch (Exception closedOrUnscripted) {
      // The client sees a closed connection.
    }
  }

  private static ApiVersionsResponseData describeVersions() {
    ApiVersionsResponseData response =
        new ApiVersionsResponseData().setFinalizedFeaturesEpoch(METADATA_END_OFFSET - 1);
    for (ApiKeys api : ApiKeys.brokerApis()) {
      response
          .apiKeys()
          .add(
              new ApiVersion()
                  .setApiKey(api.id)
                  .setMinVersion(api.oldestVersion())
                  .setMaxVersion(api.latestVersion(false)));
    }
    return response;
  }

  private ApiMessage describeMetadata() {
    MetadataResponseData response = new MetadataResponseData().setClusterId(clusterId);
    for (Node broker : liveBrokers) {
      response
          .brokers()
          .add(
              new MetadataResponseBroker()
                  .setNodeId(broker.id())
                  .setHost(broker.host())
                  .setPort(broker.port()));
    }
    MetadataResponseTopic topic = new MetadataResponseTopic().setName(TOPIC).setTopicId(topicId);
    for (int index = 0; index < partitionCount; index++) {
      topic
          .partitions()
          .add(
              new MetadataResponsePartition()
                  .setPartitionIndex(index)
                  .setLeaderId(index)
                  .setIsrNodes(List.of(index))
                  .setReplicaNodes(listReplicaIds(index)));
    }
    response.topics().add(topic);
    return response;
  }

  private ApiMessage describePartitions() {
    DescribeTopicPartitionsResponseTopic topic =
        new DescribeTopicPartitionsResponseTopic().setName(TOPIC).setTopicId(topicId);
    for (int index = 0; index < partitionCount; index++) {
      topic
          .partitions()
          .add(
              new DescribeTopicPartitionsResponsePartition()
                  .setPartitionIndex(index)
                  .setLeaderId(index)
                  .setIsrNodes(List.of(index))
                  .setReplicaNodes(listReplicaIds(index)));
    }
    DescribeTopicPartitionsResponseData response = new DescribeTopicPartitionsResponseData();
    response.topics().add(topic);
    return response;
  }

  private List<Integer> listReplicaIds(int partition) {
    return Stream.concat(Stream.of(partition), followerIds.stream()).toList();
  }

  private static ApiMessage describeSettings() {
    DescribeConfigsResult result = new DescribeConfigsResult();
    Map.of(
            "cleanup.policy",
            "delete",
            "unclean.leader.election.enable",
            "false",
            "max.message.bytes",
            "1000000",
            "compression.type",
            "producer")
        .forEach(
            (name, value) ->
                result
                    .configs()
                    .add(new DescribeConfigsResourceResult().setName(name).setValue(value)));
    return new DescribeConfigsResponseData().setResults(List.of(result));
  }
}
