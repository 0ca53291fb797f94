package dev.braid.state;

import org.jspecify.annotations.Nullable;

/** The loading of one {@link RowPage}. It holds only memory, and may be dropped at any time. */
public interface PageRead {
  /** Returns the page as it is during this call, or null while parts of it are being loaded. */
  @Nullable RowPage pollPage();
}
