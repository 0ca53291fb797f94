package dev.braid.core.coordinator.report;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage.TaskReports;
import dev.braid.core.control.ControlMessage.UnheardSession;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.InputLoss;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.TaskPlacement;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The last report of every task. Workers send theirs again to a coordinator that lacks some. */
public final class ReportTable {
  private final Clock clock;

  /** Task keys differ in their middle bits, and would collide in a {@link HashMap}. */
  private final Long2ObjectMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>();

  /** The tasks whose last report says that the epoch has ended. */
  private final Map<Long, TaskReport> endReports = new LinkedHashMap<>();

  /** The tasks that have asked for a handover. */
  private final Set<Long> handoverKeys = new TreeSet<>();

  /** The tasks that have asked for a record of their checkpoints. */
  private final Set<Long> checkpointRecordKeys = new TreeSet<>();

  /** The tasks whose last failure is an {@link InputLoss}. */
  private final Map<Long, TaskReport> inputLossReports = new LinkedHashMap<>();

  private final Map<Integer, Long> receivedSequences = new HashMap<>();
  private long reportCount;

  /**
   * One task's last report.
   *
   * @param lastCause the last cause that any epoch has reported
   * @param stopNanos when the epoch was first reported as held or ended, or {@link Clock#NEVER}
   */
  private record Entry(
      TaskReport report,
      int sessionId,
      long sequence,
      @Nullable String lastCause,
      long stopNanos) {}

  public ReportTable(Clock clock) {
    this.clock = clock;
  }

  public void handleStateChange(ClusterState previous, ClusterState current) {
    receivedSequences.keySet().removeIf(sessionId -> !current.isSessionActive(sessionId));
    if (previous.getJobs().stream().anyMatch(job -> current.findJob(job.getId()) == null)) {
      entries.values().removeIf(entry -> isJobRemoved(entry.report().jobId(), current));
    }
  }

  /** Returns a number that rises with each recorded report. */
  public long getReportCount() {
    return reportCount;
  }

  /** Returns the number up to which no report of the session is missing. */
  public long getReceivedSequence(int sessionId) {
    return receivedSequences.getOrDefault(sessionId, 0L);
  }

  /** Records an active session's reports, and returns whether one ends an epoch. */
  public boolean recordReports(TaskReports message, ClusterState state) {
    if (message.afterSequence() <= getReceivedSequence(message.session())) {
      receivedSequences.merge(message.session(), message.lastSequence(), Math::max);
    }
    boolean hasEndReport = false;
    for (TaskReport report : message.reports()) {
      if (!isJobRemoved(report.jobId(), state)) {
        recordReport(report, message.session(), message.lastSequence());
        hasEndReport |= isEndReport(report);
      }
    }
    return hasEndReport;
  }

  /** Returns one message for each of {@code sessions}, with the reports that a peer lacks. */
  public List<TaskReports> collectMissingReports(List<UnheardSession> sessions) {
    Map<Integer, TaskReports> messages = new LinkedHashMap<>();
    for (UnheardSession unheard : sessions) {
      messages.put(
          unheard.session(),
          new TaskReports(
              unheard.session(),
              unheard.receivedSequence(),
              getReceivedSequence(unheard.session()),
              new ArrayList<>()));
    }

    Predicate<TaskReports> hasNewReports =
        message -> message.lastSequence() > message.afterSequence();
    if (messages.values().stream().anyMatch(hasNewReports)) {
      for (Entry entry : entries.values()) {
        TaskReports message = messages.get(entry.sessionId());
        if (message != null
            && hasNewReports.test(message)
            && entry.sequence() > message.afterSequence()) {
          message.reports().add(entry.report());
        }
      }
    }
    return List.copyOf(messages.values());
  }

  /** Returns the last report of the task's current epoch, or null if it has none or no worker. */
  public @Nullable TaskReport findReport(TaskPlacement placement) {
    Entry entry = findEntry(placement);
    return entry == null ? null : entry.report();
  }

  public @Nullable String findLastCause(TaskPlacement placement) {
    Entry entry = entries.get(placement.getKey());
    return entry == null ? null : entry.lastCause();
  }

  /** Returns when the task's epoch was reported to have stopped, or the current time. */
  public long getStopNanos(TaskPlacement placement) {
    Entry entry = findEntry(placement);
    return Math.min(clock.getNanos(), entry == null ? Clock.NEVER : entry.stopNanos());
  }

  /** Returns the reports that end an epoch, after dropping those that {@code state} has passed. */
  public Collection<TaskReport> listEndReports(ClusterState state) {
    endReports.values().removeIf(report -> isOutdated(report, state));
    return endReports.values();
  }

