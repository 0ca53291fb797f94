package dev.braid.blackbox.cluster;

import dev.braid.blackbox.record.NodeClient;
import dev.braid.blackbox.record.RecorderClock;
import dev.braid.localkafka.DetachedJvm;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One worker or coordinator process. Each operation may be repeated, and from any thread. */
public final class Node {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private final String id;
  private final URI url;
  private final Path dataDirectory;
  private final DetachedJvm jvm;
  private final List<String> arguments;
  private volatile @Nullable Process process;
  private volatile @Nullable Process terminatedProcess;

  Node(String id, URI url, Path dataDirectory, DetachedJvm jvm, List<String> arguments) {
    this.id = id;
    this.url = url;
    this.dataDirectory = dataDirectory;
    this.jvm = jvm;
    this.arguments = arguments;
  }

  public String getId() {
    return id;
  }

  /** Returns the address of the HTTP listener itself, which no network cut affects. */
  public URI getUrl() {
    return url;
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  public synchronized void killProcess(boolean deletesData)
      throws IOException, InterruptedException {
    Process oldProcess = process;
    if (oldProcess != null) {
      checkNotExited();
      process = null;
      oldProcess.destroyForcibly().waitFor();
    }
    if (deletesData) {
      Directories.deleteRecursively(dataDirectory);
    }
  }

  /** Sends SIGTERM, and returns the exit code if the process ends within {@code timeout}. */
  public OptionalInt terminateProcess(Duration timeout) throws IOException, InterruptedException {
    Process oldProcess;
    synchronized (this) {
      checkNotExited();
      oldProcess = process;
      if (oldProcess == null) {
        return OptionalInt.empty();
      }
      terminatedProcess = oldProcess;
      oldProcess.destroy();
    }
    // Without the lock, so that an overlapping fault can resume or kill the process.
    return oldProcess.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS)
        ? OptionalInt.of(oldProcess.exitValue())
        : OptionalInt.empty();
  }

  public synchronized void sendSignal(Signal signal) throws IOException, InterruptedException {
    OptionalLong pid = findPid();
    try {
      if (pid.isPresent()) {
        signal.sendToProcess(pid.getAsLong());
      }
    } catch (IOException failure) {
      // After SIGTERM, the process can end at any time.
      if (findPid().isPresent()) {
        throw failure;
      }
    }
  }

  /** Throws if the process has ended without having been killed. */
  public void checkNotExited() throws IOException {
    Process currentProcess = process;
    if (currentProcess != null
        && !currentProcess.isAlive()
        && currentProcess.equals(process)
        && !currentProcess.equals(terminatedProcess)) {
      throw new IOException(
          "Node %s exited by itself with code %d. Its log is %s"
              .formatted(id, currentProcess.exitValue(), jvm.logFile()));
    }
  }

  synchronized void startProcess() throws IOException {
    if (process == null) {
      process = jvm.startProcess(arguments);
    }
  }

  /** Waits until {@code probePath} answers 200, or until another fault has killed the process. */
  void waitForProbe(String probePath) throws Exception {
    NodeClient client = new NodeClient(url);
    if (!RecorderClock.waitUntil(
        START_TIMEOUT,
        () -> {
          checkNotExited();
          return process == null
              || client
                  .sendGet(probePath, PROBE_TIMEOUT)
                  .filter(reply -> reply.status() == 200)
                  .isPresent();
        })) {
      throw new IOException(
          "%s of node %s did not answer 200 in %d s"
              .formatted(probePath, id, START_TIMEOUT.toSeconds()));
    }
  }

  public OptionalLong findPid() {
    Process currentProcess = process;
    return currentProcess != null && currentProcess.isAlive()
        ? OptionalLong.of(currentProcess.pid())
        : OptionalLong.empty();
  }

  void destroyProcess() {
    Process currentProcess = process;
    if (currentProcess != null) {
      currentProcess.destroyForcibly().onExit().join();
    }
  }

  @Override
  public String toString() {
    return id;
  }
}
