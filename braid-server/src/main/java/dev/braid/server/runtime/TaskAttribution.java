package dev.braid.server.runtime;

import com.sun.management.ThreadMXBean;
import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.base.runtime.Callback;
import dev.braid.core.host.TaskAssignment;
import dev.braid.core.host.TaskExecutors;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.placement.TaskPlacement;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which task each thread runs and how much heap each task provably holds, to name the task
 * that ends the process. Without such evidence it names none. See
 * journal/tasks-that-kill-workers.md.
 */
public final class TaskAttribution implements TaskExecutors {
  /** A call that has lasted for this many samples is hung. */
  static final int HUNG_SAMPLE_COUNT = 10;

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /** A task is the cause of an exhausted heap only if it holds or asks for at least this much. */
  private final long thresholdBytes;

  private final Map<Thread, ThreadActivity> activities =
      Collections.synchronizedMap(new WeakHashMap<>());
  private final ThreadLocal<ThreadActivity> ownActivity =
      ThreadLocal.withInitial(this::registerThread);
  private final Set<TrackedTask> tasks =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
  private Map<Long, Long> allocatedBytesByThreadId = Map.of();
  private long sampledHeapBytes;

  private volatile Consumer<TaskAssignment> startListener = task -> {};

  /** Counting them costs two reads of /proc for each step that calls a function. */
  private volatile boolean countsPageFaults;

  public TaskAttribution(long thresholdBytes) {
    this.thresholdBytes = thresholdBytes;
  }

  @Override
  public TaskExecutor createExecutor(TaskAssignment assignment) {
    TrackedTask task = new TrackedTask(assignment);
    tasks.add(task);
    startListener.accept(assignment);
    return task;
  }

  /** Makes {@code listener} run on a task's loop before the task does. */
  public void setStartListener(Consumer<TaskAssignment> listener) {
    startListener = listener;
  }

  /**
   * Appends the running task to the thread's name until that task returns, because the name is all
   * that the JVM's error file has after a native crash. Returns false if no task is running.
   */
  boolean labelCurrentThread() {
    return ownActivity.get().labelThread(countsPageFaults);
  }

  void setCountsPageFaults(boolean countsPageFaults) {
    this.countsPageFaults = countsPageFaults;
  }

  /** Returns the page faults of each task's steps with a function call, since the previous call. */
  Map<TaskAssignment, Long> collectPageFaults() {
    List.copyOf(activities.values())
        .forEach(activity -> activity.chargePageFaults(countsPageFaults));
    Map<TaskAssignment, Long> faultCounts = new HashMap<>();
    for (TrackedTask task : List.copyOf(tasks)) {
      faultCounts.put(task.assignment, task.pageFaultCount.getAndSet(0));
    }
    return faultCounts;
  }

  /** Returns an executor whose work and callbacks count for the task that submits them. */
  public BackgroundExecutor trackBackgroundWork(BackgroundExecutor background) {
    return new BackgroundExecutor() {
      @Override
      public <T> void submit(Callable<T> work, Callback<T> callback) {
        submitTracked(work, callback, background::submit);
      }

      @Override
      public <T> void submitUrgent(Callable<T> work, Callback<T> callback) {
        submitTracked(work, callback, background::submitUrgent);
      }

      @Override
      public BackgroundExecutor selectJob(int jobId) {
        return trackBackgroundWork(background.selectJob(jobId));
      }

      private <T> void submitTracked(
          Callable<T> work, Callback<T> callback, BiConsumer<Callable<T>, Callback<T>> submitter) {
        TrackedTask task = ownActivity.get().getTask();
        if (task == null) {
          submitter.accept(work, callback);
          return;
        }
        submitter.accept(
            () -> task.callWork(work),
            Callback.of(
                result -> task.execute(() -> callback.handleSuccess(result)),
                failure -> task.execute(() -> callback.handleFailure(failure))));
      }
    };
  }

  /** Returns the task's part of a thread name, which exit-watcher.sh parses. */
  public static String formatLabel(TaskAssignment task) {
    return "task=" + TaskPlacement.packKey(task.jobId(), task.task()) + "." + task.epoch();
  }

  /** Call it about once a second. */
  public void takeSample() {
    List.copyOf(activities.values()).forEach(ThreadActivity::countSample);
    updateHeldBytes();
  }

