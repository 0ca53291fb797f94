package dev.braid.core.read;

import dev.braid.state.RowPage;
import java.util.List;

/**
 * All keys of an owner that have events and lie in one range of hashes, with their rows at one
 * instant.
 *
 * @param endHash see {@link dev.braid.state.RowPage}
 */
public record PageResult(List<byte[]> keys, List<ReadResult> rows, long endHash) {
  /** The answer for a {@link RowSelection} whose window has expired. No other page ends there. */
  public static final PageResult EXPIRED = new PageResult(List.of(), List.of(), RowPage.START);

  public boolean isExpired() {
    return endHash == RowPage.START;
  }
}
