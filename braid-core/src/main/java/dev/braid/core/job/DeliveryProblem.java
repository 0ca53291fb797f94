package dev.braid.core.job;

import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Why a task that has not failed does not deliver results, or cannot save them. It is only
 * reported, and no rule of the protocol depends on it.
 *
 * @param message the details, for people
 */
public record DeliveryProblem(Cause cause, long durationMillis, String message) {
  /** A shorter interruption, such as a change of leaders, is not reported. */
  private static final long MIN_DURATION_NANOS = TimeUnit.SECONDS.toNanos(6);

  private static final int MAX_MESSAGE_LENGTH = 600;

  private static final String BACKUP_MESSAGE_PREFIX = "The task cannot access its backup: ";

  /** The kind of a problem. docs/operations.md says what to do about each. */
  public enum Cause {
    /** A partition has no leader or too few replicas, or a broker does not answer. */
    KAFKA_UNREACHABLE,
    /** A broker rejects the credentials, the permissions or the request. */
    KAFKA_REFUSED,
    /** The workers exceed a quota. */
    KAFKA_THROTTLED,
    /** A producer's open transaction withholds the later records of an input partition. */
    INPUT_BLOCKED,
    /** An open transaction withholds the later rows of a result partition from consumers. */
    SINK_BLOCKED,
    /** The object store does not answer, or does not take checkpoints. */
    STORE_STALLED,
    /** Tasks wait for evidence that replaced coordinators grant no leases. */
    TAKEOVER_BLOCKED,
    /** A worker gets no lease from a majority of the coordinators, so it publishes nothing. */
    LEASE_LAPSED,
    /** A result topic's cleanup settings let Kafka delete current rows. */
    RESULT_TOPIC_DELETES_ROWS,
    /** A result partition has a {@link ResultLoss} that the operator has yet to accept. */
    EXPIRED_ROWS_LOST,
    /** The input topic's settings let an election remove acknowledged records. */
    UNCLEAN_ELECTION_ENABLED,
    /** A source has unread records and does not advance. */
    SOURCE_STALLED,
    /** A sink task does not confirm an owner's rows. */
    SINK_STALLED,
    /** A task gets neither events nor a later {@code complete_through} from one of its senders. */
    RESULTS_STALLED,
    /** An owner's candidates for a ranking that is being read do not advance. */
    RANKING_STALLED,
    /** A source cannot get the Avro schema of its next record. */
    SCHEMA_UNAVAILABLE,
    /** All tasks run and advance, but the results are old. */
    FALLING_BEHIND,
    /** Another job of the cluster writes an input topic, and is stopped or behind. */
    INPUT_JOB_BEHIND,
    /** One partition's event time stands still while others advance, so no window expires. */
    EXPIRY_STALLED;

    /** Returns whether this is only an effect, which another cause or a recovery may explain. */
    public boolean isSymptom() {
      return this == SOURCE_STALLED
          || this == SINK_STALLED
          || this == RESULTS_STALLED
          || this == RANKING_STALLED;
    }
  }

  /** Returns whether this tells only of the requests for a backup, and not of the whole store. */
  public boolean isBackupProblem() {
    return message.startsWith(BACKUP_MESSAGE_PREFIX);
  }

  /** Like {@link #createIfLasting}, for a failing {@code request} for a task's backup. */
  public static Optional<DeliveryProblem> createBackupProblem(long durationNanos, String request) {
    return createIfLasting(Cause.STORE_STALLED, durationNanos, BACKUP_MESSAGE_PREFIX + request);
  }

  /** Returns the problem, or nothing if {@code durationNanos} is too short to report it. */
  public static Optional<DeliveryProblem> createIfLasting(
      Cause cause, long durationNanos, String message) {
    return durationNanos < MIN_DURATION_NANOS
        ? Optional.empty()
        : Optional.of(
            new DeliveryProblem(
                cause,
                TimeUnit.NANOSECONDS.toMillis(durationNanos),
                message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH))));
  }
}