  /**
   * Returns a task whose current call has allocated twice the threshold, and which holds the
   * threshold. Call it directly after a collection.
   */
  public synchronized Optional<TaskAssignment> findRunawayCall() {
    updateHeldBytes();
    return findTask(this::hasLargeCall)
        .filter(task -> task.minHeldBytes >= thresholdBytes)
        .map(task -> task.assignment);
  }

  /** Returns whether a current call of {@code assignment} has allocated twice the threshold. */
  boolean isInLargeCall(TaskAssignment assignment) {
    return List.copyOf(activities.values()).stream()
        .filter(this::hasLargeCall)
        .flatMap(activity -> Stream.ofNullable(activity.getTask()))
        .anyMatch(task -> task.assignment.equals(assignment));
  }

  private boolean hasLargeCall(ThreadActivity activity) {
    return activity.measureCallBytes() >= 2 * thresholdBytes;
  }

  /**
   * Over any interval, a task keeps at least what it has allocated, less all that the collector has
   * freed.
   */
  private synchronized void updateHeldBytes() {
    List.copyOf(activities.values()).forEach(ThreadActivity::measureCallBytes);
    long freedBytes = measureFreedBytes();
    for (TrackedTask task : List.copyOf(tasks)) {
      task.minHeldBytes =
          Math.max(0, task.minHeldBytes + task.allocatedBytes.getAndSet(0) - freedBytes);
    }
  }

  /** Returns the task that has caused {@code failure}. Call it on the thread that has failed. */
  public synchronized Optional<TaskAssignment> findFailedTask(Throwable failure) {
    Optional<TrackedTask> task = Optional.ofNullable(ownActivity.get().getTask());
    if (failure instanceof HungLoopException hang) {
      task = findTask(activity -> activity.threadId == hang.getThreadId() && activity.isHung());
    } else if (failure instanceof OutOfMemoryError
        || failure.getCause() instanceof OutOfMemoryError) {
      task = findHeapHolder(task);
    }
    return task.map(found -> found.assignment);
  }

  /**
   * Returns a task that has called {@link System#exit}, which blocks while the process shuts down.
   */
  public Optional<TaskAssignment> findExitingTask() {
    return findTask(ThreadActivity::isExiting).map(found -> found.assignment);
  }

  /**
   * On a full heap any allocation fails, so {@code allocatingTask} counts only if there is room.
   */
  private Optional<TrackedTask> findHeapHolder(Optional<TrackedTask> allocatingTask) {
    updateHeldBytes();
    return List.copyOf(tasks).stream()
        .filter(task -> task.minHeldBytes >= thresholdBytes)
        .max(Comparator.comparingLong(task -> task.minHeldBytes))
        .or(
            () ->
                allocatingTask.filter(
                    task -> Runtime.getRuntime().maxMemory() - sampledHeapBytes >= thresholdBytes));
  }

  private Optional<TrackedTask> findTask(Predicate<ThreadActivity> filter) {
    return List.copyOf(activities.values()).stream()
        .filter(filter)
        .flatMap(activity -> Stream.ofNullable(activity.getTask()))
        .findAny();
  }

  /** Reads the heap before the counters, so that concurrent allocation only raises the result. */
  private long measureFreedBytes() {
    long heapBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    long freedBytes = sampledHeapBytes - heapBytes;
    sampledHeapBytes = heapBytes;
    Map<Long, Long> counters = new HashMap<>();
    for (long threadId : THREADS.getAllThreadIds()) {
      long allocatedBytes = THREADS.getThreadAllocatedBytes(threadId);
      counters.put(threadId, allocatedBytes);
      freedBytes +=
          Math.max(0, allocatedBytes - allocatedBytesByThreadId.getOrDefault(threadId, 0L));
    }
    allocatedBytesByThreadId = counters;
    return freedBytes;
  }

  private ThreadActivity registerThread() {
    ThreadActivity activity = new ThreadActivity();
    activities.put(Thread.currentThread(), activity);
    return activity;
  }

  private final class TrackedTask implements TaskExecutor {
    final TaskAssignment assignment;
    final String label;

    /** Since the last sample. */
    final AtomicLong allocatedBytes = new AtomicLong();

    final AtomicLong pageFaultCount = new AtomicLong();

    /** Includes garbage, except directly after the full collection that precedes an exhaustion. */
    long minHeldBytes;

    final LongAdder backgroundNanos = new LongAdder();

    /** Only the task's loop uses it. */
    long loopNanos;

    TrackedTask(TaskAssignment assignment) {
      this.assignment = assignment;
      this.label = formatLabel(assignment);
    }

