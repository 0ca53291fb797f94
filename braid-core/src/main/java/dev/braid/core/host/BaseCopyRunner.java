package dev.braid.core.host;

import dev.braid.base.runtime.Clock;
import dev.braid.core.connector.Connectors;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.origin.BaseMetadata;
import dev.braid.state.TaskStateCopy;
import dev.braid.state.TaskStoreOpener;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The only work of an epoch whose job {@linkplain JobTopology#awaitsStart awaits its start}. */
final class BaseCopyRunner {

  private final TaskStoreOpener stores;
  private final JobTopology job;
  private final TaskId task;
  private final Runnable requestStep;
  private @Nullable TaskStateCopy copy;

  /** Null unless this task copies the job's schemas. The job starts only after its base copy. */
  private final @Nullable SchemaCopy schemaCopy;

  BaseCopyRunner(
      TaskStoreOpener stores,
      Connectors connectors,
      JobTopology job,
      TaskId task,
      Runnable requestStep) {
    this.stores = stores;
    this.job = job;
    this.task = task;
    this.requestStep = requestStep;
    this.schemaCopy =
        SchemaCopy.isNeeded(job, task) ? new SchemaCopy(connectors, job, requestStep) : null;
  }

  /** Returns the time of the next call. */
  long step(long nowNanos) {
    if (task.kind() == TaskKind.SINK || job.parallelism().awaitsSplit(task)) {
      return Clock.NEVER;
    }
    long retryNanos = schemaCopy == null ? Clock.NEVER : schemaCopy.step(nowNanos);
    if (schemaCopy != null && !schemaCopy.isComplete()) {
      return retryNanos;
    }
    if (copy == null) {
      copy = openCopy();
    }
    return copy.step(nowNanos);
  }

  void close() {
    if (copy != null) {
      copy.close();
      copy = null;
    }
  }

  private TaskStateCopy openCopy() {
    JobOrigin origin = Objects.requireNonNull(job.origin());
    if (origin.hasUploadedBase(task)) {
      return stores.openUploadedCopy(BaseStores.specifyStore(job, task), requestStep);
    }
    return stores.openCopy(
        BaseStores.specifyStore(job, task),
        origin.kind() == JobOrigin.Kind.JOB
            ? BaseStores.specifyStore(job.deriveOriginal(), task)
            : null,
        (metadata, isFromParent) ->
            isFromParent
                ? BaseMetadata.convertParentMetadata(Objects.requireNonNull(metadata), job, task)
                : BaseMetadata.convertMetadata(metadata, job, task),
        requestStep);
  }
}
