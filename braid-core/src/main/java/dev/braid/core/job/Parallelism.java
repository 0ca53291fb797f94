package dev.braid.core.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The number of tasks of each view.
 *
 * @param aggregateCount during a rescale, the number after it
 * @param fanOut the number of candidate partial tasks of each aggregate task
 * @param originalAggregateCount null unless the job has been rescaled
 * @param rescale null unless a rescale is in progress
 */
public record Parallelism(
    int aggregateCount,
    int partialCount,
    int fanOut,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer originalAggregateCount,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Rescale rescale) {

  public Parallelism(int aggregateCount, int partialCount, int fanOut) {
    this(aggregateCount, partialCount, fanOut, null, null);
  }

  /** Returns the default number of partial tasks and fan-out for {@code aggregateCount}. */
  public static Parallelism ofAggregateCount(int aggregateCount) {
    int partialCount = Math.max(4, aggregateCount / 64);
    return new Parallelism(aggregateCount, partialCount, partialCount >= 32 ? 8 : 4);
  }

  /** Returns the count at the job's submission, which decides where hot keys go for good (R8). */
  public int countOriginalOwners() {
    return Objects.requireNonNullElse(originalAggregateCount, aggregateCount);
  }

  /** Returns the modulus by which {@code owner} has the keys whose hash is its index. */
  public int getModulus(TaskId owner) {
    return rescale != null && owner.index() < rescale.parentCount() && !rescale.isSplit(owner)
        ? rescale.parentCount()
        : aggregateCount;
  }

  /** Returns whether {@code task} is a child that has no keys yet, and only preloads its parent. */
  public boolean awaitsSplit(TaskId task) {
    return rescale != null
        && task.kind() == TaskKind.AGGREGATE
        && task.index() >= rescale.parentCount()
        && !rescale.isSplit(task);
  }

  /** Returns the task that has the keys of the aggregate task {@code task} now. */
  public TaskId findCurrentOwner(TaskId task) {
    return rescale != null && awaitsSplit(task) ? rescale.getParent(task) : task;
  }

  public Parallelism withRescale(int newAggregateCount, @Nullable Rescale newRescale) {
    return new Parallelism(
        newAggregateCount, partialCount, fanOut, countOriginalOwners(), newRescale);
  }
}
