package dev.braid.core.health;

import dev.braid.base.runtime.Clock;
import dev.braid.core.health.WorkerHealth.SilentService;
import dev.braid.core.job.JobPlacement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes the object store and the running jobs' Kafka clusters. A worker that probes a service and
 * does not report it as silent is evidence that the service is up.
 */
final class ServiceMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ServiceMonitor.class);

  /** A new JVM delays the first answer by seconds, so the silence starts this much later. */
  private static final long FIRST_ANSWER_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The first probe after a suspension needs a new connection. */
  private static final long RECONNECTION_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Clock clock;
  private final HealthProber prober;
  private final Function<WorkerThread, ThreadMonitor> threads;
  private final Map<ExternalService, Probe> probes = new LinkedHashMap<>();

  ServiceMonitor(Clock clock, HealthProber prober, Function<WorkerThread, ThreadMonitor> threads) {
    this.clock = clock;
    this.prober = prober;
    this.threads = threads;
  }

  void handleJobs(List<JobPlacement> jobs) {
    Set<ExternalService> services = new LinkedHashSet<>();
    for (JobPlacement job : jobs) {
      services.add(ExternalService.OBJECT_STORE);
      services.addAll(ExternalService.listKafkaClusters(job.getTopology().plan()));
    }
    probes.keySet().retainAll(services);
    services.forEach(service -> probes.computeIfAbsent(service, Probe::new));
  }

  /** Sends the probes that are due, and returns the services that have not answered lately. */
  List<SilentService> probeServices(boolean isStarved, boolean probesKafka) {
    List<SilentService> silentServices = new ArrayList<>();
    for (Probe probe : probes.values()) {
      if (!probesKafka && probe.service.kind() == ExternalService.Kind.KAFKA) {
        probe.suspendProbing();
        continue;
      }
      probe.maybeSendRequest();
      probe.checkSilence(isStarved).ifPresent(silentServices::add);
    }
    return silentServices;
  }

  /** Probes every service at once, and reports it until it has answered. */
  void requireNewAnswers() {
    for (Probe probe : probes.values()) {
      probe.nextRequestNanos = 0;
      probe.reportNanos = 0;
    }
  }

  private final class Probe {
    final ExternalService service;
    final ThreadMonitor thread;
    long nextRequestNanos;

    /** From this real time on, the last answer is too old to show that the service is up. */
    long reportNanos;

    /** The thread's running time at the last answer. */
    long answerRunningNanos;

    boolean hasEverAnswered;
    boolean hasLoggedSilence;

    Probe(ExternalService service) {
      this.service = service;
      thread = threads.apply(service.kind().getThread());
      answerRunningNanos = thread.getRunningNanos();
    }

    /** The first answer is still requested, so that a later task needs no time for it. */
    void suspendProbing() {
      if (!hasEverAnswered) {
        maybeSendRequest();
      }
      reportNanos = 0;
      answerRunningNanos = thread.getRunningNanos() + RECONNECTION_NANOS;
    }

    /** A request may hang, so the next one does not wait for it. */
    void maybeSendRequest() {
      long nowNanos = clock.getNanos();
      if (nowNanos >= nextRequestNanos) {
        long intervalNanos = service.kind().getProbeIntervalNanos();
        nextRequestNanos = Math.max(nextRequestNanos + intervalNanos, nowNanos + intervalNanos / 2);
        prober.probeService(service, this::handleAnswer);
      }
    }

    Optional<SilentService> checkSilence(boolean isStarved) {
      if (clock.getNanos() < reportNanos) {
        return Optional.empty();
      }
      if (isStarved && !hasEverAnswered) {
        // The first request needs seconds of CPU time on several threads, to load the client.
        answerRunningNanos = thread.getRunningNanos();
      }
      long silenceNanos =
          thread.getRunningNanos()
              - answerRunningNanos
              - (hasEverAnswered ? 0 : FIRST_ANSWER_NANOS);
      if (!hasLoggedSilence && silenceNanos >= service.kind().getCutTimeoutNanos()) {
        hasLoggedSilence = true;
        LOG.warn("This worker gets no answer from {}", service);
      }
      return Optional.of(new SilentService(service, WorkerHealth.toMillis(silenceNanos)));
    }

    private void handleAnswer() {
      hasEverAnswered = true;
      reportNanos = clock.getNanos() + service.kind().getSilenceTimeoutNanos();
      answerRunningNanos = thread.getRunningNanos();
      if (hasLoggedSilence) {
        hasLoggedSilence = false;
        LOG.info("This worker reaches {} again", service);
      }
    }
  }
}
