package dev.braid.benchmarks.engine;

import dev.braid.benchmarks.cluster.BenchmarkBroker;
import dev.braid.cli.Json;
import dev.braid.cli.cluster.LoopbackPorts;
import dev.braid.peers.common.JobEvent;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** A standalone session cluster: one JobManager, and a TaskManager for each worker. */
final class FlinkEngine extends PeerEngine {
  private static final String JOB_MANAGER_CLASS =
      "org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint";
  private static final String TASK_MANAGER_CLASS =
      "org.apache.flink.runtime.taskexecutor.TaskManagerRunner";
  private static final String CLIENT_CLASS = "dev.braid.peers.flink.FlinkClient";
  private static final int FRAMEWORK_HEAP_MEBIBYTES = 128;
  private static final int REQUEST_TIMEOUT_MILLIS = 5_000;

  /** Flink's start scripts open these too. */
  private static final List<String> OPENED_PACKAGES =
      List.of(
          "java.io",
          "java.lang",
          "java.lang.reflect",
          "java.net",
          "java.nio",
          "java.text",
          "java.time",
          "java.util",
          "java.util.concurrent",
          "java.util.concurrent.atomic",
          "java.util.concurrent.locks",
          "sun.nio.ch");

  private final boolean needsSpareSlots;
  private final int restPort = LoopbackPorts.findFreeRange(2, Set.of());
  private final Map<String, PeerProcess> clientsByJob = new HashMap<>();

  /** {@code variant} selects the resource {@code flink-VARIANT.properties}. */
  FlinkEngine(String variant, BenchmarkBroker broker, EngineOptions options, PrintWriter output)
      throws IOException {
    super(List.of("flink", "flink-" + variant), broker, options, output);
    needsSpareSlots = options.goal() == EngineOptions.Goal.FRESHNESS;
  }

  @Override
  void startProcesses() throws IOException {
    addDerivedSettings();
    getSettings().writeYaml(getDirectory().resolve("config.yaml"));
    String directory = getDirectory().toString();
    for (int index = 0; index < getWorkerCount(); index++) {
      startWorker("task-manager-" + index, listArguments(TASK_MANAGER_CLASS, "-c", directory));
    }
    List<String> arguments =
        new ArrayList<>(getSettings().listWords("job.job-manager-jvm-options"));
    arguments.addAll(listArguments(JOB_MANAGER_CLASS, "-c", directory));
    startEngineProcess("job-manager", arguments);
    waitUntil("all TaskManagers have registered", this::hasAllTaskManagers);
  }

  @Override
  Map<String, String> listIntervalSettings(Duration commitInterval) {
    String interval = commitInterval.toMillis() + " ms";
    return Map.of(
        "execution.checkpointing.interval", interval,
        "table.exec.mini-batch.allow-latency", interval);
  }

  @Override
  public void startJob(JobSpec job, Runnable onSubmission) throws IOException {
    String name = job.instance().name();
    PeerProcess client =
        startClient(
            "client-" + name,
            listArguments("-XX:TieredStopAtLevel=1", CLIENT_CLASS, prepareJob(job).toString()));
    clientsByJob.put(name, client);
    waitUntil("the client submits " + name, () -> client.hasEvent(name, JobEvent.SUBMITTED));
    onSubmission.run();
  }

  /** The source is bounded, so the job ends by itself. */
  @Override
  public void stopJob(JobSpec job) {
    String name = job.instance().name();
    PeerProcess client = Objects.requireNonNull(clientsByJob.get(name));
    waitUntil(name + " has ended", () -> client.hasEvent(name, JobEvent.STOPPED));
  }

  /** The SQL sink partitions by key, so each of its subtasks writes to every partition. */
  @Override
  public int getWritersPerPartition() {
    return Boolean.parseBoolean(getSettings().getValue("job.sql")) ? getParallelism() : 1;
  }

  @Override
  public void startNode(String id) throws IOException {
    super.startNode(id);
    waitUntil(id + " has registered", this::hasAllTaskManagers);
  }

  private void addDerivedSettings() {
    PeerSettings settings = getSettings();
    // With spare slots, the TaskManagers that remain take over, as Braid's workers do.
    int survivorCount = Math.max(1, getWorkerCount() - (needsSpareSlots ? 1 : 0));
    int slotCount = (getParallelism() + survivorCount - 1) / survivorCount;
    settings.addDefault("taskmanager.numberOfTaskSlots", slotCount);
    settings.addDefault("taskmanager.cpu.cores", slotCount);
    settings.addDefault("taskmanager.memory.framework.heap.size", FRAMEWORK_HEAP_MEBIBYTES + "m");
    settings.addDefault(
        "taskmanager.memory.task.heap.size", (getHeapMebibytes() - FRAMEWORK_HEAP_MEBIBYTES) + "m");
    settings.addDefault("rest.port", restPort);
    settings.addDefault("jobmanager.rpc.port", restPort + 1);
    settings.addDefault(
        "execution.checkpointing.dir", getDirectory().resolve("checkpoints").toUri());
    settings.addDefault(
        "state.changelog.dstl.dfs.base-path", getDirectory().resolve("changelog").toUri());
  }

  private boolean hasAllTaskManagers() {
    // Throws if a process has exited.
    readCpuTimes();
    try {
      URLConnection connection =
          URI.create("http://%s:%d/overview".formatted(LoopbackPorts.HOST, restPort))
              .toURL()
              .openConnection(Proxy.NO_PROXY);
      connection.setReadTimeout(REQUEST_TIMEOUT_MILLIS);
      try (InputStream body = connection.getInputStream()) {
        return Json.MAPPER.readTree(body).path("taskmanagers").asInt() >= getWorkerCount();
      }
    } catch (IOException notListeningYet) {
      return false;
    }
  }

  private static List<String> listArguments(String... arguments) {
    return Stream.concat(
            OPENED_PACKAGES.stream().map(name -> "--add-opens=java.base/" + name + "=ALL-UNNAMED"),
            Stream.of(arguments))
        .toList();
  }
}
