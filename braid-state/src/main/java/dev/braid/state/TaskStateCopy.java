package dev.braid.state;

import org.jspecify.annotations.Nullable;

/** Copies the state of a task of a stopped job to the empty prefixes of a new job's task. */
public interface TaskStateCopy {

  /** Derives the metadata of the copy. It runs off the event loop. */
  interface MetadataConverter {
    /** {@code original} is null if the task has neither a readable checkpoint nor a backup. */
    byte[] convertMetadata(byte @Nullable [] original);
  }

  /** Does what is due, and returns the time of the next call. Throws if the copy has failed. */
  long step(long nowNanos);

  void close();
}
