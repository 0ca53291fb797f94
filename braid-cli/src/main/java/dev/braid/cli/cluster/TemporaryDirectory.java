package dev.braid.cli.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A new directory for the data and logs of processes. Closing it deletes the data. The logs remain,
 * unless {@link #discardLogs} was called.
 */
public final class TemporaryDirectory implements Closeable {
  /** Deeper files that end in {@code .log} are Kafka's segments. */
  private static final int MAX_LOG_FILE_DEPTH = 2;

  private final Path directory;
  private final PrintWriter output;
  private boolean keepsLogs = true;

  /** The path of kept logs goes to {@code output}. */
  public TemporaryDirectory(Path parent, PrintWriter output) throws IOException {
    this.output = output;
    directory = Files.createTempDirectory(parent, "braid-").toAbsolutePath();
  }

  public Path getPath() {
    return directory;
  }

  public void discardLogs() {
    keepsLogs = false;
  }

  @Override
  public void close() throws IOException {
    List<Path> logFiles = keepsLogs ? listLogFiles() : List.of();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        if (logFiles.stream().noneMatch(logFile -> logFile.startsWith(path))) {
          Files.delete(path);
        }
      }
    }
    if (keepsLogs) {
      output.println("The nodes' logs are in " + directory);
    }
  }

  private List<Path> listLogFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(directory, MAX_LOG_FILE_DEPTH)) {
      return paths.filter(path -> path.toString().endsWith(".log")).toList();
    }
  }
}
