package dev.braid.benchmarks.throughput;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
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

  private final BenchmarkCluster cluster;
  private final JobInstance job;
  private final FutureTask<List<ProgressSample>> task = new FutureTask<>(this::takeSamples);
  private volatile boolean isFinishing;

  private ProgressSampler(BenchmarkCluster cluster, JobInstance job) {
    this.cluster = cluster;
    this.job = job;
  }

  static ProgressSampler startSampling(BenchmarkCluster cluster, JobInstance job) {
    ProgressSampler sampler = new ProgressSampler(cluster, job);
    new Thread(sampler.task, "progress-sampler").start();
    return sampler;
  }

  static ProgressSample takeSample(BenchmarkCluster cluster, Map<TopicPartition, Long> offsets) {
    return new ProgressSample(
        offsets, System.nanoTime(), cluster.readEngineCpuTimes(), cluster.readBrokerCpuTime());
  }

  /** Returns a sample for each change of the offsets. The last one has the present offsets. */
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

  private List<ProgressSample> takeSamples() throws InterruptedException {
    try (KafkaConsumer<byte[], byte[]> consumer =
        ResultConsumers.createConsumer(cluster.getKafka(), "none", 1)) {
      List<TopicPartition> partitions = new ArrayList<>();
      for (View view : View.values()) {
        consumer
            .partitionsFor(job.getTopic(view))
            .forEach(info -> partitions.add(new TopicPartition(info.topic(), info.partition())));
      }
      List<ProgressSample> samples = new ArrayList<>();
      Map<TopicPartition, Long> previousOffsets = Map.of();
      boolean isLastSample = false;
      while (!isLastSample) {
        Thread.sleep(SAMPLE_PERIOD.toMillis());
        isLastSample = isFinishing;
        Map<TopicPartition, Long> offsets = consumer.endOffsets(partitions);
        if (!offsets.equals(previousOffsets)) {
          samples.add(takeSample(cluster, offsets));
          previousOffsets = offsets;
        }
      }
      return samples;
    }
  }
}
