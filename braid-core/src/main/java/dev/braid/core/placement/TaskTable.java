package dev.braid.core.placement;

import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.TaskId;
import dev.braid.state.Horizon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.Collections;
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
  static final TaskTable EMPTY =
      new TaskTable(new TaskChunk[0][], new HashMap<>(), Map.of(), new Counts());

  private static final int EPOCH = 0;
  private static final int SESSION = 1;
  private static final int LOOP = 2;
  private static final int SUCCESSOR_SESSION = 3;
  private static final int SUCCESSOR_LOOP = 4;
  private static final int SUCCESSOR_PHASE = 5;
  private static final int HAS_CHECKPOINTS = 6;
  // These two are longs, and take two fields each.
  private static final int HORIZON = 7;
  private static final int RELEASED_EMIT_LIMIT = 9;
  private static final int FIELD_COUNT = 11;
  private static final Successor.Phase[] PHASES = Successor.Phase.values();
  private static final TaskChunk EMPTY_CHUNK = new TaskChunk(FIELD_COUNT);
  private static final TaskChunk[] EMPTY_STAGE = {};

  /** Indexed by stage key, then chunk, then task and field. */
  private final TaskChunk[][] stages;

  /** Has an entry only for a packed task id with unfenced sessions. */
  private final Map<Integer, List<Integer>> unfencedSessions;

  /** By packed task id. */
  private final Map<Integer, CrashRecord> crashes;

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
    void countTask(TaskChunk chunk, int offset, int sign) {
      if (chunk.getField(offset, SESSION) != WorkerSession.NONE) {
        assignedCount += sign;
      }
      if (chunk.getField(offset, SUCCESSOR_SESSION) == WorkerSession.NONE) {
        return;
      }
      if (PHASES[chunk.getField(offset, SUCCESSOR_PHASE)] == Successor.Phase.STANDBY) {
        standbyCount += sign;
      } else {
        movingCount += sign;
      }
    }
  }

  private TaskTable(
      TaskChunk[][] stages,
      Map<Integer, List<Integer>> unfencedSessions,
      Map<Integer, CrashRecord> crashes,
      Counts counts) {
    this.stages = stages;
    this.unfencedSessions = unfencedSessions;
    this.crashes = crashes;
    this.counts = counts;
  }

  /** Returns a small number that identifies the task's kind and stage. */
  static int getStageKey(TaskId task) {
    return new TaskId(task.kind(), task.stage(), 0).pack();
  }

  int getEpoch(TaskId task) {
    return getField(task, EPOCH);
  }

  /** An update copies the array of each stage that it touches. */
  boolean sharesStageWith(TaskTable other, TaskId task) {
    return getStage(getStageKey(task)) == other.getStage(getStageKey(task));
  }

  int getSession(TaskId task) {
    return getField(task, SESSION);
  }

  int getLoop(TaskId task) {
    return getField(task, LOOP);
  }

  CheckpointRecord getCheckpointRecord(TaskId task) {
    TaskChunk chunk = getChunk(getStageKey(task), task.index() / TaskChunk.TASK_COUNT);
    int offset = task.index() % TaskChunk.TASK_COUNT;
    return new CheckpointRecord(
        chunk.getField(offset, HAS_CHECKPOINTS) != 0,
        chunk.getLongField(offset, HORIZON) + Horizon.NO_TIME,
        chunk.getLongField(offset, RELEASED_EMIT_LIMIT));
  }

  List<Integer> getUnfencedSessions(TaskId task) {
    return unfencedSessions.isEmpty()
        ? List.of()
        : unfencedSessions.getOrDefault(task.pack(), List.of());
  }

  @Nullable Successor getSuccessor(TaskId task) {
    int session = getField(task, SUCCESSOR_SESSION);
    return session == WorkerSession.NONE
        ? null
        : new Successor(
            session, getField(task, SUCCESSOR_LOOP), PHASES[getField(task, SUCCESSOR_PHASE)]);
  }

  Map<Integer, CrashRecord> getCrashes() {
    return crashes;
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

  /** Adds each session's number of tasks to {@code taskCounts}, without creating placements. */
  void addTaskCounts(Int2IntOpenHashMap taskCounts) {
    for (TaskChunk[] chunks : stages) {
      for (TaskChunk chunk : chunks) {
        for (int offset = 0; offset < TaskChunk.TASK_COUNT; offset++) {
          int session = chunk.getField(offset, SESSION);
          if (session != WorkerSession.NONE) {
            taskCounts.addTo(session, 1);
          }
        }
      }
    }
  }

  boolean hasUnfencedTask() {
    return !unfencedSessions.isEmpty();
  }

  /** Returns this table with {@code updates} applied and {@code fencedSessions} forgotten. */
  TaskTable applyUpdates(List<TaskPlacement> updates, Set<Integer> fencedSessions) {
    if (updates.isEmpty() && (fencedSessions.isEmpty() || unfencedSessions.isEmpty())) {
      return this;
    }
    TaskChunk[][] newStages = stages.clone();
    Map<Integer, List<Integer>> newUnfenced = new HashMap<>(unfencedSessions);
    Map<Integer, CrashRecord> newCrashes = new HashMap<>(crashes);
    Counts newCounts = counts.createCopy();
    for (TaskPlacement update : updates) {
      int stageKey = getStageKey(update.task());
      newStages = growArray(newStages, stageKey, EMPTY_STAGE);
      TaskChunk chunk =
          getWritableChunk(newStages, stageKey, update.task().index() / TaskChunk.TASK_COUNT);
      int offset = update.task().index() % TaskChunk.TASK_COUNT;
      newCounts.countTask(chunk, offset, -1);
      writeFields(chunk, offset, update);
      newCounts.countTask(chunk, offset, 1);
      if (update.crash() != null) {
        newCrashes.put(update.task().pack(), update.crash());
      }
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
    return new TaskTable(
        newStages, newUnfenced, Collections.unmodifiableMap(newCrashes), newCounts);
  }

  @SuppressWarnings("EnumOrdinal")
  private static void writeFields(TaskChunk chunk, int offset, TaskPlacement placement) {
    Successor successor = placement.successor();
    chunk.setField(offset, EPOCH, placement.epoch());
    chunk.setField(offset, SESSION, placement.session());
    chunk.setField(offset, LOOP, placement.loop());
    CheckpointRecord checkpoints = placement.checkpoints();
    chunk.setField(offset, HAS_CHECKPOINTS, checkpoints.hasCheckpoints() ? 1 : 0);
    chunk.setLongField(offset, HORIZON, checkpoints.horizonMillis() - Horizon.NO_TIME);
    chunk.setLongField(offset, RELEASED_EMIT_LIMIT, checkpoints.releasedEmitLimit());
    chunk.setField(offset, SUCCESSOR_SESSION, placement.getSuccessorSession());
    if (successor != null) {
      chunk.setField(offset, SUCCESSOR_LOOP, successor.loop());
      chunk.setField(offset, SUCCESSOR_PHASE, successor.phase().ordinal());
    }
  }

  /** Returns a chunk of {@code newStages}, after copying every array that this table shares. */
  private TaskChunk getWritableChunk(TaskChunk[][] newStages, int stageKey, int chunkIndex) {
    if (newStages[stageKey] == getStage(stageKey)) {
      newStages[stageKey] = newStages[stageKey].clone();
    }
    TaskChunk[] chunks = growArray(newStages[stageKey], chunkIndex, EMPTY_CHUNK);
    newStages[stageKey] = chunks;
    if (chunks[chunkIndex] == getChunk(stageKey, chunkIndex)) {
      chunks[chunkIndex] = chunks[chunkIndex].createCopy();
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
    TaskChunk chunk = getChunk(getStageKey(task), task.index() / TaskChunk.TASK_COUNT);
    return chunk.getField(task.index() % TaskChunk.TASK_COUNT, field);
  }

  private TaskChunk getChunk(int stageKey, int chunkIndex) {
    TaskChunk[] chunks = getStage(stageKey);
    return chunkIndex < chunks.length ? chunks[chunkIndex] : EMPTY_CHUNK;
  }

  private TaskChunk[] getStage(int stageKey) {
    return stageKey < stages.length ? stages[stageKey] : EMPTY_STAGE;
  }
}
