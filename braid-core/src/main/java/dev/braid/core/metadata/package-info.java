/**
 * The state of a task that is not in its store's tables, as records that can be read, changed and
 * encoded without the task. {@link dev.braid.core.metadata.MetadataCodec} defines the format.
 */
package dev.braid.core.metadata;
