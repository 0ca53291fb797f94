package dev.braid.benchmarks.throughput;

import dev.braid.benchmarks.cluster.BenchmarkBroker;
import dev.braid.benchmarks.engine.Engine;
import dev.braid.cli.CommandException;
import dev.braid.cli.pollenfeed.JobInstance;
import dev.braid.cli.pollenfeed.ResultConsumers;
import dev.braid.cli.pollenfeed.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Follows a job's result topics by their end offsets, on its own thread. A reader of the rows may
 * lag, which would make the drain look longer.
 */
final class ProgressSampler implements AutoCloseable {
  private static final Duration SAMPLE_PERIOD = Duration.ofMillis(50);

  private final Engine engine;
  private final BenchmarkBroker broker;
  private final JobInstance job;
  private final List<ProgressSample> samples = new ArrayList<>();
  private final FutureTask<List<ProgressSample>> task = new FutureTask<>(this::takeSamples);
  private volatile boolean isFinishing;

  ProgressSampler(Engine engine, BenchmarkBroker broker, JobInstance job) {
    this.engine = engine;
    this.broker = broker;
    this.job = job;
  }

  /** Marks the start of the measurement, when the result topics may not exist yet. */
  void takeFirstSample() {
    addSample(Map.of());
  }

  void startSampling() {
    new Thread(task, "progress-sampler").start();
  }

  /** Returns the first sample, and one for each change of the offsets until now. */
  List<ProgressSample> finishSampling() throws InterruptedException {
    isFinishing = true;
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw new CommandException("cannot follow the result topics: " + e.getCause(), e);
    }
  }

  @Override
  public void close() {
    isFinishing = true;
  }

  private void addSample(Map<TopicPartition, Long> offsets) {
    samples.add(
        new ProgressSample(
            offsets, System.nanoTime(), engine.readCpuTimes(), broker.readCpuTime()));
  }

  private List<ProgressSample> takeSamples() throws InterruptedException {
    try (KafkaConsumer<byte[], byte[]> consumer =
        ResultConsumers.createConsumer(broker.getAddress(), "none", 1)) {
      List<TopicPartition> partitions = new ArrayList<>();
      for (View view : View.values()) {
        consumer
            .partitionsFor(job.getTopic(view))
            .forEach(info -> partitions.add(new TopicPartition(info.topic(), info.partition())));
      }
      Map<TopicPartition, Long> previousOffsets = Map.of();
      boolean isLastSample = false;
      while (!isLastSample) {
        Thread.sleep(SAMPLE_PERIOD.toMillis());
        isLastSample = isFinishing;
        Map<TopicPartition, Long> offsets = consumer.endOffsets(partitions);
        if (!offsets.equals(previousOffsets)) {
          addSample(offsets);
          previousOffsets = offsets;
        }
      }
      return samples;
    }
  }
}
