package dev.braid.core.placement;

import dev.braid.core.job.TaskId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The placements of one job's tasks, as an immutable table of primitives. An update copies only the
 * chunks that it touches, so its cost does not grow with the job.
 */
final class TaskTable {
  static final TaskTable EMPTY = new TaskTable(new int[0][][], new HashMap<>(), new Counts());

  private static final int CHUNK_SIZE = 128;
  private static final int EPOCH = 0;
  private static final int SESSION = 1;
  private static final int LOOP = 2;
  private static final int SUCCESSOR_SESSION = 3;
  private static final int SUCCESSOR_LOOP = 4;
  private static final int SUCCESSOR_PHASE = 5;
  private static final int FIELD_COUNT = 6;
  private static final Successor.Phase[] PHASES = Successor.Phase.values();
  private static final int[] EMPTY_CHUNK = new int[CHUNK_SIZE * FIELD_COUNT];
  private static final int[][] EMPTY_STAGE = {};

  /** Indexed by stage key, then chunk, then task and field. */
  private final int[][][] stages;

  /** Has an entry only for a packed task id with unfenced sessions. */
  private final Map<Integer, List<Integer>> unfencedSessions;

  private final Counts counts;

  /** The numbers of tasks that have a worker, a planned move, and a standby. */
  private static final class Counts {
    int assignedCount;
    int movingCount;
    int standbyCount;

    Counts createCopy() {
      Counts copy = new Counts();
      copy.assignedCount = assignedCount;
      copy.movingCount = movingCount;
      copy.standbyCount = standbyCount;
      return copy;
    }

    /** Adds {@code sign} to each count that includes the task at {@code offset}. */
    void countTask(int[] chunk, int offset, int sign) {
      if (chunk[offset + SESSION] != WorkerSession.NONE) {
        assignedCount += sign;
      }
      if (chunk[offset + SUCCESSOR_SESSION] == WorkerSession.NONE) {
        return;
      }
      if (PHASES[chunk[offset + SUCCESSOR_PHASE]] == Successor.Phase.STANDBY) {
        standbyCount += sign;
      } else {
        movingCount += sign;
      }
    }
  }

  private TaskTable(int[][][] stages, Map<Integer, List<Integer>> unfencedSessions, Counts counts) {
    this.stages = stages;
    this.unfencedSessions = unfencedSessions;
    this.counts = counts;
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

  @Nullable Successor getSuccessor(TaskId task) {
    int session = getField(task, SUCCESSOR_SESSION);
    return session == WorkerSession.NONE
        ? null
        : new Successor(
            session, getField(task, SUCCESSOR_LOOP), PHASES[getField(task, SUCCESSOR_PHASE)]);
  }

  int getAssignedCount() {
    return counts.assignedCount;
  }

  int getMovingCount() {
    return counts.movingCount;
  }

  int getStandbyCount() {
    return counts.standbyCount;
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
    Counts newCounts = counts.createCopy();
    for (TaskPlacement update : updates) {
      int stageKey = getStageKey(update.task());
      newStages = growArray(newStages, stageKey, EMPTY_STAGE);
      int[] chunk = getWritableChunk(newStages, stageKey, update.task().index() / CHUNK_SIZE);
      int offset = update.task().index() % CHUNK_SIZE * FIELD_COUNT;
      newCounts.countTask(chunk, offset, -1);
      writeFields(chunk, offset, update);
      newCounts.countTask(chunk, offset, 1);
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
    return new TaskTable(newStages, newUnfenced, newCounts);
  }

  @SuppressWarnings("EnumOrdinal")
  private static void writeFields(int[] chunk, int offset, TaskPlacement placement) {
    Successor successor = placement.successor();
    chunk[offset + EPOCH] = placement.epoch();
    chunk[offset + SESSION] = placement.session();
    chunk[offset + LOOP] = placement.loop();
    chunk[offset + SUCCESSOR_SESSION] = placement.getSuccessorSession();
    if (successor != null) {
      chunk[offset + SUCCESSOR_LOOP] = successor.loop();
      chunk[offset + SUCCESSOR_PHASE] = successor.phase().ordinal();
    }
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
