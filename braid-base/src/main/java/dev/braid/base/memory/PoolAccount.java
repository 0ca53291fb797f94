package dev.braid.base.memory;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The bytes that one structure holds of a {@link MemoryPool}. A structure that can wait calls
 * {@link #tryReserve} before it grows. One that can shrink or spill reports its size with {@link
 * #setUsedBytes}, and frees memory while {@link #isExceeded}. One thread at a time may use it.
 */
public final class PoolAccount implements AutoCloseable {
  /** Users above their share stop at this fraction of the limit, so that the others can grow. */
  private static final double SOFT_LIMIT_FRACTION = 0.875;

  private final MemoryPool pool;
  private final int jobId;
  private final AtomicLong jobBytes;
  private long usedBytes;
  private boolean isClosed;

  PoolAccount(MemoryPool pool, int jobId, AtomicLong jobBytes) {
    this.pool = pool;
    this.jobId = jobId;
    this.jobBytes = jobBytes;
  }

  public MemoryPool getPool() {
    return pool;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the job's share of the pool, divided by the number of the job's open accounts. */
  public long getShareBytes() {
    return pool.computeJobShareBytes(jobId) / Math.max(1, pool.countAccounts(jobId));
  }

  /** Records memory that is already allocated, even beyond the pool's limit. */
  public void setUsedBytes(long byteCount) {
    addBytes(byteCount - usedBytes);
  }

  /** Like {@link #setUsedBytes}, for a difference. A negative {@code byteCount} releases memory. */
  public void addBytes(long byteCount) {
    if (byteCount != 0 && !isClosed) {
      usedBytes += byteCount;
      jobBytes.addAndGet(byteCount);
      pool.addBytes(byteCount);
    }
  }

  /**
   * Adds {@code byteCount} if the pool has room, or else returns false. Nothing signals free
   * memory, so the caller tries again later. A job that holds nothing always succeeds, so no job
   * can block another, and an item of any size can pass.
   */
  public boolean tryReserve(long byteCount) {
    long previousJobBytes = jobBytes.get();
    double fraction =
        previousJobBytes + byteCount
                > SOFT_LIMIT_FRACTION * (double) pool.computeJobShareBytes(jobId)
            ? SOFT_LIMIT_FRACTION
            : 1;
    // The bytes count during the check, so that two threads cannot both take the last free ones.
    boolean hasRoom = pool.addBytes(byteCount) <= fraction * (double) pool.getLimitBytes();
    boolean isGranted = hasRoom || previousJobBytes == 0;
    addBytes(isGranted ? byteCount : 0);
    pool.addBytes(-byteCount);
    return isGranted;
  }

  /** Returns whether the pool is nearly full and this account holds more than its share. */
  public boolean isExceeded() {
    return exceedsFraction(SOFT_LIMIT_FRACTION);
  }

  /**
   * Returns whether the pool exceeds {@code fraction} of its limit, and this account of its share.
   */
  public boolean exceedsFraction(double fraction) {
    return pool.getUsedBytes() > fraction * (double) pool.getLimitBytes()
        && usedBytes > fraction * (double) getShareBytes();
  }

  /** Releases all bytes. Later calls of any method leave the pool unchanged. */
  @Override
  public void close() {
    if (!isClosed) {
      setUsedBytes(0);
      isClosed = true;
      pool.removeAccount(jobId);
    }
  }
}