    @Override
    public void collectStatistics(TaskStatistics statistics) {
      statistics.values().put(TaskMetric.LOOP_MICROS, TimeUnit.NANOSECONDS.toMicros(loopNanos));
      statistics
          .values()
          .put(TaskMetric.BACKGROUND_MICROS, TimeUnit.NANOSECONDS.toMicros(backgroundNanos.sum()));
    }

    /**
     * An {@link Error} leaves the thread marked as this task's, for its uncaught exception handler.
     */
    @Override
    public void execute(Runnable action) {
      ThreadActivity activity = ownActivity.get();
      TrackedTask caller = activity.switchTask(this);
      long startNanos = System.nanoTime();
      try {
        action.run();
      } catch (RuntimeException failure) {
        activity.switchTask(caller);
        throw failure;
      } finally {
        // A nested call is part of its caller's time.
        loopNanos += caller == null ? System.nanoTime() - startNanos : 0;
      }
      activity.switchTask(caller);
    }

    /** Like {@link #execute}, for work that has a result and may throw a checked exception. */
    <T> T callWork(Callable<T> work) throws Exception {
      ThreadActivity activity = ownActivity.get();
      TrackedTask caller = activity.switchTask(this);
      long startNanos = System.nanoTime();
      try {
        T result = work.call();
        activity.switchTask(caller);
        return result;
      } catch (Exception failure) {
        activity.switchTask(caller);
        throw failure;
      } finally {
        backgroundNanos.add(System.nanoTime() - startNanos);
      }
    }
  }

  private static final class ThreadActivity {
    final long threadId = Thread.currentThread().getId();
    private final Path statFile = KernelCounters.findOwnStatFile();
    private @Nullable TrackedTask task;
    private long chargedBytes;

    /** The thread's page faults at the last charge, or -1 while they are not counted. */
    private long chargedFaultCount = -1;

    private long callStartBytes;
    private int sampleCount;

    /** Null while the thread's name has no label. */
    private volatile @Nullable String unlabeledName;

    /** Needs no lock, because only the calling thread changes its task. */
    boolean labelThread(boolean countsPageFaults) {
      if (task != null && unlabeledName == null) {
        unlabeledName = Thread.currentThread().getName();
        Thread.currentThread().setName(unlabeledName + " " + task.label);
        if (countsPageFaults) {
          chargePageFaults(true);
        }
      }
      return task != null;
    }

    synchronized @Nullable TrackedTask getTask() {
      return task;
    }

    /** Returns the task that the thread has run until now. */
    synchronized @Nullable TrackedTask switchTask(@Nullable TrackedTask next) {
      chargeAllocations(THREADS.getCurrentThreadAllocatedBytes());
      if (unlabeledName != null) {
        chargePageFaults(false);
        Thread.currentThread().setName(unlabeledName);
        unlabeledName = null;
      }
      TrackedTask previous = task;
      task = next;
      callStartBytes = chargedBytes;
      sampleCount = 0;
      return previous;
    }

    /** Charges the faults that were counted, and goes on counting if {@code continuesCounting}. */
    synchronized void chargePageFaults(boolean continuesCounting) {
      if (task != null && unlabeledName != null && (continuesCounting || chargedFaultCount >= 0)) {
        long faultCount = KernelCounters.readMinorFaultCount(statFile);
        if (chargedFaultCount >= 0) {
          task.pageFaultCount.addAndGet(Math.max(0, faultCount - chargedFaultCount));
        }
        chargedFaultCount = continuesCounting ? faultCount : -1;
      }
    }

    synchronized void countSample() {
      sampleCount++;
    }

    /** Charges what the current call has allocated so far, and returns that. */
    synchronized long measureCallBytes() {
      chargeAllocations(Math.max(chargedBytes, THREADS.getThreadAllocatedBytes(threadId)));
      return chargedBytes - callStartBytes;
    }

    synchronized boolean isHung() {
      return sampleCount >= HUNG_SAMPLE_COUNT;
    }

    boolean isExiting() {
      ThreadInfo thread = THREADS.getThreadInfo(threadId, Integer.MAX_VALUE);
      return thread != null
          && Arrays.stream(thread.getStackTrace())
              .anyMatch(
                  frame ->
                      frame.getClassName().equals(Runtime.class.getName())
                          && frame.getMethodName().equals("exit"));
    }

    private void chargeAllocations(long allocatedBytes) {
      if (task != null) {
        task.allocatedBytes.addAndGet(allocatedBytes - chargedBytes);
      }
      chargedBytes = allocatedBytes;
    }
  }
}
