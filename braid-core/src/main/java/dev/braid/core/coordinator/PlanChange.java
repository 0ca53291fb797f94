package dev.braid.core.coordinator;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.SourceLayout;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.ViewGroup;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.ViewPlan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a job file adds to a stored job, and what it lacks. Views and sinks are matched by name, so
 * their order in the file is free.
 *
 * @param addedSinks refer to the job's views, followed by {@code addedViews}
 * @param droppedViews the indexes of the job's active views that the file lacks
 * @param droppedSinks the same for its sinks
 */
public record PlanChange(
    SourcePlan source,
    List<ViewPlan> addedViews,
    List<SinkPlan> addedSinks,
    List<Integer> droppedViews,
    List<Integer> droppedSinks) {
  /**
   * Throws {@link OperationException} with the reason if {@code plan} differs by more than
   * additions and {@link KafkaAddresses}.
   */
  public static PlanChange comparePlans(JobTopology job, JobPlan plan) {
    return comparePlans(job, plan, /* allowsDrop= */ false);
  }

  /** With {@code allowsDrop}, {@code plan} may also lack views and sinks. */
  public static PlanChange comparePlans(JobTopology storedJob, JobPlan plan, boolean allowsDrop) {
    JobTopology job = KafkaAddresses.adoptAddresses(storedJob, plan);
    Map<String, ViewPlan> views = new LinkedHashMap<>();
    plan.views().forEach(view -> views.put(view.name(), view));
    List<String> viewNames = new ArrayList<>();
    job.plan().views().forEach(view -> viewNames.add(view.name()));
    checkSource(job, plan.source(), !viewNames.containsAll(views.keySet()));
    List<Integer> droppedViews = new ArrayList<>();
    for (int index = 0; index < job.plan().views().size(); index++) {
      ViewPlan view = job.plan().views().get(index);
      String subject = "view '" + view.name() + "'";
      if (view.isDropped()) {
        checkAbsent(job, subject, views.containsKey(view.name()));
      } else if (allowsDrop && !views.containsKey(view.name())) {
        droppedViews.add(index);
      } else {
        checkUnchanged(job, subject, view, views.remove(view.name()));
      }
    }
    viewNames.addAll(views.keySet());

    Map<String, SinkPlan> sinks = new LinkedHashMap<>();
    for (SinkPlan sink : plan.sinks()) {
      int view = viewNames.indexOf(plan.views().get(sink.view()).name());
      sinks.put(sink.name(), sink.withView(view, view < job.plan().views().size()));
    }
    List<Integer> droppedSinks = new ArrayList<>();
    for (int index = 0; index < job.plan().sinks().size(); index++) {
      SinkPlan sink = job.plan().sinks().get(index);
      String subject = "sink '" + sink.name() + "'";
      if (sink.isDropped()) {
        checkAbsent(job, subject, sinks.containsKey(sink.name()));
      } else if (allowsDrop && !sinks.containsKey(sink.name())) {
        if (job.plan().deduplicates() && !droppedViews.contains(sink.view())) {
          throw createRefusal(
              job,
              subject
                  + " can be dropped only with its view, which has DISTINCT ON. Only its topic tells which records were written");
        }
        droppedSinks.add(index);
      } else {
        checkUnchanged(job, subject, sink.withView(sink.view(), true), sinks.remove(sink.name()));
      }
    }
    if (plan.deduplicates() != job.plan().deduplicates()) {
      throw createRefusal(
          job, "either all its views have DISTINCT ON, including dropped ones, or none has");
    }
    checkStageCount(job, "views", viewNames.size());
    checkStageCount(job, "sinks", job.plan().sinks().size() + sinks.size());
    return new PlanChange(
        plan.source(),
        List.copyOf(views.values()),
        List.copyOf(sinks.values()),
        List.copyOf(droppedViews),
        List.copyOf(droppedSinks));
  }

  /** Throws {@link OperationException} unless {@code plan} is that of the cancelled {@code job}. */
  public static void checkResumption(JobTopology job, JobPlan plan) {
    if (!comparePlans(job, plan).isEmpty()) {
      throw createRefusal(
          job, "resume it with its previous SQL, then add views and sinks with an update");
    }
  }

  public boolean isEmpty() {
    return addedViews.isEmpty() && addedSinks.isEmpty() && !hasDrops();
  }

  public boolean hasDrops() {
    return !droppedViews.isEmpty() || !droppedSinks.isEmpty();
  }

  /**
   * Returns {@code job} with the drops and the additions, whose topics {@code update} describes.
   */
  public JobTopology applyTo(JobTopology job, JobUpdate update) {
    if (!update.job().input().topicId().equals(job.input().topicId())) {
      throw createRefusal(job, "its input topic was replaced during the update; try again");
    }
    JobPlan plan = job.plan().withDrops(droppedViews, droppedSinks);
    // The job may have gained partitions in another order than the update has seen.
    SourceLayout updateLayout =
        SourceLayout.ofStoredRanges(update.job().input().ranges(), update.startOffsets().size());
    JobTopology grown = job.withPartitionsOf(updateLayout);
    List<ViewGroup> addedGroups =
        addedViews.isEmpty()
            ? List.of()
            : List.of(
                new ViewGroup(
                    plan.views().size(),
                    source,
                    grown
                        .input()
                        .createLayout()
                        .arrangeValues(updateLayout, update.startOffsets(), 0L),
                    source.strictTypes(),
                    update.recompiledViews(),
                    IntStream.range(0, plan.views().size())
                        .filter(view -> plan.views().get(view).isDropped())
                        .boxed()
                        .toList(),
                    job.parallelism().originalAggregateCount() == null
                        ? null
                        : job.parallelism().aggregateCount()));
    List<ResultTopic> addedResults =
        addedSinks.stream()
            .map(sink -> Objects.requireNonNull(update.resultsBySink().get(sink.name())))
            .map(topic -> topic.withTransactionalIdSuffix("-" + topic.topicId()))
            .toList();
    return grown.withStages(
        new JobPlan(
                plan.source(),
                concatenateLists(plan.views(), addedViews),
                concatenateLists(plan.sinks(), addedSinks))
            .withRankings(plan.rankings()),
        grown.input().startOffsets(),
        concatenateLists(job.results(), addedResults),
        concatenateLists(grown.addedGroups(), addedGroups));
  }

  private static void checkSource(JobTopology job, SourcePlan source, boolean addsViews) {
    SourcePlan stored = job.getGroup(job.countGroups() - 1).source();
    if (!source.name().equals(stored.name()) || !source.topic().equals(stored.topic())) {

      throw createRefusal(
          job, "its source must stay '%s', on topic '%s'".formatted(stored.name(), stored.topic()));
    }
    if (source.readsAvro() != stored.readsAvro()) {
      throw createRefusal(
          job,
          "its source's format must stay '%s'".formatted(stored.readsAvro() ? "avro" : "json"));
    }
    int columnCount = 0;
    for (int group = 0; group < job.countGroups(); group++) {
      List<SourceColumn> columns = job.getGroup(group).source().columns();
      checkColumns(job, columns, source);
      columnCount = Math.max(columnCount, columns.size());
    }
    if (!addsViews
        && (source.columns().size() > columnCount
            || !source.withColumns(stored.columns()).equals(stored))) {
      throw createRefusal(
          job,
          "new source columns, start_from, strict_types and timestamp_unit would apply only to views that are added with them, or columns to an appended aggregate that reads one");
    }
  }

  private static void checkColumns(JobTopology job, List<SourceColumn> stored, SourcePlan source) {
    for (int index = 0; index < stored.size(); index++) {
      SourceColumn column = stored.get(index);
      if (index >= source.columns().size() || !source.columns().get(index).equals(column)) {
        throw createRefusal(
            job,
            "source column '"
                + column.name()
                + "' was removed, changed or moved, but columns can only be appended");
      }
    }
  }

  /** The names of a dropped stage's tasks also name its objects and Kafka transactions. */
  private static void checkAbsent(JobTopology job, String subject, boolean isSubmitted) {
    if (isSubmitted) {
      throw createRefusal(job, subject + " was dropped, and its name cannot be used again");
    }
  }

  private static void checkStageCount(JobTopology job, String stageKind, int stageCount) {
    if (stageCount > TaskId.MAX_STAGE_COUNT) {
      throw createRefusal(
          job,
          "it would have %d %s including the dropped ones, but the limit is %d"
              .formatted(stageCount, stageKind, TaskId.MAX_STAGE_COUNT));
    }
  }

  private static <T> void checkUnchanged(
      JobTopology job, String subject, T stored, @Nullable T submitted) {
    if (submitted == null) {
      throw createRefusal(
          job, subject + " is missing. Only an update with --allow-drop (allow_drop) drops it");
    }
    if (!submitted.equals(stored)) {
      throw createRefusal(
          job,
          subject
              + " has changed, but a new definition needs a new name. An update can only change commit_interval_ms, and append columns to a view");
    }
  }

  private static OperationException createRefusal(JobTopology job, String reason) {
    return new OperationException(
        OperationException.Reason.CONFLICT,
        "job '%s' has the state of a different plan: %s".formatted(job.name(), reason));
  }

  private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
