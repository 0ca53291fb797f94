package dev.braid.benchmarks.scale;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.benchmarks.scale.UniqueProbes.Channel;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.pollenfeed.Row;
import java.time.Duration;
import java.time.Instant;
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

  private static final Duration HOT_KEY_TIMEOUT = Duration.ofMillis(500);

  /**
   * A read never gets the row of an owner whose round trip exceeds its timeout. So one more thread
   * polls with each of these. The longer one is the default of clients.
   */
  private static final List<Duration> LONG_TIMEOUTS =
      List.of(Duration.ofMillis(500), Duration.ofSeconds(2));

  private final UniqueProbes probes;
  private final HotKeyProbes hotKeyProbes;
  private final ReaderPool readers;
  private final Duration clockError;
  private final ScheduledExecutorService scheduler =
      Executors.newScheduledThreadPool(THREAD_COUNT + 1 + LONG_TIMEOUTS.size());
  private final AtomicInteger firstPendingProbe = new AtomicInteger();
  private final AtomicInteger nextPage = new AtomicInteger();

  ProbeReader(
      UniqueProbes probes, HotKeyProbes hotKeyProbes, ReaderPool readers, Duration clockError) {
    this.clockError = clockError;
    this.probes = probes;
    this.hotKeyProbes = hotKeyProbes;
    this.readers = readers;
  }

  void startPolling() {
    var unusedHotKeyPolls =
        scheduler.scheduleWithFixedDelay(
            this::readHotKey, 0, POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    for (Duration timeout : LONG_TIMEOUTS) {
      var unused =
          scheduler.scheduleWithFixedDelay(
              () -> readPendingProbes(timeout),
              0,
              POLL_PERIOD_MILLIS * THREAD_COUNT,
              TimeUnit.MILLISECONDS);
    }
    for (long thread = 0; thread < THREAD_COUNT; thread++) {
      var unused =
          scheduler.scheduleAtFixedRate(
              () -> readPendingProbes(ReaderPool.READ_TIMEOUT),
              thread * POLL_PERIOD_MILLIS,
              (long) THREAD_COUNT * POLL_PERIOD_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }

  boolean hasSeenAllProbes() {
    return firstPendingProbe.get() == probes.size() && hotKeyProbes.haveAllArrived();
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }

  private void readPendingProbes(Duration timeout) {
    List<Integer> pending = listPendingProbes();
    List<String> keys =
        pending.stream().map(probe -> probes.formatKey(probe, Channel.HTTP.view)).toList();
    long requestMillis = System.currentTimeMillis();
    List<KeyResult> results = readSellers(keys, timeout);
    long nowMillis = System.currentTimeMillis();
    for (int index = 0; index < results.size(); index++) {
      JsonNode row = results.get(index).row();
      if (row != null) {
        String completeThrough = row.path("complete_through").textValue();
        if (completeThrough != null) {
          probes.recordCompletenessAge(
              pending.get(index), requestMillis - Instant.parse(completeThrough).toEpochMilli());
        }
        probes.recordHttpArrival(pending.get(index), requestMillis, nowMillis);
      }
    }
  }

  private void readHotKey() {
    for (KeyResult result : readSellers(List.of(hotKeyProbes.formatKey()), HOT_KEY_TIMEOUT)) {
      JsonNode row = result.row();
      String completeThrough = row == null ? null : row.path("complete_through").textValue();
      hotKeyProbes.recordRow(
          Row.ofResult(result).revenueCents(),
          completeThrough == null
              ? UniqueProbes.NEVER
              : Instant.parse(completeThrough).minus(clockError).toEpochMilli(),
          System.currentTimeMillis());
    }
  }

  private List<KeyResult> readSellers(List<String> keys, Duration timeout) {
    return keys.isEmpty()
        ? List.of()
        : readers.readRows(Channel.HTTP.view, keys, timeout).results();
  }

  private List<Integer> listPendingProbes() {
    int probe = firstPendingProbe.get();
    while (probe < probes.size() && !isPending(probe)) {
      probe++;
    }
    firstPendingProbe.accumulateAndGet(probe, Math::max);
    List<Integer> pending = new ArrayList<>();
    for (; probe < probes.size(); probe++) {
      if (probes.getAcknowledgementMillis(probe) != UniqueProbes.NEVER && isPending(probe)) {
        pending.add(probe);
      }
    }
    // With only the oldest probes, those on a failed path would hide the arrival of all others.
    int pageCount = Math.max(1, (pending.size() + MAX_BATCH_KEY_COUNT - 1) / MAX_BATCH_KEY_COUNT);
    int fromIndex = nextPage.getAndIncrement() % pageCount * MAX_BATCH_KEY_COUNT;
    return pending.subList(fromIndex, Math.min(pending.size(), fromIndex + MAX_BATCH_KEY_COUNT));
  }

  private boolean isPending(int probe) {
    return probes.getArrivalMillis(probe, Channel.HTTP) == UniqueProbes.NEVER;
  }
}
