package dev.braid.benchmarks.engine;

import dev.braid.benchmarks.cluster.BenchmarkBroker;
import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.benchmarks.cluster.ClusterOptions;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyPath;
import dev.braid.cli.cluster.ClusterSettings;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import dev.braid.cli.pollenfeed.View;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A cluster with the defaults of {@code braid cluster up}, running the job from its SQL. */
public final class BraidEngine implements Engine {
  private final BenchmarkCluster cluster;

  /** Null for the default. Otherwise it follows the partitions, as that of the peers does. */
  private final @Nullable Integer parallelism;

  /** Shares its connections among the many requests for paths. */
  private final BraidClient pathClient;

  private BraidEngine(BenchmarkCluster cluster, int partitionCount) {
    parallelism =
        partitionCount == ClusterSettings.DEFAULT.partitionCount() ? null : partitionCount;
    this.cluster = cluster;
    pathClient = cluster.openClient();
  }

  static BraidEngine startEngine(BenchmarkBroker broker, ClusterOptions options, PrintWriter output)
      throws IOException, InterruptedException {
    return new BraidEngine(
        BenchmarkCluster.startCluster(options.withKafka(broker.getAddress()), 0, output),
        options.settings().partitionCount());
  }

  public BenchmarkCluster getCluster() {
    return cluster;
  }

  @Override
  public void startJob(JobSpec job, Runnable onSubmission) {
    Duration commitInterval = job.commitInterval();
    String sql = PollenfeedJob.readSql(job.instance(), commitInterval);
    onSubmission.run();
    PollenfeedJob.startJob(
        cluster.openClient(), job.instance(), sql, cluster.getKafka(), parallelism);
  }

  @Override
  public void stopJob(JobSpec job) {
    cluster.openClient().cancelJob(job.instance().name(), true);
  }

  @Override
  public Map<String, Duration> readCpuTimes() {
    return cluster.readEngineCpuTimes();
  }

  @Override
  public int getWritersPerPartition() {
    return 1;
  }

  @Override
  public List<URI> listHttpEndpoints() {
    return cluster.listLiveWorkers();
  }

  @Override
  public TaskSnapshot readTasks() {
    return TaskSnapshot.readTasks(cluster.openClient());
  }

  @Override
  public KeyPath findKeyPath(View view, int key) {
    return pathClient.getPath(PollenfeedJob.NAME, view.getViewName(), view.formatKey(key));
  }

  @Override
  public void killNode(String id) {
    cluster.killNode(id);
  }

  @Override
  public void startNode(String id) throws IOException, InterruptedException {
    cluster.startNode(id);
  }

  @Override
  public void pauseNode(String id) {
    cluster.pauseNode(id);
  }

  @Override
  public void resumeNode(String id) {
    cluster.resumeNode(id);
  }

  @Override
  public void discardLogs() {
    cluster.discardLogs();
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }
}
