package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.scale.UniqueProbes.Channel;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Reads the acknowledged probes that HTTP has not shown yet. A failed read shows nothing. */
final class ProbeReader implements AutoCloseable {
  private static final int POLL_PERIOD_MILLIS = 25;
  private static final int THREAD_COUNT = 8;
  private static final int MAX_BATCH_KEY_COUNT = 2000;

  /** A recovering key delays its whole batch by this, which the other keys' times then include. */
  private static final Duration READ_TIMEOUT = Duration.ofMillis(100);

  private final UniqueProbes probes;
  private final String jobName;
  private final List<BraidClient> workers;
  private final ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(THREAD_COUNT);
  private final AtomicInteger firstPendingProbe = new AtomicInteger();
  private final AtomicInteger pollCount = new AtomicInteger();
  private final AtomicInteger failedRequestCount = new AtomicInteger();

  ProbeReader(UniqueProbes probes, String jobName, List<BraidClient> workers) {
    this.probes = probes;
    this.jobName = jobName;
    this.workers = workers;
  }

  void startPolling() {
    for (long thread = 0; thread < THREAD_COUNT; thread++) {
      var unused =
          scheduler.scheduleAtFixedRate(
              this::readPendingProbes,
              thread * POLL_PERIOD_MILLIS,
              (long) THREAD_COUNT * POLL_PERIOD_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }

  boolean hasSeenAllProbes() {
    return firstPendingProbe.get() == probes.size();
  }

  int getFailedRequestCount() {
    return failedRequestCount.get();
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }

  private void readPendingProbes() {
    List<Integer> pending = listPendingProbes();
    List<String> keys =
        pending.stream().map(probe -> probes.formatKey(probe, Channel.HTTP.view)).toList();
    BraidClient worker = workers.get(pollCount.getAndIncrement() % workers.size());
    try {
      List<KeyResult> results =
          worker.getRows(jobName, Channel.HTTP.view.getViewName(), keys, READ_TIMEOUT);
      long nowMillis = System.currentTimeMillis();
      for (int index = 0; index < results.size(); index++) {
        if (results.get(index).row() != null) {
          probes.recordArrival(pending.get(index), Channel.HTTP, nowMillis);
        }
      }
    } catch (ApiException failure) {
      failedRequestCount.incrementAndGet();
    }
  }

  private List<Integer> listPendingProbes() {
    int probe = firstPendingProbe.get();
    while (probe < probes.size() && !isPending(probe)) {
      probe++;
    }
    firstPendingProbe.accumulateAndGet(probe, Math::max);
    List<Integer> pending = new ArrayList<>();
    for (; probe < probes.size() && pending.size() < MAX_BATCH_KEY_COUNT; probe++) {
      if (probes.getAcknowledgementMillis(probe) != UniqueProbes.NEVER && isPending(probe)) {
        pending.add(probe);
      }
    }
    return pending;
  }

  private boolean isPending(int probe) {
    return probes.getArrivalMillis(probe, Channel.HTTP) == UniqueProbes.NEVER;
  }
}
