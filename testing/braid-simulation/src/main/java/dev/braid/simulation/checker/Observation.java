package dev.braid.simulation.checker;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.core.read.ReadResult;
import dev.braid.simulation.workload.DecodedRow;
import dev.braid.simulation.workload.KeyHistory;

/** What a client learned about one key. */
public sealed interface Observation {
  KeyHistory key();

  /**
   * The reply to a read.
   *
   * @param machine the worker that the client asked
   * @param requestNanos the true time at which the client sent the request
   * @param row the decoded row, which is empty unless the status is {@code OK}
   */
  record Read(
      KeyHistory key,
      String machine,
      long requestNanos,
      long minimumVersion,
      ReadResult result,
      DecodedRow row)
      implements Observation {
    public boolean isExpired() {
      return result.status() == ReadResult.Status.EXPIRED;
    }

    boolean isAvailable() {
      return result.status() != ReadResult.Status.UNAVAILABLE;
    }

    @Override
    public String toString() {
      return "read of %s through %s, sent at %d ms, %s with version %d"
          .formatted(key, machine, requestNanos / MILLISECOND, result.status(), row.version());
    }
  }

  /** A committed record of a result topic. */
  record Result(KeyHistory key, int sink, int partition, DecodedRow row) implements Observation {
    TopicKey getTopicKey() {
      return new TopicKey(sink, key);
    }

    @Override
    public String toString() {
      return "result of %s in results%d partition %d with version %d"
          .formatted(key, sink, partition, row.version());
    }
  }

  DecodedRow row();
}
