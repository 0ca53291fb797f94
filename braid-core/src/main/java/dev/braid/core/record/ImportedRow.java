package dev.braid.core.record;

/** The stored form of one imported row. {@link ImportedRowParser} fills it. */
public record ImportedRow(byte[] key, long[] words, byte[][] blobs) {}
