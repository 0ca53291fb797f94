package dev.braid.core.health;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SinkPlan;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A service outside the cluster that tasks depend on.
 *
 * @param address a Kafka cluster's bootstrap servers, or one broker's address; empty for the object
 *     store
 */
public record ExternalService(Kind kind, String address) {
  public static final ExternalService OBJECT_STORE = new ExternalService(Kind.OBJECT_STORE, "");

  /** The store's periods are longer, because its requests cost money and publishing needs none. */
  public enum Kind {
    KAFKA(500),
    OBJECT_STORE(10_000),
    /** Only the workers whose tasks need a broker probe it, and only while it is silent. */
    KAFKA_BROKER(750);

    private final long probeIntervalNanos;

    Kind(long probeIntervalMillis) {
      probeIntervalNanos = TimeUnit.MILLISECONDS.toNanos(probeIntervalMillis);
    }

    /** Returns the time between two probes, whether or not they are answered. */
    public long getProbeIntervalNanos() {
      return probeIntervalNanos;
    }

    /** Returns the time without an answer after which a worker reports the service. */
    public long getSilenceTimeoutNanos() {
      return 2 * probeIntervalNanos;
    }

    /** Returns the thread whose starvation would delay an answer. */
    public WorkerThread getThread() {
      return this == OBJECT_STORE ? WorkerThread.HEARTBEAT : WorkerThread.KAFKA;
    }

    /**
     * Returns the silence after which a worker is cut off. It exceeds {@link
     * #getSilenceTimeoutNanos} by more than one probe interval, so in an outage of the service all
     * other workers have reported it by then.
     */
    public long getCutTimeoutNanos() {
      return 4 * probeIntervalNanos;
    }
  }

  /** Returns the Kafka clusters that {@code plan} reads or writes. */
  public static List<ExternalService> listKafkaClusters(JobPlan plan) {
    return Stream.concat(
            Stream.of(plan.source().bootstrapServers()),
            plan.sinks().stream().filter(sink -> !sink.isDropped()).map(SinkPlan::bootstrapServers))
        .map(ExternalService::ofKafka)
        .toList();
  }

  public boolean isNeededBy(JobPlan plan, TaskId task) {
    if (kind == Kind.KAFKA_BROKER) {
      return task.kind() == TaskKind.SOURCE || task.kind() == TaskKind.SINK;
    }
    return switch (task.kind()) {
      case SOURCE -> kind == Kind.OBJECT_STORE || address.equals(plan.source().bootstrapServers());
      case SINK -> address.equals(plan.sinks().get(task.stage()).bootstrapServers());
      case PARTIAL, AGGREGATE -> kind == Kind.OBJECT_STORE;
    };
  }

  @Override
  public String toString() {
    return switch (kind) {
      case KAFKA -> "Kafka at " + address;
      case KAFKA_BROKER -> "the Kafka broker " + address;
      case OBJECT_STORE -> "the object store";
    };
  }

  private static ExternalService ofKafka(String bootstrapServers) {
    return new ExternalService(Kind.KAFKA, bootstrapServers);
  }
}
