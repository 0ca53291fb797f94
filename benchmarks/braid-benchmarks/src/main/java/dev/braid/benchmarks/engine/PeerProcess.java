package dev.braid.benchmarks.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.benchmarks.cluster.CpuAllocation;
import dev.braid.cli.CommandException;
import dev.braid.cli.cluster.ProcessSignals;
import dev.braid.peers.common.JobEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** A JVM of a peer, whose output is appended to a log. */
final class PeerProcess {
  private final ProcessBuilder builder;
  private final Path logFile;
  private volatile Process process;

  /** Starts the process. */
  PeerProcess(ProcessBuilder builder, Path logFile) throws IOException {
    this.builder = builder;
    this.logFile = logFile;
    builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    process = builder.start();
  }

  void restartProcess() throws IOException {
    process = builder.start();
  }

  void killProcess() {
    process.destroyForcibly().onExit().join();
  }

  void sendSignal(String signalName) {
    ProcessSignals.sendSignal(List.of(process.toHandle()), signalName);
  }

  void writeLine(String line) throws IOException {
    process.getOutputStream().write((line + "\n").getBytes(UTF_8));
    process.getOutputStream().flush();
  }

  Duration readCpuTime() {
    return CpuAllocation.readCpuTime(process.pid(), logFile.getFileName().toString());
  }

  /** Returns the events of {@code job} in the log, of earlier starts of this process too. */
  List<JobEvent> listEvents(String job) {
    try (Stream<String> lines = Files.lines(logFile, ISO_8859_1)) {
      return lines
          .flatMap(line -> JobEvent.parseLine(line).stream())
          .filter(event -> event.job().equals(job))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether an event starts with {@code subject}. Throws if the process exited without. */
  boolean hasEvent(String job, String subject) {
    boolean wasAlive = process.isAlive();
    if (listEvents(job).stream().anyMatch(event -> event.subject().startsWith(subject))) {
      return true;
    }
    if (!wasAlive) {
      throw new CommandException(
          "a process exited with code %d before '%s'; its log is %s"
              .formatted(process.exitValue(), subject, logFile));
    }
    return false;
  }
}
