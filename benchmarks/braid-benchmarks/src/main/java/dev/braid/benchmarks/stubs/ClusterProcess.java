package dev.braid.benchmarks.stubs;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/**
 * A JVM of a {@link StubCluster}.
 *
 * @param id is short, because it starts the names of threads, of which Linux keeps 15 characters
 */
record ClusterProcess(String id, Role role, Process process, Path logFile) {
  enum Role {
    COORDINATOR("c", 4096, 8),
    SOURCE_WORKER("s", 1024, 2),
    OWNER_WORKER("o", 1024, 2),
    STUBS("stubs-", 2048, 2);

    final String idPrefix;
    final int heapMebibytes;
    final int processorCount;

    Role(String idPrefix, int heapMebibytes, int processorCount) {
      this.idPrefix = idPrefix;
      this.heapMebibytes = heapMebibytes;
      this.processorCount = processorCount;
    }
  }

  /** Stops the process with {@code SIGSTOP}, and resumes it after {@code duration}. */
  void pauseProcess(Duration duration) throws InterruptedException {
    try {
      String command =
          "kill -STOP %1$d && sleep %2$s && kill -CONT %1$d"
              .formatted(process.pid(), BigDecimal.valueOf(duration.toMillis(), 3));
      if (new ProcessBuilder("sh", "-c", command).start().waitFor() != 0) {
        throw new IOException(command + " has failed");
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns the log's lines from byte {@code offset} on. */
  Stream<String> readLog(long offset) {
    try (InputStream input = Files.newInputStream(logFile)) {
      input.skipNBytes(offset);
      return new String(input.readAllBytes(), StandardCharsets.UTF_8).lines();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
