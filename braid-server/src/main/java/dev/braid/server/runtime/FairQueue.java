package dev.braid.server.runtime;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/**
 * The waiting work of a thread pool, in one queue for each job. A free thread serves the job that
 * occupies the fewest threads, so a job with a long queue delays no other. It is thread-safe.
 */
final class FairQueue {
  private static final class JobQueue {
    final int jobId;
    final Queue<Runnable> waitingWork = new ArrayDeque<>();
    int runningCount;

    JobQueue(int jobId) {
      this.jobId = jobId;
    }
  }

  /** The job that was served last is at the end, so jobs with equal counts take turns. */
  private final Map<Integer, JobQueue> jobs = new LinkedHashMap<>();

  synchronized void addWork(int jobId, Runnable work) {
    jobs.computeIfAbsent(jobId, JobQueue::new).waitingWork.add(work);
  }

  /** Runs one item on this thread. Each call must follow its own call of {@link #addWork}. */
  void runNextWork() {
    JobQueue job;
    Runnable work;
    synchronized (this) {
      job =
          jobs.values().stream()
              .filter(queue -> !queue.waitingWork.isEmpty())
              .min(Comparator.comparingInt(queue -> queue.runningCount))
              .orElseThrow();
      work = job.waitingWork.remove();
      job.runningCount++;
      jobs.remove(job.jobId);
      jobs.put(job.jobId, job);
    }
    try {
      work.run();
    } finally {
      finishWork(job);
    }
  }

  private synchronized void finishWork(JobQueue job) {
    if (--job.runningCount == 0 && job.waitingWork.isEmpty()) {
      jobs.remove(job.jobId);
    }
  }
}
