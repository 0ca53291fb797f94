package dev.braid.core.job;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The progress of a multiplication of a job's aggregate tasks (R16). See journal/rescaling.md.
 *
 * @param parentCount the number of each view's aggregate tasks before it. Task {@code j} is a child
 *     of the parent {@code j % parentCount}, so the first child has its parent's id.
 * @param firstEpochs by {@link TaskId#pack}, the first epoch that uses the new count. It has the
 *     source and partial tasks that existed at the start, and the parents that are split. All
 *     children of a parent start with the same epoch.
 * @param parentRebuildCounts the {@link Repairs#rebuildCounts} of the parents when they were split
 * @param areChildrenIndependent whether no child needs an object of its parent any more
 */
public record Rescale(
    int parentCount,
    Map<Integer, Integer> firstEpochs,
    Map<Integer, Integer> parentRebuildCounts,
    boolean areChildrenIndependent) {

  public Rescale {
    firstEpochs = Collections.unmodifiableMap(new TreeMap<>(firstEpochs));
    parentRebuildCounts = Collections.unmodifiableMap(new TreeMap<>(parentRebuildCounts));
  }

  public TaskId getParent(TaskId owner) {
    return new TaskId(TaskKind.AGGREGATE, owner.stage(), owner.index() % parentCount);
  }

  /** Returns whether the parent of {@code owner} has been replaced by its children. */
  public boolean isSplit(TaskId owner) {
    return firstEpochs.containsKey(getParent(owner).pack());
  }

  /** Returns the first epoch of the children of a split parent. */
  public int getFirstChildEpoch(TaskId owner) {
    return firstEpochs.getOrDefault(getParent(owner).pack(), 0);
  }

  /** Returns whether {@code task} is a source or partial task that routes by the parents' count. */
  public boolean isOutdatedSender(TaskId task, int epoch) {
    return task.kind() != TaskKind.AGGREGATE && epoch < firstEpochs.getOrDefault(task.pack(), 0);
  }

  public int countSplitParents() {
    return (int)
        firstEpochs.keySet().stream()
            .filter(task -> TaskId.unpack(task).kind() == TaskKind.AGGREGATE)
            .count();
  }

  /** Returns the progress after the split of each parent in {@code firstChildEpochs}. */
  public Rescale withSplits(Map<TaskId, Integer> firstChildEpochs, Repairs repairs) {
    Map<Integer, Integer> epochs = new TreeMap<>(firstEpochs);
    Map<Integer, Integer> rebuildCounts = new TreeMap<>(parentRebuildCounts);
    firstChildEpochs.forEach(
        (parent, epoch) -> {
          epochs.put(parent.pack(), epoch);
          if (repairs.countRebuilds(parent) > 0) {
            rebuildCounts.put(parent.pack(), repairs.countRebuilds(parent));
          }
        });
    return new Rescale(parentCount, epochs, rebuildCounts, areChildrenIndependent);
  }

  public Rescale withIndependentChildren() {
    return new Rescale(parentCount, firstEpochs, parentRebuildCounts, true);
  }

  /** Returns {@code current} with the rebuild counts that name the parents' objects. */
  Repairs selectParentRepairs(Repairs current) {
    Map<Integer, Integer> rebuildCounts = new TreeMap<>(current.rebuildCounts());
    rebuildCounts
        .keySet()
        .removeIf(
            packed ->
                TaskId.unpack(packed).kind() == TaskKind.AGGREGATE
                    && isSplit(TaskId.unpack(packed)));
    rebuildCounts.putAll(parentRebuildCounts);
    return new Repairs(current.gaps(), rebuildCounts);
  }
}
