package dev.braid.core.host;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.task.TaskContext;
import dev.braid.state.PageRead;
import dev.braid.state.ResidentTable;
import dev.braid.state.RowPage;
import dev.braid.state.TaskStore;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the first keys of an earlier release's checkpoint belong to the task, because such a
 * checkpoint has no state name. Reading them delays the start by two GETs.
 */
final class KeyOwnershipCheck {

  private static final int MAX_KEY_COUNT = 64;

  private final TaskContext context;
  private @Nullable PageRead read;

  KeyOwnershipCheck(TaskContext context, TaskStore store) {
    this.context = context;
    if (context.getId().kind() == TaskKind.SOURCE || !store.isRestoredWithoutStateName()) {
      return;
    }
    ResidentTable resident = store.getResidentTable();
    for (int row = 0; row < Math.min(MAX_KEY_COUNT, resident.getRowCount()); row++) {
      ByteWriter key = new ByteWriter();
      resident.copyKey(row, key);
      checkKey(key.toByteArray());
    }
    // A resident table may fill most of the heap until the task empties it, so it must not wait.
    if (resident.getRowCount() == 0) {
      read = store.getLazyTable().sampleKeys(MAX_KEY_COUNT);
    }
  }

  /** Returns whether the check has ended, or throws if it has found a key of another task. */
  boolean pollCompletion() {
    RowPage page = read == null ? null : read.pollPage();
    if (page != null) {
      page.rows().forEach(row -> checkKey(row.key()));
      read = null;
    }
    return read == null;
  }

  private void checkKey(byte[] key) {
    TaskId task = context.getId();
    TaskId owner = context.getRouter().getOwner(task.stage(), key);
    if (!owner.equals(task) && !context.getRouter().listCandidates(owner).contains(task)) {
      throw new PermanentFailureException(
          "the checkpoint belongs to another task, because it has a key of "
              + context.getTopology().getTaskName(owner),
          Diagnosis.ofKind(Diagnosis.Kind.STATE_LOST));
    }
  }
}
