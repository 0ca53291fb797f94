package dev.braid.state;

import dev.braid.base.runtime.Callback;

/**
 * Copies the checkpoints of a task that runs elsewhere into this worker's disk cache. It only lists
 * and reads objects (R6), and keeps no rows in memory.
 */
public interface StatePreloader {
  /**
   * Starts to cache what the newest checkpoint references, and to drop what it no longer does. The
   * result is the number of bytes read from the object store. It fails, for example, if the task
   * deletes an object meanwhile. The previous refresh must have completed.
   */
  void startRefresh(Callback<Long> callback);

  /** Does a bounded amount of work and returns the time of the next call. */
  long step(long nowNanos);

  /** Abandons all work, and leaves the disk cache as it is. No callback runs afterwards. */
  void close();
}
