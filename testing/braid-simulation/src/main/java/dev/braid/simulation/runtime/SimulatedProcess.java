package dev.braid.simulation.runtime;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * One start of a node. After its crash no thread of it runs, and nothing that it does has effect.
 */
public final class SimulatedProcess {
  private final SimulationContext context;
  private final String machine;
  private final SimulatedClock clock;
  private final List<SimulatedThread> threads = new ArrayList<>();
  private final List<Runnable> crashListeners = new ArrayList<>();
  private boolean isAlive = true;

  public SimulatedProcess(SimulationContext context, String machine, double clockRate) {
    this.context = context;
    this.machine = machine;
    this.clock = new SimulatedClock(context.scheduler(), clockRate);
  }

  public String getMachine() {
    return machine;
  }

  public SimulatedClock getClock() {
    return clock;
  }

  public boolean isAlive() {
    return isAlive;
  }

  public SimulatedThread startThread(String name) {
    SimulatedThread thread = new SimulatedThread(context, this, machine + "/" + name);
    threads.add(thread);
    return thread;
  }

  public List<SimulatedThread> getThreads() {
    return Collections.unmodifiableList(threads);
  }

  public void addCrashListener(Runnable listener) {
    crashListeners.add(listener);
  }

  /** Pauses every thread. The clocks keep running. */
  public void pauseFor(long durationNanos) {
    threads.forEach(thread -> thread.pauseFor(durationNanos));
  }

  /** Pauses every thread and the monotonic clock, as when a virtual machine is suspended. */
  public void freezeFor(long durationNanos) {
    pauseFor(durationNanos);
    clock.freezeFor(durationNanos);
  }

  public void resume() {
    clock.freezeFor(0);
    threads.forEach(SimulatedThread::resume);
  }

  public void crash() {
    if (isAlive) {
      isAlive = false;
      context.trace().recordEvent(machine, "crashed");
      crashListeners.forEach(Runnable::run);
    }
  }
}
