package dev.braid.server.exit;

import dev.braid.server.runtime.BackgroundPool;
import dev.braid.server.security.MessageSigner;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's child process that sends the coordinators a prepared message once this process has
 * exited. It is a shell script, since a second JVM would cost about 40 MB for each worker. Without
 * it, the successors of a killed worker wait for its lease. See journal/proof-of-exit.md.
 */
public final class ExitWatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ExitWatcher.class);

  private final MessageSigner signer;
  private final BackgroundPool thread;
  private volatile @Nullable Process process;
  private String lastLine = "";

  public ExitWatcher(String nodeId, MessageSigner signer) {
    this.signer = signer;
    thread = new BackgroundPool(nodeId + "-exit-watcher", 1);
  }

  /** Replaces the message and its receivers, and starts the child if none runs. Does not block. */
  public void setReport(byte[] message, List<String> coordinatorAddresses) {
    thread.execute(
        () ->
            writeLine(
                ExitReportDecoder.formatReport(signer, message)
                    + " "
                    + String.join(" ", coordinatorAddresses)
                    + "\n"));
  }

  /** Adds a message that is sent only after a native crash of a thread with that label. */
  public void setCrashReport(String taskLabel, byte[] message) {
    thread.execute(
        () ->
            writeToChild(taskLabel + " " + ExitReportDecoder.formatReport(signer, message) + "\n"));
  }

  /** The child still reports an exit that follows within two seconds, and then ends. */
  @Override
  public void close() throws IOException {
    thread.close();
    Process child = process;
    if (child != null) {
      child.getOutputStream().close();
    }
  }

  private void writeLine(String line) {
    Process child = process;
    if (line.equals(lastLine) && (child == null || child.isAlive())) {
      return;
    }
    lastLine = line;
    writeToChild(line);
  }

  private void writeToChild(String line) {
    Process child = process;
    try {
      if (child == null || !child.isAlive()) {
        child = startProcess();
        process = child;
        child.getOutputStream().write(lastLine.getBytes(StandardCharsets.UTF_8));
      }
      OutputStream pipe = child.getOutputStream();
      pipe.write(line.getBytes(StandardCharsets.UTF_8));
      pipe.flush();
    } catch (IOException failure) {
      LOG.warn(
          "Cannot run the exit watcher, so a failover after a crash of this worker will wait for its lease: {}",
          failure.toString());
    }
  }

  private static Process startProcess() throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-c", "eval \"$SCRIPT\"", "braid-exit-watcher")
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD);
    // The child needs no secret. As an argument, the script would fill the output of ps.
    builder.environment().keySet().retainAll(List.of("PATH"));
    try (InputStream script =
        Objects.requireNonNull(ExitWatcher.class.getResourceAsStream("exit-watcher.sh"))) {
      builder
          .environment()
          .put("SCRIPT", new String(script.readAllBytes(), StandardCharsets.UTF_8));
    }
    return builder.start();
  }
}
