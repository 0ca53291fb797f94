/**
 * The log-structured store of one task: a memory table, immutable runs in the object store, lazy
 * restore, compaction and deletion. {@code docs/storage.md} describes the design.
 */
package dev.braid.state.store;
