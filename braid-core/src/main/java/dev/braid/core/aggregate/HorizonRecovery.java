package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.ExpiryBackup;
import dev.braid.core.channel.ExpiryReport;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.metadata.StoredResultState;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import dev.braid.state.TaskStore;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Checks that an owner's restored seal covers every horizon that has taken effect (R13), which
 * fails only if its backup is lost or outdated too. Earlier releases stored each horizon as an
 * {@link ExpiryBackup} in the partial tasks. The owner adopts such a horizon, unless a later one
 * may have taken effect, and otherwise stops. See journal/rebuilding-expiry.md.
 */
final class HorizonRecovery {
  /** An owner with neither a backup nor a recorded horizon waits this long for a report (P3). */
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final TaskContext context;
  private final TaskStore store;
  private final ExpiredEventCount expiredCount;
  private final ResultLossDetector lossDetector;
  private final Map<Integer, ExpiryReport> reportsByCandidate = new TreeMap<>();

  /** Whether the horizon has yet to be adopted from the partial tasks, or to reach a backup. */
  private boolean isRestoring;

  private boolean needsAllReports;
  private long reportDeadlineNanos = Long.MIN_VALUE;

  HorizonRecovery(
      TaskContext context,
      TaskStore store,
      ExpiredEventCount expiredCount,
      ResultLossDetector lossDetector,
      boolean wasRestoring) {
    this.context = context;
    this.store = store;
    this.expiredCount = expiredCount;
    this.lossDetector = lossDetector;
    isRestoring =
        wasRestoring
            || (store.getRestoredCheckpoint().isEmpty()
                && context.getTopology().repairs().countRebuilds(context.getId()) > 0);
  }

  /** {@code sealedMillis} is that of the restored checkpoint. The backup manifest is fenced. */
  void start(long sealedMillis) {
    CheckpointRecord record = getRecord();
    boolean hasCheckpoint = store.getRestoredCheckpoint().isPresent();
    boolean hasBackup = store.getBackup().getCheckpoint().isPresent();
    isRestoring |= record.getRecordedHorizonMillis() > sealedMillis;
    if (hasCheckpoint && !hasBackup && record.horizonMillis() == Horizon.NO_TIME) {
      // Cluster states before format version 5 recorded no horizons.
      needsAllReports = context.getTopology().repairs().permitsRewind(context.getId());
      reportDeadlineNanos = context.getNanos() + REPORT_TIMEOUT_NANOS;
    }
  }

  boolean isRestoring() {
    return isRestoring;
  }

  boolean permitsPublishing() {
    boolean hasEnoughReports =
        needsAllReports
            ? hasAllReports()
            : !reportsByCandidate.isEmpty() || context.getNanos() >= reportDeadlineNanos;
    return !isRestoring && hasEnoughReports;
  }

  /** Returns whether no further report can raise the owner's seal. */
  boolean isHorizonKnown() {
    return permitsPublishing() || hasAllReports();
  }

  /** Declares that every successor restores the owner's horizon or stops. */
  void finishRestore() {
    isRestoring = false;
  }

  /**
   * Takes a partial task's report, and returns a horizon that the owner has to adopt, or {@link
   * Horizon#NO_TIME}.
   *
   * @throws PermanentFailureException if the expiry cannot be restored exactly
   */
  long handleReport(int candidate, ExpiryReport report, long sealedMillis) {
    boolean isFirstResult = !hasAllReports();
    reportsByCandidate.put(candidate, report);
    ExpiryBackup backup = Objects.requireNonNullElse(report.backup(), ExpiryBackup.INITIAL);
    isRestoring |=
        Math.max(report.horizonMillis(), backup.version().horizonMillis()) > sealedMillis;
    if (!hasAllReports()) {
      return isRestoring ? Horizon.NO_TIME : report.horizonMillis();
    }
    long horizonMillis = restoreHorizon(sealedMillis, isFirstResult);
    isRestoring &= Math.max(horizonMillis, sealedMillis) != Horizon.NO_TIME;
    return horizonMillis;
  }

  /** Returns the highest horizon that may have taken effect under an earlier release. */
  private long restoreHorizon(long sealedMillis, boolean isFirstResult) {
    long appliedMillis =
        reportsByCandidate.values().stream()
            .mapToLong(ExpiryReport::horizonMillis)
            .reduce(Horizon.NO_TIME, Math::max);
    Optional<ExpiryBackup> newest =
        reportsByCandidate.values().stream()
            .map(ExpiryReport::backup)
            .filter(Objects::nonNull)
            .reduce((first, second) -> second.version().isAfter(first.version()) ? second : first);
    long backupMillis = newest.orElse(ExpiryBackup.INITIAL).version().horizonMillis();
    long effectiveMillis = Math.max(appliedMillis, getRecord().getRecordedHorizonMillis());
    boolean isHorizonLost =
        isRestoring
            && isFirstResult
            && newest.isEmpty()
            && getRecord().horizonMillis() == Horizon.NO_TIME;
    if (effectiveMillis > Math.max(sealedMillis, backupMillis) || isHorizonLost) {
      checkLossWasAccepted("its checkpoints and its backup are lost or precede its horizon");
      if (effectiveMillis > sealedMillis) {
        expiredCount.restartCount();
      }
      return effectiveMillis;
    }
    // An ExpiryBackup needed a durable seal, so only a rebuilt or outdated owner has a lower seal.
    if (backupMillis <= sealedMillis) {
      return appliedMillis;
    }
    ExpiryBackup backup = newest.orElseThrow();
    int sinkCount =
        OwnedRowLayout.listSinks(context.getTopology().plan(), context.getId().stage()).length;
    if (backupMillis > appliedMillis && backup.sinkCount() < sinkCount) {
      checkLossWasAccepted("an added sink may lack the windows that were about to expire");
    }
    if (backup.resultState().length > 0) {
      lossDetector.restoreState(StoredResultState.readFrom(new ByteReader(backup.resultState())));
    }
    if (backup.includedCounts().length == 0 || !expiredCount.hasIncludedCounts(backupMillis)) {
      checkLossWasAccepted("the number of events in its expired windows is unknown");
      expiredCount.restartCount();
    } else {
      expiredCount.restoreIncludedCounts(backupMillis, backup.includedCounts());
    }
    return backupMillis;
  }

  private boolean hasAllReports() {
    return reportsByCandidate.size() == context.getTopology().parallelism().fanOut();
  }

  private CheckpointRecord getRecord() {
    return context.getPlacement().getCheckpointRecord(context.getId());
  }

  /** Only a repair of an earlier release can have accepted the loss. */
  private void checkLossWasAccepted(String cause) {
    if (!context.getTopology().repairs().permitsExpiryLoss(context.getId())) {
      throw createFailure(cause);
    }
  }

  private static PermanentFailureException createFailure(String cause) {
    return new PermanentFailureException(
        "the task cannot restore the expiry of its windows exactly, because " + cause,
        Diagnosis.ofKind(Diagnosis.Kind.EXPIRY_LOST));
  }
}
