package dev.braid.server.runtime;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * The waiting work of a thread pool, in two lanes for each job: one for urgent work, and one for
 * the rest. A free thread serves the job that occupies the fewest threads, and its lane that
 * occupies fewer, so a long queue delays no other. It is thread-safe.
 */
final class FairQueue {
  private static final class Lane {
    final Queue<Runnable> waitingWork = new ArrayDeque<>();
    int runningCount;
  }

  private static final class JobQueue {
    final int jobId;
    final Lane urgentLane = new Lane();
    final Lane normalLane = new Lane();

    /** The lane that was not served last, so lanes with equal counts take turns. */
    Lane nextLane = urgentLane;

    JobQueue(int jobId) {
      this.jobId = jobId;
    }

    boolean hasWaitingWork() {
      return !urgentLane.waitingWork.isEmpty() || !normalLane.waitingWork.isEmpty();
    }

    int countRunningWork() {
      return urgentLane.runningCount + normalLane.runningCount;
    }

    Lane selectLane() {
      Lane lane =
          Stream.of(nextLane, urgentLane, normalLane)
              .filter(candidate -> !candidate.waitingWork.isEmpty())
              .min(Comparator.comparingInt(candidate -> candidate.runningCount))
              .orElseThrow();
      nextLane = lane.equals(urgentLane) ? normalLane : urgentLane;
      return lane;
    }
  }

  /** The job that was served last is at the end, so jobs with equal counts take turns. */
  private final Map<Integer, JobQueue> jobs = new LinkedHashMap<>();

  synchronized void addWork(int jobId, boolean isUrgent, Runnable work) {
    JobQueue job = jobs.computeIfAbsent(jobId, JobQueue::new);
    (isUrgent ? job.urgentLane : job.normalLane).waitingWork.add(work);
  }

  /** Runs one item on this thread. Each call must follow its own call of {@link #addWork}. */
  void runNextWork() {
    JobQueue job;
    Lane lane;
    Runnable work;
    synchronized (this) {
      job =
          jobs.values().stream()
              .filter(JobQueue::hasWaitingWork)
              .min(Comparator.comparingInt(JobQueue::countRunningWork))
              .orElseThrow();
      lane = job.selectLane();
      work = lane.waitingWork.remove();
      lane.runningCount++;
      jobs.remove(job.jobId);
      jobs.put(job.jobId, job);
    }
    try {
      work.run();
    } finally {
      finishWork(job, lane);
    }
  }

  private synchronized void finishWork(JobQueue job, Lane lane) {
    lane.runningCount--;
    if (job.countRunningWork() == 0 && !job.hasWaitingWork()) {
      jobs.remove(job.jobId);
    }
  }
}
