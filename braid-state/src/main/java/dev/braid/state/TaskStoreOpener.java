package dev.braid.state;

import dev.braid.state.store.DiskCache;
import org.jspecify.annotations.Nullable;

/** Opens the stores of the tasks on one event loop. */
public interface TaskStoreOpener {
  /**
   * Returns a store that starts to restore the newest readable checkpoint. {@code requestStep} is
   * run, on the event loop, whenever the store wants {@link TaskStore#step} to be called early.
   */
  TaskStore openStore(StoreSpecification specification, Runnable requestStep);

  /** Returns an idle preloader. It ignores the epoch of {@code specification}. */
  StatePreloader openPreloader(StoreSpecification specification, Runnable requestStep);

  /**
   * Starts to copy the state of {@code original}, whose job is stopped, to the store of {@code
   * specification}. Without {@code original}, the base is empty.
   */
  TaskStateCopy openCopy(
      StoreSpecification specification,
      @Nullable StoreSpecification original,
      TaskStateCopy.MetadataConverter converter,
      Runnable requestStep);

  /** Waits until a client has uploaded the store's base as its backup, and copies that. */
  TaskStateCopy openUploadedCopy(StoreSpecification specification, Runnable requestStep);

  /** Returns the worker's disk cache, which also holds the temporary files of tasks. */
  DiskCache getDiskCache();
}
