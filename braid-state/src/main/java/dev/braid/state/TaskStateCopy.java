package dev.braid.state;

import org.jspecify.annotations.Nullable;

/** Copies the state of a task of a stopped job to the empty prefixes of a new job's task. */
public interface TaskStateCopy {

  /** Derives the metadata of the copy. It runs off the event loop. */
  interface MetadataConverter {
    /**
     * Returns the metadata of the base.
     *
     * @param original null if the task has neither a readable checkpoint nor a backup
     * @param isFromParent whether {@code original} is that of the task's {@link ParentStore}
     */
    byte[] convertMetadata(byte @Nullable [] original, boolean isFromParent);
  }

  /** Does what is due, and returns the time of the next call. Throws if the copy has failed. */
  long step(long nowNanos);

  void close();
}
