package dev.braid.benchmarks.engine;

import dev.braid.benchmarks.cluster.BenchmarkBroker;
import dev.braid.benchmarks.cluster.ClusterOptions;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.KeyPath;
import dev.braid.cli.cluster.NodeJvmOptions;
import dev.braid.cli.cluster.TemporaryDirectory;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import dev.braid.cli.pollenfeed.View;
import dev.braid.peers.common.JobEvent;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** What Flink and Kafka Streams have in common: JVMs with the class path of one peer module. */
abstract class PeerEngine implements Engine {
  /** Followed by a module's name, the system property that holds its class path. */
  static final String CLASS_PATH_PROPERTY_PREFIX = "braid.classPath.";

  private static final Duration EVENT_TIMEOUT = Duration.ofMinutes(3);

  /** Leaves room for the memory outside the heap, in the share that a Braid worker may use. */
  private static final long MAX_HEAP_MEBIBYTES = 5 << 10;

  private final String classPath;
  private final BenchmarkBroker broker;
  private final ClusterOptions options;
  private final PeerSettings settings;
  private final TemporaryDirectory directory;
  private final ResultPartitions resultPartitions;
  private final Map<String, PeerProcess> nodes = new LinkedHashMap<>();
  private final List<PeerProcess> clients = new ArrayList<>();

  /**
   * The tuned settings are the resources {@code names}, and {@code NAME-freshness} of the first.
   */
  PeerEngine(List<String> names, BenchmarkBroker broker, EngineOptions options, PrintWriter output)
      throws IOException {
    this.broker = broker;
    this.options = options.cluster();
    classPath = getClassPath("braid-peer-" + names.get(0));
    List<String> resources = new ArrayList<>(names);
    if (options.goal() == EngineOptions.Goal.FRESHNESS) {
      resources.add(names.get(0) + "-freshness");
    }
    settings = new PeerSettings(resources, options.peerSettings());
    directory = new TemporaryDirectory(this.options.parentDirectory(), output);
    resultPartitions = new ResultPartitions(broker.getAddress());
  }

  abstract void startProcesses() throws IOException;

  /** Returns the engine's own settings for a commit interval. */
  abstract Map<String, String> listIntervalSettings(Duration commitInterval);

