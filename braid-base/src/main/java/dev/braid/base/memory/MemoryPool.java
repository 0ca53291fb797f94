package dev.braid.base.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A number of bytes that the jobs of one worker share. A job may use what the others leave free.
 * When memory is short, jobs get equal shares, however many tasks each has. It is thread-safe.
 */
public final class MemoryPool {
  /** All copies of one job's entry have the same {@code usedBytes}. */
  private record Job(int id, int accountCount, AtomicLong usedBytes) {}

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  /** The jobs that have an open account. */
  private final AtomicReference<List<Job>> jobs = new AtomicReference<>(List.of());

  public MemoryPool(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Opens an account for one structure of the job {@code jobId}. The caller closes it. */
  public PoolAccount openAccount(int jobId) {
    return new PoolAccount(this, jobId, addAccounts(jobId, 1).get(0).usedBytes());
  }

  void removeAccount(int jobId) {
    addAccounts(jobId, -1);
  }

  /** Counts bytes that belong to no single job, and returns the used bytes after the addition. */
  public long addBytes(long byteCount) {
    return usedBytes.addAndGet(byteCount);
  }

  /**
   * Other jobs that use less than an equal share keep what they use. The rest is divided equally
   * between the job {@code jobId} and the remaining ones.
   */
  long computeJobShareBytes(int jobId) {
    List<Job> currentJobs = Objects.requireNonNull(jobs.get());
    long remainingBytes = limitBytes;
    int competingJobCount = 1;
    for (Job job : currentJobs) {
      if (job.id() != jobId) {
        long jobBytes = job.usedBytes().get();
        if (jobBytes < limitBytes / currentJobs.size()) {
          remainingBytes -= jobBytes;
        } else {
          competingJobCount++;
        }
      }
    }
    return remainingBytes / competingJobCount;
  }

  int countAccounts(int jobId) {
    for (Job job : Objects.requireNonNull(jobs.get())) {
      if (job.id() == jobId) {
        return job.accountCount();
      }
    }
    return 0;
  }

  /** Returns the new list, which starts with the job {@code jobId} if that still has an account. */
  private List<Job> addAccounts(int jobId, int count) {
    return jobs.updateAndGet(
        currentJobs -> {
          List<Job> updatedJobs = new ArrayList<>(currentJobs);
          Job previous =
              currentJobs.stream()
                  .filter(job -> job.id() == jobId)
                  .findFirst()
                  .orElseGet(() -> new Job(jobId, 0, new AtomicLong()));
          updatedJobs.remove(previous);
          if (previous.accountCount() + count > 0) {
            updatedJobs.add(
                0, new Job(jobId, previous.accountCount() + count, previous.usedBytes()));
          }
          return updatedJobs;
        });
  }
}
