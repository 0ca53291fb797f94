package dev.braid.core.job;

/**
 * Identifies a task within its job.
 *
 * @param stage the view's index for a partial or aggregate task, the sink's index for a sink task,
 *     and the index of its {@link ViewGroup} for a source task
 * @param index the task's number within its stage; for a source task, its partition
 */
public record TaskId(TaskKind kind, int stage, int index) {
  /** The highest number of views, and of sinks, in a job. */
  public static final int MAX_STAGE_COUNT = 64;

  private static final TaskKind[] KINDS = TaskKind.values();

  public static TaskId ofSource(int partition) {
    return ofSource(0, partition);
  }

  public static TaskId ofSource(int group, int partition) {
    return new TaskId(TaskKind.SOURCE, group, partition);
  }

  /** Returns the inverse of {@link #pack}. */
  public static TaskId unpack(int packed) {
    return new TaskId(KINDS[packed & 3], (packed >>> 2) % MAX_STAGE_COUNT, packed >>> 8);
  }

  /** Returns the wire form: the index from bit 8, the stage from bit 2, and the kind. */
  @SuppressWarnings("EnumOrdinal")
  public int pack() {
    return index << 8 | stage << 2 | kind.ordinal();
  }
}
