package dev.braid.simulation.runtime;

import static dev.braid.simulation.runtime.Scheduler.MICROSECOND;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.base.runtime.Clock;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An event loop: it runs a batch of posted actions, then its state machine's step, and sleeps until
 * the deadline that the step returned.
 *
 * <p>A thread can pause in the middle of a step. It then runs the scheduler from inside that step,
 * so all other threads advance while its own stack is preserved.
 */
public final class SimulatedThread {
  /** A state machine that asks for this many steps in a row without sleeping is in a busy loop. */
  private static final int MAX_CONSECUTIVE_STEPS = 20_000;

  private static final long STEP_NANOS = 20 * MICROSECOND;

  /** On a {@link SharedProcessor}, a step follows at most this many actions. */
  private static final int MAX_COMPUTED_ACTIONS = 16;

  private static final int NOT_COMPUTED = Integer.MAX_VALUE;

  private final SimulationContext context;
  private final SimulatedProcess process;
  private final String name;
  private final Queue<Runnable> mailbox = new ArrayDeque<>();
  private final Map<InterruptionPoint, Runnable> interruptions =
      new EnumMap<>(InterruptionPoint.class);
  private LongSupplier stateMachine = () -> Clock.NEVER;
  private long wakeNanos = Clock.NEVER;
  private long pausedUntilNanos;
  private boolean isRunning;
  private boolean isInterrupted;
  private int consecutiveStepCount;
  private long stepCount;
  private @Nullable SharedProcessor processor;
  private long actionNanos;
  private boolean isComputing;

  /** The number of actions of the next batch, whose CPU time has passed. */
  private int computedActionCount = NOT_COMPUTED;

  SimulatedThread(SimulationContext context, SimulatedProcess process, String name) {
    this.context = context;
    this.process = process;
    this.name = name;
  }

  public String getName() {
    return name;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public long getStepCount() {
    return stepCount;
  }

  /** Starts to call {@code step}, which returns its next deadline on the process's clock. */
  public void startStepping(LongSupplier step) {
    stateMachine = step;
    scheduleWake(0);
  }

  public void post(Runnable action) {
    if (process.isAlive()) {
      mailbox.add(action);
      scheduleWake(STEP_NANOS);
    }
  }

  public void postAfter(long delayNanos, Runnable action) {
    context.scheduler().schedule(delayNanos, () -> post(action));
  }

  public void pauseFor(long durationNanos) {
    pausedUntilNanos = Math.max(pausedUntilNanos, context.getNanos() + durationNanos);
  }

  /** Makes each action and each step take {@code newActionNanos} of {@code newProcessor}. */
  public void runOnProcessor(SharedProcessor newProcessor, long newActionNanos) {
    processor = newProcessor;
    actionNanos = newActionNanos;
  }

  /** Ends a pause or a starvation, and cancels the interruptions that have not been reached. */
  public void resume() {
    processor = null;
    pausedUntilNanos = 0;
    interruptions.clear();
    scheduleWake(0);
  }

  /** Runs {@code fault} when this thread next reaches {@code point}. */
  public void interruptAt(InterruptionPoint point, Runnable fault) {
    interruptions.put(point, fault);
  }

  /**
   * Injects the fault that waits for {@code point}, and returns once the thread is not paused. The
   * result is false if the process has crashed, so that the caller's request must have no effect.
   */
  public boolean passPoint(InterruptionPoint point) {
    Runnable fault = isRunning && !isInterrupted ? interruptions.remove(point) : null;
    if (fault != null) {
      context.trace().recordEvent(name, "interrupted at " + point);
      context.coverage().countPath("thread interrupted at " + point);
      isInterrupted = true;
      fault.run();
      while (isPaused() && process.isAlive()) {
        context.scheduler().runUntil(() -> !isPaused(), pausedUntilNanos - context.getNanos());
      }
      isInterrupted = false;
    }
    return process.isAlive();
  }

  @Override
  public String toString() {
    return name;
  }

  private boolean isPaused() {
    return context.getNanos() < pausedUntilNanos;
  }

  private void scheduleWake(long delayNanos) {
    long timeNanos = context.getNanos() + delayNanos;
    if (timeNanos < wakeNanos) {
      wakeNanos = timeNanos;
      context.scheduler().schedule(delayNanos, this::handleWake);
    }
  }

  private void handleWake() {
    if (context.getNanos() < wakeNanos || !process.isAlive()) {
      return;
    }
    wakeNanos = Clock.NEVER;
    if (isRunning || isComputing) {
      return;
    }
    if (isPaused()) {
      scheduleWake(pausedUntilNanos - context.getNanos() + context.random().nextLong(MILLISECOND));
      return;
    }
    if (processor != null && processor.isActive() && computedActionCount == NOT_COMPUTED) {
      startComputation(processor);
      return;
    }
    isRunning = true;
    try {
      runBatch();
    } catch (RuntimeException failure) {
      Violation violation = new Violation(SimulatedThread.class, name + " died of " + failure);
      violation.initCause(failure);
      throw violation;
    }
  }

  private void startComputation(SharedProcessor activeProcessor) {
    int actionCount = Math.min(mailbox.size(), MAX_COMPUTED_ACTIONS);
    isComputing = true;
    activeProcessor.startComputation(
        (actionCount + 1) * actionNanos,
        () -> {
          isComputing = false;
          computedActionCount = actionCount;
          scheduleWake(0);
        });
  }

  private void runBatch() {
    // After a pause, the step may come before some or all of the actions that have queued up.
    int batchSize =
        pausedUntilNanos > 0 ? context.random().nextInt(mailbox.size() + 1) : mailbox.size();
    batchSize = Math.min(batchSize, computedActionCount);
    computedActionCount = NOT_COMPUTED;
    pausedUntilNanos = 0;
    for (int index = 0; index < batchSize && process.isAlive(); index++) {
      mailbox.remove().run();
    }
    long deadlineNanos = process.isAlive() ? stateMachine.getAsLong() : Clock.NEVER;
    isRunning = false;
    stepCount++;
    scheduleNextStep(deadlineNanos);
  }

  private void scheduleNextStep(long deadlineNanos) {
    boolean isDue = deadlineNanos <= process.getClock().getNanos();
    consecutiveStepCount = isDue ? consecutiveStepCount + 1 : 0;
    if (consecutiveStepCount > MAX_CONSECUTIVE_STEPS) {
      throw new Violation(
          SimulatedThread.class, name + " did not sleep for " + consecutiveStepCount + " steps");
    }
    if (isDue || !mailbox.isEmpty()) {
      scheduleWake(STEP_NANOS);
    } else if (deadlineNanos < Clock.NEVER / 2) {
      scheduleWake(process.getClock().getDelayUntil(deadlineNanos));
    }
  }
}
