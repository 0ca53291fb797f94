package dev.braid.benchmarks.stubs;

import dev.braid.core.health.ExternalService;
import dev.braid.core.health.HealthProber;
import dev.braid.core.health.WorkerThread;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Answers every probe itself. Real probes would measure the event loops that stubs share, and make
 * the coordinators relieve stubs. See journal/cheap-scale-tests.md.
 */
record StubProber(Executor agentExecutor) implements HealthProber {
  /**
   * With a median lag above 100 ms, coordinators take the workers to share processors, as these do,
   * and relieve none for its threads. Beside stubs without lag, a busy real worker would lose its
   * tasks.
   */
  private static final Executor LAGGING_EXECUTOR =
      CompletableFuture.delayedExecutor(110, TimeUnit.MILLISECONDS, Runnable::run);

  @Override
  public void probeService(ExternalService service, Runnable onAnswer) {
    agentExecutor.execute(onAnswer);
  }

  @Override
  public void probePeer(String address, Runnable onAnswer) {
    agentExecutor.execute(onAnswer);
  }

  @Override
  public List<Consumer<Runnable>> listExecutors(WorkerThread thread) {
    return thread == WorkerThread.TASKS ? List.of(LAGGING_EXECUTOR::execute) : List.of();
  }

  @Override
  public void collectTraffic(TrafficListener listener) {}
}
