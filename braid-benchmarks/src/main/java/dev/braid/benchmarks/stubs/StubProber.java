package dev.braid.benchmarks.stubs;

import dev.braid.core.health.ExternalService;
import dev.braid.core.health.HealthProber;
import dev.braid.core.health.WorkerThread;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Answers every probe at once. Real probes would measure the event loops that stubs share, and make
 * the coordinators relieve stubs. See journal/cheap-scale-tests.md.
 */
record StubProber(Executor agentExecutor) implements HealthProber {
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
    return List.of(Runnable::run);
  }

  @Override
  public void collectTraffic(TrafficListener listener) {}
}
