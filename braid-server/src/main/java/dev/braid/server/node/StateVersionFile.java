package dev.braid.server.node;

import dev.braid.core.coordinator.store.RecordedVersion;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the highest version of the cluster's state in a coordinator's data directory, so that the
 * next process notices a store that has lost it. The file has one line: the cluster id, the version
 * and the store's URI. See journal/bugs/lost-state-write-issues-epoch-twice.md.
 */
final class StateVersionFile {
  private static final Logger LOG = LoggerFactory.getLogger(StateVersionFile.class);

  private final Path file;
  private final String storage;
  private final Executor writer;
  private final AtomicReference<@Nullable String> pendingLine = new AtomicReference<>();
  private volatile boolean hasFailed;

  /** {@code writer} must have one thread. A slow disk delays only that thread. */
  StateVersionFile(Path dataDirectory, String storage, Executor writer) {
    this.file = dataDirectory.resolve("state-version");
    this.storage = storage;
    this.writer = writer;
  }

  /** Returns nothing if the file is missing, malformed or of another store. */
  Optional<RecordedVersion> loadVersion() throws IOException {
    try {
      String[] fields = new String(Files.readAllBytes(file), StandardCharsets.UTF_8).split(" ", 3);
      return fields.length == 3 && fields[2].equals(storage + "\n")
          ? Optional.of(
              new RecordedVersion(
                  Long.parseLong(fields[0]), Long.parseLong(fields[1]), file.toString()))
          : Optional.empty();
    } catch (NoSuchFileException | NumberFormatException unusable) {
      return Optional.empty();
    }
  }

  /** Does not block. A version replaces one whose write has not started yet. */
  void recordVersion(long clusterId, long version) {
    if (pendingLine.getAndSet(clusterId + " " + version + " " + storage + "\n") == null) {
      writer.execute(this::writePendingLine);
    }
  }

  /** The directory is synced too, since a rename alone can be lost with the store's write. */
  private void writePendingLine() {
    String line = Objects.requireNonNull(pendingLine.getAndSet(null));
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".new");
    try {
      Files.writeString(
          temporaryFile,
          line,
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel directory = FileChannel.open(file.toAbsolutePath().getParent())) {
        directory.force(true);
      }
      hasFailed = false;
    } catch (IOException failure) {
      if (!hasFailed && !Thread.currentThread().isInterrupted()) {
        LOG.warn("Cannot write {}: {}", file, failure.toString());
      }
      hasFailed = true;
    }
  }
}
