package dev.braid.state.store;

import dev.braid.state.StoreSpecification;
import dev.braid.state.format.Manifest;
import java.util.List;

/**
 * Makes the store of a child independent of its parent's objects (R16). It has each inherited run
 * rewritten, which leaves out the siblings' keys, and then requests a backup.
 */
final class InheritedRuns {
  private static final long NO_REQUEST = -1;

  private final StoreSpecification specification;
  private final RunSet runSet;
  private final BackupWriter backup;
  private long backupSequence = NO_REQUEST;
  private boolean isIndependent;

  InheritedRuns(
      StoreSpecification specification, RunSet runSet, Compactor compactor, BackupWriter backup) {
    this.specification = specification;
    this.runSet = runSet;
    this.backup = backup;
    isIndependent = specification.parent() == null;
    listRuns().forEach(compactor::rewriteRun);
  }

  /** See {@link dev.braid.state.TaskStore#isIndependent}. */
  boolean isIndependent() {
    return isIndependent;
  }

  long sumBytes() {
    return isIndependent ? 0 : Run.sumBytes(listRuns());
  }

  /** May be called only once the store may write. */
  void maybeRequestBackup() {
    if (isIndependent || (backupSequence != NO_REQUEST && !backup.hasBackup(backupSequence))) {
      return;
    }
    if (backupSequence != NO_REQUEST && hasOnlyOwnObjects(backup.getManifest())) {
      isIndependent = true;
    } else if (listRuns().isEmpty()) {
      backupSequence = backup.requestFreshBackup();
    }
  }

  private boolean hasOnlyOwnObjects(Manifest checkpoint) {
    return checkpoint.collectObjects().stream()
        .noneMatch(name -> specification.isInherited(name.epoch()));
  }

  /** All segments of a run are from one epoch. */
  private List<Run> listRuns() {
    return runSet.getRuns().stream()
        .filter(
            run -> specification.isInherited(run.segments.get(0).descriptor.getObject().epoch()))
        .toList();
  }
}
