package dev.braid.benchmarks.engine;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyPath;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import dev.braid.cli.pollenfeed.View;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The processes of one stream processor. It runs one job at a time, exactly-once. */
public interface Engine extends Closeable {
  /**
   * Starts the job, and returns when its result topics exist.
   *
   * @param onSubmission runs when the engine gets the job, after any preparation by a client
   */
  void startJob(JobSpec job, Runnable onSubmission) throws IOException;

  /** Ends the job after it has committed all of its input, and deletes its state. */
  void stopJob(JobSpec job) throws IOException;

  /** Returns the user and system time of every process, by name, with the workers first. */
  Map<String, Duration> readCpuTimes();

  /** Returns the transactions that one commit of the job ends in each result partition. */
  int getWritersPerPartition();

  /** Returns the live workers that serve results over HTTP, if the engine has that. Thread-safe. */
  List<URI> listHttpEndpoints();

  default List<BraidClient> openHttpClients() {
    return listHttpEndpoints().stream().map(url -> new BraidClient(List.of(url))).toList();
  }

  /** Returns the tasks of the job {@link dev.braid.cli.pollenfeed.JobInstance#DEFAULT}. */
  TaskSnapshot readTasks();

  /** Returns the tasks of that job which handle a key that has had an event. */
  KeyPath findKeyPath(View view, int key);

  void killNode(String id);

  void startNode(String id) throws IOException, InterruptedException;

  void pauseNode(String id);

  void resumeNode(String id);

  /** Makes {@link #close} delete the logs with the rest of the engine's files. */
  void discardLogs();
}
