package dev.braid.core.worker;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ExternalService;
import dev.braid.core.job.JobPlacement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes the object store and the running jobs' Kafka clusters, whether or not a task here needs
 * them. So a worker that reports no service as unreachable is evidence that the service is up.
 */
final class ServiceMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ServiceMonitor.class);

  private final Clock clock;
  private final ServiceProber prober;
  private final Map<ExternalService, Probe> probes = new LinkedHashMap<>();

  private static final class Probe {
    long nextProbeNanos;
    long timeoutEndNanos;
    boolean isUnreachable;
  }

  ServiceMonitor(Clock clock, ServiceProber prober) {
    this.clock = clock;
    this.prober = prober;
  }

  void handleJobs(List<JobPlacement> jobs) {
    Set<ExternalService> services = new LinkedHashSet<>();
    for (JobPlacement job : jobs) {
      services.add(ExternalService.OBJECT_STORE);
      services.addAll(ExternalService.listKafkaClusters(job.getTopology().plan()));
    }
    probes.keySet().retainAll(services);
    services.forEach(service -> probes.computeIfAbsent(service, this::createProbe));
  }

  /** Sends the probes that are due, and returns the services that have not answered in time. */
  List<ExternalService> probeServices(long nowNanos) {
    List<ExternalService> unreachable = new ArrayList<>();
    probes.forEach(
        (service, probe) -> {
          if (nowNanos >= probe.nextProbeNanos) {
            // A probe may hang, so the next one does not wait for it.
            probe.nextProbeNanos = nowNanos + service.kind().getRetryIntervalNanos();
            prober.probeService(service, () -> handleAnswer(service, probe, nowNanos));
          }
          if (nowNanos >= probe.timeoutEndNanos) {
            unreachable.add(service);
            if (!probe.isUnreachable) {
              probe.isUnreachable = true;
              LOG.warn("This worker gets no answer from {}", service);
            }
          }
        });
    return unreachable;
  }

  private Probe createProbe(ExternalService service) {
    Probe probe = new Probe();
    probe.timeoutEndNanos = clock.getNanos() + service.kind().getFirstAnswerTimeoutNanos();
    return probe;
  }

  private void handleAnswer(ExternalService service, Probe probe, long sendNanos) {
    probe.nextProbeNanos =
        Math.max(probe.nextProbeNanos, sendNanos + service.kind().getProbeIntervalNanos());
    probe.timeoutEndNanos = clock.getNanos() + service.kind().getSilenceTimeoutNanos();
    if (probe.isUnreachable) {
      probe.isUnreachable = false;
      LOG.info("This worker reaches {} again", service);
    }
  }
}
