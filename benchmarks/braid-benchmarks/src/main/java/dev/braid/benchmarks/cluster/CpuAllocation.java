package dev.braid.benchmarks.cluster;

import dev.braid.cli.CommandException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides the cores between the engine, and the broker with this driver, using taskset(1). Where
 * that is not possible both lists are empty, and nothing is pinned.
 *
 * @param workerCores the engine cores of the first workers. Further workers have all of them.
 */
public record CpuAllocation(
    List<Integer> engineCores, List<Integer> otherCores, List<List<Integer>> workerCores) {
  private static final int MIN_OTHER_CORE_COUNT = 4;
  private static final Path CURRENT_THREAD = Path.of("/proc/thread-self");
  private static final String ALLOWED_CORES_FIELD = "Cpus_allowed_list:";

  /** Gives the first {@code engineCoreCount} allowed cores to the engine, if enough remain. */
  public static CpuAllocation allocateCores(int engineCoreCount) throws IOException {
    List<Integer> cores = isTasksetAvailable() ? readAllowedCores(CURRENT_THREAD) : List.of();
    return engineCoreCount > 0 && cores.size() >= engineCoreCount + MIN_OTHER_CORE_COUNT
        ? new CpuAllocation(
            cores.subList(0, engineCoreCount),
            cores.subList(engineCoreCount, cores.size()),
            List.of())
        : new CpuAllocation(List.of(), List.of(), List.of());
  }

  /** Restricts each worker to the engine cores whose indexes its element of {@code lists} names. */
  public CpuAllocation restrictWorkers(List<String> lists) {
    List<List<Integer>> restricted = new ArrayList<>();
    for (String list : lists) {
      List<Integer> indexes =
          list.matches("[0-9]{1,4}(-[0-9]{1,4})?") ? parseCoreList(list) : List.of();
      if (indexes.isEmpty() || Collections.max(indexes) >= engineCores.size()) {
        throw new CommandException(
            "--worker-cores has '%s', but expects an index or a range below the %d pinned engine cores"
                .formatted(list, engineCores.size()));
      }
      restricted.add(indexes.stream().map(engineCores::get).toList());
    }
    return new CpuAllocation(engineCores, otherCores, restricted);
  }

  public boolean isPinned() {
    return !engineCores.isEmpty();
  }

  /** Returns the user and system time of a process, which must be running. */
  public static Duration readCpuTime(long pid, String processName) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .orElseThrow(() -> new CommandException(processName + " has exited"));
  }

  /** Returns the words that make the command after them run on the engine's cores. */
  public List<String> listEngineCommandPrefix() {
    return isPinned() ? List.of("taskset", "-c", formatCoreList(engineCores)) : List.of();
  }

  /** Pins the calling thread, and so the processes that it starts, to the engine's cores. */
  void pinThreadToEngineCores() throws IOException, InterruptedException {
    if (isPinned()) {
      runTaskset("-pc", engineCores, Files.readSymbolicLink(CURRENT_THREAD).toFile().getName());
    }
  }

  /** Pins every thread of a process to the cores that the engine does not use. */
  public void pinProcessToOtherCores(long pid) throws IOException, InterruptedException {
    if (isPinned()) {
      runTaskset("-apc", otherCores, Long.toString(pid));
    }
  }

  /**
   * Pins a restricted worker, and throws unless any other process has inherited the engine's cores.
   */
  void pinEngineProcess(long pid, int workerIndex) throws IOException, InterruptedException {
    if (workerIndex >= 0 && workerIndex < workerCores.size()) {
      runTaskset("-apc", workerCores.get(workerIndex), Long.toString(pid));
    } else if (isPinned() && !readAllowedCores(Path.of("/proc/" + pid)).equals(engineCores)) {
      throw new CommandException("process " + pid + " is not pinned to the cores " + engineCores);
    }
  }

  /** Parses a list such as {@code 0-3,8}. */
  static List<Integer> parseCoreList(String text) {
    return Arrays.stream(text.strip().split(","))
        .map(range -> range.split("-"))
        .flatMap(
            bounds ->
                IntStream.rangeClosed(
                        Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
                    .boxed())
        .toList();
  }

  private static String formatCoreList(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  private static boolean isTasksetAvailable() {
    return Files.exists(CURRENT_THREAD)
        && Stream.of(System.getenv().getOrDefault("PATH", "").split(":"))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory, "taskset")));
  }

  /** Returns the cores on which the process or thread with this {@code /proc} directory may run. */
  public static List<Integer> readAllowedCores(Path processDirectory) throws IOException {
    return Files.readAllLines(processDirectory.resolve("status")).stream()
        .filter(line -> line.startsWith(ALLOWED_CORES_FIELD))
        .flatMap(line -> parseCoreList(line.substring(ALLOWED_CORES_FIELD.length())).stream())
        .toList();
  }

  private static void runTaskset(String flags, List<Integer> cores, String id)
      throws IOException, InterruptedException {
    String coreList = formatCoreList(cores);
    String message = "";
    // taskset fails if one of the process's threads ends while it runs.
    for (int attempt = 0; attempt < 3; attempt++) {
      Process process =
          new ProcessBuilder("taskset", flags, coreList, id)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
      message = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.waitFor() == 0) {
        return;
      }
    }
    throw new CommandException("cannot pin " + id + " to the cores " + coreList + ": " + message);
  }
}
