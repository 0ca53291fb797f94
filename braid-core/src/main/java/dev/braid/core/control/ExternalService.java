package dev.braid.core.control;

import dev.braid.core.job.TaskId;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SinkPlan;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A service outside the cluster that tasks depend on.
 *
 * @param address a Kafka cluster's bootstrap servers; empty for the object store
 */
public record ExternalService(Kind kind, String address) {
  public static final ExternalService OBJECT_STORE = new ExternalService(Kind.OBJECT_STORE, "");

  /** The store's periods are longer, because its requests cost money and publishing needs none. */
  public enum Kind {
    KAFKA(1000),
    OBJECT_STORE(10_000);

    private final long probeIntervalNanos;

    Kind(long probeIntervalMillis) {
      probeIntervalNanos = TimeUnit.MILLISECONDS.toNanos(probeIntervalMillis);
    }

    /** Returns the time from an answered probe to the next one. */
    public long getProbeIntervalNanos() {
      return probeIntervalNanos;
    }

    /** Returns the time from an unanswered probe to the next one. */
    public long getRetryIntervalNanos() {
      return probeIntervalNanos / 4;
    }

    /** Returns the time without an answer after which a worker reports the service. */
    public long getSilenceTimeoutNanos() {
      return 2 * probeIntervalNanos;
    }

    /**
     * Like {@link #getSilenceTimeoutNanos}, for the first answer, which a new JVM delays by
     * seconds.
     */
    public long getFirstAnswerTimeoutNanos() {
      return Math.max(TimeUnit.SECONDS.toNanos(10), getSilenceTimeoutNanos());
    }

    /**
     * Returns how long one worker must report the service while others do not. It exceeds the time
     * between two workers' noticing the start or the end of the same outage.
     */
    public long getConfirmationNanos() {
      return 2 * probeIntervalNanos;
    }
  }

  /** Returns the Kafka clusters that {@code plan} reads or writes. */
  public static List<ExternalService> listKafkaClusters(JobPlan plan) {
    return Stream.concat(
            Stream.of(plan.source().bootstrapServers()),
            plan.sinks().stream().map(SinkPlan::bootstrapServers))
        .map(ExternalService::ofKafka)
        .toList();
  }

  public boolean isNeededBy(JobPlan plan, TaskId task) {
    return switch (task.kind()) {
      case SOURCE -> kind == Kind.OBJECT_STORE || address.equals(plan.source().bootstrapServers());
      case SINK -> address.equals(plan.sinks().get(task.stage()).bootstrapServers());
      case PARTIAL, AGGREGATE -> kind == Kind.OBJECT_STORE;
    };
  }

  @Override
  public String toString() {
    return kind == Kind.KAFKA ? "Kafka at " + address : "the object store";
  }

  private static ExternalService ofKafka(String bootstrapServers) {
    return new ExternalService(Kind.KAFKA, bootstrapServers);
  }
}
