package dev.braid.core.placement;

import dev.braid.core.job.TaskId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The placements of one job's tasks, as an immutable table of primitives. An update copies only the
 * chunks that it touches, so its cost does not grow with the job.
 */
final class TaskTable {
  static final TaskTable EMPTY = new TaskTable(new int[0][][], new HashMap<>(), 0);

  private static final int CHUNK_SIZE = 128;
  private static final int EPOCH = 0;
  private static final int SESSION = 1;
  private static final int LOOP = 2;
  private static final int FIELD_COUNT = 3;
  private static final int[] EMPTY_CHUNK = new int[CHUNK_SIZE * FIELD_COUNT];
  private static final int[][] EMPTY_STAGE = {};

  /** Indexed by stage key, then chunk, then task and field. */
  private final int[][][] stages;

  /** Has an entry only for a packed task id with unfenced sessions. */
  private final Map<Integer, List<Integer>> unfencedSessions;

  private final int assignedCount;

  private TaskTable(
      int[][][] stages, Map<Integer, List<Integer>> unfencedSessions, int assignedCount) {
    this.stages = stages;
    this.unfencedSessions = unfencedSessions;
    this.assignedCount = assignedCount;
  }

  /** Returns a small number that identifies the task's kind and stage. */
  static int getStageKey(TaskId task) {
    return new TaskId(task.kind(), task.stage(), 0).pack();
  }

  int getEpoch(TaskId task) {
    return getField(task, EPOCH);
  }

  int getSession(TaskId task) {
    return getField(task, SESSION);
  }

  int getLoop(TaskId task) {
    return getField(task, LOOP);
  }

  List<Integer> getUnfencedSessions(TaskId task) {
    return unfencedSessions.getOrDefault(task.pack(), List.of());
  }

  int getAssignedCount() {
    return assignedCount;
  }

  boolean hasUnfencedTask() {
    return !unfencedSessions.isEmpty();
  }

  /** Returns this table with {@code updates} applied and {@code fencedSessions} forgotten. */
  TaskTable applyUpdates(List<TaskPlacement> updates, Set<Integer> fencedSessions) {
    if (updates.isEmpty() && (fencedSessions.isEmpty() || unfencedSessions.isEmpty())) {
      return this;
    }
    int[][][] newStages = stages.clone();
    Map<Integer, List<Integer>> newUnfenced = new HashMap<>(unfencedSessions);
    int newAssignedCount = assignedCount;
    for (TaskPlacement update : updates) {
      int stageKey = getStageKey(update.task());
      newStages = growArray(newStages, stageKey, EMPTY_STAGE);
      int[] chunk = getWritableChunk(newStages, stageKey, update.task().index() / CHUNK_SIZE);
      int offset = update.task().index() % CHUNK_SIZE * FIELD_COUNT;
      boolean wasAssigned = chunk[offset + SESSION] != WorkerSession.NONE;
      newAssignedCount += Boolean.compare(update.isAssigned(), wasAssigned);
      chunk[offset + EPOCH] = update.epoch();
      chunk[offset + SESSION] = update.session();
      chunk[offset + LOOP] = update.loop();
      if (update.isFenced()) {
        newUnfenced.remove(update.task().pack());
      } else {
        newUnfenced.put(update.task().pack(), update.unfencedSessions());
      }
    }
    if (!fencedSessions.isEmpty()) {
      newUnfenced.replaceAll(
          (task, ids) -> ids.stream().filter(id -> !fencedSessions.contains(id)).toList());
      newUnfenced.values().removeIf(List::isEmpty);
    }
    return new TaskTable(newStages, newUnfenced, newAssignedCount);
  }

  /** Returns a chunk of {@code newStages}, after copying every array that this table shares. */
  private int[] getWritableChunk(int[][][] newStages, int stageKey, int chunkIndex) {
    if (newStages[stageKey] == getStage(stageKey)) {
      newStages[stageKey] = newStages[stageKey].clone();
    }
    int[][] chunks = growArray(newStages[stageKey], chunkIndex, EMPTY_CHUNK);
    newStages[stageKey] = chunks;
    if (chunks[chunkIndex] == getChunk(stageKey, chunkIndex)) {
      chunks[chunkIndex] = chunks[chunkIndex].clone();
    }
    return chunks[chunkIndex];
  }

  private static <T> T[] growArray(T[] array, int index, T filler) {
    if (index < array.length) {
      return array;
    }
    T[] grown = Arrays.copyOf(array, index + 1);
    Arrays.fill(grown, array.length, grown.length, filler);
    return grown;
  }

  private int getField(TaskId task, int field) {
    int[] chunk = getChunk(getStageKey(task), task.index() / CHUNK_SIZE);
    return chunk[task.index() % CHUNK_SIZE * FIELD_COUNT + field];
  }

  private int[] getChunk(int stageKey, int chunkIndex) {
    int[][] chunks = getStage(stageKey);
    return chunkIndex < chunks.length ? chunks[chunkIndex] : EMPTY_CHUNK;
  }

  private int[][] getStage(int stageKey) {
    return stageKey < stages.length ? stages[stageKey] : EMPTY_STAGE;
  }
}
