package dev.braid.core.origin;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.LogPosition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.Rescale;
import dev.braid.core.job.RuleSwitches;
import dev.braid.core.job.StartLoss;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.metadata.MetadataCodec;
import dev.braid.core.metadata.OwnerMetadata;
import dev.braid.core.metadata.PartialMetadata;
import dev.braid.core.metadata.ReceiverMetadata;
import dev.braid.core.metadata.SourceMetadata;
import dev.braid.core.metadata.StoredCursors;
import dev.braid.core.metadata.TaskMetadata;
import dev.braid.core.routing.KeyRouter;
import dev.braid.state.CheckpointId;
import dev.braid.state.Horizon;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.SortedRunWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Summarizes the base checkpoints of a new job one by one, and then decides how the job starts. */
final class BaseSummary {

  private final JobTopology job;
  private final JobOrigin origin;

  /** By group, and then by partition. */
  private final List<List<PartitionCoverage>> coverages = new ArrayList<>();

  // Both are keyed by the packed id of an owner that has a retention.
  private final Map<Integer, Long> sealedMillis = new TreeMap<>();
  private final Map<Integer, Long> discardedMillis = new TreeMap<>();

  private final List<StartLoss> splitEventLosses = new ArrayList<>();
  private final List<StartLoss> importLosses = new ArrayList<>();

  /** The tasks with an empty base whose former state may have had a sibling's counts (R16). */
  private final Set<TaskId> tasksWithLostCounts =
      new TreeSet<>(Comparator.comparingInt(TaskId::pack));

  private int highestEpoch;

  BaseSummary(JobTopology job) {
    this.job = job;
    this.origin = Objects.requireNonNull(job.origin());
    for (int index = 0; index < job.countGroups(); index++) {
      JobTopology group = job.selectGroup(index);
      coverages.add(
          IntStream.range(0, job.countSources())
              .mapToObj(partition -> new PartitionCoverage(new PartitionGaps(group, partition)))
              .toList());
    }
    Rescale rescale = job.parallelism().rescale();
    highestEpoch = rescale == null ? 0 : Collections.max(rescale.firstEpochs().values());
    for (JobOrigin.Finding finding : origin.findings()) {
      // The original may have published truncated records that no checkpoint covers.
      LogPosition lastRead = finding.lastRead();
      if (finding.task().kind() == TaskKind.SOURCE) {
        getCoverage(finding.task()).recordKafkaPosition(lastRead.offset(), lastRead.leaderEpoch());
      }
    }
  }

  /** Takes the base checkpoint of {@code task}. Each task but the sinks has one. */
  void recordBase(TaskId task, Manifest checkpoint) {
    highestEpoch = Math.max(highestEpoch, checkpoint.id().epoch());
    TaskMetadata metadata = MetadataCodec.decodeMetadata(checkpoint.metadata(), job, task);
    if (metadata instanceof SourceMetadata source) {
      getCoverage(task).recordSource(source);
      return;
    }
    if (isEmptyBase(task, checkpoint) && new KeyRouter(job).mayHaveSplitExpiry(task)) {
      tasksWithLostCounts.add(task);
    }
    if (lacksImportedRows(task, checkpoint)) {
      TaskId firstSource = TaskId.ofSource(job.findGroup(task.stage()), 0);
      importLosses.add(
          StartLoss.ofRange(Diagnosis.Kind.STATE_LOST, firstSource, 0, 0, List.of(task)));
    }
    recordCursors(
        task,
        ((ReceiverMetadata) metadata).cursors(),
        metadata instanceof OwnerMetadata owner && precedesReset(task, owner));
    if (metadata instanceof OwnerMetadata owner && owner.expiry() != null) {
      sealedMillis.put(task.pack(), owner.expiry().sealedMillis());
    } else if (metadata instanceof PartialMetadata partial && partial.expiry() != null) {
      List<TaskId> owners = new KeyRouter(job).listOwners(task);
      // During a rescale, the task may have only a horizon for each parent.
      long[] horizons = partial.expiry().horizons();
      for (int edge = 0; edge < owners.size(); edge++) {
        recordDiscardedWindows(
            job.parallelism().findCurrentOwner(owners.get(edge)), horizons[edge % horizons.length]);
      }
    }
  }

