package dev.braid.server.node;

import dev.braid.connectors.kafka.KafkaConnectors;
import dev.braid.core.health.ExternalService;
import dev.braid.core.health.HealthProber;
import dev.braid.core.health.WorkerThread;
import dev.braid.server.runtime.CpuContentionMeter;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SystemClock;
import dev.braid.server.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Sends a worker's health probes over its real connections, and to its real threads. */
record WorkerProber(
    NodeRuntime runtime,
    EventLoop heartbeatLoop,
    Transport taskTransport,
    TaskLoops taskLoops,
    KafkaConnectors kafka,
    CpuContentionMeter contention)
    implements HealthProber {
  /**
   * A request that has just succeeded replaces the probe, of which 2,000 workers send 200 a second.
   */
  private static final Duration MAX_STORE_ANSWER_AGE = Duration.ofSeconds(5);

  @Override
  public void probeService(ExternalService service, Runnable onAnswer) {
    if (service.kind() == ExternalService.Kind.KAFKA) {
      kafka.probeBrokers(service.address(), () -> heartbeatLoop.execute(onAnswer));
    } else if (runtime.hasStoreAnsweredWithin(MAX_STORE_ANSWER_AGE)) {
      heartbeatLoop.execute(onAnswer);
    } else {
      HealthProber.probeStore(runtime.objectStore.bindToLoop(heartbeatLoop), onAnswer);
    }
  }

  @Override
  public void probePeer(String address, Runnable onAnswer) {
    taskTransport.sendEcho(address, () -> heartbeatLoop.execute(onAnswer));
  }

  @Override
  public List<Consumer<Runnable>> listExecutors(WorkerThread thread) {
    List<Executor> executors =
        switch (thread) {
          case HEARTBEAT -> List.of(heartbeatLoop);
          case NETWORK -> List.of(runtime.networkLoop);
          case KAFKA -> kafka.listThreads();
          case TASKS ->
              IntStream.range(0, taskLoops.getLoopCount()).mapToObj(taskLoops::getLoop).toList();
        };
    return executors.stream().<Consumer<Runnable>>map(executor -> executor::execute).toList();
  }

  @Override
  public void collectTraffic(TrafficListener listener) {
    taskTransport.collectTraffic(listener);
  }

  @Override
  public int measureStolenPercent() {
    return contention.measureStolenPercent(SystemClock.INSTANCE.getNanos());
  }

  @Override
  public boolean isSaturated() {
    return contention.isSaturated(SystemClock.INSTANCE.getNanos());
  }

  @Override
  public Map<String, Long> collectBrokerSilenceMillis() {
    return kafka.collectBrokerSilenceMillis();
  }
}
