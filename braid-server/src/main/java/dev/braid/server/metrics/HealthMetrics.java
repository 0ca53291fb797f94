package dev.braid.server.metrics;

import dev.braid.core.health.WorkerHealth;
import java.util.Locale;

/** The measurements that a worker sends to the coordinators in its heartbeats. */
public final class HealthMetrics {
  private HealthMetrics() {}

  public static void addSamples(WorkerHealth health, SampleSet samples) {
    health
        .lagMillis()
        .forEach(
            (thread, millis) ->
                samples.addGauge(
                    "thread_lag_milliseconds",
                    "Longest time that work has lately waited for a thread of this kind.",
                    millis,
                    "thread",
                    thread.name().toLowerCase(Locale.ROOT)));
    samples.addGauge(
        "stolen_cpu_percent",
        "Share of the machine's CPU time that the hypervisor has lately stolen.",
        health.stolenPercent());
    samples.addGauge(
        "peer_round_trip_milliseconds",
        "Median round trip to other workers, including send queues.",
        health.roundTripMillis());
  }
}