  /** Records that the windows of {@code owner} up to {@code horizonMillis} must stay expired. */
  void recordDiscardedWindows(TaskId owner, long horizonMillis) {
    discardedMillis.merge(owner.pack(), horizonMillis, Math::max);
  }

  /**
   * Returns whether {@code task} owns rows of an imported view, which no replay restores, and
   * {@code checkpoint} is the empty base that replaces unreadable state.
   */
  private boolean lacksImportedRows(TaskId task, Manifest checkpoint) {
    return origin.kind() != JobOrigin.Kind.IMPORT
        && task.kind() == TaskKind.AGGREGATE
        && origin.importedViews().contains(task.stage())
        && isEmptyBase(task, checkpoint);
  }

  private boolean isEmptyBase(TaskId task, Manifest checkpoint) {
    int epoch =
        job.inheritsState(task)
            ? Objects.requireNonNull(job.parallelism().rescale()).getFirstChildEpoch(task)
            : SortedRunWriter.BASE_ID.epoch();
    return checkpoint.id().equals(new CheckpointId(epoch, SortedRunWriter.BASE_ID.sequence()))
        && checkpoint.listSections().isEmpty();
  }

  /** See {@link StartPreparation.Plan}. */
  int getHighestEpoch() {
    return highestEpoch;
  }

  /** Returns the first record that the bases need to continue exactly. */
  long findFirstNeededOffset(TaskId source) {
    PartitionCoverage coverage = getCoverage(source);
    PartitionGaps gaps = coverage.getInheritedGaps();
    long sampleOffset =
        gaps.findFirstNeededOffset(
            coverage.getHotSets(),
            gaps.skipOmitted(coverage.getLowestCursor()),
            job.getGroup(source.stage()).startOffsets().get(source.index()));
    return gaps.skipOmitted(Math.min(sampleOffset, coverage.getSourcePosition()));
  }

  /** Returns what {@link #planStart} needs to know of the input topic. */
  Set<InputInspector.Query> listQueries() {
    Set<InputInspector.Query> queries = new LinkedHashSet<>();
    for (TaskId source : listSources()) {
      for (LogPosition position : getCoverage(source).listReadPositions()) {
        int leaderEpoch =
            !origin.hasResumeOffset(source.index())
                ? position.leaderEpoch()
                : RecordBatch.UNKNOWN_LEADER_EPOCH;
        queries.add(new InputInspector.Query(source.index(), leaderEpoch));
      }
    }
    return queries;
  }

  /**
   * Returns the job with its gaps and losses, or as refused if it has losses that are not accepted.
   */
  JobTopology planStart(Map<InputInspector.Query, PartitionOffsets> answers, long wallMillis) {
    List<AcceptedGap> gaps = new ArrayList<>(job.repairs().gaps());
    gaps.removeIf(gap -> gap.tasks().isEmpty());
    List<StartLoss> losses = new ArrayList<>();
    for (TaskId source : listSources()) {
      new GapPlanner(
              job,
              source,
              getCoverage(source),
              leaderEpoch ->
                  Objects.requireNonNull(
                      answers.get(new InputInspector.Query(source.index(), leaderEpoch))),
              wallMillis)
          .planGaps(gaps, losses);
    }
    // The bases are read in any order.
    splitEventLosses.sort(Comparator.comparingInt(loss -> loss.tasks().get(0).pack()));
    losses.addAll(splitEventLosses);
    importLosses.sort(Comparator.comparingInt(loss -> loss.tasks().get(0).pack()));
    losses.addAll(importLosses);
    losses.addAll(listDiscardedWindows());
    tasksWithLostCounts.forEach(task -> findLostCount(task).ifPresent(losses::add));
    origin.findings().stream()
        .filter(finding -> finding.kind() != Diagnosis.Kind.UNREADABLE)
        // These findings do not tell at which offset the loss begins.
        .filter(finding -> finding.task().kind() != TaskKind.SOURCE)
        .map(JobOrigin.Finding::task)
        .findFirst()
        .ifPresent(
            task ->
                losses.add(
                    StartLoss.ofRange(
                        Diagnosis.Kind.DIVERGED, TaskId.ofSource(0), 0, 0, List.of(task))));
    if (!losses.isEmpty() && !origin.acceptsLoss()) {
      return job.withOrigin(origin.withOutcome(JobOrigin.State.REFUSED, List.copyOf(losses)));
    }
    JobTopology repaired =
        job.withRepairs(
            job.input().topicId(),
            job.results(),
            new Repairs(List.copyOf(gaps), job.repairs().rebuildCounts()));
    return RuleSwitches.reopenSkippedSwitches(repaired, wallMillis)
        .withOrigin(origin.withOutcome(JobOrigin.State.STARTED, List.copyOf(losses)));
  }

