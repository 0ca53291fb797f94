package dev.braid.localkafka;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A JVM that outlives this JVM and its terminal. A later command finds it by its pid file. That
 * file's path is also an argument of the process, which tells it from a process that has reused the
 * pid.
 */
public record DetachedJvm(Path pidFile, Path logFile) {
  private static final Duration EXEC_TIMEOUT = Duration.ofSeconds(30);

  /** Like {@link #startProcess(List, List)}, with this JVM's class path. */
  public Process startProcess(List<String> arguments) throws IOException {
    return startProcess(listOwnClassPath(), arguments);
  }

  /** Starts {@code java} with {@code arguments}, and appends its output to the log file. */
  Process startProcess(List<Path> classPath, List<String> arguments) throws IOException {
    Files.createDirectories(pidFile.getParent());
    Path logDirectory = Files.createDirectories(logFile.getParent());
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command = new ArrayList<>(List.of(selectDetachCommand(), java, formatIdentity()));
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(logDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    // As an argument, the class path would fill the output of ps.
    builder
        .environment()
        .put(
            "CLASSPATH",
            classPath.stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator)));
    Process process = builder.start();
    try {
      process.getOutputStream().close();
      Files.writeString(pidFile, process.pid() + "\n");
    } catch (IOException e) {
      process.destroyForcibly();
      throw e;
    }
    // The command line is empty for a moment while the detach command replaces itself with java.
    Polling.waitUntil(() -> !process.isAlive() || isOwnJvm(process.toHandle()), EXEC_TIMEOUT);
    return process;
  }

  /** Returns the running process. One that has exited but is not reaped yet does not count. */
  public Optional<ProcessHandle> findProcess() throws IOException {
    String pid = Files.exists(pidFile) ? Files.readString(pidFile).strip() : "";
    return pid.matches("[0-9]{1,9}")
        ? ProcessHandle.of(Long.parseLong(pid)).filter(this::isOwnJvm)
        : Optional.empty();
  }

  private boolean isOwnJvm(ProcessHandle process) {
    ProcessHandle.Info info = process.info();
    return info.command().orElse("").contains("/bin/java")
        && info.commandLine().orElse("").contains(formatIdentity() + " ");
  }

  private String formatIdentity() {
    return "-Dbraid.pidFile=" + pidFile;
  }

  /** Both keep the pid. Only setsid, which macOS lacks, also leaves the process group. */
  private static String selectDetachCommand() {
    boolean hasSetsid =
        Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory, "setsid")));
    return hasSetsid ? "setsid" : "nohup";
  }

  static List<Path> listOwnClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath())
        .toList();
  }
}
