/**
 * The source task. {@link dev.braid.core.source.SourceTask} reads a partition, {@code BatchBuilder}
 * decodes, routes and combines its records, {@code OutputBuffer} keeps the batches, {@code
 * DeltaSender} serves receivers from them, and {@code Backfill} derives the missing ones again.
 */
package dev.braid.core.source;
