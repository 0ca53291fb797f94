package dev.braid.core.metadata;

/** The metadata of a task that applies the deltas of sources. */
public sealed interface ReceiverMetadata extends TaskMetadata
    permits PartialMetadata, OwnerMetadata {
  StoredCursors cursors();
}
