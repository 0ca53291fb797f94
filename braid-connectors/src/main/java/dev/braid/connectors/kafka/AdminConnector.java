package dev.braid.connectors.kafka;

import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.topic.TopicReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.cache.Cache;
import org.apache.kafka.common.cache.LRUCache;
import org.apache.kafka.common.cache.SynchronizedCache;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Opens admin clients at a bootstrap server that answers and belongs to the expected cluster.
 * Kafka's client would pick one at random, and wait for it. This class is thread-safe.
 */
final class AdminConnector {
  private static final int MAX_CACHED_SERVER_COUNT = 1024;

  /** How long the earlier servers may be silent before the next one is tried as well. */
  private static final int NEXT_SERVER_DELAY_MILLIS = 200;

  /** The caller must close {@code admin}. */
  record Connection(Admin admin, String clusterId) {}

  private record Attempt(String server, Admin admin, CompletableFuture<String> clusterId) {}

  private final Cache<String, String> lastServers =
      new SynchronizedCache<>(new LRUCache<>(MAX_CACHED_SERVER_COUNT));

  /**
   * Blocks until a server has answered or all have failed.
   *
   * @param expectedClusterId null accepts any cluster
   * @throws KafkaException if no server is usable
   */
  Connection openConnection(
      Map<String, Object> settings, String bootstrapServers, @Nullable String expectedClusterId)
      throws InterruptedException {
    Iterator<String> servers = listServers(bootstrapServers).iterator();
    List<Attempt> pending = new ArrayList<>();
    BlockingQueue<Attempt> completed = new LinkedBlockingQueue<>();
    List<KafkaException> failures = new ArrayList<>();
    try {
      while (servers.hasNext() || !pending.isEmpty()) {
        try {
          if (servers.hasNext()) {
            pending.add(startAttempt(settings, servers.next(), completed));
          }
          Attempt attempt = completed.poll(NEXT_SERVER_DELAY_MILLIS, TimeUnit.MILLISECONDS);
          if (attempt != null) {
            pending.remove(attempt);
            Connection connection = acceptAttempt(attempt, expectedClusterId);
            lastServers.put(bootstrapServers, attempt.server());
            return connection;
          }
        } catch (KafkaException failure) {
          failures.add(failure);
        }
      }
    } finally {
      pending.forEach(attempt -> attempt.admin().close(Duration.ZERO));
    }
    // Any other failure says more than a timeout.
    throw Collections.min(failures, Comparator.comparing(TimeoutException.class::isInstance));
  }

  /** Returns whether each of {@code bootstrapServers} answers, and names {@code clusterId}. */
  boolean hasAllServers(Map<String, Object> settings, String bootstrapServers, String clusterId)
      throws InterruptedException {
    try {
      for (String server : listServers(bootstrapServers)) {
        openConnection(settings, server, clusterId).admin().close(Duration.ZERO);
      }
      return true;
    } catch (KafkaException unusableServer) {
      return false;
    }
  }

  /** The server that has answered last comes first. */
  private List<String> listServers(String bootstrapServers) {
    try {
      // Workers need every entry to be valid, also if another one answers.
      TopicReference.parseBootstrapServers(bootstrapServers);
    } catch (IllegalArgumentException malformed) {
      throw new KafkaException(malformed);
    }
    return Stream.concat(
            Stream.ofNullable(lastServers.get(bootstrapServers)),
            Arrays.stream(bootstrapServers.split(",", -1)))
        .map(String::strip)
        .distinct()
        .toList();
  }

  private static Attempt startAttempt(
      Map<String, Object> settings, String server, Queue<Attempt> completed) {
    Map<String, Object> allSettings = new HashMap<>(settings);
    allSettings.put(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, server);
    Admin admin = Admin.create(allSettings);
    Attempt attempt =
        new Attempt(
            server,
            admin,
            admin.describeCluster().clusterId().toCompletionStage().toCompletableFuture());
    Futures.handleOutcome(
        attempt.clusterId(), id -> completed.add(attempt), failure -> completed.add(attempt));
    return attempt;
  }

  /** Closes the client of an attempt that it does not accept. */
  private static Connection acceptAttempt(Attempt attempt, @Nullable String expectedClusterId) {
    try {
      String clusterId = attempt.clusterId().join();
      if (expectedClusterId != null && !expectedClusterId.equals(clusterId)) {
        throw new DisconnectException(
            "the broker at %s belongs to Kafka cluster %s, but the job uses cluster %s"
                .formatted(attempt.server(), clusterId, expectedClusterId));
      }
      return new Connection(attempt.admin(), clusterId);
    } catch (CompletionException | DisconnectException failure) {
      attempt.admin().close(Duration.ZERO);
      throw Futures.unwrapFailure(failure) instanceof KafkaException cause
          ? cause
          : new KafkaException(failure);
    }
  }
}