  /** Starts the processes, and stops them again if that fails. */
  final Engine startNodes() throws IOException {
    try {
      startProcesses();
      return this;
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public final Map<String, Duration> readCpuTimes() {
    Map<String, Duration> times = new LinkedHashMap<>();
    nodes.forEach((id, node) -> times.put(id, node.readCpuTime()));
    return times;
  }

  @Override
  public final List<URI> listHttpEndpoints() {
    return List.of();
  }

  @Override
  public final TaskSnapshot readTasks() {
    Map<String, List<JobEvent>> events = new LinkedHashMap<>();
    nodes.forEach((id, node) -> events.put(id, node.listEvents(PollenfeedJob.NAME)));
    return PeerTasks.createSnapshot(events);
  }

  @Override
  public final KeyPath findKeyPath(View view, int key) {
    int partition = resultPartitions.findPartition(view.formatKey(key));
    return new KeyPath(JobEvent.AGGREGATE_PREFIX + partition, List.of(), null);
  }

  @Override
  public final void killNode(String id) {
    getNode(id).killProcess();
  }

  @Override
  public void startNode(String id) throws IOException {
    getNode(id).restartProcess();
  }

  @Override
  public final void pauseNode(String id) {
    getNode(id).sendSignal("STOP");
  }

  @Override
  public final void resumeNode(String id) {
    getNode(id).sendSignal("CONT");
  }

  @Override
  public final void discardLogs() {
    directory.discardLogs();
  }

  @Override
  public final void close() throws IOException {
    clients.forEach(PeerProcess::killProcess);
    nodes.values().forEach(PeerProcess::killProcess);
    directory.close();
    resultPartitions.close();
  }

  final PeerSettings getSettings() {
    return settings;
  }

  final Path getDirectory() {
    return directory.getPath();
  }

  final int getWorkerCount() {
    return options.settings().workerCount();
  }

  final int getParallelism() {
    return options.settings().partitionCount();
  }

  final long getHeapMebibytes() {
    return Math.min(
        MAX_HEAP_MEBIBYTES,
        NodeJvmOptions.ofThisMachine(options.settings()).getWorkerHeapMebibytes());
  }

  final PeerProcess getNode(String id) {
    return Objects.requireNonNull(nodes.get(id), id);
  }

  /** Starts a JVM with the tuned options, the workers' heap and the user's options. */
  final PeerProcess startWorker(String id, List<String> arguments) throws IOException {
    long heapMebibytes = getHeapMebibytes();
    List<String> allArguments =
        new ArrayList<>(
            List.of(
                "-Xms" + heapMebibytes + "m",
                "-Xmx" + heapMebibytes + "m",
                "-Xmn" + heapMebibytes * 2 / 5 + "m"));
    allArguments.addAll(settings.listWords("job.jvm-options"));
    allArguments.addAll(options.settings().jvmOptions());
    allArguments.addAll(arguments);
    return startEngineProcess(id, allArguments);
  }

  /** Starts a JVM on the engine's cores, whose CPU time counts. */
  final PeerProcess startEngineProcess(String id, List<String> arguments) throws IOException {
    PeerProcess process = startJvm(id, options.cores().listEngineCommandPrefix(), arguments);
    nodes.put(id, process);
    return process;
  }

  /** Starts a JVM on the driver's cores, whose CPU time does not count. */
  final PeerProcess startClient(String id, List<String> arguments) throws IOException {
    PeerProcess process = startJvm(id, List.of(), arguments);
    clients.add(process);
    return process;
  }

  /** Creates the job's result topics, and returns the file with its settings. */
  final Path prepareJob(JobSpec job) throws IOException {
    Map<String, String> values = new HashMap<>();
    for (View view : View.values()) {
      broker.createResultTopic(job.instance().getTopic(view), getParallelism());
      values.put("job.topic." + view.getViewName(), job.instance().getTopic(view));
    }
    values.put("job.name", job.instance().name());
    values.put("job.kafka", broker.getAddress());
    values.put("job.topic.input", PollenfeedJob.INPUT_TOPIC);
    values.put("job.key-format", job.identifiers().name());
    values.put("job.parallelism", Integer.toString(getParallelism()));
    Duration commitInterval = job.commitInterval();
    if (commitInterval != null) {
      values.putAll(listIntervalSettings(commitInterval));
    }
    values.putAll(job.peerSettings());
    Path file = getDirectory().resolve(job.instance().name() + ".properties");
    settings.writeProperties(file, values);
    return file;
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    if (!new Deadline(EVENT_TIMEOUT).waitUntil(condition)) {
      throw new CommandException(
          "timeout of %d s while waiting until %s"
              .formatted(EVENT_TIMEOUT.toSeconds(), description));
    }
  }

  private PeerProcess startJvm(String id, List<String> prefix, List<String> arguments)
      throws IOException {
    List<String> command = new ArrayList<>(prefix);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-Djava.io.tmpdir=" + getDirectory());
    command.add("-Djava.net.preferIPv4Stack=true");
    command.add("-Dorg.slf4j.simpleLogger.defaultLogLevel=" + settings.getValue("job.log-level"));
    command.add("-Dorg.slf4j.simpleLogger.showDateTime=true");
    command.add("-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS");
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).directory(getDirectory().toFile());
    builder.environment().put("CLASSPATH", classPath);
    // Gives RocksDB's allocations huge pages too.
    builder.environment().put("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
    return new PeerProcess(builder, getDirectory().resolve(id + ".log"));
  }

  private static String getClassPath(String module) {
    String classPath = System.getProperty(CLASS_PATH_PROPERTY_PREFIX + module);
    if (classPath == null) {
      throw new CommandException(
          "the system property %s%s is not set: start the benchmark with bin/braid-benchmark"
              .formatted(CLASS_PATH_PROPERTY_PREFIX, module));
    }
    return classPath;
  }
}
