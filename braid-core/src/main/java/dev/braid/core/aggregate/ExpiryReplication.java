package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.ExpiryBackup;
import dev.braid.core.channel.ExpiryBackup.Version;
import dev.braid.core.channel.ExpiryReport;
import dev.braid.core.job.JobTopology;
import dev.braid.core.metadata.StoredResultState;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import dev.braid.state.TaskStore;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an owner's {@link ExpiryBackup} in the checkpoints of all its partial tasks, and restores
 * it after a rebuild (R13). A horizon takes effect only once every partial task has stored it, so
 * any one of them can tell a rebuilt owner which windows may have expired. See
 * journal/rebuilding-expiry.md.
 */
final class ExpiryReplication {

  /** An owner without any sign of a backup waits this long for a first report (P3). */
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final TaskContext context;
  private final ExpiredEventCount expiredCount;
  private final ResultLossDetector lossDetector;
  private final int rebuildCount;
  private final int fanOut;
  private final int sinkCount;
  private final Map<Integer, ExpiryReport> reportsByCandidate = new TreeMap<>();

  /** Null until every partial task has reported, so that it replaces no backup that is needed. */
  private @Nullable ExpiryBackup backup;

  private boolean isRestoring;

  /**
   * What the record and the reports say of the restored checkpoint. No source refuses a recent
   * backup.
   */
  private boolean isSealConfirmed;

  private boolean isSealOutdated;

  /** Whether this rebuilt owner is replacing a backup whose horizon never took effect. */
  private boolean hasRejectedBackup;

  private final boolean hasCheckpoint;
  private long reportDeadlineNanos = Long.MIN_VALUE;

  ExpiryReplication(
      TaskContext context,
      TaskStore store,
      ExpiredEventCount expiredCount,
      ResultLossDetector lossDetector,
      boolean wasRestoring) {
    this.context = context;
    this.expiredCount = expiredCount;
    this.lossDetector = lossDetector;
    rebuildCount = context.getTopology().repairs().countRebuilds(context.getId());
    hasCheckpoint = store.getRestoredCheckpoint().isPresent();
    fanOut = context.getTopology().parallelism().fanOut();
    sinkCount =
        OwnedRowLayout.listSinks(context.getTopology().plan(), context.getId().stage()).length;
    isRestoring = wasRestoring || (!hasCheckpoint && rebuildCount > 0);
  }

  /** {@code sealedMillis} is that of the restored checkpoint. */
  void start(long sealedMillis) {
    isSealOutdated = getRecordedHorizonMillis() > sealedMillis;
    if (hasCheckpoint) {
      reportDeadlineNanos = context.getNanos() + REPORT_TIMEOUT_NANOS;
    }
  }

  boolean isRebuildPending() {
    return isRestoring;
  }

  /**
   * Returns whether the owner must not publish yet. Until all partial tasks have stored the backup
   * that a rebuilt owner has chosen, its successor might choose another one. An owner that may have
   * restored an outdated checkpoint needs one report that rules that out, or else all reports.
   */
  boolean isRestoring(boolean mayBeOutdated) {
    return isRestoring || (backup == null && needsMoreReports(mayBeOutdated));
  }

  /** Returns whether the last report of {@code candidate} says that it has stored the backup. */
  boolean hasStoredBackup(int candidate) {
    ExpiryReport report = reportsByCandidate.get(candidate);
    return backup != null
        && report != null
        && report.backup() != null
        && !backup.version().isAfter(report.durableVersion());
  }

  /**
   * Returns the horizon in the cluster state. No higher one takes effect, so a successor knows
   * which windows may have expired even if all checkpoints were deleted or replaced.
   */
  long getRecordedHorizonMillis() {
    return context.getPlacement().getCheckpointRecord(context.getId()).horizonMillis();
  }

  @Nullable ExpiryBackup getBackup() {
    return backup;
  }

  /**
   * Takes a partial task's report, and returns the owner's horizon, which is at least {@code
   * horizonMillis}.
   *
   * @throws PermanentFailureException if the expiry cannot be restored exactly, unless the operator
   *     has accepted that
   */
  long handleReport(int candidate, ExpiryReport report, long sealedMillis, long horizonMillis) {
    reportsByCandidate.put(candidate, report);
    long reportedMillis =
        Math.max(
            report.horizonMillis(),
            Objects.requireNonNullElse(report.backup(), ExpiryBackup.INITIAL)
                .version()
                .horizonMillis());
    isSealOutdated |= reportedMillis > sealedMillis;
    isSealConfirmed |= reportedMillis <= sealedMillis && report.backup() != null;
    if (reportsByCandidate.size() < fanOut) {
      return horizonMillis;
    }
    long restoredMillis = Math.max(horizonMillis, restoreHorizon(sealedMillis));
    raiseBackup(restoredMillis);
    Version version = new Version(rebuildCount, restoredMillis);
    isRestoring =
        (isRestoring || restoredMillis > sealedMillis)
            && reportsByCandidate.values().stream()
                .anyMatch(each -> version.isAfter(each.durableVersion()));
    return restoredMillis;
  }

