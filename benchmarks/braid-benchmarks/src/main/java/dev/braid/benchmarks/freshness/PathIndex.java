package dev.braid.benchmarks.freshness;

import dev.braid.benchmarks.engine.Engine;
import dev.braid.benchmarks.probe.Inclusion;
import dev.braid.benchmarks.probe.ProbeKeys;
import dev.braid.cli.client.KeyPath;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventGenerator;
import dev.braid.cli.pollenfeed.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The paths of the probes, and of a sample of the workload, as the engine reports them. */
final class PathIndex {
  private static final int SAMPLE_EVENT_COUNT = 1_000;

  /** Each request waits for busy event loops, while the load goes on filling the disk. */
  private static final int CONCURRENT_REQUEST_COUNT = 16;

  private final Engine engine;
  private final List<String> sourcesByPartition;
  private final Map<ViewKey, KeyPath> keyPaths = new HashMap<>();
  private final List<EventPath> samplePaths = new ArrayList<>();

  /** Reads the paths. The load must have run for long enough to split its hot keys. */
  PathIndex(Engine engine, ProbeKeys probeKeys, EventGenerator generator) {
    this.engine = engine;
    sourcesByPartition =
        engine.readTasks().listSources().stream()
            .sorted(Comparator.comparing(source -> Objects.requireNonNull(source.partition())))
            .map(TaskInfo::id)
            .toList();
    for (View view : View.values()) {
      Set<Integer> keys = new HashSet<>();
      probeKeys.listKeys(view).forEach(keys::add);
      for (int index = 0; index < SAMPLE_EVENT_COUNT; index++) {
        keys.add(view.getKey(generator.generateEvent(index)));
      }
      readKeyPaths(view, keys);
      for (int index = 0; index < SAMPLE_EVENT_COUNT; index++) {
        int partition = index % sourcesByPartition.size();
        samplePaths.add(getEventPath(generator.generateEvent(index), partition, view));
      }
    }
  }

  KeyPath getKeyPath(View view, int key) {
    return keyPaths.computeIfAbsent(
        new ViewKey(view, key), unused -> engine.findKeyPath(view, key));
  }

  boolean isOnPath(Inclusion inclusion, Set<String> affectedTasks, Channel channel) {
    EventPath path =
        getEventPath(
            inclusion.probe().getEvent(), inclusion.probe().getPartition(), inclusion.view());
    return path.getProbabilityOfPassing(affectedTasks, channel) > 0;
  }

  /** Returns the share of the workload's pairs of an event and a view that pass a failed task. */
  double getShareOnPath(Set<String> affectedTasks, Channel channel) {
    return samplePaths.stream()
        .mapToDouble(path -> path.getProbabilityOfPassing(affectedTasks, channel))
        .average()
        .orElse(0);
  }

  private void readKeyPaths(View view, Set<Integer> keys) {
    ExecutorService threads = Executors.newFixedThreadPool(CONCURRENT_REQUEST_COUNT);
    try {
      Map<ViewKey, CompletableFuture<KeyPath>> requests = new HashMap<>();
      for (int key : keys) {
        requests.put(
            new ViewKey(view, key),
            CompletableFuture.supplyAsync(() -> engine.findKeyPath(view, key), threads));
      }
      requests.forEach((key, request) -> keyPaths.put(key, request.join()));
    } finally {
      threads.shutdownNow();
    }
  }

  private EventPath getEventPath(Event event, int partition, View view) {
    return new EventPath(sourcesByPartition.get(partition), getKeyPath(view, view.getKey(event)));
  }

  private record ViewKey(View view, int key) {}
}
