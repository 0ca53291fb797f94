package dev.braid.core.host;

/** The life cycle of one epoch of a task. */
public enum TaskState {
  /** Loading its checkpoint, or waiting until its earlier epochs are fenced. */
  RESTORING,
  /** Replaying input up to its barrier. */
  CATCHING_UP,
  /** Publishing after a restart, and still working off the input that has accumulated meanwhile. */
  LAGGING,
  /** Publishing, and no longer delayed by a restart. */
  RUNNING,
  /** Has discarded its memory, and becomes {@link #STOPPED} after a delay. */
  HELD,
  /**
   * Has ended, which fences this epoch. If it is still the current one, the task needs a new epoch.
   */
  STOPPED,
  /** Has ended for a cause that a restart would not remove. It gets no new epoch by itself. */
  FAILED;

  public boolean isPublishing() {
    return this == LAGGING || this == RUNNING;
  }
}
