package dev.braid.server.runtime;

import dev.braid.base.runtime.Clock;

/** The operating system's clocks. */
public final class SystemClock implements Clock {
  public static final SystemClock INSTANCE = new SystemClock();

  private final long originNanos = System.nanoTime();

  private SystemClock() {}

  @Override
  public long getNanos() {
    return System.nanoTime() - originNanos;
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void reportProgress() {
    EventLoop.countProgress();
  }
}
