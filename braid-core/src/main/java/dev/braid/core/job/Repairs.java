package dev.braid.core.job;

import dev.braid.base.runtime.Diagnosis;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What {@code braid repair} has stored for a job. It only grows. See journal/repair.md.
 *
 * @param gaps in the order of their acceptance
 * @param rebuildCounts how often each rebuilt task has started without state, by {@link
 *     TaskId#pack}. It is 0 for a task that has only resumed from an outdated checkpoint.
 */
public record Repairs(List<AcceptedGap> gaps, Map<Integer, Integer> rebuildCounts) {
  public static final Repairs NONE = new Repairs(List.of(), Map.of());

  public int countRebuilds(TaskId task) {
    return rebuildCounts.getOrDefault(task.pack(), 0);
  }

  /** Returns whether {@code receiver} may ask for offsets that its checkpoints had covered. */
  public boolean permitsRewind(TaskId receiver) {
    return rebuildCounts.containsKey(receiver.pack());
  }

  /** Returns whether the operator has accepted that a rebuild of {@code task} loses its expiry. */
  public boolean permitsExpiryLoss(TaskId task) {
    return streamGaps(task, 0).anyMatch(gap -> gap.cause() == Diagnosis.Kind.EXPIRY_LOST);
  }

  /** Returns whether a result topic may have rows that an earlier release has lowered. */
  public boolean hasInputGap() {
    return gaps.stream().anyMatch(gap -> gap.resultLoss() == null && !gap.isSkip());
  }

  /** Returns the head of the last skip of {@code source}, or 0. It serves no lower cursor (R14). */
  public long findLowestCursor(TaskId source) {
    long lowestCursor = 0;
    for (AcceptedGap gap : gaps) {
      Long headOffset = gap.headOffset();
      if (headOffset != null && gap.source().equals(source)) {
        lowestCursor = Math.max(lowestCursor, headOffset);
      }
    }
    return lowestCursor;
  }

  /** Returns those of {@code losses} that no gap accepts, merged into one for each partition. */
  public List<ResultLoss> listUnacceptedLosses(Stream<ResultLoss> losses) {
    return ResultLoss.mergeLosses(
        losses.filter(
            loss ->
                gaps.stream()
                    .map(AcceptedGap::resultLoss)
                    .noneMatch(accepted -> accepted != null && accepted.coversLoss(loss))));
  }

  /**
   * Returns how often a partial task was reset. It then continues empty at the end of the input,
   * and its owners take over the values in their slots.
   */
  public long countResets(TaskId partial) {
    return countRebuilds(partial) == 0 ? 0 : streamResets(partial, 0).count();
  }

  /**
   * Returns the highest offset at which one of {@code partials} has continued after a reset, or 0.
   * Its earlier events exist only in the slots of its owners.
   */
  public long findResetOffset(List<TaskId> partials, int partition) {
    return partials.stream()
        .flatMap(partial -> streamResets(partial, partition))
        .mapToLong(AcceptedGap::toOffset)
        .reduce(0, Math::max);
  }

  /** Returns the cursors of {@code receiver} while it has no checkpoint. */
  public List<Long> listInitialCursors(TaskId receiver, List<Long> startOffsets) {
    if (receiver.kind() != TaskKind.PARTIAL || countRebuilds(receiver) == 0) {
      return startOffsets;
    }
    return IntStream.range(0, startOffsets.size())
        .mapToObj(
            partition ->
                Math.max(
                    startOffsets.get(partition), findResetOffset(List.of(receiver), partition)))
        .toList();
  }

  /** Returns a number that rises with each repair that stores anything. */
  public int countChanges() {
    return rebuildCounts.values().stream().reduce(gaps.size() + rebuildCounts.size(), Integer::sum);
  }

  /** Returns these repairs without the gaps of other groups' sources. */
  Repairs selectGroup(int group) {
    return new Repairs(
        gaps.stream().filter(gap -> gap.source().stage() == group).toList(), rebuildCounts);
  }

  private Stream<AcceptedGap> streamResets(TaskId partial, int partition) {
    return streamGaps(partial, partition).filter(gap -> gap.cause() == Diagnosis.Kind.STATE_LOST);
  }

  private Stream<AcceptedGap> streamGaps(TaskId receiver, int partition) {
    return gaps.stream()
        .filter(gap -> gap.source().index() == partition && gap.tasks().contains(receiver));
  }
}
