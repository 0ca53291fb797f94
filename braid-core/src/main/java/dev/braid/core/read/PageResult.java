package dev.braid.core.read;

import java.util.List;

/**
 * All keys of an owner that have events and lie in one range of hashes, with their rows at one
 * instant.
 *
 * @param endHash see {@link dev.braid.state.RowPage}
 */
public record PageResult(List<byte[]> keys, List<ReadResult> rows, long endHash) {}