  /** Returns the reports of lost input, after dropping those of the epochs before {@code state}. */
  public Collection<TaskReport> listInputLossReports(ClusterState state) {
    inputLossReports
        .values()
        .removeIf(
            report -> {
              JobState job = state.findJob(report.jobId());
              return job == null
                  ? isJobRemoved(report.jobId(), state)
                  : job.getEpoch(report.task()) > report.epoch();
            });
    return inputLossReports.values();
  }

  /** Returns the tasks whose current epoch waits for a handover to feed an added sink. */
  public List<TaskPlacement> listHandoverRequests(ClusterState state) {
    return listRequests(handoverKeys, state);
  }

  /** Returns the placements whose current epoch has reported a higher record, with that record. */
  public List<TaskPlacement> listCheckpointRecordRequests(ClusterState state) {
    List<TaskPlacement> requests = new ArrayList<>();
    for (TaskPlacement placement : listRequests(checkpointRecordKeys, state)) {
      CheckpointRecord merged =
          placement
              .checkpoints()
              .mergeRecord(Objects.requireNonNull(findReport(placement)).checkpoints());
      if (merged.equals(placement.checkpoints())) {
        checkpointRecordKeys.remove(placement.getKey());
      } else {
        requests.add(placement.withCheckpoints(merged));
      }
    }
    return requests;
  }

  /** Returns the job's tasks whose current epoch is held. */
  public List<TaskPlacement> listHeldTasks(int jobId, ClusterState state) {
    return entries.values().stream()
        .map(Entry::report)
        .filter(report -> report.jobId() == jobId && report.state() == TaskState.HELD)
        .map(report -> TaskPlacement.packKey(jobId, report.task()))
        .sorted()
        .flatMap(key -> Stream.ofNullable(state.findPlacement(key)))
        .filter(placement -> findEntry(placement) != null)
        .toList();
  }

  /** Returns whether an epoch of the task may still run that does not know of {@code sink}. */
  public boolean mayRunWithoutSink(TaskPlacement placement, int sink) {
    if (!placement.isFenced()) {
      return true;
    }
    TaskReport report = findReport(placement);
    return report == null
        ? placement.isAssigned()
        : !hasStopped(report) && report.knownSinkCount() <= sink;
  }

  private List<TaskPlacement> listRequests(Set<Long> keys, ClusterState state) {
    keys.retainAll(entries.keySet());
    return keys.stream()
        .flatMap(key -> Stream.ofNullable(state.findPlacement(key)))
        .filter(placement -> findEntry(placement) != null)
        .toList();
  }

  private @Nullable Entry findEntry(TaskPlacement placement) {
    Entry entry = entries.get(placement.getKey());
    return entry != null && placement.isAssigned() && entry.report().epoch() == placement.epoch()
        ? entry
        : null;
  }

  private void recordReport(TaskReport report, int sessionId, long sequence) {
    long key = TaskPlacement.packKey(report.jobId(), report.task());
    Entry previous = entries.get(key);
    String cause = report.cause();
    long stopNanos = hasStopped(report) ? clock.getNanos() : Clock.NEVER;
    if (previous != null) {
      boolean isSameEpoch = report.epoch() == previous.report().epoch();
      if (isSameEpoch
          ? sequence < previous.sequence()
          : report.epoch() < previous.report().epoch()) {
        return;
      }
      cause = cause == null ? previous.lastCause() : cause;
      stopNanos = isSameEpoch ? Math.min(stopNanos, previous.stopNanos()) : stopNanos;
    }
    reportCount++;
    entries.put(key, new Entry(report, sessionId, sequence, cause, stopNanos));
    if (report.needsHandover()) {
      handoverKeys.add(key);
    } else {
      handoverKeys.remove(key);
    }
    if (report.hasCheckpointRecord()) {
      checkpointRecordKeys.add(key);
    } else {
      checkpointRecordKeys.remove(key);
    }
    if (InputLoss.isInputLoss(report.task(), report.diagnosis())) {
      inputLossReports.put(key, report);
    }
    if (isEndReport(report)) {
      endReports.put(key, report);
    }
  }

  private static boolean hasStopped(TaskReport report) {
    return isEndReport(report)
        || report.state() == TaskState.HELD
        || report.state() == TaskState.FAILED;
  }

  /** A source that is held or has failed still serves replays, so only a stop is a fence (R6). */
  private static boolean isEndReport(TaskReport report) {
    return report.state() == TaskState.STOPPED;
  }

  private static boolean isOutdated(TaskReport report, ClusterState state) {
    JobState job = state.findJob(report.jobId());
    if (job == null) {
      return isJobRemoved(report.jobId(), state);
    }
    TaskPlacement placement = job.getPlacement(report.task());
    return placement.epoch() > report.epoch()
        || (placement.epoch() == report.epoch() && !placement.isAssigned());
  }

  /** A job that is missing may also be newer than {@code state}. */
  private static boolean isJobRemoved(int jobId, ClusterState state) {
    return jobId <= state.getHeader().lastJobId() && state.findJob(jobId) == null;
  }
}
