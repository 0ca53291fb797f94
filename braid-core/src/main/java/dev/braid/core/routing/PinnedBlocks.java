package dev.braid.core.routing;

import java.util.Collections;
import java.util.NavigableSet;

/**
 * The blocks whose hot sets a {@link HotSetHistory} must keep: {@code blocks}, and all before
 * {@code prefixEndBlock} (R15).
 */
public record PinnedBlocks(long prefixEndBlock, NavigableSet<Long> blocks) {
  public static final PinnedBlocks NONE = new PinnedBlocks(0, Collections.emptyNavigableSet());

  /** Returns whether a block of {@code [firstBlock, endBlock)} is pinned. */
  boolean overlapsRange(long firstBlock, long endBlock) {
    Long pinnedBlock = blocks.ceiling(firstBlock);
    return firstBlock < prefixEndBlock || (pinnedBlock != null && pinnedBlock < endBlock);
  }
}