  /**
   * An owner would rebuild these windows without the split events that a partial task has
   * discarded.
   */
  private List<StartLoss> listDiscardedWindows() {
    List<StartLoss> losses = new ArrayList<>();
    discardedMillis.forEach(
        (packedOwner, horizonMillis) -> {
          if (horizonMillis > sealedMillis.getOrDefault(packedOwner, Horizon.NO_TIME)) {
            TaskId owner = TaskId.unpack(packedOwner);
            losses.add(
                new StartLoss(
                    Diagnosis.Kind.EXPIRY_LOST,
                    TaskId.ofSource(job.findGroup(owner.stage()), 0),
                    0,
                    0,
                    List.of(owner),
                    horizonMillis));
          }
        });
    return losses;
  }

  /** The loss names only partial tasks, since an owner would adopt its time as its horizon. */
  private Optional<StartLoss> findLostCount(TaskId task) {
    return Stream.of(sealedMillis, discardedMillis)
        .flatMap(millisByOwner -> millisByOwner.entrySet().stream())
        .filter(owner -> TaskId.unpack(owner.getKey()).stage() == task.stage())
        .map(Map.Entry::getValue)
        .filter(millis -> millis != Horizon.NO_TIME)
        .max(Long::compare)
        .map(
            millis ->
                new StartLoss(
                    Diagnosis.Kind.EXPIRY_LOST,
                    TaskId.ofSource(job.findGroup(task.stage()), 0),
                    0,
                    0,
                    task.kind() == TaskKind.PARTIAL
                        ? List.of(task)
                        : new KeyRouter(job).listCandidates(task),
                    millis));
  }

  /** Returns whether the owner's slots are from before the last reset of one of its candidates. */
  private boolean precedesReset(TaskId task, OwnerMetadata owner) {
    List<TaskId> candidates = new KeyRouter(job).listCandidates(task);
    long[] resetCounts = owner.slots().resetCounts();
    return IntStream.range(0, resetCounts.length)
        .anyMatch(index -> resetCounts[index] < job.repairs().countResets(candidates.get(index)));
  }

  private void recordCursors(TaskId receiver, StoredCursors stored, boolean precedesReset) {
    int group = job.findGroup(receiver.stage());
    List<Long> initialCursors =
        job.repairs().listInitialCursors(receiver, job.getGroup(group).startOffsets());
    List<TaskId> resetPartials =
        receiver.kind() == TaskKind.AGGREGATE
            ? new KeyRouter(job)
                .listCandidates(receiver).stream()
                    .filter(partial -> job.repairs().countResets(partial) > 0)
                    .toList()
            : List.of();
    for (int partition = 0; partition < job.countSources(); partition++) {
      boolean isStored = partition < stored.offsets().length;
      long cursor = isStored ? stored.offsets()[partition] : initialCursors.get(partition);
      coverages
          .get(group)
          .get(partition)
          .recordReceiver(
              receiver,
              cursor,
              isStored ? stored.leaderEpochs()[partition] : RecordBatch.UNKNOWN_LEADER_EPOCH);
      // An earlier release has reset these tasks, and only the owner's later checkpoints had their
      // events.
      long resetOffset =
          resetPartials.isEmpty() ? 0 : job.repairs().findResetOffset(resetPartials, partition);
      long firstLostOffset = precedesReset ? initialCursors.get(partition) : cursor;
      if (firstLostOffset < resetOffset) {
        splitEventLosses.add(
            StartLoss.ofRange(
                Diagnosis.Kind.SPLIT_EVENTS_LOST,
                TaskId.ofSource(group, partition),
                firstLostOffset,
                resetOffset,
                List.of(receiver)));
      }
    }
  }

  private List<TaskId> listSources() {
    return job.listTasks().stream().filter(task -> task.kind() == TaskKind.SOURCE).toList();
  }

  private PartitionCoverage getCoverage(TaskId source) {
    return coverages.get(source.stage()).get(source.index());
  }
}
