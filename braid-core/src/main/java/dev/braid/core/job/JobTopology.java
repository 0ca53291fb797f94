package dev.braid.core.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.braid.core.function.FunctionLibrary;
import dev.braid.core.plan.DropPhase;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.state.table.KeyHash;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that determines a job's tasks and routing. During the job's life it only gains
 * partitions, views, sinks, repairs and rule switches. A repair may also replace the id of a topic.
 * A dropped view or sink keeps its index, but has no tasks.
 *
 * @param id unique within the cluster, and never reused
 * @param uniqueName {@code name} with a random suffix, unique among all clusters; it names the
 *     job's objects and Kafka transactions
 * @param results one entry for each of the plan's sinks
 * @param addedGroups the views that were added after the submission. Group 0 has the others, with
 *     the source of {@code plan} and the offsets of {@code input}.
 * @param ruleSwitches where the sources of a job from an earlier release take the current rules
 * @param origin null unless the job starts from the state of another one, or from imported rows
 * @param file null until a release with version 8 of the cluster state has submitted, updated or
 *     resumed the job
 */
public record JobTopology(
    int id,
    String name,
    String uniqueName,
    JobPlan plan,
    Parallelism parallelism,
    HotKeyPolicy hotKeyPolicy,
    InputTopic input,
    List<ResultTopic> results,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<ViewGroup> addedGroups,
    Repairs repairs,
    RuleSwitches ruleSwitches,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable JobOrigin origin,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable JobFile file) {
  /**
   * Version 1 of the cluster state has no {@code repairs}, and versions 1 and 2 have no {@code
   * ruleSwitches}.
   */
  public JobTopology {
    repairs = Objects.requireNonNullElse(repairs, Repairs.NONE);
    if (ruleSwitches == null) {
      List<ViewPlan> views =
          plan.views().stream()
              .map(
                  view ->
                      view.languageVersion() == 0
                          ? view.withLanguageVersion(ViewPlan.V1_RULES_LANGUAGE_VERSION)
                          : view)
              .toList();
      plan = new JobPlan(plan.source(), views, plan.sinks());
    }
    ruleSwitches =
        Objects.requireNonNullElseGet(
            ruleSwitches,
            () -> RuleSwitches.createPending(1 + addedGroups.size(), input.startOffsets().size()));
  }

  /** Creates a job whose views all start together. */
  public JobTopology(
      int id,
      String name,
      String uniqueName,
      JobPlan plan,
      Parallelism parallelism,
      HotKeyPolicy hotKeyPolicy,
      InputTopic input,
      List<ResultTopic> results) {
    this(
        id,
        name,
        uniqueName,
        plan,
        parallelism,
        hotKeyPolicy,
        input,
        results,
        List.of(),
        Repairs.NONE,
        RuleSwitches.NONE,
        null,
        null);
  }

  /** Returns the number of source tasks in each group, which is that of the input partitions. */
  public int countSources() {
    return input.startOffsets().size();
  }

  public int countGroups() {
    return 1 + addedGroups.size();
  }

  /** Returns the groups with a view that is not dropped. The other ones have no sources. */
  public List<Integer> listActiveGroups() {
    return IntStream.range(0, countGroups())
        .filter(group -> findGroupDrop(group) == null)
        .boxed()
        .toList();
  }

  /** Returns the first active group, whose sources represent the job's input. */
  public int findPrimaryGroup() {
    return listActiveGroups().get(0);
  }

  /** Returns the topics of the sinks that are not dropped. */
  public List<ResultTopic> listActiveResults() {
    return plan.listActiveSinks().stream().map(results::get).toList();
  }

  /** Returns the phase of the drop of the task's stage, or null if that is not dropped. */
  public @Nullable DropPhase findDrop(TaskId task) {
    return switch (task.kind()) {
      case SOURCE -> findGroupDrop(task.stage());
      case PARTIAL, AGGREGATE -> plan.views().get(task.stage()).drop();
      case SINK -> plan.sinks().get(task.stage()).drop();
    };
  }

  /** Returns the switches of the active views that have yet to begin in some partition. */
  public List<AggregateSwitch> listIncompleteSwitches() {
    return ruleSwitches.aggregateSwitches().stream()
        .filter(each -> !each.isComplete() && !plan.views().get(each.view()).isDropped())
        .toList();
  }

  /** Returns the view of a task other than a source. */
  public int findView(TaskId task) {
    return task.kind() == TaskKind.SINK ? plan.sinks().get(task.stage()).view() : task.stage();
  }

  /** Returns the generation of the layout that an epoch keeps, or 0 for a source. */
  public int getLayoutGeneration(TaskId task) {
    return task.kind() == TaskKind.SOURCE
        ? 0
        : plan.views().get(findView(task)).layout().getGeneration();
  }

  public boolean isDropped(TaskId task) {
    return findDrop(task) != null;
  }

  private @Nullable DropPhase findGroupDrop(int group) {
    DropPhase earliest = DropPhase.DROPPED;
    for (ViewPlan view : listViews(group)) {
      DropPhase phase = view.drop();
      if (phase == null) {
        return null;
      }
      earliest = phase.compareTo(earliest) < 0 ? phase : earliest;
    }
    return earliest;
  }

  public long countTasks() {
    return (long) listActiveGroups().size() * countSources()
        + countViewAndSinkTasks(plan, parallelism, results);
  }

  public static long countViewAndSinkTasks(
      JobPlan plan, Parallelism parallelism, List<ResultTopic> results) {
    long viewTaskCount = (long) parallelism.aggregateCount() + parallelism.partialCount();
    return plan.countActiveViews() * viewTaskCount
        + IntStream.range(0, results.size())
            .filter(sink -> !plan.sinks().get(sink).isDropped())
            .mapToLong(sink -> results.get(sink).taskCount())
            .sum();
  }

  public ViewGroup getGroup(int group) {
    return group == 0
        ? new ViewGroup(0, plan.source(), input.startOffsets(), false)
        : addedGroups.get(group - 1);
  }

  /** Lets a job that was read from JSON load its user-defined functions from {@code library}. */
  public void linkFunctions(FunctionLibrary library) {
    plan.linkFunctions(library);
    for (ViewGroup group : addedGroups) {
      group.recompiledViews().forEach(view -> view.linkFunctions(library));
    }
  }

  /** Returns the view's group, which is the stage of its source tasks. */
  public int findGroup(int view) {
    int group = 0;
    while (group < addedGroups.size() && addedGroups.get(group).firstView() <= view) {
      group++;
    }
    return group;
  }

  public List<ViewPlan> listViews(int group) {
    int endView =
        group < addedGroups.size() ? addedGroups.get(group).firstView() : plan.views().size();
    return plan.views().subList(getGroup(group).firstView(), endView);
  }

  /**
   * Returns the job as it would be with only this group's views, numbered from 0, and their sinks.
   */
  public JobTopology selectGroup(int group) {
    if (addedGroups.isEmpty()) {
      return this;
    }
    ViewGroup selected = getGroup(group);
    List<SinkPlan> sinks = new ArrayList<>();
    List<ResultTopic> topics = new ArrayList<>();
    for (int index = 0; index < results.size(); index++) {
      SinkPlan sink = plan.sinks().get(index);
      if (findGroup(sink.view()) == group) {
        sinks.add(sink.withView(sink.view() - selected.firstView(), sink.addedLater()));
        topics.add(results.get(index));
      }
    }
    return withStages(
            new JobPlan(
                selected.source(),
                listViews(group),
                sinks,
                selected.listCheckedViews(plan.views())),
            selected.startOffsets(),
            topics,
            List.of())
        .withRepairs(input.topicId(), topics, repairs.selectGroup(group))
        .withRuleSwitches(
            ruleSwitches.selectGroup(group, selected.firstView(), listViews(group).size()));
  }

  public SourceLayout.Location locateSource(int sourceIndex) {
    return input.createLayout().locateSource(sourceIndex);
  }

  /** Returns the number of partitions that the job lists of the topic of a source. */
  public int countTopicPartitions(int sourceIndex) {
    return input.createLayout().countPartitions(locateSource(sourceIndex).topicIndex());
  }

  public String getInputTopicName(int sourceIndex) {
    return plan.source().listTopics().get(locateSource(sourceIndex).topicIndex());
  }

  /** Returns the name of a source's topic, or null if the job has only one. */
  public @Nullable String findTopicLabel(int sourceIndex) {
    return input.ranges().isEmpty() ? null : getInputTopicName(sourceIndex);
  }

  /** Returns text such as {@code partition 3 of topic 'events'}. */
  public String describePartition(int sourceIndex) {
    return "partition %d of topic '%s'"
        .formatted(locateSource(sourceIndex).partition(), getInputTopicName(sourceIndex));
  }

  /** Like {@link #describePartition}, but without the topic if the job has only one. */
  public String formatPartition(int sourceIndex) {
    return input.ranges().isEmpty() ? "partition " + sourceIndex : describePartition(sourceIndex);
  }

  /**
   * Returns the explanation if a topic of {@code available} has too few partitions for this job.
   */
  public Optional<String> findPartitionShortage(SourceLayout available, String subject) {
    List<String> topics = plan.source().listTopics();
    SourceLayout layout = input.createLayout();
    for (int index = 0; index < topics.size(); index++) {
      if (available.countPartitions(index) < layout.countPartitions(index)) {
        return Optional.of(
            "input topic '%s' has %d partitions, but %s needs at least %d"
                .formatted(
                    topics.get(index),
                    available.countPartitions(index),
                    subject,
                    layout.countPartitions(index)));
      }
    }
    return Optional.empty();
  }

  /** Returns the job with at least {@code partitionCount} partitions of one topic. */
  public JobTopology withPartitionCount(int topicIndex, int partitionCount) {
    return withPartitionsOf(input.createLayout().withPartitionCount(topicIndex, partitionCount));
  }

  /** Returns the job with all partitions of {@code layout}. New ones start at offset 0. */
  public JobTopology withPartitionsOf(SourceLayout layout) {
    InputTopic grown = input.withLayout(input.createLayout().withPartitionsOf(layout));
    List<Long> startOffsets = grown.startOffsets();
    List<ViewGroup> groups =
        addedGroups.stream()
            .map(
                group ->
                    group.withStartOffsets(padOffsets(group.startOffsets(), startOffsets.size())))
            .toList();
    JobTopology job = startOffsets.size() > countSources() ? withRecordedBaseExtent() : this;
    return job.withInput(grown).withStages(plan, startOffsets, results, groups);
  }

  public JobTopology withStages(
      JobPlan newPlan,
      List<Long> startOffsets,
      List<ResultTopic> newResults,
      List<ViewGroup> newGroups) {
    return new JobTopology(
        id,
        name,
        uniqueName,
        newPlan,
        parallelism,
        hotKeyPolicy,
        input.withStartOffsets(startOffsets),
        newResults,
        newGroups,
        repairs,
        ruleSwitches,
        origin,
        file);
  }

  public JobTopology withRepairs(
      String inputTopicId, List<ResultTopic> newResults, Repairs newRepairs) {
    return new JobTopology(
        id,
        name,
        uniqueName,
        plan,
        parallelism,
        hotKeyPolicy,
        input.withTopicId(inputTopicId),
        newResults,
        addedGroups,
        newRepairs,
        ruleSwitches,
        origin,
        file);
  }

  public JobTopology withGroupOwnerStorage(String storage) {
    return withInput(input.withGroupOwnerStorage(storage));
  }

  public JobTopology withInput(InputTopic newInput) {
    return new JobTopology(
        id,
        name,
        uniqueName,
        plan,
        parallelism,
        hotKeyPolicy,
        newInput,
        results,
        addedGroups,
        repairs,
        ruleSwitches,
        origin,
        file);
  }

  /** Rankings have no state, so every submission of the job replaces them. */
  public JobTopology withRankingsOf(JobPlan submitted) {
    return withPlan(plan.withRankings(submitted.rankings()));
  }

  /** {@code newPlan} must have the same numbers of views and sinks. */
  public JobTopology withPlan(JobPlan newPlan) {
    return withStages(newPlan, input.startOffsets(), results, addedGroups);
  }

  public JobTopology withParallelism(Parallelism newParallelism) {
    return new JobTopology(
        id,
        name,
        uniqueName,
        plan,
        newParallelism,
        hotKeyPolicy,
        input,
        results,
        addedGroups,
        repairs,
        ruleSwitches,
        origin,
        file);
  }

  /** Returns the job as it was before its current rescale, which locates the parents' objects. */
  public JobTopology deriveParentJob() {
    Rescale rescale = Objects.requireNonNull(parallelism.rescale());
    return withParallelism(parallelism.withRescale(rescale.parentCount(), null))
        .withRepairs(input.topicId(), results, rescale.selectParentRepairs(repairs));
  }

  /**
   * Returns the tasks of a job that starts from this one's state. From the first split until the
   * children are independent, it takes over the rescale, since only they have the newest events.
   */
  public JobTopology deriveContinuedJob() {
    Rescale rescale = parallelism.rescale();
    if (rescale == null) {
      return this;
    }
    if (rescale.areChildrenIndependent()) {
      return withParallelism(parallelism.withRescale(parallelism.aggregateCount(), null));
    }
    return rescale.countSplitParents() == 0 ? deriveParentJob() : this;
  }

  /**
   * Returns whether {@code task} is a child that may need its parent's objects. A rebuilt one
   * starts empty.
   */
  public boolean inheritsState(TaskId task) {
    Rescale rescale = parallelism.rescale();
    return rescale != null
        && !rescale.areChildrenIndependent()
        && task.kind() == TaskKind.AGGREGATE
        && rescale.isSplit(task)
        && repairs.countRebuilds(task)
            == rescale.parentRebuildCounts().getOrDefault(task.pack(), 0);
  }

  public JobTopology withRuleSwitches(RuleSwitches newSwitches) {
    return new JobTopology(
        id,
        name,
        uniqueName,
        plan,
        parallelism,
        hotKeyPolicy,
        input,
        results,
        addedGroups,
        repairs,
        newSwitches,
        origin,
        file);
  }

  public JobTopology withOrigin(@Nullable JobOrigin newOrigin) {
    return new JobTopology(
        id,
        name,
        uniqueName,
        plan,
        parallelism,
        hotKeyPolicy,
        input,
        results,
        addedGroups,
        repairs,
        ruleSwitches,
        newOrigin,
        file);
  }

  public JobTopology withFile(@Nullable JobFile newFile) {
    return new JobTopology(
        id,
        name,
        uniqueName,
        plan,
        parallelism,
        hotKeyPolicy,
        input,
        results,
        addedGroups,
        repairs,
        ruleSwitches,
        origin,
        newFile);
  }

  /**
   * Returns whether the job has an {@link #origin} and no planned start, so that its tasks only
   * copy.
   */
  public boolean awaitsStart() {
    return origin != null && origin.state() != JobOrigin.State.STARTED;
  }

  /**
   * Returns the job with a record of the tasks that have a base. Call it before adding other tasks.
   */
  public JobTopology withRecordedBaseExtent() {
    return origin == null || awaitsStart() || origin.baseExtent() != null
        ? this
        : withOrigin(
            origin.withBaseExtent(
                new JobOrigin.BaseExtent(countGroups(), countSources(), List.of())));
  }

  /** Returns the job in which {@code rebuiltTasks} start empty, even if they had a base. */
  public JobTopology withoutBases(List<TaskId> rebuiltTasks) {
    JobOrigin recorded = withRecordedBaseExtent().origin;
    return recorded == null || recorded.baseExtent() == null || rebuiltTasks.isEmpty()
        ? this
        : withOrigin(recorded.withBaseExtent(recorded.baseExtent().withRebuiltTasks(rebuiltTasks)));
  }

  /** Returns whether a source, partial or aggregate task starts from a base checkpoint. */
  public boolean hasBase(TaskId task) {
    if (origin == null || origin.baseExtent() == null) {
      return origin != null;
    }
    JobOrigin.BaseExtent extent = origin.baseExtent();
    if (extent.rebuiltTasks().contains(task)) {
      return false;
    }
    return task.kind() == TaskKind.SOURCE
        ? task.stage() < extent.groupCount() && task.index() < extent.sourceCount()
        : findGroup(task.stage()) < extent.groupCount();
  }

  /**
   * Returns as much of the {@link #origin} as is needed to locate and to decode its checkpoints.
   */
  public JobTopology deriveOriginal() {
    JobOrigin original = Objects.requireNonNull(origin);
    return new JobTopology(
        id,
        original.name(),
        original.uniqueName(),
        plan,
        parallelism,
        hotKeyPolicy,
        input,
        original.sinkLayouts().stream().map(JobOrigin.SinkLayout::createTopic).toList(),
        addedGroups,
        repairs,
        ruleSwitches,
        null,
        null);
  }

  /**
   * Returns the active tasks: sources, then each view's partial and aggregate tasks, then sinks.
   */
  public List<TaskId> listTasks() {
    return listTasks(null);
  }

  /** Returns the tasks for which {@link #findDrop} returns {@code drop}. */
  public List<TaskId> listTasks(@Nullable DropPhase drop) {
    List<TaskId> tasks = new ArrayList<>();
    for (int group = 0; group < countGroups(); group++) {
      addStage(tasks, drop, TaskKind.SOURCE, group, countSources());
    }
    for (int view = 0; view < plan.views().size(); view++) {
      addStage(tasks, drop, TaskKind.PARTIAL, view, parallelism.partialCount());
      addStage(tasks, drop, TaskKind.AGGREGATE, view, parallelism.aggregateCount());
    }
    for (int sink = 0; sink < results.size(); sink++) {
      addStage(tasks, drop, TaskKind.SINK, sink, results.get(sink).taskCount());
    }
    return tasks;
  }

  /**
   * Returns the task's id as users see it, such as {@code source-3} or {@code aggregate-sellers-7}.
   */
  public String getTaskName(TaskId task) {
    String stageName =
        switch (task.kind()) {
          case SOURCE -> task.stage() == 0 ? "" : listViews(task.stage()).get(0).name() + "-";
          case PARTIAL, AGGREGATE -> plan.views().get(task.stage()).name() + "-";
          case SINK -> plan.sinks().get(task.stage()).name() + "-";
        };
    return task.kind().name().toLowerCase(Locale.ROOT) + "-" + stageName + task.index();
  }

  /**
   * Returns the prefix of the task's objects. A hash spreads a job's tasks over the store's key
   * space. Each rebuild starts under an empty prefix.
   */
  public String getStoragePrefix(TaskId task) {
    return "jobs/" + formatTaskPath(task);
  }

  /**
   * Backups have a top-level prefix of their own, so that a deletion of {@code jobs/} omits them.
   */
  public String getBackupPrefix(TaskId task) {
    return "backups/" + formatTaskPath(task);
  }

  /** Returns the task whose {@link #getTaskName} is {@code taskName}. */
  public Optional<TaskId> findTask(String taskName) {
    Integer index = parseTaskIndex(taskName);
    return listTasks().stream()
        .filter(task -> Objects.equals(index, task.index()) && getTaskName(task).equals(taskName))
        .findFirst();
  }

  /** Returns whether {@code task} owns windows that expire (R13). */
  public boolean sealsWindows(TaskId task) {
    return task.kind() == TaskKind.AGGREGATE
        && plan.views().get(task.stage()).findExpiringWindow().isPresent();
  }

  /** Returns the name of the task's state, which tells a child from the parent with the same id. */
  public String getStateName(TaskId task) {
    int modulus = parallelism.getModulus(task);
    return task.kind() == TaskKind.AGGREGATE && modulus != parallelism.countOriginalOwners()
        ? getTaskName(task) + "-of-" + modulus
        : getTaskName(task);
  }

  private String formatTaskPath(TaskId task) {
    String taskName = getStateName(task);
    byte[] nameBytes = taskName.getBytes(StandardCharsets.UTF_8);
    long hash = KeyHash.hashKey(nameBytes, 0, nameBytes.length);
    int rebuildCount = repairs.countRebuilds(task);
    String suffix = rebuildCount == 0 ? "" : "-rebuild-" + rebuildCount;
    return String.format(Locale.ROOT, "%s/%04x-%s%s/", uniqueName, hash & 0xFFFF, taskName, suffix);
  }

  private static List<Long> padOffsets(List<Long> offsets, int partitionCount) {
    List<Long> padded = new ArrayList<>(offsets);
    padded.addAll(Collections.nCopies(Math.max(0, partitionCount - offsets.size()), 0L));
    return List.copyOf(padded);
  }

  private void addStage(
      List<TaskId> tasks, @Nullable DropPhase drop, TaskKind kind, int stage, int taskCount) {
    if (findDrop(new TaskId(kind, stage, 0)) != drop) {
      return;
    }
    for (int index = 0; index < taskCount; index++) {
      tasks.add(new TaskId(kind, stage, index));
    }
  }

  private static @Nullable Integer parseTaskIndex(String taskName) {
    String digits = taskName.substring(taskName.lastIndexOf('-') + 1);
    return digits.matches("[0-9]{1,9}") ? Integer.valueOf(digits) : null;
  }
}
