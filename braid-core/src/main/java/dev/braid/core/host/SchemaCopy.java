package dev.braid.core.host;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.core.connector.Connectors;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.schema.SchemaException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the Avro schemas of a cancelled job to the job that starts from its state. */
final class SchemaCopy {
  private static final Logger LOG = LoggerFactory.getLogger(SchemaCopy.class);
  private static final long ATTEMPT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private enum State {
    IDLE,
    COPYING,
    COMPLETE
  }

  private final Connectors connectors;
  private final JobTopology job;
  private final Runnable requestStep;
  private State state = State.IDLE;
  private long nextAttemptNanos = Long.MIN_VALUE;

  SchemaCopy(Connectors connectors, JobTopology job, Runnable requestStep) {
    this.connectors = connectors;
    this.job = job;
    this.requestStep = requestStep;
  }

  /** The first source does it for the whole job. A client uploads the schemas of a copy. */
  static boolean isNeeded(JobTopology job, TaskId task) {
    JobOrigin origin = job.origin();
    return job.plan().source().readsAvro()
        && origin != null
        && origin.kind() == JobOrigin.Kind.JOB
        && origin.inheritsSchemas()
        && task.equals(new TaskId(TaskKind.SOURCE, 0, 0));
  }

  boolean isComplete() {
    return state == State.COMPLETE;
  }

  /** Returns the time of the next call. */
  long step(long nowNanos) {
    if (state == State.IDLE && nowNanos >= nextAttemptNanos) {
      state = State.COPYING;
      nextAttemptNanos = nowNanos + ATTEMPT_INTERVAL_NANOS;
      connectors.copyOriginalSchemas(
          job, Callback.of(count -> endAttempt(State.COMPLETE), this::handleFailure));
    }
    return state == State.IDLE ? nextAttemptNanos : Clock.NEVER;
  }

  private void handleFailure(Exception failure) {
    LOG.warn(
        "Job {} cannot copy the schemas of its original, retrying: {}",
        job.name(),
        SchemaException.describeFailure(failure));
    endAttempt(State.IDLE);
  }

  private void endAttempt(State newState) {
    state = newState;
    requestStep.run();
  }
}