  /**
   * Asks the partial tasks to store {@code nextHorizonMillis}, and returns the highest horizon up
   * to that time that may take effect.
   */
  long replicateHorizon(long nextHorizonMillis) {
    if (backup == null) {
      return Horizon.NO_TIME;
    }
    raiseBackup(nextHorizonMillis);
    return Math.min(nextHorizonMillis, computeDurableHorizonMillis());
  }

  /** Returns the highest horizon whose backup all partial tasks have stored. */
  long computeDurableHorizonMillis() {
    if (backup == null) {
      return Horizon.NO_TIME;
    }
    return reportsByCandidate.values().stream()
        .map(ExpiryReport::durableVersion)
        .mapToLong(
            version ->
                version.rebuildCount() == rebuildCount ? version.horizonMillis() : Horizon.NO_TIME)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private boolean needsMoreReports(boolean mayBeOutdated) {
    return isSealOutdated
        || context.getTopology().repairs().permitsRewind(context.getId())
        || (!isSealConfirmed && (mayBeOutdated || context.getNanos() < reportDeadlineNanos));
  }

  /** Returns the highest horizon that may have taken effect and that the owner has to adopt. */
  private long restoreHorizon(long sealedMillis) {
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
    long effectiveMillis = Math.max(appliedMillis, getRecordedHorizonMillis());
    if (effectiveMillis > Math.max(sealedMillis, backupMillis)
        || (newest.isEmpty() && isRestoring && backup == null)) {
      checkLossIsAccepted("none of its partial tasks has a backup of its horizon");
      return adoptWithoutCounts(effectiveMillis, sealedMillis);
    }
    // A backup needs a durable seal, so only a rebuilt or outdated owner has a lower seal.
    if (backupMillis <= sealedMillis || hasRejectedBackup) {
      return appliedMillis;
    }
    boolean precedesSink =
        backupMillis > appliedMillis && newest.orElseThrow().sinkCount() < sinkCount;
    if (precedesSink) {
      checkLossIsAccepted("an added sink may lack the windows that were about to expire");
    }
    byte[] resultState = newest.orElseThrow().resultState();
    if (resultState.length > 0) {
      lossDetector.restoreState(StoredResultState.readFrom(new ByteReader(resultState)));
    }
    if (precedesSink
        && effectiveMillis < backupMillis
        && isRebuiltFromAllInput(newest.orElseThrow())) {
      // The windows after effectiveMillis have not expired, and the added sink needs their rows.
      hasRejectedBackup = true;
      return adoptWithoutCounts(effectiveMillis, sealedMillis);
    }
    long[] includedCounts = newest.orElseThrow().includedCounts();
    if (includedCounts.length == 0 || !expiredCount.hasIncludedCounts(backupMillis)) {
      checkLossIsAccepted("the number of events in its expired windows is unknown");
      expiredCount.restartCount();
    } else {
      expiredCount.restoreIncludedCounts(backupMillis, includedCounts);
    }
    return backupMillis;
  }

  private long adoptWithoutCounts(long horizonMillis, long sealedMillis) {
    if (horizonMillis > sealedMillis) {
      expiredCount.restartCount();
    }
    return horizonMillis;
  }

  /** Returns whether the owner was rebuilt after {@code stored}, and its replay has no gap. */
  private boolean isRebuiltFromAllInput(ExpiryBackup stored) {
    JobTopology job = context.getTopology();
    return stored.version().rebuildCount() < rebuildCount
        && !job.repairs()
            .hasGapAfter(
                job.findGroup(context.getId().stage()),
                context.getId(),
                new long[job.countSources()]);
  }

  private void raiseBackup(long horizonMillis) {
    if (backup == null || horizonMillis > backup.version().horizonMillis()) {
      backup =
          new ExpiryBackup(
              new Version(rebuildCount, horizonMillis),
              sinkCount,
              expiredCount.hasIncludedCounts(horizonMillis)
                  ? expiredCount.computeIncludedCounts(horizonMillis)
                  : new long[0],
              lossDetector.createBackup(horizonMillis));
    }
  }

  private void checkLossIsAccepted(String cause) {
    if (!context.getTopology().repairs().permitsExpiryLoss(context.getId())) {
      throw new PermanentFailureException(
          "the task cannot restore the expiry of its windows exactly, because " + cause,
          Diagnosis.ofKind(Diagnosis.Kind.EXPIRY_LOST));
    }
  }
}
