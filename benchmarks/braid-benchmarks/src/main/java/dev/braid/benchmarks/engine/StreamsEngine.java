package dev.braid.benchmarks.engine;

import dev.braid.benchmarks.cluster.BenchmarkBroker;
import dev.braid.peers.common.JobEvent;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An instance of a Kafka Streams application for each worker. */
final class StreamsEngine extends PeerEngine {
  private static final String INSTANCE_CLASS = "dev.braid.peers.streams.StreamsInstance";

  private final List<PeerProcess> instances = new ArrayList<>();
  private @Nullable Path jobFile;

  StreamsEngine(BenchmarkBroker broker, EngineOptions options, PrintWriter output)
      throws IOException {
    super(List.of("streams"), broker, options, output);
  }

  @Override
  void startProcesses() throws IOException {
    for (int index = 0; index < getWorkerCount(); index++) {
      String id = "instance-" + index;
      instances.add(
          startWorker(id, List.of(INSTANCE_CLASS, getDirectory().resolve(id).toString())));
    }
  }

  @Override
  Map<String, String> listIntervalSettings(Duration commitInterval) {
    return Map.of("commit.interval.ms", Long.toString(commitInterval.toMillis()));
  }

  /** The measurement starts with the first task, after the group's initial rebalance. */
  @Override
  public void startJob(JobSpec job, Runnable onSubmission) throws IOException {
    String name = job.instance().name();
    jobFile = prepareJob(job);
    for (PeerProcess instance : instances) {
      instance.writeLine(jobFile.toString());
    }
    waitUntil(
        "a task of " + name + " runs",
        () -> instances.stream().anyMatch(node -> node.hasEvent(name, JobEvent.SOURCE_PREFIX)));
    onSubmission.run();
  }

  @Override
  public void stopJob(JobSpec job) throws IOException {
    String name = job.instance().name();
    for (PeerProcess instance : instances) {
      instance.writeLine("stop");
    }
    waitUntil(
        name + " has stopped",
        () -> instances.stream().allMatch(node -> node.hasEvent(name, JobEvent.STOPPED)));
  }

  @Override
  public int getWritersPerPartition() {
    return 1;
  }

  @Override
  public void startNode(String id) throws IOException {
    super.startNode(id);
    getNode(id).writeLine(Objects.requireNonNull(jobFile).toString());
  }
}
