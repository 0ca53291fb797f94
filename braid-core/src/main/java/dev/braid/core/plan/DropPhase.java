package dev.braid.core.plan;

/**
 * The progress of the drop of a view or sink, in chronological order. The plan keeps a dropped
 * stage as a tombstone, because task ids and checkpoints refer to stages by index. See
 * journal/dropped-views-and-sinks.md.
 */
public enum DropPhase {
  /** An epoch of one of its tasks may still run. */
  STOPPING,
  /** All epochs are fenced, and the tasks' objects are being deleted. */
  DELETING,
  DROPPED
}
