package dev.braid.benchmarks.stubs;

import java.util.function.Consumer;
import java.util.concurrent.Executor;
import dev.braid.core.health.ExternalService;
import dev.braid.core.health.HealthProber;
import java.util.List;
import dev.braid.server.transport.Transport;
import dev.braid.core.health.WorkerThread;
/** Probes a stub worker's links as a real worker does. Kafka and the store count as reachable. */
record StubProber(Executor agentExecutor, Transport transport) implements HealthProber {
  @Override
  public void probeService(ExternalService service, Runnable onAnswer) {
    agentExecutor.execute(onAnswer);
  }

  @Override
  public void probePeer(String address, Runnable onAnswer) {
    transport.sendEcho(address, () -> agentExecutor.execute(onAnswer));
  }

  @Override
  public List<Consumer<Runnable>> listExecutors(WorkerThread thread) {
    return List.of(Runnable::run);
  }

  @Override
  public void collectTraffic(TrafficListener listener) {
    transport.collectTraffic(listener);
  }
}
