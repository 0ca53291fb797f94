package dev.braid.core.edge;

import java.util.function.BooleanSupplier;

/**
 * Decides whether a task may apply input. A full store still takes a few bytes, because otherwise
 * each small frame would wait for a checkpoint of its own.
 */
public final class InputAllowance {
  private static final int MAX_BYTES_WHILE_FULL = 8 << 10;

  private final BooleanSupplier isStoreFull;

  private boolean wasStoreFull;
  private long bytesWhileFull;

  public InputAllowance(BooleanSupplier isStoreFull) {
    this.isStoreFull = isStoreFull;
  }

  /** Returns whether a frame of {@code sizeBytes} may be applied now. */
  public boolean hasRoom(int sizeBytes) {
    wasStoreFull = isStoreFull.getAsBoolean();
    bytesWhileFull = wasStoreFull ? bytesWhileFull : 0;
    return !wasStoreFull || bytesWhileFull + sizeBytes <= MAX_BYTES_WHILE_FULL;
  }

  /** Counts a frame for which the last call of {@link #hasRoom} returned true. */
  public void recordFrame(int sizeBytes) {
    bytesWhileFull += wasStoreFull ? sizeBytes : 0;
  }
}
