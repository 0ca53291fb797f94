package dev.braid.simulation;

import dev.braid.core.read.ReadEviction;

/** The reservation of one read, which is never evicted and can grow up to a limit. */
final class LimitedReservation implements ReadEviction {
  private long remainingBytes;
  private boolean isOversized;

  LimitedReservation(long limitBytes) {
    remainingBytes = limitBytes;
  }

  @Override
  public boolean isRequested() {
    return false;
  }

  @Override
  public boolean tryReserveBytes(long byteCount) {
    remainingBytes -= byteCount;
    return remainingBytes >= 0;
  }

  @Override
  public void markOversized() {
    isOversized = true;
  }

  boolean isOversized() {
    return isOversized;
  }
}
