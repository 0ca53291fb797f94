package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlEnvironment;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.placement.NodeInfo;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** A process with one thread and its own clocks, which can be paused and killed. */
abstract class TestProcess implements Clock {
  final TestCluster cluster;
  final NodeInfo node;
  long wallOffsetMillis = 1_800_000_000_000L;
  long receivedBytes;
  boolean isAlive = true;

  private final TestScheduler scheduler;
  private final long startNanos;
  private final double clockRate;
  private final Deque<Runnable> backlog = new ArrayDeque<>();
  private long pauseEndNanos;
  private long stallEndNanos;
  private long wakeNanos = Clock.NEVER;

  TestProcess(TestCluster cluster, NodeInfo node) {
    this.cluster = cluster;
    this.node = node;
    scheduler = cluster.scheduler;
    startNanos = scheduler.getNanos();
    clockRate = cluster.random.nextDouble(0.98, 1.02);
    submitAction(0, () -> {});
  }

  abstract void handleMessage(byte[] message);

  /** Does the network thread's part, and returns that of the main thread. */
  Runnable receiveMessage(byte[] message) {
    return () -> handleMessage(message);
  }

  abstract long step();

  @Override
  public long getNanos() {
    return (long) ((scheduler.getNanos() - startNanos) * clockRate);
  }

  @Override
  public long getWallMillis() {
    return wallOffsetMillis + TimeUnit.NANOSECONDS.toMillis(getNanos());
  }

  ControlEnvironment createEnvironment() {
    return new ControlEnvironment(
        this,
        cluster.random.split(),
        (address, message) -> cluster.network.sendMessage(this, address, message),
        ControlSettings.DEFAULT);
  }

  void pauseProcess(long millis) {
    pauseEndNanos = scheduler.getNanos() + TestScheduler.toNanos(millis);
    submitAction(TestScheduler.toNanos(millis), () -> {});
  }

  /** Blocks the main thread, as a long step does. The network thread continues. */
  void stallMainThread(long millis) {
    stallEndNanos = scheduler.getNanos() + TestScheduler.toNanos(millis);
    submitAction(TestScheduler.toNanos(millis), () -> {});
  }

  void submitMessage(long delayNanos, byte[] message) {
    scheduler.scheduleEvent(
        delayNanos,
        () -> {
          if (isAlive) {
            boolean isPaused = scheduler.getNanos() < pauseEndNanos;
            backlog.add(isPaused ? () -> handleMessage(message) : receiveMessage(message));
            runBacklog();
          }
        });
  }

  /** Runs {@code action} on this process's thread after the delay, and after any pause. */
  void submitAction(long delayNanos, Runnable action) {
    scheduler.scheduleEvent(
        delayNanos,
        () -> {
          if (isAlive) {
            backlog.add(action);
            runBacklog();
          }
        });
  }

  private void runBacklog() {
    while (isAlive
        && scheduler.getNanos() >= Math.max(pauseEndNanos, stallEndNanos)
        && !backlog.isEmpty()) {
      backlog.remove().run();
      long deadlineNanos = step();
      if (deadlineNanos < wakeNanos) {
        wakeNanos = deadlineNanos;
        long delayNanos = (long) (Math.max(0, deadlineNanos - getNanos()) / clockRate) + 1000;
        submitAction(delayNanos, () -> wakeNanos = wakeNanos == deadlineNanos ? NEVER : wakeNanos);
      }
    }
  }
}
