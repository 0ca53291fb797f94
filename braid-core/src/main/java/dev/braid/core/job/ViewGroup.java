package dev.braid.core.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.ViewPlan;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Views that entered a job together, and the source tasks that serve only them. So a later view
 * cannot change the routing, the hot sets or the rejections of an earlier one (R1).
 *
 * @param firstView the group has the views from this index up to the next group's
 * @param source has the columns that these views refer to
 * @param startOffsets the first offset that these views cover in each partition
 * @param checksEarlierViews whether a record that fails in an earlier view is rejected for these
 *     views too. It is false without {@code strict_types}, and in the groups that were stored
 *     before version 6.
 * @param recompiledViews the earlier views whose plan in a new job differs from the stored one,
 *     because of their dialect. The check uses these plans.
 * @param uncheckedViews the indexes of the earlier views that were dropped before the group was
 *     added
 * @param initialAggregateCount the job's parallelism when the group was added, or null if that is
 *     the original one or was not stored
 */
public record ViewGroup(
    int firstView,
    SourcePlan source,
    List<Long> startOffsets,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean checksEarlierViews,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ViewPlan> recompiledViews,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> uncheckedViews,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer initialAggregateCount) {
  public ViewGroup {
    recompiledViews = Objects.requireNonNullElse(recompiledViews, List.of());
    uncheckedViews = Objects.requireNonNullElse(uncheckedViews, List.of());
  }

  public ViewGroup(
      int firstView, SourcePlan source, List<Long> startOffsets, boolean checksEarlierViews) {
    this(firstView, source, startOffsets, checksEarlierViews, List.of(), List.of(), null);
  }

  public ViewGroup withSource(SourcePlan newSource) {
    return new ViewGroup(
        firstView,
        newSource,
        startOffsets,
        checksEarlierViews,
        recompiledViews,
        uncheckedViews,
        initialAggregateCount);
  }

  ViewGroup withStartOffsets(List<Long> newOffsets) {
    return new ViewGroup(
        firstView,
        source,
        newOffsets,
        checksEarlierViews,
        recompiledViews,
        uncheckedViews,
        initialAggregateCount);
  }

  /**
   * Returns the plans that this group's sources check, given all {@code jobViews}. These sources
   * have no start offsets of appended aggregates, so they omit those.
   */
  List<ViewPlan> listCheckedViews(List<ViewPlan> jobViews) {
    return IntStream.range(0, checksEarlierViews ? firstView : 0)
        .filter(view -> !uncheckedViews.contains(view))
        .mapToObj(jobViews::get)
        .map(
            stored ->
                recompiledViews.stream()
                    .filter(view -> view.name().equals(stored.name()))
                    .findFirst()
                    .orElse(stored.selectAggregates(0)))
        .toList();
  }
}
