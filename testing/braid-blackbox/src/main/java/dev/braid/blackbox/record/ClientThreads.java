package dev.braid.blackbox.record;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Threads that each repeat one step until they are stopped together. */
public final class ClientThreads {
  /** One iteration of a thread. */
  public interface Step {
    void run() throws Exception;
  }

  private final List<FutureTask<Boolean>> loops = new ArrayList<>();
  private volatile boolean isStopped;

  public void startLoop(String threadName, long intervalMillis, Step step) {
    FutureTask<Boolean> loop =
        new FutureTask<>(
            () -> {
              while (!isStopped) {
                step.run();
                Thread.sleep(intervalMillis);
              }
              return true;
            });
    loops.add(loop);
    Thread thread = new Thread(loop, threadName);
    thread.setDaemon(true);
    thread.start();
  }

  /** Waits for the current steps, and throws if any step has failed. */
  public void stopLoops() throws InterruptedException, ExecutionException {
    isStopped = true;
    for (FutureTask<Boolean> loop : loops) {
      loop.get();
    }
  }
}
