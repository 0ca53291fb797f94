package dev.braid.core.host;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.state.BackupSpecification;
import dev.braid.state.StoreSpecification;

/** Describes a task's store to the code that reads or writes its base checkpoint. */
public final class BaseStores {
  private BaseStores() {}

  public static StoreSpecification specifyStore(JobTopology job, TaskId task) {
    return LoadedTask.specifyStore(job, task, /* epoch= */ 0, BackupSpecification.Fallback.NONE);
  }
}
