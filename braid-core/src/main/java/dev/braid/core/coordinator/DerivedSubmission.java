package dev.braid.core.coordinator;

import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobFile;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.ViewGroup;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.SourcePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The submission of a job that starts from the state of {@code original}.
 *
 * @param plan the result of {@link #matchPlan}
 * @param input the result of {@link #arrangeInput}
 * @param resumeOffsets see {@link JobOrigin#resumeOffsets}
 * @param copiedFindings null if {@code original} is a job of this cluster. Otherwise a client
 *     uploads its copy, and these are what its tasks had found.
 */
public record DerivedSubmission(
    String name,
    JobTopology original,
    JobPlan plan,
    InputTopic input,
    List<ResultTopic> results,
    boolean acceptsLoss,
    List<Long> resumeOffsets,
    @Nullable List<JobOrigin.Finding> copiedFindings,
    @Nullable JobFile file) {

  public DerivedSubmission {
    JobSubmission.checkName(name);
    checkInput(original, input, resumeOffsets.size() == input.startOffsets().size());
  }

  /**
   * Returns the plan of {@code original} with the Kafka addresses, topics and commit intervals of
   * {@code submitted}.
   *
   * @throws OperationException if the two differ in anything else
   */
  public static JobPlan matchPlan(JobTopology original, JobPlan submitted) {
    if (original.plan().deduplicates()) {
      throw createConflict(
          "job '%s' has DISTINCT ON, so its state fits only its own result topics; resume it, or start a new job with start_from"
              .formatted(original.name()));
    }
    if (submitted.source().listTopics().size() != original.plan().source().listTopics().size()) {
      throw createConflict(
          "the source must have one topic for each of '%s', which job '%s' has read"
              .formatted(original.plan().source().topic(), original.name()));
    }
    List<SinkPlan> sinks = new ArrayList<>();
    for (SinkPlan stored : original.plan().sinks()) {
      SinkPlan sink =
          submitted.sinks().stream()
              .filter(each -> !stored.isDropped() && each.name().equals(stored.name()))
              .findFirst()
              .orElse(stored);
      sinks.add(sink.withView(stored.view(), stored.addedLater()));
    }
    JobPlan plan =
        new JobPlan(
                adoptTopic(original.plan().source(), submitted.source()),
                original.plan().views(),
                sinks)
            .withRankings(submitted.rankings());
    if (!PlanChange.comparePlans(adoptPlan(original, plan, original.results()), submitted)
        .isEmpty()) {
      throw createConflict(
          "job '%s' has no state for some of the views or sinks; start from its previous SQL, then add them with an update"
              .formatted(original.name()));
    }
    return plan;
  }

  /**
   * Returns {@code described}, the input as Kafka has it now, in the order of the sources of {@code
   * original}, or throws {@link OperationException} if it has too few partitions or reorders
   * topics.
   */
  public static InputTopic arrangeInput(JobTopology original, InputTopic described) {
    List<String> ids = described.listTopicIds();
    for (int index = 0; index < ids.size(); index++) {
      int originalIndex = original.input().listTopicIds().indexOf(ids.get(index));
      if (originalIndex >= 0 && originalIndex != index) {
        throw createConflict(
            "topic '%s' must stay in position %d of the source's topics, or its records would count twice"
                .formatted(
                    original.plan().source().listTopics().get(originalIndex), originalIndex + 1));
      }
    }
    checkPartitionCounts(original, described);
    return described.withLayout(
        original.input().createLayout().withPartitionsOf(described.createLayout()));
  }

  private static void checkPartitionCounts(JobTopology original, InputTopic input) {
    Optional<String> shortage =
        original.findPartitionShortage(
            input.createLayout(), "the state of job '" + original.name() + "'");
    if (shortage.isPresent()) {
      throw createConflict(shortage.get());
    }
  }

  /**
   * Returns whether the offsets of {@code original} have no meaning in a topic of {@code input}.
   */
  public static boolean isTopicReplaced(JobTopology original, InputTopic input, int topicIndex) {
    String clusterId = original.input().clusterId();
    return original.input().isReplaced(topicIndex, input.topicId())
        || (clusterId != null && !clusterId.equals(input.clusterId()));
  }

  private static boolean isInputReplaced(JobTopology original, InputTopic input) {
    return IntStream.range(0, input.listTopicIds().size())
        .anyMatch(topicIndex -> isTopicReplaced(original, input, topicIndex));
  }

  /**
   * Throws {@link OperationException} unless a job with the state of {@code original} can read
   * {@code input}.
   */
  public static void checkInput(JobTopology original, InputTopic input, boolean hasResumeOffsets) {
    checkPartitionCounts(original, input);
    if (isInputReplaced(original, input) && !hasResumeOffsets) {
      throw createConflict(
          ("the input topic is not the one that job '%s' has read. If it repeats counted records, as a mirror"
                  + " does, they would count twice. State the first uncounted offsets with `--accept-loss --resume-from"
                  + " PARTITION=OFFSET,...`, or with `--resume-from earliest` if all its records are new")
              .formatted(original.name()));
    }
    if (!isInputReplaced(original, input) && hasResumeOffsets) {
      throw createConflict(
          "--resume-from applies only to another input topic, but job '%s' has read this one, and its state has the offsets"
              .formatted(original.name()));
    }
  }

  /** Throws {@link OperationException} unless no task of {@code original} can write any more. */
  public static void checkOriginal(JobTopology original, boolean isCancelled) {
    if (!isCancelled) {
      throw createConflict(
          "job '%s' must be cancelled before another starts from its state: run `braid cancel %s`"
              .formatted(original.name(), original.name()));
    }
    if (original.awaitsStart()) {
      throw createConflict(
          "job '%s' has never started, so it has no state of its own".formatted(original.name()));
    }
  }

  /** Returns the new job. It inherits all that determines routing (R1) and the layout of rows. */
  JobTopology createTopology(ClusterState state, int id, String uniqueName) {
    if (copiedFindings != null) {
      return deriveTopology(original, copiedFindings, id, uniqueName);
    }
    JobState stored = state.findJob(original.id());
    if (stored == null || stored.getDefinition().phase() == JobDefinition.Phase.DELETING) {
      throw createConflict("the state of job '%s' has been deleted".formatted(original.name()));
    }
    checkOriginal(stored.getTopology(), !stored.isRunning() && stored.isFullyStopped());
    if (!stored.getTopology().plan().equals(original.plan())
        || !stored.getTopology().input().equals(original.input())) {
      throw createConflict(
          "job '%s' has changed since the request; try again".formatted(original.name()));
    }
    return deriveTopology(
        stored.getTopology(),
        stored.listInputLosses().stream().map(JobOrigin.Finding::of).toList(),
        id,
        uniqueName);
  }

  private JobTopology deriveTopology(
      JobTopology stored, List<JobOrigin.Finding> findings, int id, String uniqueName) {
    JobTopology job =
        adoptPlan(stored.deriveContinuedJob(), plan, results)
            .withPartitionsOf(input.createLayout());
    return new JobTopology(
        id,
        name,
        uniqueName,
        plan,
        job.parallelism(),
        job.hotKeyPolicy(),
        input.withStartOffsets(job.input().startOffsets()),
        results,
        job.addedGroups(),
        removeSinkRepairs(job.repairs()),
        job.ruleSwitches(),
        new JobOrigin(
            job.name(),
            job.uniqueName(),
            original.results().stream().map(JobOrigin.SinkLayout::of).toList(),
            acceptsLoss,
            resumeOffsets,
            findings,
            JobOrigin.State.COPYING,
            List.of(),
            copiedFindings == null ? JobOrigin.Kind.JOB : JobOrigin.Kind.COPY,
            job.origin() == null ? List.of() : job.origin().importedViews(),
            /* baseExtent= */ null),
        file);
  }

  private static Repairs removeSinkRepairs(Repairs repairs) {
    Map<Integer, Integer> rebuildCounts = new TreeMap<>(repairs.rebuildCounts());
    rebuildCounts
        .keySet()
        .removeIf(packedTask -> TaskId.unpack(packedTask).kind() == TaskKind.SINK);
    return new Repairs(
        repairs.gaps().stream()
            .filter(gap -> gap.tasks().stream().noneMatch(task -> task.kind() == TaskKind.SINK))
            .toList(),
        rebuildCounts);
  }

  /** Returns {@code original} with the address and the topic names of {@code source}. */
  public static JobTopology adoptSource(JobTopology original, SourcePlan source) {
    JobPlan plan = original.plan();
    return adoptPlan(
        original,
        new JobPlan(adoptTopic(plan.source(), source), plan.views(), plan.sinks())
            .withRankings(plan.rankings()),
        original.results());
  }

  private static JobTopology adoptPlan(JobTopology job, JobPlan plan, List<ResultTopic> results) {
    List<ViewGroup> groups =
        job.addedGroups().stream()
            .map(group -> group.withSource(adoptTopic(group.source(), plan.source())))
            .toList();
    return job.withStages(plan, job.input().startOffsets(), results, groups);
  }

  private static SourcePlan adoptTopic(SourcePlan stored, SourcePlan submitted) {
    return stored
        .withTopic(submitted.bootstrapServers(), submitted.topic())
        .withAddressesOf(submitted);
  }

  private static OperationException createConflict(String message) {
    return new OperationException(OperationException.Reason.CONFLICT, message);
  }
}
