package dev.braid.server.runtime;

import dev.braid.core.function.FunctionCallListener;
import java.util.concurrent.atomic.AtomicLong;

/** Lets a watchdog observe the function calls that tasks make, on whichever thread. */
public final class FunctionCallTracker implements FunctionCallListener {
  private final TaskAttribution attribution;
  private final Watchdog watchdog;
  private final ThreadLocal<ThreadCalls> ownCalls = ThreadLocal.withInitial(this::registerThread);

  public FunctionCallTracker(TaskAttribution attribution, Watchdog watchdog) {
    this.attribution = attribution;
    this.watchdog = watchdog;
  }

  @Override
  public void handleCallStart() {
    ThreadCalls calls = ownCalls.get();
    // A warm-up runs without a task, on generated records, and must not end the worker.
    if (calls.depth == 0 && attribution.labelCurrentThread()) {
      calls.currentCall.setOpaque(++calls.callCount);
    }
    calls.depth++;
  }

  @Override
  public void handleCallEnd() {
    ThreadCalls calls = ownCalls.get();
    if (--calls.depth == 0) {
      calls.currentCall.setOpaque(Watchdog.IDLE);
    }
  }

  private ThreadCalls registerThread() {
    ThreadCalls calls = new ThreadCalls();
    Thread thread = Thread.currentThread();
    watchdog.watchThread(
        thread, "a function on " + thread.getName() + " has not returned", calls.currentCall::get);
    return calls;
  }

  private static final class ThreadCalls {
    final AtomicLong currentCall = new AtomicLong(Watchdog.IDLE);
    long callCount;
    int depth;
  }
}
